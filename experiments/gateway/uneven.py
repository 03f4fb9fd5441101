"""Searches whose work no deal can foresee: one run's events pass the cut, or two nodes run a slower build.

It times the `corrowd` on the PATH. Every count must be the same, and is printed.
"""

import os
import time
from argparse import ArgumentParser
from pathlib import Path

import numpy as np
import pyarrow as pa

from bench.harness import processes, setup
from bench.stragglers import ENDLESS, OFF_TIME, SECOND, Observatory, events


def main() -> None:
    parser = ArgumentParser(description=__doc__)
    setup.add_arguments(parser, cores=4, entries=12e6)
    parser.set_defaults(nodes=8)
    parser.add_argument("--slow", type=Path, help="the folder of a slower corrowd")
    options = parser.parse_args()
    with setup.cluster(options, {"cores": 1, "cache_bytes": 256 << 20}) as cluster:
        db, runs = cluster.connect(), 20 * options.nodes
        rows = int(options.entries / runs)
        for run in range(runs):
            made = events(run, 0, rows, run * (rows // 1000 + 10) * SECOND, rows / 1000)
            db.through(run % options.nodes).load(
                made.append_column("dear", pa.array(np.full(rows, run == 7, "u1")))
            )
        snapshot = db.snapshot()
        if options.slow:
            for node in cluster.nodes[-2:]:
                node.stop()
                with setup.on_path(options.slow):
                    node.start()
            cluster.wait_ready()
            search, turns = OFF_TIME | {"window": ["1 s", "10 s"]}, [60, 20, 20, 20]
        else:
            search, turns = (
                ENDLESS
                | {"prompt": "dear == 1", "window": ["1 s", "30 s"], "where": "dt * energy_of_both < 0.1 s"},
                [1, 1, 1],
            )

        def used() -> np.ndarray:
            return np.array(
                [int(Path(f"/proc/{node.pid}/stat").read_text().split()[13]) for node in cluster.nodes]
            )

        for searches in turns:
            before, all_before, start = used(), processes.cpu_seconds(cluster), time.monotonic()
            gateways = (
                db.through(turn % (options.nodes - 2)).snapshot(snapshot.id) for turn in range(searches)
            )
            (count,) = {each.count(**Observatory.fresh(search)) for each in gateways}
            took, spent = time.monotonic() - start, (used() - before) / os.sysconf("SC_CLK_TCK") / searches
            in_all = (processes.cpu_seconds(cluster) - all_before) / searches
            print(
                f"{count} pairs in {took / searches:.2f} s; CPU {in_all:.2f} s, "
                f"of the busiest node {spent.max():.2f}, and of the median one {np.median(spent):.2f}"
            )


if __name__ == "__main__":
    main()
