"""Searches in a 10 s shower at 25, 50 and 100 times the usual rate.

In a shower the pairs that qualify grow with the rate squared too, so times are also shown per pair.
A search of all energies within 100 mm, which few pass, shows whether the time follows the candidates instead.
"""

import math
from argparse import ArgumentParser, Namespace
from dataclasses import replace
from random import Random
from statistics import median

from corrow import Snapshot

from bench.harness import bursts, report, setup
from bench.harness.contest import take_turns
from bench.harness.event_loop import EventLoop
from bench.harness.searches import LOOSE, STANDARD, Cuts

_RATES = (25_000, 50_000, 100_000)
_CUTS = {"standard": STANDARD, "within 100 mm": replace(LOOSE, distance=100)}


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8)
    parser.add_argument("--turns", type=int, default=5, help="timed")


def measure(label: str, snapshot: Snapshot, loop: EventLoop, questions: list[Cuts]) -> float:
    way = loop.faster_way(questions[0].selection())
    engines = {
        "Corrow": lambda cuts: report.timed(lambda: snapshot.count(**cuts.search())),
        loop.name: lambda cuts: report.timed(lambda: loop.count(cuts.selection(), way)),
    }
    timings = take_turns(engines, questions)
    ours, theirs = (median(seconds) for seconds in timings.seconds.values())
    pairs = int(timings.last_answer)
    worst = max(timings.seconds["Corrow"])
    times = f"{1000 * ours:.1f} ms (worst {1000 * worst:.1f}; the loop {1000 * theirs:.1f})"
    report.note(label, f"{times} for {pairs:,} pairs, {report.number(1e9 * ours / max(pairs, 1))} ns each")
    return ours


def run(options: Namespace) -> None:
    random = Random(options.seed)
    with setup.cluster(options) as cluster:
        showers = [bursts.burst_run(cluster, f"shower-{hz}", options, shower=1, burst_hz=hz) for hz in _RATES]
        for name, cuts in _CUTS.items():
            questions = [cuts.varied(random) for _ in range(options.turns)]
            seconds = [
                measure(f"{name}, {hz // 1000} kHz", *shower, questions)
                for hz, shower in zip(_RATES, showers, strict=True)
            ]
    power = math.log(seconds[-1] / seconds[0], _RATES[-1] / _RATES[0])
    report.at_most("within 100 mm, time grows as the rate to", [power], 1.5, "(2 is squared)")
