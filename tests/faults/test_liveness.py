"""Which nodes are down, while the catalog and the network fail around them."""

import os
import signal
import time
from contextlib import suppress

import corrow
import pytest

from .faults import others
from .machines import faulty_cluster
from .network import processes

DOWN_AFTER = 4
STEADY, VICTIM = 9, 10  # The last two nodes, which have no votes.


@pytest.fixture
def machines(tmp_path):
    with faulty_cluster(tmp_path / "cluster", VICTIM + 1, down_after_seconds=DOWN_AFTER) as started:
        yield started


@pytest.fixture
def db(machines):
    """Through a node that has no vote, and no fault."""
    with machines.cluster.connect() as connected, connected.through(STEADY) as steady:
        yield steady


def down_in(status):
    return {node["id"] for node in status["nodes"] if node["state"] == "down"}


def statuses(db, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with suppress(corrow.RetryableError):
            yield db.status(counters=False)
        time.sleep(0.05)


def stall_etcd(machines, nodes, seconds):
    """Their corrowd goes on."""
    pids = [pid for pid, node in processes(machines.folders).items() if node in nodes]
    members = set(pids) - {machine.node.pid for machine in machines}
    for sent in [signal.SIGSTOP, signal.SIGCONT]:
        for pid in members:
            with suppress(ProcessLookupError):
                os.kill(pid, sent)
        time.sleep(seconds if sent == signal.SIGSTOP else 0)


def test_a_stalled_catalog_and_an_election_mark_nobody_down_and_commit_nothing(machines, db):
    catalog = db.status(counters=False)["catalog"]
    stall_etcd(machines, [catalog["leader"]], 2)
    assert not any(map(down_in, statuses(db, 1)))
    stall_etcd(machines, catalog["voters"], 1.5 * DOWN_AFTER)
    seen = list(statuses(db, DOWN_AFTER))
    assert not any(map(down_in, seen))
    assert seen[-1]["catalog"]["revision"] == catalog["revision"]


def test_a_dead_node_goes_down_during_repeated_elections(machines, db):
    machines.cut_power([machines[VICTIM]])
    leaders = set()
    for status in statuses(db, 2 * DOWN_AFTER - 1.5):
        leaders.add(status["catalog"]["leader"])
        stall_etcd(machines, [status["catalog"]["leader"]], 1.5)
    assert down_in(db.status(counters=False)) == {VICTIM}
    assert len(leaders - {None}) > 1


@pytest.mark.parametrize("inbound", [True, False])
def test_a_node_whose_peer_traffic_is_dropped_stays_down_alone_until_that_ends(machines, db, inbound):
    links = [(other, VICTIM) if inbound else (VICTIM, other) for other in others(machines, machines[VICTIM])]
    before = db.status(counters=False)["catalog"]["revision"]
    with machines.network.no_connections(links, ["peer_port"]):
        assert any(map(down_in, statuses(db, 2 * DOWN_AFTER)))
        assert all(down_in(status) == {VICTIM} for status in statuses(db, DOWN_AFTER))
    machines.recover()
    assert db.status(counters=False)["catalog"]["revision"] == before + 2


def test_nodes_that_are_not_back_after_a_power_cut_are_never_up(machines, db):
    machines.cut_power(machines)
    with machines.network.no_connections(
        [(other, VICTIM) for other in range(VICTIM)]
    ):  # It does not even refuse.
        for machine in machines[:VICTIM]:
            machine.start()
        first = next(status for status in statuses(db, 120) if "nodes" in status)
    assert VICTIM in down_in(first)
