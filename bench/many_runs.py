"""A search and a reprocessing of one run, among 2,000 runs and among many more, with 400 snapshots in use.

Half of the snapshots differ by runs that were loaded last, and half by a reprocessing of an earlier run.
"""

import time
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from random import Random

import numpy as np
import pyarrow as pa
from corrow import Database, Snapshot
from corrow.local import LocalCluster

from bench.harness import answers, processes, report, setup

FEW, ROWS, RUNS_IN_LOAD = 2000, 4, 2000
START, SECOND = 1_600_000_000 * 10**9, 10**9


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8)
    parser.add_argument("--runs", type=int, default=100_000)
    parser.add_argument("--snapshots", type=int, default=400)
    parser.set_defaults(nodes=5)


def events(first_run: int, runs: int, energy: float = 1) -> pa.Table:
    run, event = np.divmod(np.arange(first_run * ROWS, (first_run + runs) * ROWS), ROWS)
    columns = {"run": run, "event": event, "time": START + run * SECOND + event}
    return pa.table(columns | {"energy": np.full(len(run), energy, "f4")})


def run(options: Namespace) -> None:
    costs = []
    for runs in FEW, options.runs:
        with setup.cluster(options, setup.NO_HOUSEKEEPING) as cluster, cluster.connect(timeout=300) as db:
            costs.append(_measure(cluster, db, runs, options.snapshots, Random(options.seed)))
    for label in costs[0]:
        report.at_most(
            f"{label}: many runs over few", [costs[1][label] / costs[0][label]], 2, "times the time"
        )


def _measure(
    cluster: LocalCluster, db: Database, runs: int, snapshots: int, random: Random
) -> dict[str, float]:
    early = runs - snapshots // 2
    for first in range(0, early, RUNS_IN_LOAD):
        db.load(events(first, min(RUNS_IN_LOAD, early - first)))
    in_use: list[Snapshot] = []

    def reprocess() -> None:
        in_use.append(db.reprocess(events(random.randrange(early), 1, energy=random.uniform(2, 3))))

    def search() -> None:
        count = random.choice(in_use).count(runs=[random.randrange(early)], window=["0 ns", "1 ns"])
        answers.require(count == ROWS - 1, "a run has its pairs")

    def median_of(label: str, work: Callable[[], None], times: int) -> float:
        before, seconds = processes.cpu_seconds(cluster), [report.timed(work)[0] for _ in range(times)]
        report.latencies(f"{runs:,} runs: {label}", seconds)
        report.note(
            "  CPU of all nodes", f"{1000 * (processes.cpu_seconds(cluster) - before) / times:.1f} ms each"
        )
        return float(np.median(seconds))

    for run in range(early, runs):
        in_use.append(db.load(events(run, 1)))
        reprocess()
    time.sleep(2)
    median_of("search, mostly a snapshot's first", search, 5 * snapshots)
    return {
        "Search": median_of("search", search, snapshots),
        "Reprocessing": median_of("reprocessing", reprocess, 30),
    }
