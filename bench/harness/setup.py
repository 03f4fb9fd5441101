"""The options that all benchmarks share, and the machine and cluster that they run on."""

import os
import random
import tempfile
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest.mock import patch

from corrow import Database
from corrow.local import LocalCluster

from bench.harness.detector import Detector

NO_HOUSEKEEPING: dict[str, float] = {"scrub_pause_seconds": 86_400, "rebalance_pause_seconds": 86_400}


def add_arguments(parser: ArgumentParser, cores: int, entries: float | None = None) -> None:
    parser.add_argument("--cores", type=int, default=cores, help="how many everything shares, clients too")
    parser.add_argument("--nodes", type=int, default=7, help="in the cluster")
    parser.add_argument("--seed", type=int, default=random.randrange(2**31), help="fresh each time")
    parser.add_argument("--dirt", type=float, default=1, help="multiplies the detector's radioactivity")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=NUMBER", help="a node setting")
    parser.set_defaults(detector="juno")
    if entries is not None:
        parser.add_argument("--entries", type=float, default=entries, help="in the index, such as 3e8")


def add_detector(parser: ArgumentParser) -> None:
    parser.add_argument("--detector", default="juno", help="juno, harsh, or a number from which to draw one")


def detector(options: Namespace, **changes: Any) -> Detector:
    return replace(Detector(options.detector, options.seed, dirt=options.dirt), **changes)


def settings(options: Namespace) -> dict[str, float]:
    pairs = (setting.split("=") for setting in options.set)
    return {name: int(value) if value.isdigit() else float(value) for name, value in pairs}


def confine(cores: list[int], pid: int | None = None) -> None:
    """This process or another, and the children that it starts from now on."""
    for thread in os.listdir(f"/proc/{pid or 'self'}/task"):
        with suppress(ProcessLookupError):  # It has ended.
            os.sched_setaffinity(int(thread), cores)


@contextmanager
def machine(options: Namespace) -> Iterator[Path]:
    """Confines this process and its children to `--cores` cores, and gives a folder under $TMPDIR."""
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]
    confine(cores)
    print(f"{len(cores)} cores, load average {os.getloadavg()[0]:.1f}, seed {options.seed}", flush=True)
    with tempfile.TemporaryDirectory(prefix="corrow-bench-") as folder:
        yield Path(folder)


def cache(entries: float, nodes: int, bytes_an_entry: float = 10) -> dict[str, float]:
    return {"cache_bytes": int(bytes_an_entry * entries / nodes)}


@contextmanager
def cluster(options: Namespace, defaults: dict[str, float] | None = None) -> Iterator[LocalCluster]:
    chosen = (defaults or {}) | settings(options)
    with machine(options) as folder, LocalCluster.up(folder, options.nodes, chosen) as started:
        yield started


def on_path(programs: Path | None) -> AbstractContextManager[object]:
    return patch.dict(
        os.environ, PATH=os.pathsep.join(map(str, filter(None, (programs, os.environ["PATH"]))))
    )


def cores() -> int:
    return len(os.sched_getaffinity(0))


def counter(db: Database, name: str) -> int:
    """The sum over the nodes that answer."""
    return sum(node["counters"].get(name, 0) for node in db.status()["nodes"] if node["counters"])
