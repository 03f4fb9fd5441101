"""Steady searches on nodes whose caches have little room for spares. See journal/bugs/k19-cold-spares.md.

./dev run python -m experiments.gateway.cold_spares [--read-ms 40] [--cores 4] [--program CORROWD]
"""

import argparse
import os
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from experiments.gateway.lost_machines import fresh_search
from tests import counters
from tests.faults.machines import faulty_cluster

SETTINGS = {
    "cores": 1,
    "segment_rows": 250_000,
    "cache_bytes": 14 << 20,
    "down_after_seconds": 600,
    "scrub_pause_seconds": 1e6,
}
COUNTERS = ["slice_calls", "slice_calls_hedged", "index_bytes_searched"]
RATE = 2


def timed_searches(users, count):
    """Each search, its answer and its seconds."""

    def ask():
        start, search = time.monotonic(), fresh_search()
        return search, random.choice(users).count(**search), time.monotonic() - start

    with ThreadPoolExecutor(count) as pool:
        asked = []
        for _ in range(count):
            asked.append(pool.submit(ask))
            time.sleep(1 / RATE)
        return [each.result() for each in asked]


def phase(name, db, users, count):
    before = np.array([counters.total(db, each) for each in COUNTERS])
    answers = timed_searches(users, count)
    calls, hedged, read = np.array([counters.total(db, each) for each in COUNTERS]) - before
    seconds = [each[2] for each in answers]
    print(
        f"{name}: median {np.median(seconds):.2f} s, slowest {max(seconds):.2f} s,",
        f"{calls} calls, {hedged} hedged, {read / 1e6:.0f} MB read",
        flush=True,
    )
    return answers


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--read-ms", type=int, default=40)
    parser.add_argument("--cores", type=int, default=4, help="for all nodes together, once disks are slow")
    parser.add_argument("--searches", type=int, default=30)
    parser.add_argument("--hung", type=int, default=0, help="disks that then take 15 s for a read")
    parser.add_argument("--program")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        faulty_cluster(Path(folder, "c"), options.nodes, program=options.program, **SETTINGS) as machines,
        machines.cluster.connect() as db,
    ):
        load = f"corrow-sim --threads 4 --runs {options.nodes} --run-seconds 700 --config"
        subprocess.run([*load.split(), machines.cluster.config], check=True, capture_output=True)
        users = [machines.cluster.connect(timeout=900).snapshot() for _ in range(8)]
        phase("sound disks", db, users, 20)
        cores = random.sample(sorted(os.sched_getaffinity(0)), options.cores)
        for machine in machines:
            machine.control("read_delay_ms", options.read_ms)
            for thread in os.listdir(f"/proc/{machine.node.pid}/task"):
                os.sched_setaffinity(int(thread), cores)
        answers = phase("slow disks", db, users, options.searches)
        if options.hung:
            for machine in machines[1 : 1 + options.hung]:
                machine.control("read_delay_ms", 15_000)
            answers += phase("and some hung", db, users, options.searches)
        for machine in machines:
            machine.control("read_delay_ms", 0)
        assert all(users[0].count(**search) == count for search, count, _ in answers)


if __name__ == "__main__":
    main()
