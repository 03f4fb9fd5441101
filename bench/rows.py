"""Returning millions of pairs to one client."""

from argparse import ArgumentParser, Namespace
from random import Random

from bench.harness import bursts, report, setup
from bench.harness.answers import require
from bench.harness.searches import STANDARD, Cuts


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8)
    parser.add_argument("--pairs", type=float, default=3e7, help="in each answer, roughly")
    parser.add_argument("--turns", type=int, default=3, help="timed")


def run(options: Namespace) -> None:
    with setup.cluster(options) as cluster:
        snapshot, loop = bursts.calibration_run(cluster, options, options.pairs)

        def millions_a_second(cuts: Cuts) -> float:
            seconds, pairs = report.timed(lambda: sum(map(len, snapshot.stream(**cuts.search()))))
            require(
                pairs == loop.count(cuts.selection()), f"{cuts} returns as many pairs as the C++ loop counts"
            )
            return pairs / seconds / 1e6

        random = Random(options.seed)
        speeds = [millions_a_second(STANDARD.varied(random)) for _ in range(options.turns)]
        report.at_least("rows to one client", speeds, 5, "million pairs/s")
