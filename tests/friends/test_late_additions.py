"""Additions that only disks show which return after a restore."""

import shutil

from corrow.text_files import read_toml, write_toml

from tests.catalog import probes
from tests.catalog.test_recovery import agree_to_doubts
from tests.catalog.test_restore_review import run
from tests.waiting import eventually

from .events import events, scores, values
from .test_expiry import expire


def test_they_are_named_if_an_earlier_one_is_gone(make_cluster, tmp_path):
    cluster = make_cluster(segment_rows=30)
    with cluster.connect() as db, cluster.connect("mine") as mine:
        snapshot = db.load(events(1))
        mine.add_columns(scores(1, [0], stays=1), of=snapshot)
        mine.add_columns(scores(1, [1], goes=1), of=snapshot)
    probes.command(cluster, "backup", tmp_path / "backup")
    cluster.down()
    for node in cluster.nodes:
        shutil.copytree(node.data, node.folder / "old", ignore=shutil.ignore_patterns("etcd"))
    cluster.start()
    with cluster.connect() as db, cluster.connect("mine") as mine:
        mine.add_columns(scores(1, range(10, 80), psd=0.25), of=db.snapshot())
        mine.add_columns(scores(1, range(70, 90), psd=0.5), of=db.snapshot(), replace=True)
    cluster.down()
    for node in cluster.nodes:
        (node.data / "etcd").rename(node.folder / "old/etcd")
        node.data.rename(node.folder / "shelf")
        (node.folder / "old").rename(node.data)
    probes.command(cluster, "restore", cluster.folder, tmp_path / "backup")
    with cluster.connect() as db, cluster.connect("mine") as mine:
        eventually(lambda: agree_to_doubts(db))
        mine.add_columns(scores(1, [1], goes=2), of=db.snapshot(), replace=True)
        assert len(expire(mine)["runs"]) == 1

    cluster.down()
    for node in cluster.nodes:
        config = read_toml(node.folder / "node.toml")
        write_toml(node.folder / "node.toml", config | {"disks": ["data", "shelf"]})
    cluster.start()
    review = run(cluster, "catalog", "review")
    (line,) = (line for line in review.splitlines() if "no search can use them" in line)
    assert all(part in line for part in ("dataset 'mine'", '"psd"', "for runs [1]"))
    assert "will delete" not in review
    with cluster.connect() as db:
        assert values(db.snapshot(), "mine", "goes") == {(1, 1): 2}
