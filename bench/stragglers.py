"""Searches at two fifths of the capacity, while machines are slow, stop, or are flooded.

Of `--cores`, the last is the clients', and the one before it is for the nodes that are made slow.
Nodes share the rest, unless each can have one. A live run is recorded throughout, and every count is checked.
"""

import os
import random
import subprocess
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from threading import Event
from typing import Any

import numpy as np
import pyarrow as pa
from corrow import Database, RetryableError
from corrow.config import Config
from corrow.local import LocalCluster
from corrow.local.node import LocalNode
from corrow.wire import Call, Node, encode

from bench.harness import processes, report, setup
from bench.harness.answers import require
from bench.harness.readings import Reading

SECOND = 10**9
USERS = 40
STANDARD = {"prompt": "energy > 3", "delayed": "1.9 <= energy <= 2.5", "window": ["1 us", "1 ms"]}
OFF_TIME = STANDARD | {"window": ["1 s", "2 s"], "where": "distance <= 1.5 m"}
ENDLESS = {"prompt": "energy > 0", "window": ["1 s", "200 s"], "where": "dt * energy_of_both < 1 ns"} | {
    "define": {"energy_of_both": "prompt.energy + delayed.energy"}
}


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=9, entries=12e6)
    parser.set_defaults(nodes=12)
    parser.add_argument("--runs", type=int, default=48, help="each one segment")
    parser.add_argument("--seconds", type=float, default=15, help="of each row")
    parser.add_argument("--only", nargs="+", choices=[*FAULTS, *LOADS], default=[*FAULTS, *LOADS])


def events(run: int, first: int, count: int, start: int, seconds: float) -> pa.Table:
    draw = np.random.default_rng([run, first])
    return pa.table(
        {
            "run": np.full(count, run, "u4"),
            "event": first + np.arange(count),
            "time": 1_700_000_000 * SECOND + start + np.sort(draw.integers(0, int(seconds * SECOND), count)),
            "energy": draw.exponential(1, count).astype("f4"),
            **{axis: draw.uniform(-1e4, 1e4, count).astype("f4") for axis in "xyz"},
        }
    )


def pin(pid: object, cores: list[int]) -> None:
    """With its etcd."""
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            os.sched_setaffinity(int(task.name), cores)
            for child in (task / "children").read_text().split():
                pin(child, cores)


@contextmanager
def meanwhile(step: Callable[[], object], threads: int = 1) -> Iterator[None]:
    """Repeats the step until the block ends."""
    ended = Event()

    def repeat() -> None:
        while not ended.is_set():
            step()

    with ThreadPoolExecutor(threads) as pool:
        repeating = [pool.submit(repeat) for _ in range(threads)]
        try:
            yield
        finally:
            ended.set()
    for each in repeating:
        each.result()


def open_loop(ask: Callable[[], object], rate: float, seconds: float) -> list[float]:
    """The wait for each answer, from when its search was due."""

    def one(due: float) -> float:
        ask()
        return time.monotonic() - due

    began = due = time.monotonic()
    with ThreadPoolExecutor(600) as pool:
        asked = []
        while (due := due + random.expovariate(rate)) < began + seconds:
            time.sleep(max(0, due - time.monotonic()))
            asked.append(pool.submit(one, due))
    return [each.result() for each in asked]


class Observatory:
    def __init__(self, cluster: LocalCluster, options: Namespace) -> None:
        cores = sorted(os.sched_getaffinity(0))
        self.cluster, self.seconds, self.cores, self.slow_core = (
            cluster,
            options.seconds,
            cores[:-2],
            cores[-2],
        )
        self.admin = cluster.connect()
        self.run_events = int(options.entries / options.runs)
        run_time = (self.run_events // 1000 + 10) * SECOND
        for run in range(options.runs):
            made = events(run, 0, self.run_events, run * run_time, self.run_events / 1000)
            self.admin.through(run % options.nodes).load(made)
        self.live, self.live_hz = self.admin.open_run(options.runs), 1000
        self.live_run, self.live_events, self.live_time = options.runs, 0, options.runs * run_time
        self.settle()
        setup.confine(cores[-1:])
        self.users = [self.admin.add_user(f"user-{number}") for number in range(USERS + 1)]
        self.snapshots = [Database(user, "main", timeout=120).snapshot() for user in self.users[:USERS]]
        self.expected: dict[str, int] = {}
        for snapshot in self.snapshots:
            snapshot.count(**STANDARD)
        self.count(OFF_TIME)
        before = processes.cpu_seconds(cluster)
        for _ in range(20):
            self.count(OFF_TIME)
        self.capacity = len(self.cores) * 20 / (processes.cpu_seconds(cluster) - before)
        report.note("capacity, by CPU", f"{self.capacity:.1f} off-time searches a second")

    def settle(self) -> None:
        self.cluster.start()
        for node in self.cluster.nodes:
            has_its_own = len(self.cluster.nodes) <= len(self.cores)
            pin(node.pid, [self.cores[node.id]] if has_its_own else self.cores)
        time.sleep(3)

    def append(self) -> None:
        began = time.monotonic()
        batch = events(self.live_run, self.live_events, self.live_hz, self.live_time, 1)
        self.live_events, self.live_time = self.live_events + len(batch), self.live_time + SECOND
        self.live.append(batch, until=1_700_000_000 * SECOND + self.live_time)
        time.sleep(max(0, began + 1 - time.monotonic()))

    def check(self, search: dict[str, Any], count: int) -> None:
        require(self.expected.setdefault(str(search), count) == count, "a search has one answer")

    @staticmethod
    def fresh(search: dict[str, Any]) -> dict[str, Any]:
        """With a limit that nobody has asked for, and that cuts nothing."""
        return search | {"prompt": f"{search['prompt']} and energy < {random.uniform(50, 60)}"}

    def count(self, search: dict[str, Any]) -> None:
        self.check(search, random.choice(self.snapshots).count(**self.fresh(search)))

    def pick(self) -> None:
        run, event = random.randrange(self.live_run), random.randrange(self.run_events)
        found = random.choice(self.snapshots).count(prompt=f"event == {event}", runs=[run])
        require(found == 1, "a pick finds its event")

    def try_once(self, node: Node, search: dict[str, Any], seconds: float = 60) -> bool:
        """Whether it was answered. The client would try again after a refusal."""
        request = {"op": "search", "snapshot": self.snapshots[0].id, "output": "count", "dataset": "main"}
        call, end = Call(node), time.monotonic() + seconds
        with suppress(RetryableError):
            for _, note in call.download(encode(request | {"search": self.fresh(search)})):
                if note.get("done"):
                    self.check(search, note["report"]["count"])
                    return True
                if time.monotonic() > end:
                    break
        call.cancel()
        return False

    def row(self, label: str, fault: AbstractContextManager[object]) -> float:
        before = Reading.of(self.admin)
        with fault:
            waits = open_loop(partial(self.count, OFF_TIME), 0.4 * self.capacity, self.seconds)
        report.latencies(label, waits)
        self.settle()
        gained = Reading.of(self.admin) - before
        names = ["searches_refused", "slice_calls", "slice_calls_hedged", "probations"]
        report.note("", ", ".join(f"{name} {gained.total(name)}" for name in names))
        return report.p99(waits)

    def light_searches(self, label: str, seconds: float) -> None:
        with ThreadPoolExecutor(2) as pool:
            picks = pool.submit(open_loop, self.pick, 5, seconds)
            standard = pool.submit(open_loop, partial(self.count, STANDARD), 3, seconds)
        report.latencies(f"{label}: picks", picks.result())
        report.latencies(f"{label}: standard", standard.result())


@contextmanager
def slow(site: Observatory, nodes: int, parts: int) -> Iterator[None]:
    """Leaves each of the last nodes one of so many parts of a core."""
    for node in site.cluster.nodes[-nodes:]:
        pin(node.pid, [site.slow_core])
    spin = ["taskset", "-c", str(site.slow_core), "sh", "-c", "while :; do :; done"]
    # The kernel shares a core by session.
    spinners = [subprocess.Popen(spin, start_new_session=True) for _ in range(parts - nodes)]
    try:
        yield
    finally:
        for spinner in spinners:
            spinner.terminate()
            spinner.wait()


def flapping(site: Observatory) -> AbstractContextManager[None]:
    def flap() -> None:
        with slow(site, 2, random.choice([2, 4, 16])):
            time.sleep(random.uniform(0.5, 2))

    return meanwhile(flap)


@contextmanager
def stopped(site: Observatory, stop: Callable[[LocalNode], None]) -> Iterator[None]:
    for node in site.cluster.nodes[-2:]:
        stop(node)
    yield
    for node in site.cluster.nodes[-2:]:
        if node.paused:
            node.resume()


def restarting(site: Observatory) -> AbstractContextManager[None]:
    nodes = iter(100 * site.cluster.nodes[::-1])

    def restart() -> None:
        node = next(nodes)
        node.stop()
        os.sched_setaffinity(0, site.cores)  # Of this thread, for the node to inherit.
        node.start()
        site.cluster.wait_ready([node])

    return meanwhile(restart)


def gateways_of(users: Sequence[Config]) -> list[Node]:
    return [Node(user.nodes[number % len(user.nodes)], user) for number, user in enumerate(users)]


def flood(site: Observatory, times: int) -> None:
    """Forty users send searches once each, and forty others go on with their light ones."""
    flooders = gateways_of([site.admin.add_user(f"flood-{times}-{number}") for number in range(USERS)])
    answered: list[float] = []

    def ask() -> None:
        if site.try_once(random.choice(flooders), OFF_TIME):
            answered.append(time.monotonic())

    began = time.monotonic()
    with meanwhile(ask, threads=8):
        time.sleep(site.seconds / 3)
    best, began = len(answered) / (time.monotonic() - began), time.monotonic()
    answered.clear()
    with ThreadPoolExecutor(1) as pool:
        flooding = pool.submit(open_loop, ask, times * best, site.seconds)
        site.light_searches(f"{times} times {best:.1f} a second", site.seconds)
    flooding.result()
    rate = len(answered) / (max(answered) - began)
    report.at_least("  of the best rate", [100 * rate / best], 80, "%")
    time.sleep(max(0, began + site.seconds + 5 - time.monotonic()))
    report.latencies("  5 s later", open_loop(partial(site.count, OFF_TIME), 0.4 * site.capacity, 3))


def scans(site: Observatory) -> None:
    gateways = gateways_of(8 * [site.users[USERS]])

    def scan() -> None:
        site.try_once(random.choice(gateways), ENDLESS, site.seconds)
        time.sleep(0.2)

    with meanwhile(scan, threads=32):
        site.light_searches("one user's endless scans", site.seconds)


def burst(site: Observatory) -> None:
    """Three analysts watch the live run, whose rate is 100 times the usual for 10 s."""
    watcher, waits = Database(site.users[USERS], "main", timeout=120), list[float]()

    def watch() -> None:
        waits.append(report.timed(lambda: watcher.snapshot().count(**STANDARD, runs=[site.live_run]))[0])
        time.sleep(0.1)

    def used() -> np.ndarray[Any, Any]:
        return np.array([processes.cpu_seconds(site.cluster, node) for node in site.cluster.nodes])

    site.live_hz *= 100
    with meanwhile(watch, threads=3):
        site.light_searches("a live burst", 10)
        site.live_hz //= 100
        all_before, others_before = processes.cpu_seconds(site.cluster), used()
        time.sleep(3)
        in_all = processes.cpu_seconds(site.cluster) - all_before
    report.latencies("  searches of the burst", waits)
    report.note("  the busiest node's share", f"{max(1 - (used() - others_before) / in_all):.0%}")


FAULTS: dict[str, Callable[[Observatory], AbstractContextManager[None]]] = {
    "one-sixteenth": partial(slow, nodes=1, parts=16),
    "two-sixteenths": partial(slow, nodes=2, parts=16),
    "two-quarters": partial(slow, nodes=2, parts=4),
    "two-halves": partial(slow, nodes=2, parts=2),
    "flapping": flapping,
    "paused": partial(stopped, stop=LocalNode.pause),
    "killed": partial(stopped, stop=LocalNode.kill),
    "restarting": restarting,
}
LOADS: dict[str, Callable[[Observatory], None]] = {
    "three-times": partial(flood, times=3),
    "ten-times": partial(flood, times=10),
    "scans": scans,
    "burst": burst,
}


def run(options: Namespace) -> None:
    with setup.cluster(options, {"cores": 1, "cache_bytes": 128 << 20}) as cluster:
        site = Observatory(cluster, options)
        with meanwhile(site.append):
            healthy = min(site.row(f"healthy, {turn}", nullcontext()) for turn in ("at first", "again"))
            for name in (name for name in options.only if name in FAULTS):
                report.at_most("", [site.row(name, FAULTS[name](site))], 1.5 * healthy + 0.1, "s")
            if loads := [LOADS[name] for name in options.only if name in LOADS]:
                site.light_searches("at rest", options.seconds)
            for load in loads:
                load(site)
                site.settle()
