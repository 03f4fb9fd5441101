"""Overload of the one node that limits a cluster: `python -m experiments.gateway.slowest_node FOLDER`.

There is one segment, whose home gets the last core. The other nodes are only gateways.
Searches have one shape, and their costs vary as those of standard searches do on showers.
"""

import argparse
import os
import random
import subprocess
from pathlib import Path

from corrow.config import Config
from corrow.local import LocalCluster

from bench.harness import setup
from experiments.gateway.overload import USERS, Trial, single_try

SEARCH = {"window": ["1 ns", "4 ms"], "where": "(prompt.energy * delayed.energy * 1e6) % 2 < 1"}


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--part", type=float, default=0.04, help="of the segment, for the median search")
    options = parser.parse_args()
    (*shared, of_home), fresh = sorted(os.sched_getaffinity(0)), not options.folder.exists()
    os.sched_setaffinity(0, shared)
    with LocalCluster.up(options.folder, nodes=options.nodes, settings={"cores": 1}) as cluster:
        db, paths = cluster.connect(), [cluster.folder / f"u{user}.toml" for user in range(USERS)]
        if fresh:
            subprocess.run(
                f"corrow-sim --runs 1 --run-seconds 3500 --config {cluster.config}".split(), check=True
            )
            for run in range(options.nodes):  # So that each node is in the grid.
                cluster.connect("other").through(run).load(
                    {"time": [run], "run": [run], "event": [0]}, set="time = time * 1 ns"
                )
            for path in paths:
                db.add_user(path.stem).write(path)
        snapshot = db.snapshot()
        start, end = (snapshot.describe_runs()[0][key] for key in ("start", "end"))

        def draw():
            part = min(options.part * random.lognormvariate(0, 1.1), 1)
            return SEARCH | {"times": [[start, start + int(part * (end - start))]]}

        def used():
            return [node["counters"]["cpu_microseconds"] for node in db.status()["nodes"]]

        before = used()
        for _ in range(6):
            snapshot.count(**SEARCH)
        work = [after - earlier for after, earlier in zip(used(), before, strict=True)]
        setup.confine([of_home], cluster.nodes[work.index(max(work))].pid)
        trial = Trial(cluster, [single_try(Config.read(path), snapshot.id, draw) for path in paths])
        best = trial.phase("eight at once", options.seconds / 2, trial.eight_at_once)
        trial.phase("four fifths of that", options.seconds, trial.at_rate(0.8 * best))
        trial.phase("ten times that", options.seconds, trial.at_rate(10 * best))
        trial.phase("a third, for 5 s", 5, trial.at_rate(best / 3))
        trial.phase("a third, afterwards", 5, trial.at_rate(best / 3))
    os._exit(0)


if __name__ == "__main__":
    main()
