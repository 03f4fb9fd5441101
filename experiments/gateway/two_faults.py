"""The longest append, search and fetch while the catalog's leader and one more node fail.

python -m experiments.gateway.two_faults FOLDER FAULT+FAULT...
"""

import itertools
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa

from tests.catalog import probes
from tests.faults.faults import FAULTS, FIREWALL_FAULTS
from tests.faults.machines import faulty_cluster

NODES, ROWS, SECONDS = 12, 10_000, 6
IN_NS = "time = time * 1 ns"


def events(first, count):
    rows = np.arange(first, first + count)
    return pa.table({"event": rows, "time": rows, "raw": [random.randbytes(4000) for _ in rows]})


def longest(step, until):
    took = []
    while (began := time.monotonic()) < until:
        step()
        took.append(round(time.monotonic() - began, 1))
        time.sleep(0.1)
    return sorted(took)[-2:]


with faulty_cluster(Path(sys.argv[1]), NODES, down_after_seconds=10, repair_delay_seconds=20) as machines:
    db, draw = machines.cluster.connect(), random.Random(1)
    snapshot = db.load(events(0, ROWS).append_column("run", [np.ones(ROWS, int)]), set=IN_NS)
    pairs = snapshot.search(prompt="event % 50 == 0", window=["1 ns", "1 ns"])
    writer = machines.cluster.connect()
    live, firsts = writer.open_run(2), itertools.count(ROWS, 20)
    steps = {
        "append": lambda: live.append(events(first := next(firsts), 20), until=first + 20, set=IN_NS),
        "search": lambda: db.snapshot().count(runs=[1], window=["1 ns", "1 ns"]),
        "fetch": lambda: list(db.fetch(pairs.table["prompt_address"])),
    }
    for names in sys.argv[2:]:
        leader = probes.catalog(machines.cluster)["leader"]
        gateway = next(each.id for each in machines if each.node.address == writer.gateways.pick([]).address)
        other = gateway if gateway != leader and draw.random() < 0.5 else (leader + 1) % 7
        first, second = ((FAULTS | FIREWALL_FAULTS)[name] for name in names.split("+"))
        with ThreadPoolExecutor() as pool:
            end = time.monotonic() + SECONDS
            runs = {name: pool.submit(longest, step, end) for name, step in steps.items()}
            time.sleep(0.5)
            began = time.strftime("%M:%S")
            with first(machines, machines[leader], draw), second(machines, machines[other], draw):
                seen = {name: run.result() for name, run in runs.items()}
        print(began, names, f"of {leader} and {other}, gateway {gateway}:", seen, flush=True)
        machines.recover()
