"""latest.py FOLDER [ROUNDS]: how long `latest` takes while voters are paused.

See journal/decisions/roll-call.md.

Twelve nodes, beside ten appends a second. Each node that is not paused is asked 20 times a second, and each
answer must hold the last append that had been acknowledged.
"""

import itertools
import json
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from corrow.config import Config
from corrow.local import LocalCluster
from corrow.wire import Call, Node, encode

from tests.catalog import probes

folder, rounds = sys.argv[1], int((sys.argv[2:] or [2])[0])
saved = 0


def ask(node, stop):
    gateway, took = Node(cluster.nodes[node].address, Config.read(cluster.config)), []
    while not stop.wait(0.05):
        least, start = saved, time.monotonic()
        answer = Call(gateway).action("snapshot", encode({"brief": True}))
        took.append(time.monotonic() - start)
        assert (json.loads(answer) if isinstance(answer, bytes) else answer)["watermark"] >= least, "stale"
    return took[1:]


def append(node, run, stop):
    global saved
    took = []
    with cluster.connect() as db, db.through(node).open_run(run) as live:
        for event in itertools.count():
            now, start = time.time_ns(), time.monotonic()
            live.append({"time": [now], "event": [event], "run": [run]}, until=now + 1)
            saved = now + 1
            took.append(time.monotonic() - start)
            if stop.wait(0.1):
                return took[1:]


def trial(run, leaders, followers):
    status = probes.wait_for(cluster, lambda status: len(status["following"]) == 7)
    at = status["voters"].index(status["leader"])
    victims = [status["voters"][(at + step) % 7] for step in range(1 - leaders, 1 + followers)]
    others, stop = [k for k in range(12) if k not in victims], threading.Event()
    with ThreadPoolExecutor(13) as pool:
        appends = pool.submit(append, others[-1], run, stop)
        time.sleep(1.5)
        reads = [pool.submit(ask, node, stop) for node in others]
        time.sleep(1.5)
        for node in victims:
            cluster.nodes[node].pause()
        time.sleep(9)
        stop.set()
    for node in victims:
        cluster.nodes[node].resume()
    time.sleep(2)
    return np.concatenate([each.result() for each in reads]), appends.result()


with LocalCluster.up(folder, 12, {"cores": 2, "cache_bytes": 32 << 20}) as cluster:
    for run, fault in enumerate([(0, 0)] + [(0, 2), (1, 0), (1, 1)] * rounds, 1):
        figures = (np.round(1000 * np.percentile(each, [50, 99, 100]), 1) for each in trial(run, *fault))
        print("leaders, followers:", fault, "latest; appends: p50, p99, most ms", *figures, flush=True)
shutil.rmtree(folder)
