"""A disk that is slow, but works, must not set the pace of the cluster."""

import os
import re
import time
from itertools import count, islice

import pyarrow as pa
import pytest
from corrow.cli.status_report import report

from tests.catalog import probes
from tests.waiting import eventually

from .machines import faulty_cluster

pytestmark = pytest.mark.timed

IN_NS = "time = time * 1 ns"
SYNC_SECONDS = 2


def hand_overs(machines):
    counts = {machine.id: machine.node.log.read_text().count("disk is slow") for machine in machines}
    return {node: count for node, count in counts.items() if count}


def test_the_lead_goes_to_the_quick_disk_unless_that_is_drained(tmp_path):
    with faulty_cluster(tmp_path / "cluster", 6) as machines, machines.cluster.connect() as db:
        quick = (probes.catalog(machines.cluster)["leader"] + 3) % 6
        slow = [node for node in range(6) if node != quick]
        for node in slow:
            machines[node].control("sync_delay_ms", 200)
        probes.wait_for(machines.cluster, lambda status: status["leader"] == quick)
        before = hand_overs(machines)
        assert len(before) < 3  # Passed on in turn, it would have gone through three.
        db.action("drain", node=quick)
        probes.wait_for_voters(machines.cluster, slow)
        assert hand_overs(machines) == before


def test_appends_go_round_two_slow_disks(tmp_path):
    with faulty_cluster(tmp_path / "cluster", 7) as machines, machines.cluster.connect() as db:
        for node in 1, 2:
            machines[node].control("sync_delay_ms", 1000 * SYNC_SECONDS)
        waited = 0
        with db.open_run(1) as live:
            for event in range(30):
                start = time.monotonic()
                live.append(
                    pa.table({"event": [event], "time": [event], "raw": [b"x" * 100]}),
                    until=event + 1,
                    set=IN_NS,
                )
                waited += time.monotonic() - start > SYNC_SECONDS
        assert waited < 10  # Nine in ten would have a copy on one of them, if they were placed at random.
        assert len(db.snapshot().search(window=["0 ns", "1 ns"]).table) == 29


@pytest.mark.parametrize("delay_ms", [150, 1000 * SYNC_SECONDS])
def test_the_status_names_a_slow_disk_until_it_is_well_again(tmp_path, delay_ms):
    """With the shorter delay, no one write is late enough to leave the node."""
    with faulty_cluster(tmp_path / "cluster", 5) as machines, machines.cluster.connect() as db:
        live, events = db.through(0).open_run(1), count()

        def is_named():
            event = next(events)
            live.append({"event": [event], "time": [event]}, until=event + 1, set=IN_NS)
            return re.search(r"^ +3 +slow +write ", report(db.status()), re.MULTILINE)

        machines[3].control("sync_delay_ms", delay_ms)
        eventually(is_named)
        machines[3].control("sync_delay_ms", 0)
        eventually(lambda: not is_named())


def test_coded_appends_go_round_two_slow_disks_after_a_third_was_slow(tmp_path):
    with faulty_cluster(tmp_path / "cluster", 12) as machines, machines.cluster.connect() as db:
        live, events = db.through(0).open_run(1), count()

        def appends_that_waited(appends, slow):
            for machine in machines:
                machine.control("sync_delay_ms", 1000 * SYNC_SECONDS * (machine.id in slow))
            waited = 0
            for event in islice(events, appends):
                start = time.monotonic()
                live.append(
                    {"event": [event], "time": [event], "raw": [b"x" * 100]}, until=event + 1, set=IN_NS
                )
                waited += time.monotonic() - start > SYNC_SECONDS
            return waited

        appends_that_waited(10, slow=[9])
        # A pack needs ten nodes, so each would be on a slow disk unless node 9 is taken back.
        assert appends_that_waited(30, slow=[10, 11]) < 10


def test_loads_go_round_two_slow_disks(tmp_path):
    settings = {"cores": 1, "cache_bytes": 50 << 20, "down_after_seconds": 10}
    with faulty_cluster(tmp_path / "cluster", 7, **settings) as machines:
        for node in 0, 1:
            machines[node].control("sync_delay_ms", 8000)
        for gateway in range(2, 7):
            with machines.cluster.connect(f"through-{gateway}", timeout=10) as db, db.through(gateway) as one:
                start = time.monotonic()
                one.load({"run": [1], "event": [0], "time": [0], "raw": [b"x" * 100]}, set=IN_NS)
                assert time.monotonic() - start < 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a large part gets a long patience")
def test_a_large_load_goes_round_slow_disks_that_its_gateway_has_not_met(tmp_path):
    with faulty_cluster(tmp_path / "cluster", 7, cores=1, down_after_seconds=10) as machines:
        for node in 0, 1:
            machines[node].control("sync_delay_ms", 8000)
        for gateway in range(2, 7):
            with machines.cluster.connect(f"through-{gateway}") as db, db.through(gateway) as one:
                start = time.monotonic()
                one.load({"run": [1], "event": [0], "time": [0], "raw": [os.urandom(8 << 20)]}, set=IN_NS)
                assert time.monotonic() - start < 8
