"""Searches in a 10 s shower at 25, 50 and 100 times the usual rate.

In a shower the pairs that qualify grow with the rate squared too, so times are also shown per pair. Vetoes
leave few of them. So does a search of all energies within a small distance, which shows whether the time
follows the candidates instead.
"""

import math
from argparse import ArgumentParser, Namespace
from dataclasses import replace
from random import Random
from statistics import median

from corrow import Snapshot

from bench.harness import bursts, report, setup
from bench.harness.contest import take_turns
from bench.harness.drawn import Analyst
from bench.harness.event_loop import EventLoop
from bench.harness.searches import LOOSE
from bench.harness.selection import Selection

_RATES = (25_000, 50_000, 100_000)


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8)
    setup.add_detector(parser)
    parser.add_argument("--turns", type=int, default=5, help="timed")


def measure(label: str, snapshot: Snapshot, loop: EventLoop, questions: list[Selection]) -> float:
    way = loop.faster_way(questions[0])
    engines = {
        "Corrow": lambda selection: report.timed(lambda: snapshot.count(**selection.search())),
        loop.name: lambda selection: report.timed(lambda: loop.count(selection, way)),
    }
    timings = take_turns(engines, questions)
    ours, theirs = (median(seconds) for seconds in timings.seconds.values())
    pairs = int(timings.last_answer)
    worst = max(timings.seconds["Corrow"])
    times = f"{1000 * ours:.1f} ms (worst {1000 * worst:.1f}; the loop {1000 * theirs:.1f})"
    each = f", {report.number(1e9 * ours / pairs)} ns each" if pairs else ""
    report.note(label, f"{times} for {pairs:,} pairs{each}")
    return ours


def run(options: Namespace) -> None:
    random = Random(options.seed)
    described = setup.detector(options).describe(range(1, 2))
    analyst = Analyst(described, random)
    standard = analyst.standard()
    vetoed = {"standard": standard, "off-time": analyst.off_time(standard)}
    forms = vetoed | {f"{name}, no vetoes": replace(form, vetoes=()) for name, form in vetoed.items()}
    if not described["modules"]:
        forms["close"] = replace(LOOSE, distance=100 * described["length_scale"]).selection()

    seconds = {}
    with setup.cluster(options) as cluster:
        showers = [bursts.burst_run(cluster, f"shower-{hz}", options, shower=1, burst_hz=hz) for hz in _RATES]
        for name, form in forms.items():
            questions = [form.varied(random) for _ in range(options.turns)]
            seconds[name] = [
                measure(f"{name}, {hz // 1000} kHz", *shower, questions)
                for hz, shower in zip(_RATES, showers, strict=True)
            ]
    for name in [*vetoed, *{"close"} & set(forms)]:
        power = math.log(seconds[name][-1] / seconds[name][0], _RATES[-1] / _RATES[0])
        report.at_most(f"{name}: time grows as the rate to", [power], 1.5, "(2 is squared)")
