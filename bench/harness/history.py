"""A cluster that holds a generated history: one started here, or any that a client.toml names."""

from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import corrow
from corrow.local import LocalCluster

from bench.harness import setup
from bench.harness.detector import Description, Detector


@dataclass(frozen=True)
class History:
    config: Path
    dataset: str
    detector: Detector
    runs: range
    runs_per_correction: int = 1

    @property
    def start(self) -> int:
        return self.detector.start(self.runs.start)

    @property
    def end(self) -> int:
        return self.detector.start(self.runs.stop)

    @cached_property
    def described(self) -> Description:
        described = self.detector.describe(self.runs)
        return described | {"corrections": described["corrections"][:: self.runs_per_correction]}

    def connect(self) -> corrow.Database:
        return corrow.connect(self.config, self.dataset)


def add_arguments(parser: ArgumentParser, remote: bool = False) -> None:
    setup.add_arguments(parser, cores=32, entries=3e8)
    parser.add_argument("--run-seconds", type=int, default=4000, help="the length of a run")
    parser.add_argument("--raw-bytes", type=int, default=16, help="mean size of the history's raw records")
    parser.add_argument("--dataset", default="main", help="that holds the history")
    parser.add_argument(
        "--runs-per-correction", type=int, default=1, help="that share a row of an analyst's table"
    )
    if remote:
        parser.add_argument(
            "--config",
            type=Path,
            help="use this cluster, which corrow-sim has loaded from run 1 with the same --seed, --dirt, "
            "--detector, --run-seconds and --raw-bytes, and at least --entries",
        )


@contextmanager
def local(options: Namespace) -> Iterator[tuple[LocalCluster, History]]:
    with setup.cluster(options, setup.cache(options.entries, options.nodes)) as cluster:
        history = _described(options, cluster.config)
        history.detector.load(history.config, history.runs, history.dataset)
        yield cluster, history


@contextmanager
def anywhere(options: Namespace) -> Iterator[History]:
    if options.config:
        yield _described(options, options.config)
    else:
        with local(options) as (_, history):
            yield history


def _described(options: Namespace, config: Path) -> History:
    detector = setup.detector(options, run_seconds=options.run_seconds, raw_bytes=options.raw_bytes)
    runs = detector.runs_for(options.entries)
    return History(config, options.dataset, detector, runs, options.runs_per_correction)
