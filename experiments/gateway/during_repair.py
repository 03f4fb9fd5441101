"""Searches beside a repair of coded records: `python -m experiments.gateway.during_repair FOLDER`."""

import os
import sys
import time

import numpy as np
import pyarrow as pa
from corrow.local import LocalCluster

from .flood import confine, events

NODES, CORES, RUNS, ROWS, RECORD = 13, 3, 24, 25_000, 4000
SEARCH = {"prompt": "energy > 0.2", "window": ["1 us", "4 s"], "where": "distance <= 1.5 m"}
settings = {
    "cores": 1,
    "repair_bytes_per_second": (12 << 20) * CORES // (NODES - 2),
    "down_after_seconds": 4,
    "repair_delay_seconds": 4,
}

with LocalCluster.up(sys.argv[1], NODES, settings | {"segment_rows": 5000}) as cluster:
    db = cluster.connect()
    raw = pa.array([np.random.default_rng(row).bytes(RECORD) for row in range(ROWS)])
    for run in range(RUNS):
        db.through(run % NODES).load(pa.table(events(run + 1, ROWS) | {"raw": raw}))
    snapshot = db.snapshot()
    expected = snapshot.count(**SEARCH)
    confine(cluster, sorted(os.sched_getaffinity(0))[:CORES])
    for node in cluster.nodes[-2:]:
        node.kill()
    start = time.monotonic()
    while (began := time.monotonic()) < start + 25:
        assert snapshot.count(**SEARCH) == expected
        took = time.monotonic() - began
        written = sum(
            (node["counters"] or {}).get("repair_bytes_written", 0) for node in db.status()["nodes"]
        )
        print(f"at {began - start:.0f} s: {took:.1f} s, {written >> 20} MiB repaired")
