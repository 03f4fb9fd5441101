import hashlib
import os
import shutil
import time
import tomllib

import corrow
import pyarrow as pa
import pytest
from corrow.text_files import write_toml

from tests.catalog import probes
from tests.extents import extents, fragments
from tests.waiting import eventually


def events(run):
    return pa.table(
        {
            "run": [run],
            "event": [1],
            "time": pa.array([run * 1000], "timestamp[ns]"),
            "raw": [b"record of %d" % run],
        }
    )


def test_a_lost_catalog_is_never_founded_again_but_can_be_restored(make_cluster, tmp_path):
    cluster = make_cluster(5)
    backup = tmp_path / "catalog.db"
    with cluster.connect() as db:
        snapshot = db.load(events(1)).id
    probes.command(cluster, "backup", backup)
    probes.commit(cluster, "after-the-backup")
    assert "corrow down" in probes.command(cluster, "restore", cluster.folder, backup, status=2)

    probes.kill(cluster)
    for node in cluster.nodes[:4]:
        probes.erase_catalog(node)
    probes.start(cluster, range(5))
    probes.wait_for_obstacle(cluster, "restore a backup")
    cluster.down()

    cut_short = tmp_path / "cut-short.db"
    cut_short.write_bytes(backup.read_bytes()[:-1])
    assert "not a whole backup" in probes.command(cluster, "restore", cluster.folder, cut_short, status=2)
    probes.command(cluster, "restore", cluster.folder, backup)
    probes.agree(cluster)
    probes.commit(cluster, "after-the-restore")

    probes.kill(cluster)  # A restored log starts from a snapshot, which a cold start must read too.
    cluster.start()
    assert probes.committed(cluster) == {"after-the-restore"}
    with cluster.connect() as db:
        (batch,) = db.fetch(db.snapshot(snapshot).search().table["prompt_address"])
        assert batch["raw"].to_pylist() == [b"record of 1"]
        assert set(db.load(events(2)).runs) == {1, 2}


def test_a_backup_that_waits_for_a_silent_voter_ends_no_node(make_cluster, tmp_path):
    """Its check then outlasts a sign of life, so more batches follow the last of its bytes."""
    cluster = make_cluster(5)
    cluster.nodes[4].pause()
    probes.command(cluster, "backup", tmp_path / "catalog.db")
    assert all(node.running for node in cluster.nodes)


def test_a_surviving_members_database_serves_as_a_backup(make_cluster, tmp_path):
    cluster = make_cluster(5)
    database = cluster.nodes[4].data / "etcd/data/member/snap/db"
    probes.commit(cluster, "never-backed-up")
    probes.wait_for(cluster, lambda _: b"never-backed-up" in database.read_bytes())
    probes.commit(cluster, "later")  # Once this is in the file, the one before is there whole.
    probes.wait_for(cluster, lambda _: b"later" in database.read_bytes())
    probes.kill(cluster)
    for node in cluster.nodes[:4]:
        probes.erase_catalog(node)

    content = database.read_bytes()
    (tmp_path / "catalog.db").write_bytes(content + hashlib.sha256(content).digest())
    probes.command(cluster, "restore", cluster.folder, tmp_path / "catalog.db")
    assert "never-backed-up" in probes.committed(cluster)


@pytest.mark.timed
def test_a_voter_that_hung_and_wakes_during_a_restore_does_not_stall_it(make_cluster, tmp_path):
    cluster = make_cluster(8)
    hung, *founders = cluster.nodes
    ids = [node.id for node in founders]
    with cluster.connect() as db:
        db.load(events(1))
    probes.command(cluster, "backup", tmp_path / "catalog.db")
    hung.pause()
    probes.kill(cluster, ids)
    for node in cluster.nodes:
        write_toml(path := node.folder / "nodes.toml", tomllib.loads(path.read_text()) | {"founders": ids})
    for node in founders:
        (node.data / "etcd").mkdir(exist_ok=True)
        shutil.copy(tmp_path / "catalog.db", node.data / "etcd/restore.db")
    probes.start(cluster, ids[:-1])
    time.sleep(2)
    hung.resume()
    time.sleep(8)
    probes.start(cluster, ids[-1:])
    deadline = time.monotonic() + 25
    probes.agree(cluster, 25)
    with cluster.connect(timeout=25) as db:
        assert db.snapshot().count() == 1
    assert time.monotonic() < deadline


def give_backup(cluster, backup):
    for node in cluster.nodes:
        shutil.copy(backup, node.data / "etcd/restore.db")


def backups_left(cluster):
    return [path for node in cluster.nodes for path in node.data.glob("etcd/restor*.db")]


@pytest.mark.parametrize("power_cut", [False, True])
def test_a_restore_that_only_one_founder_carried_out_finishes(make_cluster, tmp_path, monkeypatch, power_cut):
    cluster = make_cluster(5)
    probes.commit(cluster, "backed-up")
    probes.command(cluster, "backup", tmp_path / "catalog.db")
    probes.commit(cluster, "later")
    cluster.down()
    give_backup(cluster, tmp_path / "catalog.db")

    mended, etcdctl = tmp_path / "mended", tmp_path / "bin/etcdctl"
    etcdctl.parent.mkdir()
    etcdctl.write_text(
        f'#!/bin/sh\ncase "$*" in *"{cluster.nodes[0].data}/"*) ;; *) [ -e "{mended}" ] || exit 1 ;; esac\n'
        f'exec "{shutil.which("etcdctl")}" "$@"\n'
    )
    etcdctl.chmod(0o755)
    monkeypatch.setenv("PATH", str(etcdctl.parent), prepend=os.pathsep)
    probes.start(cluster, range(5))
    eventually(lambda: cluster.nodes[0].log.read_text().count("ordered to RESTORE") >= 2)
    if power_cut:
        probes.kill(cluster)
    mended.touch()
    if power_cut:
        probes.start(cluster, range(5))
    cluster.wait_ready()
    assert probes.committed(cluster) == {"backed-up"}
    eventually(lambda: not backups_left(cluster))


def test_backups_on_old_disks_do_not_undo_what_followed_the_restore(make_cluster, tmp_path):
    cluster = make_cluster(5)
    probes.command(cluster, "backup", tmp_path / "catalog.db")
    cluster.down()
    give_backup(cluster, tmp_path / "catalog.db")
    for node in cluster.nodes[:2]:
        shutil.copytree(node.data, node.folder / "old")
    cluster.start()
    probes.commit(cluster, "after-the-restore")

    probes.kill(cluster)
    for node in cluster.nodes[:2]:
        probes.put_back_disk(node)
    cluster.start()
    assert probes.committed(cluster) == {"after-the-restore"}
    eventually(lambda: not backups_left(cluster))


def test_a_node_refuses_a_backup_that_is_cut_short(make_cluster, tmp_path):
    cluster = make_cluster(5)
    probes.command(cluster, "backup", tmp_path / "catalog.db")
    node = cluster.nodes[0]
    node.stop()
    (node.data / "etcd/restore.db").write_bytes((tmp_path / "catalog.db").read_bytes()[:-1])
    with pytest.raises(corrow.InputError, match="is damaged"):
        cluster.start()


def test_a_node_refuses_another_clusters_backup(make_cluster):
    cluster, other = make_cluster(5), make_cluster(5)
    probes.commit(cluster, "kept")
    cluster.down()
    backup = cluster.nodes[0].data / "etcd/restore.db"
    probes.command(other, "backup", backup)
    with pytest.raises(corrow.InputError, match="not a backup of this cluster"):
        cluster.start()
    backup.unlink()
    cluster.start()
    assert probes.committed(cluster) == {"kept"}


def test_data_that_moved_after_the_backup_is_fetched_back(make_cluster, tmp_path):
    cluster = make_cluster(8, sweep_grace_seconds=2)
    with cluster.connect() as db:
        db.load(events(1).drop_columns("raw"))
        holders = [
            node.id for node in cluster.nodes if not all(each.has_note for each in fragments(node.data))
        ]
        assert len(holders) == 3
        probes.command(cluster, "backup", tmp_path / "catalog.db")
        for node in holders:
            db.action("drain", node=node)
        eventually(lambda: not any(extents(cluster.nodes[k].data) for k in holders))
    cluster.down()

    probes.command(cluster, "restore", cluster.folder, tmp_path / "catalog.db")
    probes.agree(cluster)
    with cluster.connect() as db:
        assert db.snapshot().search().table["prompt_time"].to_pylist() == [1000]
        eventually(lambda: db.status()["redundancy"]["degraded_volumes"] == 0)


def test_an_old_disk_from_before_a_second_restore_does_not_stop_a_cold_start(make_cluster, tmp_path):
    cluster = make_cluster(5)
    probes.command(cluster, "backup", tmp_path / "catalog.db")

    def lose_and_restore():
        cluster.down()
        for node in cluster.nodes:
            probes.erase_catalog(node)
        probes.command(cluster, "restore", cluster.folder, tmp_path / "catalog.db")

    lose_and_restore()
    for _ in range(3):  # This catalog then has had more elections than the next.
        probes.kill(cluster)
        cluster.start()
    probes.keep_disk(cluster.nodes[4])
    lose_and_restore()
    probes.commit(cluster, "after-the-second")

    probes.kill(cluster)
    probes.put_back_disk(cluster.nodes[4])
    cluster.start()
    assert probes.committed(cluster) == {"after-the-second"}
