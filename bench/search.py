"""Pair searches beside DuckDB, Polars, a hand-written C++ loop and the baseline commit.

The engines take turns on the same cores and the same freshly seeded data. Cut values differ every turn,
and all answers must agree. Corrow is timed through the Python client, with TLS. With --alone only Corrow is
timed, and the last line is one figure: the median of the first search named, in milliseconds.
"""

from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from random import Random
from statistics import median

from bench.harness import report, setup, versions
from bench.harness.answers import digest, require
from bench.harness.contest import Outcome, Timings, best_formulation, take_turns
from bench.harness.event_loop import EventLoop
from bench.harness.peers import DuckDb, Polars, PolarsByHand, SqlEngine, frame_of
from bench.harness.searches import CHECKOUT, LOOSE, OFF_TIME, STANDARD, VETOED, Cuts
from bench.harness.selection import Search


@dataclass(frozen=True)
class Case:
    cuts: Cuts
    over_peers: float  # The target: how many times faster than the faster of DuckDB and Polars.


CASES = {
    "standard": Case(STANDARD, 50),
    "vetoed": Case(VETOED, 1),
    "loose": Case(LOOSE, 50),
    "off-time": Case(OFF_TIME, 10),
}
RIVALS = ["duckdb", "polars", "loop", "baseline"]


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8, entries=1e8)
    parser.add_argument("--searches", nargs="+", choices=CASES, default=list(CASES), help="which to time")
    parser.add_argument(
        "--rivals", nargs="+", choices=RIVALS, default=RIVALS, help="whom to time them against"
    )
    parser.add_argument(
        "--baseline", metavar="COMMIT", help="instead of the one in journal/measurements/baseline.md"
    )
    parser.add_argument("--turns", type=int, default=5, help="timed, after one to warm up")
    parser.add_argument("--rows", action="store_true", help="time returning the pairs, not counting them")
    parser.add_argument(
        "--alone", action="store_true", help="time only Corrow; answers are checked afterwards"
    )


def run(options: Namespace) -> None:
    rivals = [] if options.alone else options.rivals
    checkouts = {"Corrow": CHECKOUT}
    if "baseline" in rivals:
        checkouts["baseline"] = versions.built_checkout(options.baseline or versions.baseline_commit())
    detector = setup.detector(options)
    runs = detector.runs_for(options.entries)
    with setup.machine(options) as folder, ExitStack() as stack:
        clusters = {}
        for name, checkout in checkouts.items():
            clusters[name] = stack.enter_context(versions.running(checkout, folder / name, options))
            detector.load(clusters[name].config, runs)
        events = frame_of(detector.batches(runs))
        print(f"{len(events):,} entries on {options.nodes} nodes", flush=True)
        loop = EventLoop({name: events[name].to_numpy() for name in events.columns})
        if options.alone:
            return _time_alone(options, clusters["Corrow"], loop)
        peers: list[SqlEngine] = [peer(events) for peer in (DuckDb, Polars) if peer.name.lower() in rivals]
        for name in options.searches:
            cuts = CASES[name].cuts
            counters: dict[str, Callable[[Cuts], int]] = {}
            if "polars" in rivals and not options.rows and not cuts.vetoes:
                counters[PolarsByHand.name] = PolarsByHand(events).count
            if "loop" in rivals and not options.rows:
                counters[loop.name] = partial(_count_by_loop, loop, loop.fastest(cuts.selection()).way)
            timings = _contest(CASES[name], options, clusters, peers, counters)
            print(f"\n{name}: all agree, last on {timings.last_answer}")
            timings.show(len(events))
            _judge(CASES[name], timings)


def _count_by_loop(loop: EventLoop, way: int, cuts: Cuts) -> int:
    return loop.count(cuts.selection(), way)


def _questions(case: Case, options: Namespace) -> list[Cuts]:
    random = Random(f"{options.seed} {case}")
    return [case.cuts.varied(random) for _ in range(1 + options.turns)]


def _contest(
    case: Case,
    options: Namespace,
    clusters: dict[str, versions.Version],
    peers: list[SqlEngine],
    counters: dict[str, Callable[[Cuts], int]],
) -> Timings:
    def by_search(engine: Callable[[Search], Outcome]) -> Callable[[Cuts], Outcome]:
        return lambda cuts: engine(cuts.search())

    def counting(counter: Callable[[Cuts], int]) -> Callable[[Cuts], Outcome]:
        return lambda cuts: report.timed(lambda: counter(cuts))

    warm_up, *timed = _questions(case, options)
    engines = {name: _corrow(cluster, options) for name, cluster in clusters.items()}
    engines |= {name: counting(counter) for name, counter in counters.items()}
    take_turns(engines, [warm_up])
    for peer in peers:
        engines[peer.name] = by_search(best_formulation(peer, warm_up.search(), not options.rows))
    return take_turns(engines, timed)


def _corrow(cluster: versions.Version, options: Namespace) -> Callable[[Cuts], Outcome]:
    return lambda cuts: cluster.search(cuts.search(), count=not options.rows)


def _judge(case: Case, timings: Timings) -> None:
    if peers := [peer.name for peer in (DuckDb, Polars, PolarsByHand) if peer.name in timings.seconds]:
        report.at_least("  Corrow over the faster peer", timings.gain(peers), case.over_peers, "times")
    if "baseline" in timings.seconds:
        report.at_least("  Corrow over the baseline", timings.gain(["baseline"]), 1, "times")


def _time_alone(options: Namespace, cluster: versions.Version, loop: EventLoop) -> None:
    def right_answer(cuts: Cuts) -> int | str:
        return digest(loop.times(cuts.selection())) if options.rows else loop.count(cuts.selection())

    medians = []
    for name in options.searches:
        questions = _questions(CASES[name], options)
        outcomes = list(map(_corrow(cluster, options), questions))
        for cuts, (_, answer) in zip(questions, outcomes, strict=True):
            expected = right_answer(cuts)
            require(answer == expected, f"{cuts} gives {expected}, not {answer}")
        seconds = [seconds for seconds, _ in outcomes[1:]]
        report.latencies(name, seconds)
        medians.append(median(seconds))
    print(f"{1000 * medians[0]:.3f} ms")
