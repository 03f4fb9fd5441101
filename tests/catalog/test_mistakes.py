"""An operator's ordinary mistakes cost no data, and each wait says what to do."""

import shutil

import pytest

from tests.catalog import probes
from tests.catalog.test_backup import events
from tests.waiting import eventually


def test_no_catalog_is_founded_over_the_data_of_one_that_was_lost(make_cluster):
    cluster = make_cluster(5, cores=1, cache_bytes=32 << 20)
    with cluster.connect() as db:
        db.load(events(1))
    probes.kill(cluster)
    for node in cluster.nodes:
        probes.erase_catalog(node)
    probes.start(cluster, range(5))
    probes.wait_for_obstacle(cluster, "restore a backup")
    assert "has had one" in probes.command(cluster, "found", status=1)

    cluster.down()
    probes.command(cluster, "restore", cluster.folder, "--without-backup")
    probes.agree(cluster)
    with cluster.connect() as db:
        assert db.snapshot().search().table["prompt_time"].to_pylist() == [1000]


def test_a_wait_names_the_slip_in_the_list(make_cluster):
    cluster = make_cluster(5, cores=1, cache_bytes=32 << 20)
    probes.commit(cluster, "before")
    probes.kill(cluster)
    cluster.configure(8)
    probes.start(cluster, range(5))
    probes.wait_for_obstacle(cluster, "needs 6 of the 8 machines")
    listing = cluster.folder / "nodes.toml"
    sound = listing.read_text()
    probes.unlist(cluster, ["7"])
    probes.wait_for(cluster, lambda now: "nodes.toml can't be read" in now["waiting"])
    listing.write_text(f"unlisted = [7]\n{sound}")
    assert probes.committed(cluster) == {"before"}


@pytest.mark.parametrize(
    "harm",
    [lambda marks: marks.write_bytes(b"rot"), lambda marks: shutil.rmtree(marks.parent)],
    ids=["rot", "rm"],
)
def test_a_running_voter_mends_its_marks_so_that_two_other_disks_may_go(make_cluster, harm):
    """After a restore, a log counts only beside the marks that name its generation."""
    cluster = make_cluster(5, cores=1, cache_bytes=32 << 20)
    cluster.down()
    probes.command(cluster, "restore", cluster.folder, "--without-backup")
    probes.agree(cluster)
    cluster.wait_ready()
    marks = cluster.nodes[4].data / "etcd/marks"
    harm(marks)
    eventually(lambda: marks.exists() and b"generation" in marks.read_bytes(), 40)
    eventually(lambda: list(marks.parent.glob("data/member/wal/*.wal")))
    probes.wait_for(cluster, lambda now: len(now["following"]) == 5)
    probes.commit(cluster, "after")

    probes.kill(cluster)
    for other in cluster.nodes[:2]:
        other.wipe()
    cluster.start()
    assert probes.committed(cluster) == {"after"}
