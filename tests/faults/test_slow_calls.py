"""What a client's `timeout` means while disks are slow."""

import time
from contextlib import ExitStack

import pytest

from tests.ingest.events import assert_holds, make_run, time_at

from .faults import controlled
from .machines import faulty_cluster

ROWS = 2000


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    settings = {
        "segment_rows": ROWS // 40,
        "sort_rows": ROWS // 40,
        "cache_bytes": 0,
        "down_after_seconds": 600,
    }
    with faulty_cluster(tmp_path_factory.mktemp("slow") / "cluster", 5, **settings) as machines:
        yield machines


def slow_reads(machines, milliseconds):
    stack = ExitStack()
    for machine in machines:
        stack.enter_context(controlled(machine, "read_delay_ms", milliseconds))
    return stack


def test_a_trim_may_take_longer_than_the_timeout(machines, dataset):
    events, timeout = make_run(1, ROWS, raw=False), 8
    machines.cluster.connect(dataset).load(events)
    start = time.monotonic()
    with slow_reads(machines, 250):
        trimmed = machines.cluster.connect(dataset, timeout=timeout).trim(1, time_at(events, -1))
    assert time.monotonic() - start > timeout, "it was too quick to show anything"
    assert_holds(trimmed, events[:-1])


def test_a_reprocessing_leaves_a_gateway_that_is_stuck_on_its_disk(machines, dataset):
    db, events = machines.cluster.connect(dataset, timeout=30), make_run(1, ROWS, calibration=2)
    db.load(make_run(1, ROWS))
    gateway = next(each for each in machines if each.node.address == db.gateways.responsive().address)
    with controlled(gateway, "read_delay_ms", 40_000):
        saved = db.reprocess(events.drop_columns("raw"))
    assert_holds(saved, events)
