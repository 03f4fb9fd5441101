"""Ten times the load that five nodes of one core can serve: `python -m experiments.gateway.overload FOLDER`.

Arrivals don't wait for answers. Each is a single try, or with --retry a call of the Python client.
"""

import argparse
import itertools
import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import corrow
import numpy as np
from corrow.config import Config
from corrow.local import LocalCluster
from corrow.wire import Call, Node, encode

from bench.harness import processes

STANDARD = corrow.read_search(Path(__file__).parents[2] / "examples/juno-design.toml")
USERS = 64
numbers = itertools.count()


def light_search():
    return STANDARD | {"delayed": f"{1.9 + next(numbers) / 1e6} <= energy <= 2.5 and r < 17.2 m and not muon"}


def heavy_search():
    scaled = f"energy ** {1 + next(numbers) / 1e6}"
    return STANDARD | {"prompt": f"{scaled} > 0.7", "delayed": f"{scaled} > 1.9 and energy > 1.5"}


def single_try(config, snapshot, draw):
    nodes = [Node(address, config) for address in config.nodes]

    def ask():
        request = {"op": "search", "snapshot": snapshot, "output": "count", "search": draw()}
        list(Call(random.choice(nodes)).download(encode(request)))

    return ask


def with_retries(path, snapshot, draw):
    pinned = corrow.connect(path).snapshot(snapshot)
    return lambda: pinned.count(**draw())


def spread(seconds):
    return (
        "none"
        if not seconds
        else f"median {np.median(seconds):.3f} s, p99 {np.quantile(seconds, 0.99):.3f} s"
    )


class Trial:
    def __init__(self, cluster, users):
        self.cluster, self.users = cluster, users
        self.pool = ThreadPoolExecutor(4000)
        self.done, self.refused, self.appends = [], [], []
        threading.Thread(target=self.append, daemon=True).start()

    def append(self):
        with self.cluster.connect(f"live-{os.getpid()}").open_run(1) as live:
            for event in itertools.count():
                now, start = time.time_ns(), time.monotonic()
                live.append({"time": [now], "event": [event], "run": [1]}, until=now + 1)
                self.appends.append(time.monotonic() - start)
                time.sleep(0.1)

    def ask(self):
        start = time.monotonic()
        try:
            random.choice(self.users)()
            self.done.append(time.monotonic() - start)
        except corrow.RetryableError:
            self.refused.append(time.monotonic() - start)

    def phase(self, name, seconds, arrive):
        self.done, self.refused, self.appends = [], [], []
        cpu = processes.cpu_seconds(self.cluster)
        arrive(time.monotonic() + seconds)
        cpu = processes.cpu_seconds(self.cluster) - cpu
        threads = max(len(os.listdir(f"/proc/{node.pid}/task")) for node in self.cluster.nodes)
        memory = max(map(processes.private_bytes, self.cluster.nodes))
        print(f"{name}: {len(self.done) / seconds:.1f} finish a second, {spread(self.done)}")
        print(f"  {len(self.refused) / seconds:.1f} refused a second, {spread(self.refused)}")
        print(f"  {cpu / seconds:.1f} cores, {1000 * cpu / max(len(self.done), 1):.0f} CPU ms for each")
        print(f"  {threads} threads, {memory >> 20} MiB; appends: {spread(self.appends)}", flush=True)
        return len(self.done) / seconds

    def eight_at_once(self, end):
        def keep_asking():
            while time.monotonic() < end:
                self.ask()

        for asker in [self.pool.submit(keep_asking) for _ in range(8)]:
            asker.result()

    def at_rate(self, rate):
        def arrive(end):
            due = time.monotonic()
            while (due := due + random.expovariate(rate)) < end:
                time.sleep(max(due - time.monotonic(), 0))
                self.pool.submit(self.ask)

        return arrive


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--retry", action="store_true")
    parser.add_argument("--heavy", action="store_true")
    options = parser.parse_args()
    cores, fresh = sorted(os.sched_getaffinity(0)), not options.folder.exists()
    os.sched_setaffinity(0, cores[:5])
    with LocalCluster.up(options.folder, nodes=5, settings={"cores": 1}) as cluster:
        os.sched_setaffinity(0, cores[5:])
        paths = [cluster.folder / f"u{user}.toml" for user in range(USERS)]
        if fresh:
            subprocess.run(
                f"corrow-sim --runs 10 --run-seconds 3000 --config {cluster.config}".split(), check=True
            )
            for path in paths:
                cluster.connect().add_user(path.stem).write(path)
        snapshot = cluster.connect().snapshot().id
        draw = heavy_search if options.heavy else light_search
        users = [
            with_retries(p, snapshot, draw) if options.retry else single_try(Config.read(p), snapshot, draw)
            for p in paths
        ]
        trial = Trial(cluster, users)
        best = trial.phase("eight at once", 10, trial.eight_at_once)
        trial.phase("a third of that", 5, trial.at_rate(best / 3))
        trial.phase("ten times that", options.seconds, trial.at_rate(10 * best))
        trial.phase("a third, for 5 s", 5, trial.at_rate(best / 3))
        trial.phase("a third, afterwards", 5, trial.at_rate(best / 3))
    os._exit(0)


if __name__ == "__main__":
    main()
