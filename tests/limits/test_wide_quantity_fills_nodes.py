"""A few searches that read a quantity of many columns take over 4 GB on the nodes that hold the events.

Cause: `Join` (src/search/pipeline/join.cc) bounds a step by its numbers of prompts and pairs alone
(`kMostPrompts`, `kLargestBatch`), and `room_for_look` (src/search/look_room.h) takes an event to cost 100
bytes. But `Tuples::bind` (src/search/pipeline/events.cc) reads all of a program's columns whole, and
`Events::List` keeps each, for the list of events and again for each batch of pairs. `SearchBudget`
(src/worker/search_budget.cc) counts steps, not bytes.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import corrow
import numpy as np
import pytest
from corrow.local import LocalCluster

from tests.limits.too_dear import KNOWN

pytestmark = KNOWN
T0 = 1_700_000_000 * 10**9
ROWS = 140_000
CHANNELS = 990
MACHINE = 4 * 2**30
SEARCHES = 4


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("wide")
    with LocalCluster.up(
        folder / "cluster", nodes=5, settings={"cores": 1, "cache_bytes": 800 << 20}
    ) as running:
        charges = np.random.default_rng(0).uniform(0, 2, ROWS + CHANNELS)
        events = {
            "run": np.ones(ROWS, np.uint32),
            "event": np.arange(ROWS),
            "time": T0 + 10**6 * np.arange(ROWS),
        }
        events["energy"] = charges[:ROWS]
        running.connect().load(
            events | {f"q{channel}": charges[channel:][:ROWS] for channel in range(CHANNELS)}
        )
        running.connect().add_user("analyst").write(folder / "analyst.toml")
        yield running


def peak(node):
    return 1024 * int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1])


def total(first, end):
    middle = (first + end) // 2
    return f"q{first}" if end - first == 1 else f"({total(first, middle)} + {total(middle, end)})"


def check(cluster, channels):
    """No node outgrows its machine. A refusal that names a limit is right too."""
    cluster.down()
    cluster.start()  # With no peak from the load.
    snapshot = corrow.connect(cluster.folder.parent / "analyst.toml", timeout=10).snapshot()
    axes = [{"of": f"{member}.q", "bins": 10, "range": [0, 2000]} for member in ("prompt", "delayed")]
    search = {"define": {"q": total(0, channels)}, "window": ["0 ns", "5 ms"]}
    with ThreadPoolExecutor(SEARCHES) as pool:
        calls = [pool.submit(snapshot.histogram, axes, **search) for _ in range(SEARCHES)]
        end = time.monotonic() + 100
        try:
            while not all(call.done() for call in calls) and time.monotonic() < end:
                peaks = [peak(node) >> 20 for node in cluster.nodes]
                assert max(peaks) < MACHINE >> 20, f"the nodes' peaks in MiB: {peaks}"
                time.sleep(0.02)
        finally:
            for node in cluster.nodes:
                node.kill()
    for call in calls:
        if isinstance(call.exception(), corrow.InputError):
            assert "limit" in str(call.exception())
        else:
            assert call.result().sum() == 5 * ROWS - 15


def test_four_histograms_of_the_total_charge_fit_the_nodes(cluster):
    check(cluster, CHANNELS)
