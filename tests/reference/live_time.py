"""Live time, by trying a probe pair at every nanosecond. So it suits events only nanoseconds apart."""

import itertools

import numpy as np

from .events import Events, Rows
from .expression import constant, passes
from .pairs import edge, in_scope, places_of, shifts_of


def live_time(table, spec, recorded, dt):
    """(recorded, live) for each run of `recorded`, a map from runs to their [start, end) stretches."""
    return {
        run: (len(probes) * len(shifts_of(spec)), int(live.sum()))
        for run, probes, live in probes_by_run(table, spec, recorded, dt)
    }


def probes_by_run(table, spec, recorded, dt):
    """Yields each run, its times in scope, and under how many shifts each is live.

    No veto's `where` may mention the pair.
    """
    events = Events(table, spec)
    stretches = [stretch for run in recorded.values() for stretch in run]
    all_recorded = np.concatenate([np.arange(start, end) for start, end in stretches])
    after_gaps = np.array(sorted({start for start, _ in stretches} - {end for _, end in stretches}))
    scoped = {}
    for run, own in recorded.items():
        probes = np.concatenate([np.arange(start, end) for start, end in own])
        since_gap = probes - after_gaps[np.searchsorted(after_gaps, probes, "right") - 1]
        chosen = in_scope(spec, np.full(len(probes), run), None, probes)
        scoped[run] = probes[chosen & (since_gap >= constant(spec.get("gap_margin", 0)))]
    for_delayed = np.concatenate(list(scoped.values())) if spec.get("scope_of") == "both" else all_recorded
    for run, probes in scoped.items():
        counts = np.zeros(len(probes), dtype=int)
        for shift in shifts_of(spec):
            live = np.isin(probes + shift + dt, for_delayed)
            for place, veto in itertools.product(places_of(spec), spec.get("vetoes", [])):
                times = probes + shift * (place == "delayed")
                live &= ~_vetoed(events, veto, {"prompt": times, "delayed": times + dt})
            counts += live
        yield run, probes, counts


def _vetoed(events, veto, times):
    rows = events.passing(veto.get("events"))
    time = events.time[rows[passes(veto.get("where"), Rows(events, rows))]]
    around = veto.get("around", "prompt")
    hits = []
    for side in [around] if around in times else times:
        anchors = times | {"member": times[side]}
        start, end = (anchors[anchor][:, None] + offset for anchor, offset in map(edge, veto["window"]))
        hits.append((start <= time) & (time <= end))
    return (np.all(hits, axis=0) if around == "both" else np.any(hits, axis=0)).any(axis=1)
