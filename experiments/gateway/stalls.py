"""The slowest searches while two of seven nodes have a fault: `python -m experiments.gateway.stalls`."""

import random
import sys
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext
from pathlib import Path

import corrow
import pyarrow as pa

from bench.harness.detector import Detector
from tests.faults.faults import FAULTS, controlled
from tests.faults.machines import faulty_cluster

SECONDS, RUNS = 12, 21
SCAN = {"prompt": "energy > 0.1", "delayed": "energy > 0.1", "window": ["0 ns", "1 ms"], "skims": False}
NEAR = SCAN | {"where": "distance < 1 m"}
KINDS = {
    "whole": lambda db, pinned: pinned.count(**NEAR),
    "one run": lambda db, pinned: pinned.count(**NEAR, runs=[random.randint(1, RUNS)]),
    "large": lambda db, pinned: len(pinned.search(**SCAN, where="distance < 9 m")),
    "latest": lambda db, pinned: db.snapshot().count(window=["0 ns", "1 us"]),
}
TROUBLES = {
    "none": lambda machines, victim: nullcontext(),
    "reads": lambda machines, victim: controlled(victim, "read_delay_ms", 50),
    "hung reads": lambda machines, victim: controlled(victim, "read_delay_ms", 3000),
    "syncs": lambda machines, victim: controlled(victim, "sync_delay_ms", 500),
    "cut off": lambda machines, victim: FAULTS["isolate"](machines, victim, None),
    "paused": lambda machines, victim: FAULTS["pause"](machines, victim, None),
}


def trial(machines, name):
    seconds, stop = defaultdict(list), threading.Event()

    def analyst(kind):
        with corrow.connect(machines.cluster.config) as db:
            pinned = db.snapshot()
            gateways[kind] = ports.index(db.gateways.pick([]).address)
            while not stop.wait(0.1):
                start = time.monotonic()
                KINDS[kind](db, pinned)
                seconds[kind].append(time.monotonic() - start)

    gateways, ports = {}, corrow.config.Config.read(machines.cluster.config).nodes
    with ThreadPoolExecutor() as pool:
        running = [pool.submit(analyst, kind) for kind in KINDS]
        time.sleep(1.5)
        with ExitStack() as mend:
            first = gateways["whole"]
            for victim in first, (first + random.randint(1, 6)) % 7:
                mend.enter_context(TROUBLES[name](machines, machines[victim]))
            time.sleep(SECONDS)
            stop.set()
    for each in running:
        each.result()
    cells = [f"{kind} {sorted(s)[len(s) // 2]:.2f}/{max(s):.2f}" for kind, s in sorted(seconds.items())]
    print(f"{name:11}", " | ".join(cells), flush=True)
    machines.recover()


def write_live(db, stop):
    with db.open_run(RUNS + 1) as live:
        at = Detector(run_seconds=500).start(RUNS + 1)
        while not stop.wait(0.1):
            place = {name: pa.array([0], pa.float32()) for name in ["energy", "x", "y", "z"]}
            live.append(pa.table({"event": [at], "time": [at]} | place), until=(at := at + 1))


settings = {"segment_rows": 1 << 22, "cache_bytes": 0, "down_after_seconds": 60, "scrub_pause_seconds": 1e6}
with (
    tempfile.TemporaryDirectory() as folder,
    faulty_cluster(Path(folder, "cluster"), 7, **settings) as machines,
    machines.cluster.connect() as db,
):
    Detector(run_seconds=500).load(machines.cluster.config, range(1, RUNS + 1))
    done = threading.Event()
    writer = threading.Thread(target=write_live, args=(db, done))
    writer.start()
    try:
        print("median/slowest, in seconds")
        for name in sys.argv[1:] or TROUBLES:
            trial(machines, name)
    finally:
        done.set()
        writer.join()
