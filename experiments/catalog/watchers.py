"""watchers.py FOLDER [PERF_FILE]: ten appends a second, alone and beside 100 watchers, on five nodes.

The nodes get the last four cores that this may use, and the clients the rest.
"""

import itertools
import multiprocessing
import os
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

import corrow
import numpy as np
import pyarrow as pa
from corrow.local import LocalCluster

from tests.catalog.test_process import member_of

ROWS = 100


def watch(config, first):
    def one(number):
        time.sleep(number / 200)
        search = {"prompt": f"energy > {0.7 + number / 1000}", "delayed": "energy > 0.9"}
        for _ in corrow.connect(config).watch(**search, window=["1 us", "10 ms"]):
            pass

    for number in range(first, 100, 5):
        threading.Thread(target=one, args=[number]).start()


def cpu(pids):
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(each[11]) + int(each[12]) for each in fields) / 100


def append(label, seconds):
    took, before = [], [cpu(pids) for pids in programs]
    for _ in range(10 * seconds):
        rows = np.arange(ROWS) + next(batches) * ROWS
        batch = {"time": origin + rows * 10**6, "run": rows * 0 + 1, "event": rows}
        batch |= {name: np.random.random(ROWS) for name in ("energy", "x", "y", "z")}
        batch["raw"], start = pa.array([bytes(1000)] * ROWS), time.monotonic()
        live.append(batch, until=int(batch["time"][-1]) + 1)
        took.append(time.monotonic() - start)
        time.sleep(max(0, 0.1 - took[-1]))
    used = [round((cpu(pids) - then) / seconds, 2) for pids, then in zip(programs, before, strict=True)]
    print(label, "p50, p99 ms", (1000 * np.percentile(took, [50, 99])).round(1), "cores: nodes, etcd", used)


if __name__ == "__main__":
    cores, batches, origin = sorted(os.sched_getaffinity(0)), itertools.count(), time.time_ns()
    os.sched_setaffinity(0, cores[-4:])
    with LocalCluster.up(sys.argv[1], 5) as cluster:
        os.sched_setaffinity(0, cores[:-4])
        programs = [node.pid for node in cluster.nodes], [member_of(node) for node in cluster.nodes]
        spawn = multiprocessing.get_context("spawn").Process
        watchers = [spawn(target=watch, args=[cluster.config, first]) for first in range(5)]
        with cluster.connect().open_run(1) as live:
            append("warming", 2)
            append("alone", 6)
            for each in watchers:
                each.start()
            append("starting", 5)
            if sys.argv[2:]:
                pids = ",".join(map(str, programs[0]))
                perf = subprocess.Popen(
                    ["perf", "record", "-qg", "-o", sys.argv[2], "-p", pids, "sleep", "2"]
                )
            append("watched", 8)
            for each in watchers:
                each.kill()
            if sys.argv[2:]:
                perf.wait()
    shutil.rmtree(sys.argv[1])
