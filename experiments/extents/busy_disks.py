"""Fetches from disks that make 150 reads a second, played by the fault harness's shim.

./dev run python -m experiments.extents.busy_disks [FOLDER_OF_ANOTHER_CORROWD]
"""

import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from bench.harness import report, setup
from bench.harness.detector import Detector
from tests.faults.machines import SETTINGS, faulty_cluster

os.environ["PATH"] = os.pathsep.join([*sys.argv[1:], os.environ["PATH"]])
DEFAULTS = dict.fromkeys(SETTINGS)

with tempfile.TemporaryDirectory() as folder, faulty_cluster(Path(folder), 12, **DEFAULTS) as machines:
    detector = Detector(run_seconds=5, raw_bytes=63_000)
    detector.load(machines.cluster.config, detector.runs_for(30_000))
    db = machines.cluster.connect(timeout=120)
    stored = db.snapshot().search().table["prompt_address"]
    random = np.random.default_rng(1)

    def fetch(count: int) -> float:
        addresses = stored.take(random.choice(len(stored), count, replace=False))
        with machines.cluster.connect(timeout=120) as own:
            return report.timed(lambda: list(own.fetch(addresses)))[0]

    fetch(5000)  # So that the nodes are used to quick reads.
    for machine in machines:
        machine.control("read_delay_ms", 6)
    report.latencies("40 records, idle", [fetch(40) for _ in range(30)])
    for clients in 1, 20:
        before, start, small = setup.counter(db, "raw_bytes_read"), time.monotonic(), []
        with ThreadPoolExecutor(clients) as pool:
            bulk = [pool.submit(fetch, 10_000 // clients) for _ in range(clients)]
            while not all(each.done() for each in bulk):
                small.append(fetch(40))
                time.sleep(0.2)
        assert all(each.result() for each in bulk)
        records = 10_000 + 40 * len(small)
        read = (setup.counter(db, "raw_bytes_read") - before) / records / 63_000
        report.note(f"10,000 by {clients}", f"{time.monotonic() - start:.1f} s, {read:.2f} times the bytes")
        report.latencies("40 records beside it", small)
