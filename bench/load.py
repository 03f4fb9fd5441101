"""Bulk loading of entries, and the size of the index.

Nodes, generator and client share the cores. A load returns once all its copies are synced.
"""

import subprocess
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from functools import partial

from corrow import Database

from bench.harness import report, setup
from bench.harness.answers import require

_COPIES = 3


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8, entries=1e8)
    parser.add_argument("--turns", type=int, default=2, help="of each way to load, each with --entries")


def speed(db: Database, load: Callable[[], object]) -> float:
    """In millions of entries a second for each core."""
    seconds, _ = report.timed(load)
    rows = sum(run["rows"] for run in db.runs())
    require(db.snapshot().count() == rows, "every row loaded is searchable")
    return float(rows / seconds / setup.cores() / 1e6)


def run(options: Namespace) -> None:
    detector = setup.detector(options)
    runs = detector.runs_for(options.entries)
    with setup.cluster(options) as cluster:
        files = detector.write(cluster.folder / "files", runs)

        def by_command(dataset: str) -> None:
            command = [
                "corrow",
                "--config",
                str(cluster.config),
                "--dataset",
                dataset,
                "load",
                *map(str, files),
            ]
            subprocess.run(command, check=True, capture_output=True)

        ways: dict[str, Callable[[str], object]] = {
            "corrow-sim": lambda dataset: detector.load(cluster.config, runs, dataset),
            "corrow load, Parquet": by_command,
        }
        for way, (label, load) in enumerate(ways.items()):
            datasets = [f"load-{way}-{turn}" for turn in range(options.turns)]
            speeds = [speed(cluster.connect(dataset), partial(load, dataset)) for dataset in datasets]
            report.at_least(label, speeds, 1, "million/s a core")

        db = cluster.connect()
        entries = sum(dataset["rows"] for dataset in db.status()["datasets"])
        size = setup.counter(db, "index_bytes_stored") / _COPIES / entries
        report.at_most("index, with track columns", [size], 34, "bytes an entry a copy")
