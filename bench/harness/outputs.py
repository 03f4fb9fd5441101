"""What rows, cut flows, histograms, live time and sweeps cost, against the count of the same search."""

import json
import math
from collections.abc import Callable, Collection
from dataclasses import replace
from functools import partial
from random import Random
from statistics import mean
from typing import Any

import numpy as np
from corrow import InputError, Snapshot

from bench.harness import report
from bench.harness.answers import Times, require, times_of
from bench.harness.asker import Asker
from bench.harness.cuts import Cut, Range
from bench.harness.detector import SECOND, Description, Detector
from bench.harness.drawn import Analyst, flag_bits, is_volume
from bench.harness.event_loop import EventLoop
from bench.harness.selection import Search, Selection, Shifts
from bench.harness.yardsticks import Yardsticks

Draw = Callable[[str, Callable[[Analyst], Selection | None], int], list[Selection]]
Check = Callable[[Selection, Any], bool]

_SEARCHES = 2
_MOST_PAIRS = 1_000_000
_PROBES = 200_000
_PROBE = Range("probe", 1, 1)


class Outputs:
    ROWS = ("rows", "cut-flow", "burst-cut-flow", "histogram", "live-time", "sweep", "many-shifts")

    def __init__(
        self, yardsticks: Yardsticks, detector: Description, rows: Collection[str], draw: Draw
    ) -> None:
        self._yardsticks = yardsticks
        self._detector = detector
        self._rows = [row for row in self.ROWS if row in rows]
        self._scattered = draw("bi-po", Analyst.bi_po, 1) + draw("muon-followers", Analyst.muon_followers, 1)
        self._dense = draw("dense", Analyst.dense, 1)
        self._singles = draw("singles", Analyst.singles, 1) + draw("peak", Analyst.capture_peak, 1)
        self._bursts = list(map(_plain, draw("burst", partial(Analyst.in_burst, draw=Analyst.steady), 1)))
        self._size = "energy" if "energy" in detector["columns"] else "hits"
        self._standard = list(map(_plain, draw("outputs", Analyst.steady, _SEARCHES)))

    def forms(self) -> list[Selection]:
        """To compile beforehand."""
        standard = self._standard * any(row != "rows" for row in self._rows)
        forms = [*standard, *(self._scattered + self._dense + self._singles) * ("rows" in self._rows)]
        forms += map(_window_alone, standard * ("cut-flow" in self._rows))
        return forms

    def measure(self, asker: Asker) -> dict[str, float]:
        figures: dict[str, float] = {}
        if "rows" in self._rows:
            figures |= self._per_pair(asker, "scattered rows", self._scattered)
            figures |= self._per_pair(asker, "dense rows", self._dense)
            figures |= self._per_pair(asker, "single rows", self._singles)
        others: dict[str, tuple[str, Callable[..., Any], Callable[[Selection], Search], Check]] = {
            "cut-flow": ("cut flow", Snapshot.cut_flow, Selection.search, self._is_cut_flow),
            "burst-cut-flow": ("cut flow in a burst", Snapshot.cut_flow, Selection.search, self._is_cut_flow),
            "histogram": ("histogram", _histogram, self._with_axes, self._is_histogram),
            "live-time": ("live time", _live_time, Selection.search, partial(self._is_live_time, 1)),
            "sweep": ("sweep of 100", _swept, self._as_sweep, self._is_sweep),
            "many-shifts": ("10,000 shifts", _live_time, _shifted, partial(self._is_live_time, 2)),
        }
        for name, method, request, check in (others[row] for row in self._rows if row in others):
            selections = self._standard[: 1 if method is _swept else None]  # A sweep takes long to check.
            if name == "cut flow in a burst" and not (selections := self._bursts):
                continue
            answers = asker.ask(method, list(map(request, selections)))
            one = mean(asker.counts(selections, list(map(self._count, selections))))
            for selection, (_, answer) in zip(selections, answers, strict=True):
                right = answer is None or check(selection, answer)
                require(right, f"the {name} of {json.dumps(selection.search())} is not {answer}")
            cost = mean(seconds for seconds, _ in answers)
            figures[name] = cost / min(one, 1e9)
            report.note(
                f"  {name}", f"{report.number(1000 * cost)} ms; the count {report.number(1000 * one)} ms"
            )
        return figures

    def _per_pair(self, asker: Asker, name: str, drawn: list[Selection]) -> dict[str, float]:
        selections = list(map(self._narrowed, drawn))
        expected = [self._yardsticks.loop_for(selection).times(selection) for selection in selections]
        answers = asker.ask(_times, [selection.search() for selection in selections])
        counting = sum(asker.counts(selections, list(map(len, expected))))
        for selection, (_, times), right in zip(selections, answers, expected, strict=True):
            require(
                times is None or np.array_equal(times, right), f"{selection.search()} has the loop's rows"
            )
        cost, pairs = sum(seconds for seconds, _ in answers), sum(map(len, expected))
        costs = f"{report.number(1000 * cost)} ms; the count {report.number(1000 * counting)} ms"
        report.note(f"  {name}", f"{costs}; {pairs:,} pairs")
        # With fewer pairs the difference is all noise.
        return {name: 1e6 * (cost - min(counting, 1e9)) / pairs} if pairs >= 1000 else {}

    def _narrowed(self, selection: Selection) -> Selection:
        """To its first one or two million pairs. They may crowd into a burst, so it bisects."""
        first, late = map(int, self._yardsticks.all_events.columns["time"][[0, -1]])
        early, pairs = first, self._count(selection)
        while pairs > 2 * _MOST_PAIRS or (selection.times and pairs < _MOST_PAIRS):
            middle = (early + late) // 2
            selection = replace(selection, times=(first, middle))
            pairs = self._count(selection)
            early, late = (middle, late) if pairs < _MOST_PAIRS else (early, middle)
        return selection

    def _count(self, selection: Selection) -> int:
        return self._yardsticks.loop_for(selection).count(selection)

    def _is_cut_flow(self, selection: Selection, steps: dict[str, int]) -> bool:
        some = (_with_first_vetoes(selection, number) for number in range(len(selection.vetoes) + 1))
        return list(steps.values()) == list(map(self._count, [_window_alone(selection), *some]))

    def _is_histogram(self, selection: Selection, table: Any) -> bool:
        loop = self._yardsticks.loop_for(selection)
        prompts, delayed = loop.rows(selection).T
        values = (
            loop.columns["time"][delayed] - loop.columns["time"][prompts],
            loop.columns[self._size][prompts],
        )
        edges = [axis["edges"] for axis in self._with_axes(selection)["axes"]]
        x, y = (np.searchsorted(each, value, side="right") for each, value in zip(edges, values, strict=True))
        width, height = (len(each) + 1 for each in edges)
        return np.array_equal(table["count"], np.bincount(x * height + y, minlength=width * height))

    def _with_axes(self, selection: Selection) -> Search:
        dt = {"of": "dt", "edges": [selection.window[1] * k // 50 for k in range(51)]}
        step = (1 if self._size == "energy" else self._detector["hits_per_mev"]) / 4
        size = {"of": f"prompt.{self._size}", "edges": [k * step for k in range(49)]}
        return selection.search() | {"axes": [dt, size]}

    def _sweep(self, selection: Selection) -> list[Selection]:
        return Analyst(self._detector, Random(str(selection))).sweep(selection, 100)

    def _as_sweep(self, selection: Selection) -> Search:
        return {"searches": [step.search() for step in self._sweep(selection)]}

    def _is_sweep(self, selection: Selection, counts: list[int]) -> bool:
        way = self._yardsticks.loop_for(selection).fastest(selection).way
        return counts == [self._yardsticks.loop_for(step).count(step, way) for step in self._sweep(selection)]

    def _is_live_time(self, tries: int, selection: Selection, table: Any) -> bool:
        """The first run's must match the share of random probes that pass the vetoes in `tries` places."""
        run = table.slice(0, 1).to_pylist()[0]
        probes = _of_probes(selection)
        loop = self._probed(Detector.run_seconds * SECOND)
        passed, tried = loop.count(probes), loop.count(_with_first_vetoes(probes, 0))
        share = passed / tried
        slack = 5 * math.hypot(run["error"] / run["recorded"], tries * 0.5 / math.sqrt(tried)) + 0.005 * (
            tries - 1
        )
        return bool(1 - tries * (1 - share) - slack <= run["live"] / run["recorded"] <= share + slack)

    def _probed(self, length: int) -> EventLoop:
        """The events of so long a time, among probes that are spread evenly over it and the detector."""
        events, random = self._yardsticks.all_events.columns, np.random.default_rng(0)
        times = np.sort(events["time"][0] + random.integers(length, size=_PROBES))
        end = np.searchsorted(events["time"], times[-1] + SECOND)
        places = {axis: self._detector["radius"] * random.uniform(-1, 1, _PROBES) for axis in "xyz"}
        probes = places | {"time": times, "probe": _PROBE.low}
        flags = (flag_bits(self._detector, flag) for flag in self._detector["quality_flags"])
        probes |= {bits.column: np.iinfo(events[bits.column].dtype).max for bits in flags if bits.clear}
        events = events | {"probe": np.zeros(end, np.uint8)}
        at = np.searchsorted(events["time"], times)
        return EventLoop(
            {name: np.insert(values[:end], at, probes.get(name, 0)) for name, values in events.items()}
        )


def _plain(selection: Selection) -> Selection:
    """With every veto a step of the cut flow, and none that gives each module a live time of its own."""
    vetoes = (replace(veto, written="veto") for veto in selection.vetoes if veto.where != "same module")
    return replace(selection, vetoes=tuple(vetoes))


def _window_alone(selection: Selection) -> Selection:
    return Selection(selection.prompt, selection.delayed, selection.window, times=selection.times)


def _with_first_vetoes(selection: Selection, number: int) -> Selection:
    vetoes = (replace(veto, on=k < number) for k, veto in enumerate(selection.vetoes))
    return replace(selection, vetoes=tuple(vetoes))


def _of_probes(selection: Selection) -> Selection:
    volume = filter(is_volume, selection.prompt.terms)
    return Selection(
        Cut(_PROBE, *volume), vetoes=tuple(replace(veto, around="prompt") for veto in selection.vetoes)
    )


def _shifted(selection: Selection) -> Search:
    return replace(selection, shifts=Shifts(2 * SECOND, selection.window[1] + 1, 10_000)).search()


def _histogram(snapshot: Snapshot, axes: list[Search], **search: Any) -> Any:
    return snapshot.histogram_table(axes, **search)


def _live_time(snapshot: Snapshot, **search: Any) -> Any:
    """A refusal misses the target, but does not end the run."""
    try:
        return snapshot.live_time(**search, dt=search["window"][0], quality={"longest_gap": "10 s"})
    except InputError as error:
        print(f"  Refused: {error}")
        return None


def _swept(snapshot: Snapshot, searches: list[Search], **shared: Any) -> list[int]:
    return snapshot.sweep(searches, **shared)


def _times(snapshot: Snapshot, **search: Any) -> Times:
    return np.concatenate(
        [np.empty((0, 1 + ("window" in search)), np.int64), *map(times_of, snapshot.stream(**search))]
    )
