"""Pair searches beside DuckDB, Polars, a hand-written C++ loop and the baseline commit.

The engines take turns on the same cores and the same freshly seeded data. Cut values differ every turn,
and all answers must agree. Corrow is timed through the Python client, with TLS. With --alone only Corrow is
timed, and the last line is one figure: the median of the first search named, in milliseconds.
"""

from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, replace
from random import Random
from statistics import median

from bench.harness import report, setup, versions
from bench.harness.answers import require
from bench.harness.contest import Outcome, Timings, best_formulation, take_turns
from bench.harness.peers import DuckDb, EventLoop, Polars, PolarsByHand, SqlEngine, frame_of
from bench.harness.searches import CHECKOUT, LOOSE, MILLISECOND, OFF_TIME, STANDARD, VETOED, Cuts, Search


@dataclass(frozen=True)
class Case:
    cuts: Cuts
    over_peers: (
        float  # Targets: how many times faster than the faster of DuckDB and Polars; and than the loop.
    )
    over_loop: float | None = None
    skims: bool = True


CASES = {
    "standard": Case(STANDARD, 50),
    "vetoed": Case(VETOED, 1),
    "loose": Case(LOOSE, 50),
    "off-time": Case(OFF_TIME, 10),
    "no-skims": Case(STANDARD, 5, over_loop=2, skims=False),
    # Just outside a skim: in distance, in time, and then in energy too.
    "far": Case(replace(STANDARD, distance=3100), 1),
    "late": Case(replace(STANDARD, window=(0, 2_100_000)), 1),
    "late-and-low": Case(replace(STANDARD, prompt=(0.45, 12), window=(0, 3 * MILLISECOND)), 1),
}
RIVALS = ["duckdb", "polars", "loop", "baseline"]
Counter = EventLoop | PolarsByHand


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8, entries=1e8)
    parser.add_argument("--searches", nargs="+", choices=CASES, default=list(CASES), help="which to time")
    parser.add_argument(
        "--rivals", nargs="+", choices=RIVALS, default=RIVALS, help="whom to time them against"
    )
    parser.add_argument("--baseline", metavar="COMMIT", help="instead of the one in journal/baseline.md")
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
        if options.alone:
            return _time_alone(options, clusters["Corrow"], Polars(events), EventLoop(events))
        peers: list[SqlEngine] = [peer(events) for peer in (DuckDb, Polars) if peer.name.lower() in rivals]
        by_hand: dict[str, Counter] = {"polars": PolarsByHand(events), "loop": EventLoop(events)}
        counters = [counter for name, counter in by_hand.items() if name in rivals and not options.rows]
        for name in options.searches:
            timings = _contest(CASES[name], options, clusters, peers, counters)
            print(f"\n{name}: all agree, last on {timings.last_answer}")
            timings.show(len(events))
            _judge(CASES[name], timings)


def _questions(case: Case, options: Namespace) -> list[Cuts]:
    random = Random(f"{options.seed} {case}")
    return [case.cuts.varied(random) for _ in range(1 + options.turns)]


def _contest(
    case: Case,
    options: Namespace,
    clusters: dict[str, versions.Version],
    peers: list[SqlEngine],
    counters: list[Counter],
) -> Timings:
    def by_search(engine: Callable[[Search], Outcome]) -> Callable[[Cuts], Outcome]:
        return lambda cuts: engine(cuts.search())

    def counting(counter: Counter) -> Callable[[Cuts], Outcome]:
        return lambda cuts: report.timed(lambda: counter.count(cuts))

    warm_up, *timed = _questions(case, options)
    engines = {name: _corrow(cluster, case, options) for name, cluster in clusters.items()}
    if not case.cuts.vetoes:
        engines |= {counter.name: counting(counter) for counter in counters}
    take_turns(engines, [warm_up])
    for peer in peers:
        engines[peer.name] = by_search(best_formulation(peer, warm_up.search(), not options.rows))
    return take_turns(engines, timed)


def _corrow(cluster: versions.Version, case: Case, options: Namespace) -> Callable[[Cuts], Outcome]:
    return lambda cuts: cluster.search(cuts.search() | {"skims": case.skims}, count=not options.rows)


def _judge(case: Case, timings: Timings) -> None:
    if peers := [peer.name for peer in (DuckDb, Polars, PolarsByHand) if peer.name in timings.seconds]:
        report.at_least("  Corrow over the faster peer", timings.gain(peers), case.over_peers, "times")
    if EventLoop.name in timings.seconds and case.over_loop:
        report.at_least("  Corrow over the loop", timings.gain([EventLoop.name]), case.over_loop, "times")
    if "baseline" in timings.seconds:
        report.at_least("  Corrow over the baseline", timings.gain(["baseline"]), 1, "times")


def _time_alone(options: Namespace, cluster: versions.Version, polars: Polars, loop: EventLoop) -> None:
    def right_answer(cuts: Cuts) -> int | str:
        return (
            polars.answer(cuts.search(), not options.rows)
            if options.rows or cuts.vetoes
            else loop.count(cuts)
        )

    medians = []
    for name in options.searches:
        questions = _questions(CASES[name], options)
        outcomes = list(map(_corrow(cluster, CASES[name], options), questions))
        for cuts, (_, answer) in zip(questions, outcomes, strict=True):
            expected = right_answer(cuts)
            require(answer == expected, f"{cuts} gives {expected}, not {answer}")
        seconds = [seconds for seconds, _ in outcomes[1:]]
        report.latencies(name, seconds)
        medians.append(median(seconds))
    print(f"{1000 * medians[0]:.3f} ms")
