"""large.py FOLDER NODES STEP...: observer.py's steps on one machine. Node K is in rack K % 10.

The steps are `load=RUNS` for each node, `restart`, `failure`, `empty` and `double`.
Hold it to some cores with taskset. It needs about 200 MB for each node.
"""

import collections
import shutil
import signal
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from threading import Timer

import numpy as np
import observer
from corrow.local import LocalCluster
from corrow.local.node import end_all, start_all

folder, size, *steps = sys.argv[1:]
cluster = LocalCluster(folder)
next_run = 1


def grow(nodes):
    cluster.configure(nodes, {"cores": 1, "cache_bytes": 64 << 20})
    cluster._files.add([replace(host, rack=f"r{k % 10}") for k, host in enumerate(cluster._files.hosts())])
    cluster.start()


def loader(node, runs):
    global next_run
    next_run += runs
    where = ["--config", cluster.config, "--gateway", node.address, "--first-run", str(next_run - runs)]
    what = f"--runs {runs} --run-seconds 5 --gap-seconds 0 --raw-bytes 4 --threads 1"
    return subprocess.Popen(["corrow-sim", *where, *what.split()])


def cpu_seconds():
    seconds = collections.Counter()
    groups = {node.pid for node in cluster.nodes}
    voters = {cluster.nodes[k].pid for k in observer.status(cluster.config)["catalog"]["voters"]}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
            if int((fields := rest.split())[2]) in groups:
                kind = "relays" if name == "corrowd" and int(fields[2]) in voters else name
                seconds[kind] += (int(fields[11]) + int(fields[12])) / 100
    return seconds


@contextmanager
def metered(afresh=False):
    def revision():
        return observer.status(cluster.config)["catalog"]["revision"]

    cpu, before = collections.Counter() if afresh else cpu_seconds(), revision()
    yield
    observer.say(
        "cost", commits=revision() - before, **{k: round(v) for k, v in (cpu_seconds() - cpu).items()}
    )


def load(runs):
    loaders = []
    Timer(6, lambda: loaders.extend(loader(node, runs) for node in cluster.nodes)).start()
    try:
        with metered():
            observer.load(cluster.config, time.time() + 6, runs * len(cluster.nodes), 400)
    finally:
        for each in loaders:
            each.kill()
    observer.say("loaders", statuses=collections.Counter(each.wait() for each in loaders))


def restart():
    pairs = observer.count(cluster.config)
    with metered(afresh=True):
        end_all(cluster.nodes, signal.SIGKILL)
        Timer(0, start_all, [cluster.nodes]).start()
        observer.restart(cluster.config, time.time(), pairs)


def failure():
    Timer(5, end_all, [cluster.nodes[8::10] + cluster.nodes[19:20], signal.SIGKILL]).start()
    observer.failure(cluster.config, time.time() + 5)
    cluster.start()


def empty():
    with metered():
        observer.empty(cluster.config, 10, 5)


def double():
    """By the rows that a count of all pairs tests. Stored bytes include copies that await their sweep."""

    def searched():
        nodes = observer.status(cluster.config, counters=True)["nodes"]
        return np.array(
            [
                sum(n for name, n in node["counters"].items() if name.endswith("_rows_searched"))
                for node in nodes
            ]
        )

    old, pairs = len(cluster.nodes), observer.count(cluster.config)
    grow(2 * old)
    for _ in range(4):
        time.sleep(15)
        before = searched()
        assert observer.count(cluster.config) == pairs, "wrong answer"
        rows = searched() - before
        observer.say("doubled", new_nodes_share=rows[old:].sum() / rows.sum(), most=rows.max() / rows.mean())


try:
    grow(int(size))
    assert loader(cluster.nodes[0], 4).wait() == 0
    for name, *numbers in (step.split("=") for step in steps):
        globals()[name](*map(int, numbers))
finally:
    end_all(cluster.nodes, signal.SIGKILL)
    logs = (
        f"{n.id} {line}\n" for n in cluster.nodes for line in n.log.read_text(errors="replace").splitlines()
    )
    Path(f"{folder}.log").write_text("".join(logs))
    shutil.rmtree(folder)
