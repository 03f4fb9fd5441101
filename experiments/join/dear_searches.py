"""The dear searches of the README's known issues, each beside a cheap relative, on five local nodes."""

import tempfile
import time
from pathlib import Path

import numpy as np
from corrow.local import LocalCluster

START, EVENTS = 1_700_000_000 * 10**9, 2_000_000
PAIRS = {"prompt": "energy < 0.5", "delayed": "energy >= 0.5", "window": ["1 us", "1 ms"]}


def show(name, ask, **search):
    start = time.monotonic()
    ask(**PAIRS | search)
    print(f"{name}: {time.monotonic() - start:.2f} s")


with tempfile.TemporaryDirectory() as folder, LocalCluster.up(Path(folder, "cluster"), 5) as cluster:
    draw, numbers = np.random.default_rng(), np.arange(EVENTS)
    burst = {"run": numbers * 0 + 1, "event": numbers, "time": START + numbers * 10_000}  # 100 kHz
    burst |= {name: draw.normal(0, 1000, EVENTS) for name in "xyz"} | {"energy": draw.random(EVENTS)}
    snapshot = cluster.connect().load(burst)

    for count in 1000, 1_000_000:
        starts = START + 5000 + np.arange(count) * 20_000
        off = [{"times": np.stack([starts, starts + 1], axis=1).tolist()}]
        show(f"count with {count:,} off intervals", snapshot.count, quality={"off": off})

    isolation = {"events": "energy > 0.1", "around": "either", "window": ["-1 ms", "1 ms"]}
    by_place = {"events": "energy > 0.999", "window": ["prompt - 1 s", "prompt"]}
    by_place["where"] = "distance(prompt) <= 0.3 m"
    shifts = {"from": "2 s", "step": "2 ms", "count": 10}
    for name, search in {
        "a near in `where`": {"near": {"other": isolation}, "where": "other_count == 0"},
        "shifts and a veto by distance": {"vetoes": [by_place, isolation], "shifts": shifts},
    }.items():
        show(f"count with {name}", snapshot.count, **search)
        show(f"cut flow with {name}", snapshot.cut_flow, **search)
