"""Checks answers about a history of any length, without generating all of it."""

from dataclasses import replace
from random import Random

import numpy as np
import pyarrow.compute as pc

from bench.harness.answers import Times, check_against_truth, require
from bench.harness.detector import LITHIUM, SECOND
from bench.harness.history import History
from bench.harness.mix import Span
from bench.harness.peers import Polars, frame_of
from bench.harness.searches import Cuts
from bench.harness.selection import Search

_STEP = 100  # Seconds. Stretches lie on this grid, and no search reaches further.
_STRETCH_STEPS = 6


class Audit:
    """`stretches` last ten minutes. They straddle run edges drawn at random, and one ends the history."""

    def __init__(self, history: History, stretches: int = 8) -> None:
        steps = len(history.runs) * history.detector.run_seconds // _STEP
        if steps < _STRETCH_STEPS + 2:
            raise SystemExit("the history is too short to check: give more --entries")
        last = steps - 1 - _STRETCH_STEPS
        edges = Random(history.detector.seed).choices(history.runs, k=stretches - 1)
        middles = (run * history.detector.run_seconds // _STEP for run in edges)
        firsts = sorted({last, *(max(1, min(last, middle - _STRETCH_STEPS // 2)) for middle in middles)})

        # How time is cut into runs changes no event, so runs of one step give any stretch.
        grid = replace(history.detector, run_seconds=_STEP, raw_bytes=0)
        self._engines = {
            (grid.start(first + 1), grid.start(first + 1 + _STRETCH_STEPS)): Polars(
                frame_of(grid.batches(range(first, first + _STRETCH_STEPS + 2)))
            )
            for first in firsts
        }
        self.stretches = list(self._engines)
        self._truth = (
            history.detector.truth(history.runs).filter(pc.field("kind") <= LITHIUM).combine_chunks()
        )
        self._truth_end = history.end - SECOND

    def check_stretch(self, found: Times, search: Search, stretch: Span, scope: Span) -> int:
        """Polars must give the same rows where the stretch and the scope overlap. Returns how many."""

        def within(times: Times) -> Times:
            return times[slice(*np.searchsorted(times[:, 0], overlap))]

        overlap = max(stretch[0], scope[0]), min(stretch[1], scope[1])
        expected = within(self._engines[stretch].times(search))
        require(np.array_equal(within(found), expected), f"{search} agrees with Polars in {overlap}")
        return len(expected)

    def check_truth(self, found: Times, cuts: Cuts, scope: Span) -> int:
        """Returns how many planted pairs it found."""
        first, last = np.searchsorted(self._truth["prompt_time"], [scope[0], min(scope[1], self._truth_end)])
        return check_against_truth(found, self._truth[first:last], cuts)
