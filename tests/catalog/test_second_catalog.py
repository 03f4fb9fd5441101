"""Machines that the cluster has left behind must not run a catalog of their own."""

import re
import shutil

import pytest
from corrow import RetryableError
from corrow.local import LocalCluster
from corrow.text_files import read_toml, write_toml

from tests.catalog import probes
from tests.catalog.test_recovery import agree_to_doubts
from tests.client.test_changing_nodes import operate
from tests.waiting import eventually


@pytest.fixture
def cluster_without_founders(make_cluster):
    """They are retired and stopped, and their disks are empty."""
    cluster = make_cluster(down_after_seconds=3, cores=1, cache_bytes=32 << 20)
    probes.commit(cluster, "before")
    cluster.configure(10)
    cluster.start()
    for node in cluster.nodes[:5]:
        assert operate(cluster, "drain", node.id, "--wait") == 0
    probes.kill(cluster, range(5))
    for node in cluster.nodes[:5]:
        eventually(lambda node=node: operate(cluster, "remove-node", node.id) == 0)
        node.wipe()
    return cluster


def outcome_at(cluster, node, reason):
    def catalog(db):
        status = db.through(node).status(counters=False)["catalog"]
        return (status["quorum"] or reason in status["waiting"]) and status

    with cluster.connect() as db:
        return eventually(lambda: catalog(db))


def test_a_new_cluster_waits_for_the_command_and_takes_it_once(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        cluster.configure(5)
        probes.start(cluster, range(5))
        assert not outcome_at(cluster, 0, "run `corrow catalog found`")["quorum"]
        probes.command(cluster, "found")
        probes.commit(cluster, "first")
        assert "already has a catalog" in probes.command(cluster, "found", status=1)
        probes.kill(cluster)
        probes.start(cluster, [0, 1, 2])
        assert "already has a catalog" in probes.command(cluster, "found", status=1)
        cluster.start()
        assert probes.committed(cluster) == {"first"}


def test_only_the_first_start_of_a_local_cluster_founds(make_cluster):
    cluster = make_cluster()
    for node in cluster.nodes:
        node.wipe()
    probes.start(cluster, range(5))
    assert not outcome_at(cluster, 0, "corrow catalog found")["quorum"]
    with pytest.raises(RetryableError, match="corrow catalog found"):
        cluster.wait_ready(timeout=3)


def test_retired_founders_found_no_second_catalog(cluster_without_founders):
    cluster = cluster_without_founders
    probes.start(cluster, range(5))
    assert not any(outcome_at(cluster, node, "retired")["quorum"] for node in range(5))
    cluster.nodes[5].stop()
    probes.start(cluster, [5])
    with cluster.connect() as db:
        assert "before" in db.through(5).users()


def test_nor_do_they_while_all_others_are_off_even_if_told_to(cluster_without_founders):
    cluster = cluster_without_founders
    probes.kill(cluster)
    probes.start(cluster, range(5))
    assert not outcome_at(cluster, 0, "a start needs 7 of the 10")["quorum"]
    with cluster.connect(timeout=3) as db, pytest.raises(RetryableError):
        db.action("found")
    assert not any(
        "ordered to FOUND" in node.log.read_text().rpartition("serving")[2] for node in cluster.nodes
    )

    probes.start(cluster, range(5, 10))
    with cluster.connect() as db:
        assert "before" in db.through(5).users()


def test_a_restore_waits_for_a_founder_that_is_not_retired(cluster_without_founders):
    cluster = cluster_without_founders
    probes.kill(cluster)
    for node in cluster.nodes[:5]:
        (node.data / "etcd").mkdir(parents=True)
        (node.data / "etcd/restore.db").write_bytes(b"no backup\n")
    probes.start(cluster, [5])
    probes.wait_for_obstacle(cluster, "do not answer")
    probes.start(cluster, range(5))
    assert not any(outcome_at(cluster, node, "retired")["quorum"] for node in range(6))

    cluster.down()
    listing = cluster.folder / "nodes.toml"  # Each node has a hard link to it.
    listing.write_text(re.sub(r"(?s)founders = \[.*?\]", "founders = [5, 6, 7, 8, 9]", listing.read_text()))
    probes.command(cluster, "restore", cluster.folder, "--without-backup")
    probes.kill(cluster, range(5))
    probes.commit(cluster, "after")
    assert probes.committed(cluster) == {"after"}


def test_an_old_disk_holds_up_no_restore_on_founders_that_were_taken_back(cluster_without_founders):
    cluster = cluster_without_founders
    stale = cluster.nodes[9]
    probes.keep_disk(stale)
    for node in range(5):
        assert operate(cluster, "drain", node, "--undo") == 0
    cluster.start()
    probes.kill(cluster)
    probes.put_back_disk(stale)
    for node in cluster.nodes[:5]:
        (node.data / "etcd/restore.db").write_bytes(b"no backup\n")
    stale.start()
    probes.wait_for_obstacle(cluster, "do not answer")
    probes.start(cluster, range(9))
    with cluster.connect() as db:
        eventually(lambda: db.through(0).status(counters=False)["catalog"]["quorum"])


def test_voters_that_all_hung_through_a_restore_come_over_when_they_wake(make_cluster, tmp_path):
    cluster = make_cluster(down_after_seconds=3, cores=1, cache_bytes=32 << 20)
    probes.command(cluster, "backup", tmp_path / "backup")
    for node in cluster.nodes:
        node.pause()
    cluster.configure(10)
    hung, others = cluster.nodes[:5], cluster.nodes[5:]
    listing = read_toml(cluster.folder / "nodes.toml") | {"founders": [5, 6, 7, 8, 9], "unlisted": [0, 1, 2]}
    for node in others:
        (node.folder / "nodes.toml").unlink()  # It is a hard link.
        write_toml(node.folder / "nodes.toml", listing)
        (node.data / "etcd").mkdir(parents=True)
        shutil.copy(tmp_path / "backup", node.data / "etcd/restore.db")
    cluster.start()

    with cluster.connect() as db:
        restored = db.through(9)
        eventually(lambda: agree_to_doubts(restored))
        restored.add_user("after")
        for node in hung:
            node.resume()
        eventually(lambda: all("ordered to ERASE" in node.log.read_text() for node in hung))
        for node in hung:
            node.stop()
        cluster.start()
        assert all("after" in db.through(node.id).users() for node in cluster.nodes)
