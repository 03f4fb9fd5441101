"""One call of `rates` on a detector of many parts takes over 4 GB on its gateway, and goes on after it is
cancelled.

Cause: `Inquiry::prepare` (src/live_time/inquiry.cc) makes a share for each part. For each,
`PairParts::needed` (src/live_time/parts.cc) lists every other part that has an outage, and
`Questions::add` keeps that list as text, twice. `Inquiry::answer` calls `make_room`, which alone looks at
the budget and at a cancellation, only after the whole loop.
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
ROWS = 2_000_000
PARTS = 16_384
MACHINE = 4 * 2**30


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster.up(tmp_path, nodes=5, settings={"cores": 1, "cache_bytes": 800 << 20}) as running:
        random = np.random.default_rng(0)
        events = {
            "run": np.ones(ROWS, np.uint32),
            "event": np.arange(ROWS),
            "time": T0 + np.cumsum(random.integers(1, 2 * 10**5, ROWS)),
            "energy": random.exponential(1.5, ROWS).astype(np.float32),
            "module": np.arange(ROWS, dtype=np.int32) % PARTS,
        }
        running.connect().through(4).load(events)
        yield running


def peak(node):
    return 1024 * int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1])


def cpu_seconds(node):
    return sum(map(int, Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()[11:13])) / 100


def rates(cluster, modules_off):
    starts = [T0 + 10**11 + module * 10**6 for module in range(modules_off)]
    quality = {
        "longest_gap": "100 s",
        "parts": {"module": list(range(PARTS))},
        "off": [{"module": module, "times": [start, start + 500_000]} for module, start in enumerate(starts)],
    }
    snapshot = cluster.connect(timeout=10).through(0).snapshot()
    return snapshot.rates(
        prompt="energy > 0.7",
        delayed="energy > 1",
        window=["0 ns", "1 ms"],
        where="prompt.module == delayed.module",
        vetoes=[{"name": "muon", "events": "energy > 14", "window": ["prompt - 1 ms", "prompt"]}],
        efficiency=["muon.events"],
        quality=quality,
    )


def watch(cluster, modules_off, seconds, cancel):
    """The gateway's peak, and the share of a core that it uses at the end. A refusal is right too."""
    gateway = cluster.nodes[0]
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(rates, cluster, modules_off)
        try:
            end = time.monotonic() + seconds
            while not call.done() and time.monotonic() < end and peak(gateway) < MACHINE:
                time.sleep(0.1)
            if call.done() and call.exception():
                assert isinstance(call.exception(), corrow.InputError) and "limit" in str(call.exception())
            if cancel:
                db = cluster.connect()
                for search in db.status()["searches"]:
                    db.cancel(search["id"])
                time.sleep(10)
            before = cpu_seconds(gateway)
            time.sleep(2)
            return peak(gateway), (cpu_seconds(gateway) - before) / 2
        finally:
            for node in cluster.nodes:
                node.kill()


def test_rates_with_an_outage_in_each_part_fit_a_node(cluster):
    most, _ = watch(cluster, PARTS, seconds=130, cancel=False)
    assert most < MACHINE, f"{most >> 20} MiB"


def test_cancelled_rates_stop(cluster):
    _, busy = watch(cluster, PARTS, seconds=10, cancel=True)
    assert busy < 0.3, f"{busy:.0%} of a core, 10 s after the search was cancelled"
