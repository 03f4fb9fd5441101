"""A class's `at_least`, and a near's `sums` and closest pick, asked of every event in ever longer bursts.

The time for each event must not grow with the burst. NumPy checks a sample of the events.
"""

import math
from argparse import ArgumentParser, Namespace
from functools import partial
from statistics import median

import numpy as np
from corrow import Snapshot

from bench.harness import report, setup
from bench.harness.answers import require
from bench.harness.command import search_by_command
from bench.harness.selection import Search

_WINDOWS = {"1 ms": 10**6, "1 s": 10**9, "20 s": 20 * 10**9}
_EVENTS = "energy > 0.7"
_SAMPLE = 100


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8)
    parser.add_argument("--burst-seconds", type=int, nargs=2, default=[2, 16], help="at 100 kHz")
    parser.add_argument("--turns", type=int, default=3, help="timed")


def forms(window: int) -> dict[str, Search]:
    """Each search's answer is its count."""
    many = {"with": _EVENTS, "window": [-window, 0], "at_least": min(window // 20_000, 100_000)}
    near = {"events": _EVENTS, "window": [-window, 0]}
    return {
        "at_least": {"classes": {"many": many}, "prompt": f"{_EVENTS} and many"},
        "sums": {
            "prompt": _EVENTS,
            "near": {"n": near | {"sums": {"total": "energy"}}},
            "where": "n_total > 20",
        },
        "closest": {
            "prompt": _EVENTS,
            "near": {"n": near | {"pick": "closest", "columns": {"far": "distance(prompt)"}}},
            "where": "n_far < 10 cm",
        },
    }


def run(options: Namespace) -> None:
    with setup.cluster(options) as cluster:
        snapshots = []
        for seconds in options.burst_seconds:
            detector = setup.detector(options, run_seconds=100, source_burst=1, burst_seconds=seconds)
            detector.load(cluster.config, range(1, 2), f"burst-{seconds}")
            snapshots.append(cluster.connect(f"burst-{seconds}").snapshot())
        sizes = [snapshot.count(prompt=_EVENTS) for snapshot in snapshots]
        ways = {
            "Python": lambda snapshot, search: snapshot.count(**search),
            "command": lambda snapshot, search: search_by_command(
                cluster.config, snapshot, search, "--count"
            ),
        }
        for label, window in _WINDOWS.items():
            print(f"\nwindows of {label}, around each of {sizes[0]:,} and of {sizes[1]:,} events", flush=True)
            for name, search in forms(window).items():
                for client, way in ways.items():
                    short, long = (
                        median(report.timed(partial(way, snapshot, search))[0] for _ in range(options.turns))
                        for snapshot in snapshots
                    )
                    times = f"{report.number(1000 * short)} and {report.number(1000 * long)} ms"
                    growth = long / short * sizes[0] / sizes[1]
                    report.at_most(f"  {name}, {client}: {times}", [growth], 1.5, "times as long for each")
            _check(snapshots[0], window, options.seed)


def _check(snapshot: Snapshot, window: int, seed: int) -> None:
    searches = forms(window)
    near = searches["sums"]["near"]["n"] | searches["closest"]["near"]["n"]
    classes = searches["at_least"]["classes"]
    rows = snapshot.search(prompt=_EVENTS, near={"n": near}, classes=classes, define={"busy": "many"}).table
    time = rows["prompt_time"].to_numpy()
    energy, *position = (rows[f"prompt_{name}"].to_numpy().astype(float) for name in ("energy", *"xyz"))
    for row in np.random.default_rng(seed).integers(len(rows), size=_SAMPLE):
        others = np.arange(
            np.searchsorted(time, time[row] - window), np.searchsorted(time, time[row], "right")
        )
        others = others[others != row]
        far = np.sqrt(sum((axis[others] - axis[row]) ** 2 for axis in position))
        found = rows.slice(row, 1).to_pylist()[0]
        require(found["prompt_busy"] == (len(others) >= classes["many"]["at_least"]), "the class is right")
        require(found["n_total"] == math.fsum(energy[others]), "the sum is right to the last bit")
        require(np.isnan(far).all() or found["n_far"] == np.nanmin(far), "the closest is picked")
