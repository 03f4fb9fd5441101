"""Sweeps, shifts and live time by interval, each against the single call that its target names.

Before a `first` call the nodes restart, so they have no shortlists. Each `warm` call has new cut values.
The single calls check the sweeps' answers, and sums check the others.
"""

from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from random import Random
from typing import Any

import numpy as np
import pyarrow.compute as pc
from corrow import Snapshot
from corrow.local import LocalCluster

from bench.harness import history, report
from bench.harness.answers import require
from bench.harness.command import search_by_command
from bench.harness.processes import cpu_seconds
from bench.harness.searches import MILLISECOND, OFF_TIME, STANDARD, VETOED, Cuts
from bench.harness.selection import Search

_SPECTRUM = {"of": "prompt.energy", "bins": 50, "range": [0, 12]}
_SHIFTS = [f"{milliseconds / 1000} s" for milliseconds in range(2000, 4000, 2)]
_LOW = Cuts(prompt=(0.1, 12), delayed=(0.1, 12))  # Millions of pairs.
_FLAGS = {"count": ["--count"], "cut_flow": ["--cut-flow"], "live_time": ["--live-time"]}
_FLAGS["histogram"] = ["--histogram", "prompt.energy", "50", "0", "12"]


@dataclass(frozen=True)
class Case:
    name: str
    cuts: Cuts
    output: str
    one: Callable[[Search], Search]  # From the search of `cuts`.
    many: Callable[[Search], Search]
    target: float


def _sweep(name: str, cuts: Cuts, output: str, vary: Callable[[Search, str], Search], *steps: float) -> Case:
    first, step, count = steps
    values = {"value": {"from": first, "step": step, "count": count}}
    middle = str(first + step * (count // 2))
    return Case(
        f"{count} {name}",
        cuts,
        output,
        lambda s: vary(s, middle),
        lambda s: vary(s, "{value}") | {"sweep": values},
        5,
    )


def _distance(search: Search, value: str) -> Search:
    return search | {"where": f"distance <= {value} mm"}


def _threshold(search: Search, value: str) -> Search:
    return search | {"prompt": f"{value} <={search['prompt'].partition('<=')[2]}"}


def _scale(search: Search, value: str) -> Search:
    cuts = {member: search[member].replace("energy", "e") for member in ("prompt", "delayed")}
    return search | cuts | {"define": {"e": f"energy * {value}"}}


def _radius(search: Search, value: str) -> Search:
    before, track, after = search["vetoes"]
    return search | {
        "vetoes": [before, track | {"where": track["where"].replace("3 m", f"{value} mm")}, after]
    }


def _shifted(name: str, cuts: Cuts, output: str) -> Case:
    def span(search: Search) -> Search:
        """The same vetoes around each member, as an off-time search must write them."""
        vetoes = [
            veto
            | {"around": "either", "window": [veto["window"][0].replace("prompt ", ""), 0]}
            | {"where": veto.get("where", "").replace("prompt", "member")}
            for veto in search.get("vetoes", [])
        ]
        return search | {"window": list(OFF_TIME.window), "vetoes": vetoes}

    cuts = replace(cuts, window=(0, 2 * MILLISECOND - 1))
    return Case(f"1,000 shifts, {name}", cuts, output, span, lambda search: search | {"shifts": _SHIFTS}, 2)


def _cases(loaded: history.History) -> list[Case]:
    starts = np.linspace(loaded.start, loaded.end, 300, endpoint=False).astype(int).tolist()
    alerts = [[start, start + 500_000 * MILLISECOND] for start in starts]
    return [
        _sweep("distances", STANDARD, "count", _distance, 1000, 10, 100),
        *(_sweep(f"distances, vetoed, {kind}", VETOED, kind, _distance, 1000, 10, 100) for kind in _FLAGS),
        _sweep("thresholds, vetoed", VETOED, "count", _threshold, 0.7, 0.01, 100),
        _sweep("energy scales, vetoed", VETOED, "count", _scale, 0.98, 0.0004, 100),
        _sweep("distances, off-time", OFF_TIME, "count", _distance, 1000, 10, 100),
        _sweep("distances, low threshold", _LOW, "count", _distance, 3000, 40, 100),
        _sweep("veto radii", VETOED, "count", _radius, 2000, 40, 50),
        _sweep("veto radii, live_time", VETOED, "live_time", _radius, 2000, 40, 50),
        _shifted("no vetoes", STANDARD, "count"),
        _shifted("vetoed", VETOED, "count"),
        _shifted("vetoed, live_time", VETOED, "live_time"),
        *(
            Case(f"per {name}", VETOED, "live_time", dict, partial(lambda per, s: s | {"per": per}, per), 2)
            for name, per in [("hour", "1 h"), ("minute", "1 min"), ("alert, of 300", alerts)]
        ),
    ]


def add_arguments(parser: ArgumentParser) -> None:
    history.add_arguments(parser)
    parser.set_defaults(cores=8)
    parser.add_argument("--turns", type=int, default=7, help="timed, after two to warm up")
    parser.add_argument("--only", default="", help="the cases whose names have this text")
    parser.add_argument("--warm", action="store_true", help="leave out the first calls and the command line")


def run(options: Namespace) -> None:
    random = Random(options.seed)
    with history.local(options) as (cluster, loaded):
        snapshot = loaded.connect().snapshot()
        for case in _cases(loaded):
            if options.only not in case.name:
                continue
            print(f"\n{case.name}", flush=True)
            forms = case.one, case.many
            call = partial(_call, snapshot, case.output)
            if not options.warm:
                first = [_first(cluster, snapshot, partial(call, form(case.cuts.search()))) for form in forms]
                _judge("first", [first], case.target)
            turns = [
                [_cost(cluster, partial(call, form(case.cuts.varied(random).search()))) for form in forms]
                for _ in range(2 + options.turns)
            ]
            _judge("warm", turns[2:], case.target)
            _check(snapshot, case)
            if not options.warm:
                command = partial(_by_command, loaded, snapshot, case.output)
                turns = [
                    [_cost(cluster, partial(command, form(case.cuts.search()))) for form in forms]
                    for _ in range(3)
                ]
                _judge("by the command", turns, case.target)


def _call(snapshot: Snapshot, output: str, search: Search) -> Any:
    if "sweep" in search:
        return snapshot.sweep(search, output, **({"axes": _SPECTRUM} if output == "histogram" else {}))
    return getattr(snapshot, output)(*[_SPECTRUM] * (output == "histogram"), **search)


def _by_command(loaded: history.History, snapshot: Snapshot, output: str, search: Search) -> None:
    command = "sweep" if "sweep" in search else "search"
    search_by_command(loaded.config, snapshot, search, *_FLAGS[output], command=command)


def _cost(cluster: LocalCluster, call: Callable[[], object]) -> tuple[float, float]:
    """The seconds that the caller waits, and that the nodes compute."""
    before = cpu_seconds(cluster)
    return report.timed(call)[0], cpu_seconds(cluster) - before


def _first(cluster: LocalCluster, snapshot: Snapshot, call: Callable[[], object]) -> tuple[float, float]:
    cluster.down()
    cluster.start()
    snapshot.count(prompt="energy > 100", skims=False)  # The nodes connect, and read the catalog.
    return _cost(cluster, call)


def _judge(name: str, turns: list[list[tuple[float, float]]], target: float) -> None:
    for kind, costs in zip(("wait", "CPU"), np.moveaxis(np.array(turns), 2, 0), strict=True):
        one, many = 1000 * np.median(costs, axis=0)
        label = f"  {name}, {kind}: {report.number(many)} ms, one {report.number(one)}"
        report.at_most(label, list(costs[:, 1] / costs[:, 0]), target, "times")


def _check(snapshot: Snapshot, case: Case) -> None:
    search = case.cuts.search()
    one, many = (_call(snapshot, case.output, form(search)) for form in (case.one, case.many))
    if isinstance(many, list):
        require(many[len(many) // 2] == one, "the sweep gives what the single call does")
    elif "shifts" in case.many(search) and not case.cuts.vetoes:
        require(
            many == snapshot.count(**search | {"window": [2000 * MILLISECOND, 4000 * MILLISECOND - 1]}),
            "shifts that tile a span find its pairs",
        )
    elif isinstance(case.many(search).get("per"), str):
        require(pc.sum(many["recorded"]) == pc.sum(one["recorded"]), "the intervals add up to the runs")
