"""Another program harms the files of a running member."""

import mmap
import os
import shutil

import pytest

from tests.catalog import probes
from tests.client.test_changing_nodes import operate
from tests.waiting import eventually


def truncate(path):
    os.truncate(path, 0)


def replace(path):
    os.replace(shutil.copy(path, path.with_suffix(".copy")), path)


def replace_by_zeros(path):
    path.with_suffix(".copy").write_bytes(bytes(path.stat().st_size))
    path.with_suffix(".copy").replace(path)


@pytest.mark.parametrize(
    ("pattern", "harm"),
    [
        ("wal/*.wal", os.unlink),
        ("wal/*.wal", truncate),
        ("wal/*.wal", replace),
        ("snap/db", os.unlink),
        ("snap/db", replace_by_zeros),
    ],
)
def test_the_member_gets_a_new_copy_so_that_two_other_disks_may_go(make_cluster, pattern, harm):
    cluster = make_cluster()
    node = cluster.nodes[4]
    (path,) = (node.data / "etcd/data/member").glob(pattern)
    harm(path)
    eventually(lambda: "deleted, replaced or cut short" in node.log.read_text(), 10)
    assert operate(cluster, "wait", node.id) == 0
    probes.commit(cluster, "after")

    probes.kill(cluster)
    for other in cluster.nodes[:2]:
        other.wipe()
    cluster.start()
    assert "after" in probes.committed(cluster)


def test_a_database_that_could_not_be_opened_again_is_replaced(make_cluster):
    """An idle member does not read its first two pages."""
    cluster = make_cluster()
    probes.commit(cluster, "before")
    node = cluster.nodes[4]
    joins = node.log.read_text().count("ordered to JOIN")

    def is_noticed():
        os.pwrite(database.fileno(), bytes(2 * mmap.PAGESIZE), 0)  # Again, since a commit mends one.
        return node.log.read_text().count("ordered to JOIN") > joins

    with (node.data / "etcd/data/member/snap/db").open("r+b") as database:
        eventually(is_noticed, 120)
    assert operate(cluster, "wait", node.id) == 0
    probes.kill(cluster)
    for other in cluster.nodes[:2]:
        other.wipe()
    cluster.start()
    assert probes.committed(cluster) == {"before"}


def flip(log, place):
    log.seek(place)
    log.write(b"rot")


def zero(log, place):
    """As a power cut would leave the last record."""
    log.seek(place // 512 * 512)
    log.write(bytes(512))


@pytest.mark.parametrize("harm", [flip, zero])
def test_logs_that_rot_are_replaced_before_a_power_cut_needs_them(make_cluster, harm):
    cluster = make_cluster()
    probes.commit(cluster, "before")

    def joins():
        return [node.log.read_text().count("ordered to JOIN") for node in cluster.nodes]

    earlier = joins()
    for node in cluster.nodes:
        (path,) = node.data.glob("etcd/data/member/wal/*.wal")
        with path.open("r+b") as log:
            harm(log, log.read(1 << 20).index(b"peerURLs", 512))
    eventually(lambda: all(now > then for now, then in zip(joins(), earlier, strict=True)), 120)
    probes.wait_for(cluster, lambda status: len(status["following"]) == 5)

    probes.kill(cluster)
    cluster.start()
    assert probes.committed(cluster) == {"before"}
