"""Every search in examples/, warm and cold, beside DuckDB and Polars.

For a cold search the nodes restart, with none of their data in the page cache. The peers stay warm.
"""

from argparse import ArgumentParser, Namespace
from functools import partial

from bench.harness import report, setup, versions
from bench.harness.contest import best_formulation, take_turns
from bench.harness.peers import DuckDb, Polars, frame_of
from bench.harness.searches import CHECKOUT, EXAMPLES, example


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8, entries=1e8)
    parser.add_argument("--searches", nargs="+", choices=EXAMPLES, default=EXAMPLES, help="which to time")
    parser.add_argument("--turns", type=int, default=3, help="warm, after one cold")


def run(options: Namespace) -> None:
    detector = setup.detector(options, user_columns=True)
    runs = detector.runs_for(options.entries)
    with setup.machine(options) as folder, versions.running(CHECKOUT, folder, options) as corrow:
        detector.load(corrow.config, runs)
        events = frame_of(detector.batches(runs))
        peers = [DuckDb(events), Polars(events)]
        for name in options.searches:
            search = example(name)
            rivals = {peer.name: best_formulation(peer, search, count=False) for peer in peers}
            for cache, turns in (("cold", 1), ("warm", options.turns)):
                ours = partial(corrow.search, count=False, cold=cache == "cold")
                timings = take_turns({"Corrow": ours, **rivals}, [search] * turns)
                print(f"\n{name}, {cache}: all agree on {timings.last_answer}")
                timings.show(len(events))
                report.at_least("  Corrow over the faster peer", timings.gain(list(rivals)), 1, "times")
