"""Checks answers about a history of any length, without generating all of it."""

from collections.abc import Iterable
from dataclasses import dataclass, replace
from itertools import groupby
from random import Random

import numpy as np
from numpy.typing import NDArray

from bench.harness.answers import Times, check_against_truth, digest, require
from bench.harness.detector import SECOND, START
from bench.harness.event_loop import GeneralLoop, generated
from bench.harness.history import History
from bench.harness.searches import Cuts
from bench.harness.selection import Selection, Span

_STEP = 30  # Seconds. Stretches lie on this grid, and no search reaches further.
_EDGES = 7
_STEPS_BESIDE_AN_EDGE = 5
_PLANTED_PAIRS = 48


@dataclass(frozen=True)
class Stretches:
    """The parts of the history in which answers are compared with the C++ loop's."""

    steps: NDArray[np.int64]  # Ascending, and counted from 0.

    def spans(self) -> list[Span]:
        return [(_time(steps.start), _time(steps.stop)) for steps in _ranges(self.steps.tolist())]

    def within(self, times: Times) -> Times:
        return times[np.isin((times[:, 0] - START) // (_STEP * SECOND), self.steps)]


class Audit:
    """The stretches straddle run edges, end the history, and hold a burst and planted pairs."""

    def __init__(self, history: History) -> None:
        detector, random = history.detector, Random(history.detector.seed)
        last = _step(history.end) - 2
        if last < 1:
            raise SystemExit("the history is too short to check: give more --entries")
        self._truth = detector.truth(history.runs, bi_po=False).combine_chunks()
        self._truth_end = history.end - SECOND

        edges = [history.end, *map(detector.start, random.choices(history.runs, k=_EDGES))]
        steps = {
            _step(edge) + k for edge in edges for k in range(-_STEPS_BESIDE_AN_EDGE, _STEPS_BESIDE_AN_EDGE)
        }
        planted = self._truth["prompt_time"].to_pylist()
        steps |= set(map(_step, random.sample(planted, min(len(planted), _PLANTED_PAIRS))))
        if bursts := history.described["bursts"]:
            first = _step(random.choice(bursts)["time"])
            steps |= {first, first + 1}
        steps = {step for step in steps if 0 <= step <= last}
        self.stretches = Stretches(np.array(sorted(steps)))

        # How time is cut into runs changes no event, so runs of one step give any stretch.
        grid = replace(detector, run_seconds=_STEP, raw_bytes=0)
        runs = sorted({step + k for step in steps for k in (0, 1, 2)} - {0})
        self._loop = GeneralLoop(generated(grid, _ranges(runs)))

    def check_stretches(self, found: Times, selection: Selection, scope: Span) -> int:
        """The loop must give the same rows where the stretches and the scope overlap. Returns how many."""
        expected = self._expected(selection, scope)
        agree = np.array_equal(self.stretches.within(found), expected)
        require(agree, f"{selection.search()} agrees with the C++ loop in {scope}")
        return len(expected)

    def check_digest(self, found: str, selection: Selection, scope: Span) -> int:
        """The same, given the `digest` of the rows in the stretches."""
        expected = self._expected(selection, scope)
        require(
            found == digest(expected), f"{selection.search()} has {digest(expected)} in {scope}, not {found}"
        )
        return len(expected)

    def check_counts(self, found: list[int], selection: Selection, scope: Span) -> int:
        """The same for the number of rows in each of the stretches' spans."""
        prompts = self._expected(selection, scope)[:, 0]
        expected = np.diff(np.searchsorted(prompts, self.stretches.spans()))[:, 0].tolist()
        require(found == expected, f"{selection.search()} counts {expected} in {scope}, not {found}")
        return len(prompts)

    def _expected(self, selection: Selection, scope: Span) -> Times:
        return self.stretches.within(self._loop.times(replace(selection, times=scope)))

    def check_truth(self, found: Times, cuts: Cuts, scope: Span) -> int:
        """Returns how many planted pairs it found."""
        first, last = np.searchsorted(self._truth["prompt_time"], [scope[0], min(scope[1], self._truth_end)])
        return check_against_truth(found, self._truth[first:last], cuts)


def _step(time: int) -> int:
    return (time - START) // (_STEP * SECOND)


def _time(step: int) -> int:
    return START + step * _STEP * SECOND


def _ranges(ascending: Iterable[int]) -> list[range]:
    groups = (
        [number for _, number in group]
        for _, group in groupby(enumerate(ascending), lambda at: at[1] - at[0])
    )
    return [range(group[0], group[-1] + 1) for group in groups]
