"""many_users.py FOLDER [FRIENDS]: a gateway's CPU for each kind of call, as 400 users add ten datasets each.

The main dataset has 26,000 runs, and its writer a quota. At the end some users add a friend over all runs.
"""

import os
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import corrow
import numpy as np
from corrow.local import LocalCluster

START, HOUR, RUNS, CALLS = 1_600_000_000 * 10**9, 3600 * 10**9, 26_000, 30


def runs(first, end):
    run = np.arange(first, end)
    return {"run": run, "event": np.zeros_like(run), "time": START + run * HOUR}


def cpu_ms(call, times=CALLS):
    def used():
        fields = Path(f"/proc/{gateway.pid}/stat").read_text().rpartition(")")[2].split()
        return 1000 * (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    call()
    before = used()
    for _ in range(times):
        call()
    return (used() - before) / times


def append():
    event = next(events)
    at = START + RUNS * HOUR + event * 10**8
    live.append({"event": [event], "time": [at]}, until=at + 10**8)


def measure(state):
    costs = {
        "append": cpu_ms(append),
        "status": cpu_ms(lambda: db.status(counters=False)),
        "count": cpu_ms(lambda: db.snapshot().count(runs=[5])),
        "idle second": cpu_ms(lambda: time.sleep(1), 5),
    }
    memory = int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{gateway.pid}/status").read_text())[1]) >> 10
    print(state, *(f"{name} {ms:.1f} ms;" for name, ms in costs.items()), f"{memory} MiB", flush=True)


def make(number):
    with cluster.connect(f"user{number % 400}.sample{number // 400}") as own:
        own.load(runs(1, 2))


with LocalCluster.up(sys.argv[1], nodes=5, settings={"cores": 1, "cache_bytes": 10**8}) as cluster:
    gateway, events = cluster.nodes[0], iter(range(10**6))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda first: cluster.connect().load(runs(first, first + 2600)), range(0, RUNS, 2600)))
        owner = cluster.connect().add_user("owner", write="main", quota="10 TB")
        db = corrow.Database(replace(owner, nodes=[gateway.address]), "main", timeout=120)
        live = db.open_run(RUNS)
        measure("1 dataset:")
        for made in 0, 2000:
            list(pool.map(make, range(made, made + 2000)))
            measure(f"{made + 2000} more:")
    for user in range(int(sys.argv[2]) if sys.argv[2:] else 0):
        scores = {"run": np.arange(RUNS), "event": np.zeros(RUNS, int), "score": np.ones(RUNS)}
        cluster.connect(f"user{user}.scores").add_columns(scores, of=cluster.connect().snapshot())
        measure(f"{user + 1} friends:")
