"""When a recovery waits for an administrator, and what is done meanwhile."""

import shutil

import pytest

from tests.catalog import probes
from tests.catalog.test_backup import events
from tests.catalog.test_recovery import agree_to_doubts, doubts, lose_the_catalog, restore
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
    restore(cluster)
    with cluster.connect() as db:
        eventually(lambda: agree_to_doubts(db))
    assert probes.committed(cluster) == {"kept"}


@pytest.mark.xfail(reason="no disk shows that there was a later write", raises=AssertionError, strict=False)
def test_a_recovery_from_old_disks_alone_has_the_last_write_or_a_doubt(make_cluster):
    cluster = make_cluster(5)
    with cluster.connect() as db:
        db.load(events(1))
        probes.command(cluster, "backup", cluster.folder / "backup")
        for node in cluster.nodes:
            probes.keep_disk(node)
        db.load(events(2))
    probes.kill(cluster)
    for node in cluster.nodes:
        probes.put_back_disk(node)
        probes.erase_catalog(node)
    restore(cluster)
    with cluster.connect() as db:
        eventually(lambda: not (recovery := db.status()["restore"]["recovery"]) or recovery["doubts"])
        assert db.status()["restore"]["recovery"] or 2 in db.snapshot().runs
