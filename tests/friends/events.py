"""Events with pairs, and scores for them."""

import numpy as np
import pyarrow as pa

START, MS = 1_700_000_000 * 10**9, 10**6
PAIRS = {"prompt": "energy > 3", "delayed": "2 < energy < 3", "window": ["0 ns", "1 ms"]}
# With these, a reprocessing starts a new numbering, though no number or time changes.
RENUMBER = {"set": ["energy = energy * 1.01", "saved_time = time + 1 ns"], "trust_numbers": True}
CALIBRATE = {"set": ["energy = energy * 1.01"]}


def events(run, count=100, raw=False):
    """Ten a second, of which each tenth is a prompt, with its delayed event just after it."""
    number = np.arange(count, dtype=np.uint64)
    time = START + (run * 10**6 + np.arange(count) * 100) * MS - (number % 10 == 1) * (100 * MS - 1000)
    columns = {"time": time, "run": np.full(count, run, np.uint32), "event": number}
    columns["energy"] = np.select([number % 10 == 0, number % 10 == 1], [5.0, 2.2], 1.0)
    columns |= {axis: np.zeros(count, np.float32) for axis in "xyz"}
    return pa.table(columns | ({"raw": [b"record %d" % each for each in number]} if raw else {}))


def scores(run, numbers, **columns):
    """A column that is one value is repeated."""
    numbers = list(numbers)
    listed = {name: each if np.ndim(each) else [each] * len(numbers) for name, each in columns.items()}
    return pa.table({"run": [run] * len(numbers), "event": numbers} | listed)


def values(snapshot, friend, column="psd", **search):
    """By run and event, those that are not null."""
    rows = snapshot.search(friends=[friend], **search).table.to_pylist()
    found = {(row["prompt_run"], row["prompt_event"]): row[f"prompt_{column}"] for row in rows}
    return {key: value for key, value in found.items() if value is not None}
