"""Small events whose pairs are plain to see."""

import numpy as np
import pyarrow as pa

T0 = 1_767_225_600_000_000_123  # 2026-01-01, at a nanosecond that no float holds.
MS = 1_000_000
SEARCH = {"prompt": "energy > 3", "delayed": "1.9 <= energy <= 2.5", "window": ["0 ns", "1 ms"]}
SEARCH_TOML = 'prompt = "energy > 3"\ndelayed = "1.9 <= energy <= 2.5"\nwindow = ["0 ns", "1 ms"]\n'


def record(run, event, size=20):
    return (b"%d/%d;" % (run, event) * size)[:size]


def events(run=1, pairs=10, raw_bytes=20):
    """Every 10 ms: a prompt, its delayed event 0.2 ms later, and a low event 2 ms after that."""
    number = np.arange(3 * pairs, dtype=np.uint64)
    offsets = np.tile([0, MS // 5, MS // 5 + 2 * MS], pairs) + np.repeat(np.arange(pairs) * 10 * MS, 3)
    columns = {
        "time": T0 + (run - 1) * 10**13 + offsets,
        "run": np.full(3 * pairs, run, np.uint32),
        "event": number,
        "energy": np.tile(np.float32([4.5, 2.25, 0.5]), pairs),
        "x": np.tile(np.float32([0, 300, 9000]), pairs),
        "y": np.tile(np.float32([0, 400, 0]), pairs),
        "z": np.zeros(3 * pairs, np.float32),
        "flags": (number % 2).astype(np.uint32),
    }
    if raw_bytes:
        columns["raw"] = pa.array([record(run, event, raw_bytes) for event in range(3 * pairs)], pa.binary())
    return pa.table(columns)


def load_declared(db, *runs):
    """With each run's time declared, as the live time of so few events needs."""
    return db.load(list(runs), live=[[run["time"][0].as_py(), run["time"][-1].as_py() + 1] for run in runs])


def with_column(table, name, values):
    return table.set_column(table.schema.get_field_index(name), name, pa.array(values))


def pairs_of(table):
    return list(zip(table["prompt_event"].to_pylist(), table["delayed_event"].to_pylist(), strict=True))


def expected_pairs(pairs=10):
    return [(3 * index, 3 * index + 1) for index in range(pairs)]
