"""Live time, by trying a probe pair at every nanosecond. So it suits events only nanoseconds apart."""

import numpy as np

from .events import Events, Rows
from .expression import constant, passes
from .pairs import edge, in_scope


def live_time(table, spec, recorded, dt):
    """(recorded, live) for each run of `recorded`, a map from runs to their [start, end) stretches.

    No veto's `where` may mention the pair.
    """
    events = Events(table, spec)
    stretches = [stretch for run in recorded.values() for stretch in run]
    after_gaps = np.array(sorted({start for start, _ in stretches} - {end for _, end in stretches}))
    answer = {}
    for run, own in recorded.items():
        probes = np.concatenate([np.arange(start, end) for start, end in own])
        since_gap = probes - after_gaps[np.searchsorted(after_gaps, probes, "right") - 1]
        scoped = in_scope(spec, np.full(len(probes), run), None, probes)
        probes = probes[scoped & (since_gap >= constant(spec.get("gap_margin", 0)))]
        live = np.ones(len(probes), dtype=bool)
        for veto in spec.get("vetoes", []):
            live &= ~_vetoed(events, veto, {"prompt": probes, "delayed": probes + dt})
        answer[run] = (len(probes), int(live.sum()))
    return answer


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
