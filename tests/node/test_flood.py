"""Twelve nodes on one core get several times the searches that they can answer."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import corrow
import numpy as np
import pytest

NODES, ROWS = 12, 300_000
SEARCH = {"prompt": "energy > 0.2", "window": ["1 us", "400 ms"], "where": "distance <= 1.5 m"}


def events():
    random = np.random.default_rng(1)
    return {
        "run": np.full(ROWS, 1),
        "event": np.arange(ROWS),
        "time": 1_700_000_000 * 10**9 + np.sort(random.integers(0, ROWS * 10**6, ROWS)),
        "energy": random.exponential(1, ROWS).astype("f4"),
        **{axis: random.uniform(-1e4, 1e4, ROWS).astype("f4") for axis in "xyz"},
    }


def test_busy_nodes_are_not_taken_for_lost(make_cluster, tmp_path):
    cluster = make_cluster(NODES, cores=1, segment_rows=10_000, cache_bytes=64 << 20)
    with cluster.connect() as db, ExitStack() as connections:
        expected = db.load(events()).count(**SEARCH)
        doors = []
        for node in cluster.nodes:
            db.add_user(f"user-{node.id}", "read").write(config := tmp_path / f"{node.id}.toml")
            db.through(node.id).snapshot()
            doors.append(connections.enter_context(corrow.connect(config, timeout=5)).through(node.id))
        for node in cluster.nodes:
            for thread in os.listdir(f"/proc/{node.pid}/task"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), [max(os.sched_getaffinity(0))])

        def ask(number):
            with suppress(corrow.RetryableError):
                if doors[number % NODES].snapshot().count(**SEARCH) != expected:
                    pytest.fail("a flood changed an answer")

        with ThreadPoolExecutor(100) as pool:
            list(pool.map(ask, range(200)))
        counters = [node["counters"] for node in db.status()["nodes"]]
    assert all(counters)
    calls, lost = (
        sum(each.get(name, 0) for each in counters) for name in ["slice_calls", "slice_calls_lost"]
    )
    assert lost <= 0.01 * calls
