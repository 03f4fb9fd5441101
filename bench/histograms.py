"""Maps of single events in x and y, with up to a million filled bins. NumPy checks every bin."""

from argparse import ArgumentParser, Namespace
from functools import partial

import numpy as np

from bench.harness import report, setup
from bench.harness.answers import require

_LIMIT = 12_000


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8, entries=1e8)
    parser.add_argument("--bins", type=int, nargs="+", default=[100, 1000], help="on each axis")
    parser.add_argument("--above", type=float, nargs="+", default=[0.7, 0], help="energies, in MeV")
    parser.add_argument("--turns", type=int, default=3, help="timed")


def run(options: Namespace) -> None:
    detector = setup.detector(options)
    runs = detector.runs_for(options.entries)
    events = detector.events(runs).select(["energy", "x", "y"])
    energy, x, y = (column.to_numpy().astype(np.float64) for column in events.columns)
    with setup.cluster(options) as cluster, cluster.connect() as db:
        detector.load(cluster.config, runs)
        snapshot = db.snapshot()
        for bins in options.bins:
            axes = [{"of": f"prompt.{axis}", "bins": bins, "range": [-_LIMIT, _LIMIT]} for axis in "xy"]
            edges = np.linspace(-_LIMIT, _LIMIT, bins + 1)
            cells = np.searchsorted(edges, x, "right") * (bins + 2) + np.searchsorted(edges, y, "right")
            for above in options.above:
                expected = np.bincount(cells[energy > above], minlength=(bins + 2) ** 2)
                fill = partial(snapshot.histogram, axes, prompt=f"energy > {above}")
                turns = [report.timed(fill) for _ in range(options.turns)]
                for _, found in turns:
                    require(np.array_equal(found.view(flow=True).ravel(), expected), "every bin is right")
                name = f"{expected.sum():,} events in {np.count_nonzero(expected):,} bins"
                report.latencies(name, [seconds for seconds, _ in turns])
