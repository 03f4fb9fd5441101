"""The events and searches of the workload. Events are so dense that pairs cross nearly every edge."""

import numpy as np
import pyarrow as pa

MS = 10**6
ORIGIN = 1_700_000_000_000_000_001  # Live runs go forward from here, and loaded ones backward.
SPACING = 400_000  # The mean time between events.
TICK = 50_000  # Times are whole steps from their batch's start, so that many are equal.
REACH = 100 * MS  # No search looks further from its prompt.
BATCH_SPAN, RUN_SPAN = 20 * MS, 150 * MS
FIRST_LIVE_RUN = 1_000_000
READER_TIMEOUT = 8
NEVER_SAVED = 2**32 - 1  # The edition of rows that no snapshot may hold.


def events(rng, run, numbers, start, end, edition, raw_bytes):
    """Events in [start, end), in no order. With `raw_bytes` of 0 there is no raw column."""
    size = len(numbers)
    ticks = rng.integers((end - start) // TICK, size=size)
    columns = {
        "time": start + ticks * TICK,
        "run": np.full(size, run, dtype=np.uint32),
        "event": np.asarray(numbers, dtype=np.uint64),
        "energy": rng.choice([0.25, 0.7, 2.25, 2.25, 4, 12, np.nan], size).astype(np.float32),
        **{axis: rng.choice([0, 0, 0, 1500, 4000], size).astype(np.float32) for axis in "xyz"},
        "flags": (rng.random(size) < 0.03).astype(np.uint32),
        "edition": np.full(size, edition, dtype=np.uint32),  # Tells which write a row came from.
    }
    if raw_bytes:
        lengths = 1 + rng.exponential(raw_bytes, size).astype(int)
        if (kind := rng.random()) < 0.25:
            lengths = 1 + lengths % 32
        elif kind < 0.27:
            lengths[:1] = rng.integers(1 << 16, 1 << 19)
        columns["raw"] = records(rng, lengths)
    return pa.table(columns)


def records(rng, lengths):
    offsets = np.concatenate([[0], np.cumsum(lengths)]).astype(np.int32)
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(rng.bytes(offsets[-1]))]
    return pa.Array.from_buffers(pa.binary(), len(lengths), buffers)


def some_columns(rng, spec):
    """A few of the columns of the search's result, in any order."""
    members, measures = (["prompt", "delayed"], ["dt", "distance"]) if "window" in spec else (["prompt"], [])
    stored = ["time", "run", "event", "energy", "x", "flags", "edition", "address"]
    names = [f"{member}_{name}" for member in members for name in stored] + measures
    names += [f"{name}_count" for name in spec.get("near", {})]
    return rng.choice(names, rng.integers(1, 7), replace=False).tolist()


def written(snapshot):
    """What the record keeps of a write's answer."""
    return {"id": snapshot.id, "watermark": snapshot.watermark}


# Each version of a run draws its events, their times and its optional columns anew.
# So a number that comes back is another event's, which is to get no record.
REDRAWN = {
    "trust_numbers": True,
    "drop_events": True,
    "drop_columns": ["charge", "flags", "energy", "z", "raw"],
}
MUON = "(flags & 1) != 0"
PAIRS = {"prompt": "0.7 <= energy <= 12", "delayed": "1.9 <= energy <= 2.5", "window": ["0 ns", "1 ms"]}
SEARCHES = [
    {},
    {"window": ["0 ns", "500 us"]},
    PAIRS | {"where": "distance <= 1.5 m"},
    PAIRS | {"vetoes": [{"events": MUON, "window": ["prompt - 10 ms", "delayed + 1 ms"]}]},
    PAIRS | {"window": ["40 ms", "42 ms"], "where": "distance <= 3 m"},
    PAIRS
    | {
        "classes": {"neutron": {"events": "energy > 2", "with": MUON, "window": ["-2 ms", "-20 us"]}},
        "vetoes": [
            {"events": "neutron", "window": ["prompt - 5 ms", "prompt"], "where": "distance(prompt) < 3 m"}
        ],
        "near": {
            "mu": {
                "events": MUON,
                "window": ["prompt - 80 ms", "prompt"],
                "pick": "last",
                "columns": {"gap": "dt(prompt)"},
            }
        },
    },
]
