"""The main job within a good-run list, and fetching the events around its pairs.

Each turn has a new list, which is searched twice with different cuts. The pairs must be those of the same
search without the list, filtered here. The events around them are counted from the generator's times.
"""

import json
from argparse import ArgumentParser, Namespace
from collections import defaultdict
from functools import partial
from pathlib import Path
from random import Random

import numpy as np
from corrow import Result, Snapshot, times
from numpy.typing import NDArray

from bench.harness import report, setup
from bench.harness.answers import require
from bench.harness.detector import SECOND, Detector
from bench.harness.searches import MILLISECOND, STANDARD, VETOED

_GOOD_SHARE = 0.9
_RANGES = 3  # In a run that has any.
_LISTS = {"runs": 0, "ranges in a tenth of the runs": 0.1, "ranges in every run": 1}


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8, entries=1e8)
    parser.add_argument("--run-seconds", type=int, default=4000, help="1 makes a long history of tiny runs")
    parser.add_argument("--turns", type=int, default=3, help="timed")


def run(options: Namespace) -> None:
    detector = setup.detector(options, run_seconds=options.run_seconds, raw_bytes=4)
    runs = detector.runs_for(options.entries)
    event_times = np.concatenate([batch["time"].to_numpy() for batch in detector.batches(runs)])
    random = Random(options.seed)
    seconds: dict[str, list[float]] = defaultdict(list)
    with setup.cluster(options) as cluster, cluster.connect() as db:
        detector.load(cluster.config, runs, per_upload=1 + 500 // options.run_seconds)
        snapshot, path = db.snapshot(), cluster.config.parent / "good-runs.json"
        print(f"{len(event_times):,} entries in {len(runs):,} runs", flush=True)
        for _ in range(options.turns):
            for name, share in _LISTS.items():
                edges = _write_list(path, detector, runs, share, random)
                for which in ("first", "again"):
                    whole, within = _time_search(snapshot, path, edges, random)
                    seconds["no list"].append(whole)
                    seconds[f"{name}, {which}"].append(within)
            result = snapshot.search(**STANDARD.varied(random).search())
            seconds["fetch 1 ms around"].append(_time_fetch(result, event_times))
    for name, values in seconds.items():
        report.latencies(name, values)


def _write_list(path: Path, detector: Detector, runs: range, share: float, random: Random) -> list[int]:
    """`share` of the good runs get ranges. Returns the ascending starts and ends of the good times."""
    listed: dict[int, list[list[str]] | None] = {}
    edges = []
    for run in (run for run in runs if random.random() < _GOOD_SHARE):
        start, end = detector.start(run), detector.start(run + 1)
        if random.random() >= share:
            listed[run] = None
            edges += [start, end]
            continue
        own = sorted(random.sample(range(start + SECOND // 20, end - SECOND // 20), 2 * _RANGES))
        listed[run] = [[times.iso(own[i]), times.iso(own[i + 1])] for i in range(0, len(own), 2)]
        edges += own
    path.write_text(json.dumps(listed if share else list(listed)))
    return edges


def _time_search(snapshot: Snapshot, path: Path, edges: list[int], random: Random) -> tuple[float, float]:
    """Without the list, and with it."""
    search = partial(snapshot.search, **VETOED.varied(random).search())
    (whole, everything), (within, listed) = (
        report.timed(search),
        report.timed(partial(search, good_runs=path)),
    )
    members = [everything.table[f"{member}_time"].to_numpy() for member in everything.members]
    good = (np.searchsorted(edges, members, "right") % 2 == 1).all(axis=0)
    require(everything.table.filter(good).equals(listed.table), "the list keeps just the pairs in its times")
    return whole, within


def _time_fetch(result: Result, event_times: NDArray[np.int64]) -> float:
    seconds, fetched = report.timed(lambda: [batch["time"].to_numpy() for batch in result.fetch("1 ms")])
    members = np.concatenate([result.table[f"{member}_time"].to_numpy() for member in result.members])
    firsts = np.searchsorted(event_times, members - MILLISECOND)
    ends = np.searchsorted(event_times, members + MILLISECOND, "right")
    rows = sorted({row for first, end in zip(firsts, ends, strict=True) for row in range(first, end)})
    require(
        np.array_equal(np.concatenate(fetched), event_times[rows]), "every event near a member comes once"
    )
    return seconds
