"""The longest append while each node in turn is restarted: `python -m experiments.gateway.restarts FOLDER`.

The folder must be new. The nodes share one core with `--hogs` programs that never rest.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from corrow.local import LocalCluster

from experiments.gateway.flood import confine
from tests.catalog import probes

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder")
parser.add_argument("--nodes", type=int, default=13)
parser.add_argument("--hogs", type=int, default=3)
parser.add_argument("--leaders", type=int, default=0, help="restart the catalog's leader so often instead")
options = parser.parse_args()


def longest_append(live, step):
    with ThreadPoolExecutor() as pool:
        going, took = pool.submit(step), []
        while not going.done():
            began = time.time_ns()
            live.append({"event": [began], "time": [began], "raw": [bytes(4000)]}, began + 1)
            took.append(((time.time_ns() - began) / 1e9, time.strftime("%M:%S")))
    going.result()
    return "{:.2f} s at {}".format(*max(took))


def stop(node):
    node.stop()
    time.sleep(1)


def start(cluster, node):
    os.sched_setaffinity(0, core)  # Of this thread, and so of the node.
    node.start()
    cluster.wait_ready([node])
    time.sleep(1)


core = [min(os.sched_getaffinity(0))]
with LocalCluster.up(options.folder, options.nodes, {"cores": 1}) as cluster, ExitStack() as hogs:
    live = cluster.connect().open_run(1)
    confine(cluster, core)
    for _ in range(options.hogs):
        hog = subprocess.Popen([sys.executable, "-c", "while True: pass"], start_new_session=True)
        hogs.callback(hog.kill)
        os.sched_setaffinity(hog.pid, core)
    for turn in range(options.leaders or options.nodes):
        leader = probes.catalog(cluster)["leader"]
        node = cluster.nodes[leader if options.leaders else turn]
        before = longest_append(live, lambda: time.sleep(3))
        stopping = longest_append(live, lambda node=node: stop(node))
        starting = longest_append(live, lambda node=node: start(cluster, node))
        print(
            f"node {node.id}, leader {leader}: before {before}, stopping {stopping}, starting {starting}",
            flush=True,
        )
