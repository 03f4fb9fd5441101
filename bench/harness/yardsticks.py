"""What a search is held against: the C++ loop over all events, that loop over a skim, and the roofline."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from bench.harness import setup
from bench.harness.answers import require
from bench.harness.cuts import Either, Formula, Range, Term, any_bits
from bench.harness.detector import Description
from bench.harness.drawn import flag_bits, merged
from bench.harness.event_loop import WAYS, Columns, EventLoop
from bench.harness.selection import Selection

_TIME_BYTES = 2
_CACHE_LINE = 64
_LONGEST_WALK = 10**8  # ns. Over a longer window the loop joins lists, whichever way it is told.


@dataclass(frozen=True)
class Expected:
    """The answer, and CPU seconds."""

    count: int
    all_events: float
    loop: float  # The better of the two.
    roofline: float


class Yardsticks:
    def __init__(self, events: Columns, detector: Description, patience: float = np.inf) -> None:
        # The skim keeps the flagged events, and those of at least these sizes.
        energy = min(0.5, 0.7 * detector["capture_energy"])
        self._least = {"energy": energy, "hits": energy * detector["hits_per_mev"], "outer_hits": 15}
        kept = events["flags"] != 0
        for bits in merged(flag_bits(detector, flag) for flag in detector["quality_flags"]):
            word = ~events[bits.column] if bits.clear else events[bits.column]
            kept |= word & bits.mask & events.get(bits.applied, bits.mask) != 0
        for column in self._least.keys() & events.keys():
            kept |= events[column] >= self._least[column]
        rows = np.flatnonzero(kept)
        with ThreadPoolExecutor(setup.cores()) as pool:
            skimmed = dict(zip(events, pool.map(lambda values: values[rows], events.values()), strict=True))
        self.all_events, self.skim = EventLoop(events, patience), EventLoop(skimmed, patience)

    def skim_serves(self, selection: Selection) -> bool:
        return all(any(map(self._within_skim, cut.terms)) for cut in selection.cuts())

    def loop_for(self, selection: Selection) -> EventLoop:
        return self.skim if self.skim_serves(selection) else self.all_events

    def expect(self, selection: Selection, bandwidth: float) -> Expected:
        walkable = selection.delayed and selection.reach[1] < _LONGEST_WALK
        best = whole = self.loop_for(selection).fastest(selection, WAYS if walkable else WAYS[:1])
        if self.skim_serves(selection):
            whole = self.all_events.fastest(selection, [best.way])
            require(whole.pairs == best.pairs, f"the loops agree on {json.dumps(selection.search())}")
        roofline = self._bytes(selection, best.pairs) / bandwidth
        return Expected(best.pairs, whole.cpu_seconds, min(best, whole).cpu_seconds, roofline)

    def _within_skim(self, term: Term) -> bool:
        if isinstance(term, Either):
            return all(map(self._within_skim, term.terms))
        if isinstance(term, Formula) and term.loose:
            return self._within_skim(term.loose)
        if isinstance(term, Range):
            return bool(term.low > self._least.get(term.column, np.inf))
        return bool(any_bits(term))

    def _bytes(self, selection: Selection, count: int) -> int:
        """Codes for the time and each column that a cut tests, and a cache line for each row found."""
        times = self.all_events.columns["time"]
        first, last = np.searchsorted(times, selection.times) if selection.times else (0, len(times))
        rows = int(last - first)
        tested = set().union(*(cut.columns() for cut in selection.cuts()))
        members = count * (2 if selection.delayed else 1)
        return rows * (_TIME_BYTES + len(tested)) + _CACHE_LINE * min(rows, members)


def bandwidth() -> float:
    """The bytes a second that one core reads from memory, at best."""
    values = np.ones(1 << 26, np.int64)

    def seconds() -> float:
        start = time.thread_time()
        values.max()
        return time.thread_time() - start

    return values.nbytes / min(seconds() for _ in range(5))
