"""Additions that only disks show which return after a restore."""

import re
import shutil

from corrow.text_files import read_toml, write_toml

from tests.catalog import probes
from tests.catalog.test_restore_review import codes, run

from .events import events, scores, values
from .test_expiry import expire


def test_they_are_kept_though_an_earlier_one_is_gone(make_cluster, tmp_path):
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
    while "can't recover" in run(cluster, "catalog", "review"):  # If the images had not caught up.
        probes.command(cluster, "agree", codes(cluster)[0])
    with cluster.connect() as db, cluster.connect("mine") as mine:
        mine.add_columns(scores(1, [1], goes=2), of=db.snapshot(), replace=True)
        assert len(expire(mine)["runs"]) == 1

    cluster.down()
    for node in cluster.nodes:
        config = read_toml(node.folder / "node.toml")
        write_toml(node.folder / "node.toml", config | {"disks": ["data", "shelf"]})
    cluster.start()
    (name,) = re.findall(r"mine\.late-\w+", run(cluster, "catalog", "review"))
    probes.command(cluster, "agree", codes(cluster)[0])
    assert "mine.late" not in run(cluster, "catalog", "review")
    with cluster.connect() as db, cluster.connect(name) as late:
        snapshot = db.snapshot()
        assert values(snapshot, name) == {(1, event): 0.25 if event < 70 else 0.5 for event in range(10, 90)}
        assert snapshot.count(prompt="psd > 0.3", friends=[name]) == 20
        assert values(snapshot, name, "stays") == {(1, 0): 1}
        assert [(each["rows"], list(each["columns"])) for each in late.runs()] == [
            (81, ["run", "event", "stays", "psd"])
        ]
        assert values(snapshot, "mine", "goes") == {(1, 1): 2}
