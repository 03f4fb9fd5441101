"""Members that come and go while the catalog has a quorum."""

import itertools
import os
import signal
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from corrow.text_files import write_toml

from tests.catalog import probes
from tests.waiting import eventually


@contextmanager
def committing(cluster):
    """Commits all through the block, and then checks that every acknowledged commit is there."""
    stop = threading.Event()

    def write():
        with cluster.connect() as db:
            for count in itertools.count(1):
                db.add_user(f"user-{count}")
                if stop.wait(0.01):
                    return count

    with ThreadPoolExecutor() as pool:
        writer = pool.submit(write)
        try:
            yield
        finally:
            stop.set()
    assert probes.committed(cluster) == {f"user-{count + 1}" for count in range(writer.result())}


def test_in_a_rolling_restart_every_member_catches_up_before_it_votes(make_cluster):
    cluster = make_cluster(5)
    with committing(cluster):
        for node in cluster.nodes:
            node.stop()
            cluster.start()
            assert probes.catalog(cluster)["voters"] == [0, 1, 2, 3, 4]
    for node in cluster.nodes:
        assert "ordered to JOIN" in node.log.read_text()


def test_seven_members_outlive_two_failures_and_then_two_more(make_cluster):
    cluster = make_cluster(7)
    leader = probes.catalog(cluster)["leader"]
    others = [node for node in range(7) if node != leader]
    with committing(cluster):
        cluster.nodes[leader].pause()
        cluster.nodes[others.pop()].wipe()
        probes.wait_for(cluster, lambda status: status["voters"] == others and status["tolerates"] == 2)
        probes.kill(cluster, others[:2])
        probes.wait_for(cluster, lambda status: status["tolerates"] == 0)
    cluster.nodes[leader].resume()
    cluster.start()
    probes.wait_for_voters(cluster, range(7))


def test_a_spare_node_takes_a_dead_voters_seat_and_keeps_it_through_a_power_cut(make_cluster):
    cluster = make_cluster(8)
    with committing(cluster):
        cluster.nodes[0].wipe()
        probes.wait_for_voters(cluster, range(1, 8))
        probes.kill(cluster)
        cluster.start()
    probes.wait_for(cluster, lambda status: len(status["voters"]) == 7)


def test_a_member_is_stopped_before_its_seat_is_taken(make_cluster):
    """Or etcd may panic, if it is asked for its status just then."""
    cluster = make_cluster(6)
    node = cluster.nodes[(probes.catalog(cluster)["leader"] + 1) % 6]
    earlier = len(node.log.read_text())
    with cluster.connect() as db:
        db.action("drain", node=node.id)
    probes.wait_for(cluster, lambda status: status["quorum"] and node.id not in status["voters"])
    assert "ordered to STOP" in node.log.read_text()[earlier:]


def test_a_draining_leader_passes_its_seat_on_and_gets_one_back_when_it_is_needed(make_cluster):
    cluster = make_cluster(8)
    leader = probes.catalog(cluster)["leader"]
    others = [node for node in range(8) if node != leader]
    with committing(cluster), cluster.connect() as db:
        db.action("drain", node=leader)
        probes.wait_for_voters(cluster, others)
        probes.kill(cluster, others[:1])
        probes.wait_for_voters(cluster, others[1:])
        db.action("drain", node=leader, undo=True)
        probes.wait_for_voters(cluster, sorted([leader, *others[1:]]))


def test_the_status_knows_who_follows_though_the_leaders_corrowd_hangs(make_cluster):
    cluster = make_cluster(5, down_after_seconds=2)
    leader = cluster.nodes[probes.catalog(cluster)["leader"]]
    os.kill(leader.pid, signal.SIGSTOP)
    with cluster.connect() as db:
        other = db.through((leader.id + 1) % 5)
        eventually(lambda: other.status(counters=False)["catalog"]["following"], 8)


def test_a_seat_goes_back_from_a_smaller_machine_after_a_restart(make_cluster):
    cluster = make_cluster(5, cores=2)
    cluster.configure(6)
    settings = cluster.nodes[5].folder / "node.toml"
    write_toml(
        settings, (own := tomllib.loads(settings.read_text())) | {"settings": own["settings"] | {"cores": 1}}
    )
    cluster.start()
    cluster.nodes[0].stop()
    probes.wait_for_voters(cluster, range(1, 6))
    cluster.start()
    probes.wait_for(cluster, lambda now: now["voters"] == now["following"] == [0, 1, 2, 3, 4])


def test_nodes_that_cannot_join_do_not_keep_a_restarted_voter_out(make_cluster, tmp_path):
    cluster = make_cluster(9, cores=1, cache_bytes=32 << 20)
    leader = probes.catalog(cluster)["leader"]
    restarted, *useless = [node for node in range(9) if node != leader][:3]
    probes.kill(cluster, useless)
    probes.wait_for(cluster, lambda now: len(now["voters"]) == 7)
    for node in useless:
        (tmp_path / str(node)).mkdir()
        probes.start_with_a_useless_member(cluster.nodes[node], tmp_path / str(node))
    probes.wait_for(cluster, lambda now: now["learners"])
    log = cluster.nodes[restarted].log
    joins = log.read_text().count("ordered to JOIN")
    probes.kill(cluster, [restarted])
    probes.start(cluster, [restarted])
    eventually(lambda: log.read_text().count("ordered to JOIN") > joins, 150)  # Each of them gets 30 s.
    probes.wait_for(cluster, lambda now: restarted in now["following"])


def test_an_emptied_node_with_another_cluster_id_gets_no_vote(make_cluster):
    cluster = make_cluster(6, cores=1, cache_bytes=32 << 20)
    probes.wait_for_voters(cluster, range(6))
    cluster.nodes[5].wipe()
    probes.wait_for_voters(cluster, range(5))
    settings = cluster.nodes[5].folder / "node.toml"
    write_toml(settings, tomllib.loads(settings.read_text()) | {"cluster": "0123456789abcdef"})
    cluster.nodes[5].start()
    deadline = time.monotonic() + 20
    with cluster.connect() as db, db.through(0) as first:
        while time.monotonic() < deadline:
            assert 5 not in first.status(counters=False)["catalog"]["voters"]
            time.sleep(0.1)
