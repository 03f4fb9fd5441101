"""What one selection costs in several wordings: a standard search, and picks of events by number."""

from collections.abc import Mapping
from dataclasses import replace
from itertools import accumulate
from random import Random
from typing import Any

import numpy as np
from corrow import Snapshot

from bench.harness import report
from bench.harness.answers import Times, require
from bench.harness.asker import Asker
from bench.harness.selection import Search, Selection
from bench.harness.wordings import WORDINGS


def of_selection(asker: Asker, selection: Selection, count: int) -> float:
    """The dearest wording's cost by the cheapest's."""
    forms = {"plain": replace(selection, wordings=())}
    forms |= {wording: replace(selection, wordings=(wording,)) for wording in WORDINGS}
    seconds = asker.counts(list(forms.values()), [count] * len(forms))
    _note("wordings", dict(zip(forms, seconds, strict=True)))
    return max(seconds) / min(*seconds, 1e9)


def of_picks(asker: Asker, number: int, rows: Mapping[int, int], times: Times, random: Random) -> float:
    """The dearest wording's CPU ms. `rows` has the size of each run, and `times` all their events."""
    firsts = dict(zip(rows, accumulate(rows.values(), initial=0), strict=False))
    costs = {}
    for wording in ("list", "by run", "cut", "cut in a run", "range", "times"):
        run = random.choice(list(rows))
        events = sorted(random.sample(range(rows[run]), number))
        if wording == "range":
            events = list(range(events[0], events[0] + number))
        expected = times[firsts[run] + np.array(events)].tolist()
        tests = [f"event == {event}" for event in events]
        cut = " or ".join(f"({' or '.join(tests[k : k + 50])})" for k in range(0, number, 50))
        searches: dict[str, Search] = {
            "list": {"events": [[run, event] for event in events]},
            "by run": {"events": {str(run): events}},
            "cut": {"prompt": f"run == {run} and ({cut})"},
            "cut in a run": {"prompt": cut, "runs": [run]},
            "range": {"prompt": f"{events[0]} <= event <= {events[-1]} and run == {run}"},
            "times": {"prompt": cut, "times": [[time, time + 1] for time in expected]},
        }
        [(costs[wording], found)] = asker.ask(_prompt_times, [searches[wording]])
        require(found in (expected, None), f"{searches[wording]} picks its events")
    _note(f"picks of {number:,}", costs)
    return 1000 * max(costs.values())


def _prompt_times(snapshot: Snapshot, **search: Any) -> list[int]:
    return [time for batch in snapshot.stream(**search) for time in batch["prompt_time"].to_pylist()]


def _note(label: str, seconds: Mapping[str, float]) -> None:
    report.note(
        f"  {label}", ", ".join(f"{name} {report.number(1000 * each)} ms" for name, each in seconds.items())
    )
