"""Searches on a friend's columns, beside the same searches on a dataset that stores them.

A figure is the CPU time of all nodes, over searches with moving cuts. Both must give the same counts.
"""

from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from functools import partial

import numpy as np
import pyarrow as pa
from corrow import Snapshot
from corrow.local import LocalCluster

from bench.harness import processes, report, setup
from bench.harness.answers import require
from bench.harness.selection import Search

_COPIES = 3
_MOVED = ["x2", "y2", "z2"]


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=4)
    parser.add_argument("--seconds", type=int, default=8000, help="of one run")
    parser.add_argument("--turns", type=int, default=100, help="searches of each kind")


def _pairs(cut: str, turn: float) -> Search:
    return {
        "prompt": f"{0.7 + turn / 10} <= energy <= 12 and r < 17.2 m and {cut}",
        "delayed": "1.9 <= energy <= 2.5",
        "window": ["0 ns", "1 ms"],
        "where": "distance <= 1.5 m",
        "vetoes": [{"events": "(flags & 1) != 0", "around": "either", "window": ["-2 ms", "0 ns"]}],
    }


# Each has its friend, and its search for a number from 0 to 1.
_KINDS: dict[str, tuple[str, Callable[[float], Search]]] = {
    "pairs, dense": ("psd", lambda turn: _pairs(f"psd > {0.4 + turn / 5}", turn)),
    "pairs, sparse": ("few", lambda turn: _pairs(f"few > {0.4 + turn / 5}", turn)),
    "singles, dense": ("psd", lambda turn: {"prompt": f"psd > {0.9 + turn / 20} and r < 15 m"}),
    "singles, sparse": ("few", lambda turn: {"prompt": f"few > {0.4 + turn / 5}"}),
    "pairs, position": ("reco", partial(_pairs, "true")),
}


def run(options: Namespace) -> None:
    with setup.cluster(options) as cluster:
        setup.detector(options, run_seconds=options.seconds, reactor_per_day=5000).load(
            cluster.config, range(1, 2), "plain"
        )
        plain = cluster.connect("plain").snapshot()
        stored = _add_both_ways(cluster, plain, np.random.default_rng(options.seed))
        for kind, (friend, search_for) in _KINDS.items():
            searches = [*map(search_for, np.linspace(0, 1, options.turns + 1))]
            added = cluster.connect(friend).snapshot()
            keys = {"friends": [added], "position": _MOVED if friend == "reco" else None}
            first, counts, cost = _measure(cluster, plain, [search | keys for search in searches])
            stored_first, expected, stored_cost = _measure(cluster, stored, searches)
            require(any(expected), "the search finds something")
            require(counts == expected, "a friend gives the counts of a stored column")
            times = f"{cost:.2f} and {stored_cost:.2f} ms; the first {first:.0f} and {stored_first:.0f}"
            report.at_most(f"{kind}: {times}", [cost / stored_cost], 2, "times a stored column")


def _add_both_ways(cluster: LocalCluster, plain: Snapshot, rng: np.random.Generator) -> Snapshot:
    events = plain.search().table.drop_columns("prompt_address")
    events = events.rename_columns([name.removeprefix("prompt_") for name in events.column_names])
    psd, numbers = rng.random(len(events), np.float32), events.select(["run", "event"])
    is_scored = (events["energy"].to_numpy() > 3) & (rng.random(len(events)) < 0.1)
    friends = {
        "psd": numbers.append_column("psd", [psd]),
        "few": numbers.append_column("few", [psd]).filter(is_scored),
        "reco": events.select(["run", "event", *"xyz"]).rename_columns(["run", "event", *_MOVED]),
    }
    for name, table in friends.items():
        before = processes.disk_bytes(cluster)
        seconds, _ = report.timed(partial(cluster.connect(name).add_columns, table, of=plain))
        size = (processes.disk_bytes(cluster) - before) / _COPIES / len(table)
        report.note(f"{name}, {len(table):,} rows", f"{size:.2f} bytes a row in each copy; {seconds:.2f} s")
    events = events.append_column("psd", [psd]).append_column("few", pa.array(psd, mask=~is_scored))
    return cluster.connect("stored").load(events)


def _measure(
    cluster: LocalCluster, snapshot: Snapshot, searches: list[Search]
) -> tuple[float, list[int], float]:
    """The first search's milliseconds, all counts, and the others' mean."""
    start = processes.cpu_seconds(cluster)
    counts = [snapshot.count(**searches[0])]
    warm = processes.cpu_seconds(cluster)
    counts += [snapshot.count(**search) for search in searches[1:]]
    return 1000 * (warm - start), counts, 1000 * (processes.cpu_seconds(cluster) - warm) / (len(searches) - 1)
