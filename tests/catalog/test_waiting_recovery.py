"""When a recovery waits for an administrator, and what is done meanwhile."""

import re
import shutil

import pytest
from corrow import RetryableError

from tests.catalog import probes
from tests.catalog.test_backup import events
from tests.catalog.test_recovery import agree_to_doubts, doubts, lose_the_catalog, restore
from tests.catalog.test_restore_review import code, run
from tests.waiting import eventually


def test_a_user_who_is_removed_while_a_recovery_waits_stays_removed(make_cluster):
    cluster = make_cluster(5)
    cluster.configure(6)
    cluster.start()
    with cluster.connect() as db:
        db.load(events(1))
        db.add_user("kept")
        db.add_user("removed")
    probes.command(cluster, "backup", cluster.folder / "backup")
    cluster.down()
    for node in cluster.nodes[:5]:
        shutil.copy(cluster.folder / "backup", node.data / "etcd/restore.db")
    probes.start(cluster, range(5))
    cluster.wait_ready(cluster.nodes[:5])
    with cluster.connect() as db:
        assert doubts(db)
        db.remove_user("removed")

    lose_the_catalog(cluster)
    restore(cluster, agrees=False)
    with cluster.connect() as db:
        eventually(lambda: agree_to_doubts(db))
    assert probes.committed(cluster) == {"kept"}


def test_a_review_of_old_disks_names_their_snapshot_and_true_disks_change_it(make_cluster):
    cluster = make_cluster(5)
    with cluster.connect() as db:
        first = db.load(events(1)).id
        probes.command(cluster, "backup", cluster.folder / "backup")
        for node in cluster.nodes:
            probes.keep_disk(node)
        second = db.load(events(2)).id
    lose_the_catalog(cluster)
    for node in cluster.nodes:
        node.data.rename(node.folder / "shelf")
        (node.folder / "old").rename(node.data)
        probes.erase_catalog(node)
    restore(cluster, agrees=False)
    review = run(cluster, "catalog", "review")
    assert f"dataset 'main' is as of snapshot {first}: 1 run(s)" in review
    assert "users, drains and write-offs are as in the backup" in review
    with cluster.connect(timeout=1) as db, pytest.raises(RetryableError, match="has agreed"):
        db.load(events(3))

    cluster.down()
    for node in cluster.nodes:
        (node.data / "etcd").rename(node.folder / "shelf/etcd")
        shutil.rmtree(node.data)
        (node.folder / "shelf").rename(node.data)
    cluster.start()
    eventually(lambda: second in run(cluster, "catalog", "review"))
    assert "review` again" in probes.command(
        cluster, "agree", re.search(r"agree (\w+)$", review)[1], status=2
    )
    assert "The restore is complete" in probes.command(cluster, "agree", code(cluster))
    with cluster.connect() as db:
        assert db.snapshot().id == second
        assert set(db.load(events(3)).runs) == {1, 2, 3}
