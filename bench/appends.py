"""The cost of a small append and of a node at rest, and appends' times beside a slow node.

The slow node shares one core with fifteen programs that never rest.
"""

import os
import subprocess
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from corrow import Database
from corrow.local import LocalCluster, LocalNode

from bench.harness import answers, processes, report, setup

START, STEP = 1_767_225_600 * 10**9, 10**8
ROWS = 5
APPENDS = 200
SPINNERS = 15
SETTLED_SECONDS = 5


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=9)
    parser.add_argument("--seconds", type=int, default=15, help="of rest, and of each fault")
    parser.add_argument("--only", choices=["cost", "faults"])
    parser.set_defaults(nodes=12)


class Writer:
    def __init__(self, db: Database) -> None:
        self.live, self.batches = db.open_run(1), 0

    def send(self, how: Callable[..., Any]) -> Any:
        rows, start = np.arange(ROWS), START + self.batches * STEP
        columns = {"event": self.batches * ROWS + rows, "time": start + rows, "raw": [b"x" * 200] * ROWS}
        self.batches += 1
        return how(pa.table(columns), until=start + STEP)

    def send_many(self, how: Callable[..., Any]) -> None:
        for _ in range(APPENDS):
            self.send(how)
        self.live.flush()

    def record(self, seconds: int) -> list[float]:
        """In real time. For each batch, the seconds from when it was due until it was saved."""
        began, waits = time.monotonic(), [0.0] * (seconds * 10**9 // STEP)

        def note(index: int, due: float, _: object) -> None:
            waits[index] = time.monotonic() - due

        for index in range(len(waits)):
            due = began + index * STEP / 1e9
            time.sleep(max(0, due - time.monotonic()))
            self.send(self.live.submit).add_done_callback(partial(note, index, due))
        self.live.flush()
        return waits


def run(options: Namespace) -> None:
    with setup.cluster(options, setup.NO_HOUSEKEEPING) as cluster, cluster.connect() as db:
        writer = Writer(db)
        writer.record(3)
        if options.only != "faults":
            _measure_costs(cluster, db, writer, options.seconds)
        if options.only != "cost":
            _measure_faults(cluster, db, writer, options.seconds)
        answers.require(db.snapshot().count() == writer.batches * ROWS, "every saved event is found")


def _measure_costs(cluster: LocalCluster, db: Database, writer: Writer, seconds: int) -> None:
    for label, how in {"An append": writer.live.append, "A pipelined append": writer.live.submit}.items():
        spent = _cpu_for(cluster.nodes, partial(writer.send_many, how))
        for program in "corrowd", "etcd":
            total = sum(used for (_, name), used in spent.items() if name == program)
            report.at_most(f"{label}: all {program}", [1000 * total / APPENDS], 16, "ms of CPU")
    time.sleep(SETTLED_SECONDS)
    voters = db.status(counters=False)["catalog"]["voters"]
    spent = _cpu_for(cluster.nodes, partial(time.sleep, seconds))
    kinds = {"no voter": ("corrowd", False), "a voter": ("corrowd", True), "its etcd": ("etcd", True)}
    for label, kind in kinds.items():
        shares = [
            100 * used / seconds for (node, name), used in spent.items() if (name, node in voters) == kind
        ]
        if shares:
            report.at_most(f"At rest: {label}", shares, 0.5, "% of a core")


def _measure_faults(cluster: LocalCluster, db: Database, writer: Writer, seconds: int) -> None:
    report.latencies("Appends", writer.record(SETTLED_SECONDS))
    for role in "leader", "voter", "gateway":
        catalog = db.status(counters=False)["catalog"]
        gateway = [node.address for node in cluster.nodes].index(db.gateways.responsive().address)
        voter = next(node for node in catalog["voters"] if node not in (catalog["leader"], gateway))
        slow = {"leader": catalog["leader"], "voter": voter, "gateway": gateway}[role]
        with _crawling(cluster, cluster.nodes[slow]):
            waits = writer.record(seconds)
        label = f"A slow {role}" + (", the gateway too" if slow == gateway and role != "gateway" else "")
        report.at_most(f"{label}: p99", [report.p99(waits)], 1, "s")
        report.latencies(f"{label}: after {SETTLED_SECONDS} s", waits[SETTLED_SECONDS * 10**9 // STEP :])
        writer.record(SETTLED_SECONDS)


def _processes(node: LocalNode) -> dict[str, int]:
    children = [pid for task in Path(f"/proc/{node.pid}/task").glob("*/children") for pid in _words(task)]
    return dict(zip(["corrowd", "etcd"], [node.pid or 0, *map(int, children)], strict=False))


def _words(path: Path) -> list[str]:
    try:
        return path.read_text().split()
    except OSError:  # The thread has ended.
        return []


def _cpu_for(nodes: list[LocalNode], work: Callable[[], object]) -> dict[tuple[int, str], float]:
    clocks = {
        (node.id, name): processes.cpu_clock(pid) for node in nodes for name, pid in _processes(node).items()
    }
    before = {key: time.clock_gettime(clock) for key, clock in clocks.items()}
    work()
    return {key: time.clock_gettime(clock) - before[key] for key, clock in clocks.items()}


@contextmanager
def _crawling(cluster: LocalCluster, slow: LocalNode) -> Iterator[None]:
    cores = sorted(os.sched_getaffinity(0))

    def place(own: list[int], others: list[int]) -> None:
        setup.confine(others)
        for node in cluster.nodes:
            for pid in _processes(node).values():
                setup.confine(own if node is slow else others, pid)

    with ExitStack() as undo:
        place(cores[:1], cores[1:])
        undo.callback(place, cores, cores)
        for _ in range(SPINNERS):
            spin = ["taskset", "-c", str(cores[0]), "sh", "-c", "ulimit -t 60; while :; do :; done"]
            spinner = undo.enter_context(
                subprocess.Popen(spin, start_new_session=True)
            )  # Cores go by session.
            undo.callback(spinner.terminate)
        yield
