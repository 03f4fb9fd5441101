"""No search waits out a fault. Each fault here lasts until the searches have their answers."""

import time
from contextlib import contextmanager

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow.config import Config

from .faults import FAULTS, controlled
from .machines import faulty_cluster

pytestmark = pytest.mark.timed

RUNS, ROWS = 14, 40_000
# Less than the timeouts that used to end such waits, and far more than a busy machine needs.
LIMIT_SECONDS = 10
NEIGHBOURS = {"window": ["1 ns", "1500 ns"], "skims": False}


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    """Nothing is cached or repaired, and pairs reach from each segment into the next."""
    settings = {"segment_rows": ROWS // 4, "cache_bytes": 0, "down_after_seconds": 600}
    with faulty_cluster(tmp_path_factory.mktemp("stalls") / "cluster", 7, **settings) as machines:
        events = np.arange(RUNS * ROWS)
        with machines.cluster.connect() as db:
            db.load(
                pa.table({"run": 1 + events // ROWS, "event": events, "time": 1000 * events}),
                set="time = time * 1 ns",
            )
        yield machines


@contextmanager
def through(machines, gateway):
    """A snapshot, by a client that turns to that node first."""
    config = Config.read(machines.cluster.config)
    with corrow.connect(machines.cluster.config) as db:
        snapshot = db.snapshot()
        while (node := db.gateways.pick([])).address != config.nodes[gateway]:
            db.gateways.demote(node)
        yield snapshot


def promptly(search, **spec):
    start = time.monotonic()
    answer = search(**NEIGHBOURS, **spec)
    assert time.monotonic() - start < LIMIT_SECONDS
    return answer


@pytest.mark.parametrize("read_ms", [300, 15_000])
def test_searches_go_round_two_slow_disks(machines, read_ms):
    with (
        through(machines, 1) as snapshot,
        controlled(machines[1], "read_delay_ms", read_ms),
        controlled(machines[4], "read_delay_ms", read_ms),
    ):
        assert promptly(snapshot.count) == RUNS * ROWS - 1
        assert len(promptly(snapshot.search)) == RUNS * ROWS - 1
        for run in range(1, RUNS):
            assert promptly(snapshot.count, runs=[run]) == ROWS


def test_a_client_leaves_a_gateway_that_is_cut_off(machines):
    with through(machines, 2) as snapshot:
        snapshot.count(**NEIGHBOURS)
        with FAULTS["isolate"](machines, machines[2], None), FAULTS["isolate"](machines, machines[5], None):
            assert promptly(snapshot.count) == RUNS * ROWS - 1


def test_a_client_leaves_a_gateway_that_is_cut_off_from_the_rows_that_it_borrows(machines):
    """The scope is one segment, which this gateway holds now and then, though not the next."""
    with FAULTS["isolate"](machines, machines[3], None):
        for segment in range(8):
            with through(machines, 3) as snapshot:
                start = 1000 * segment * ROWS // 4
                assert promptly(snapshot.count, times=[[start, start + 1000 * ROWS // 4]]) == ROWS // 4
