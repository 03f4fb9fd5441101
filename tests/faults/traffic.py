"""The events and searches of the workload. Events are so dense that pairs cross nearly every edge."""

import numpy as np
import pyarrow as pa

MS = 10**6
ORIGIN = 1_700_000_000_000_000_001  # Live runs go forward from here, and loaded ones backward.
SPACING = 400_000  # The mean time between events.
REACH = 100 * MS  # No search looks further from its prompt.


def events(rng, run, numbers, start, end, edition, raw_bytes):
    """Events in [start, end), in no order. With `raw_bytes` of 0 there is no raw column."""
    size = len(numbers)
    ticks = rng.integers((end - start) // 50_000, size=size)
    columns = {
        "time": start + ticks * 50_000,
        "run": np.full(size, run, dtype=np.uint32),
        "event": np.asarray(numbers, dtype=np.uint64),
        "energy": rng.choice([0.25, 0.7, 2.25, 2.25, 4, 12, np.nan], size).astype(np.float32),
        **{axis: rng.choice([0, 0, 0, 1500, 4000], size).astype(np.float32) for axis in "xyz"},
        "flags": (rng.random(size) < 0.03).astype(np.uint32),
        "edition": np.full(size, edition, dtype=np.uint32),  # Tells which write a row came from.
    }
    if raw_bytes:
        lengths = 1 + rng.exponential(raw_bytes, size).astype(int)
        columns["raw"] = pa.array([rng.bytes(length) for length in lengths], pa.binary())
    return pa.table(columns)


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
