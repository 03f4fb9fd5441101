"""Events to write, and reading them back."""

import numpy as np
import pyarrow as pa

EPOCH = 1_700_000_000_000_000_000
SECOND = 1_000_000_000


def make_run(run, rows, *, calibration=1.0, raw=True):
    """Run N starts N seconds after EPOCH, with an event every microsecond."""
    numbers = np.arange(rows, dtype=np.uint64)
    columns = {
        "time": EPOCH + run * SECOND + numbers.astype(np.int64) * 1000,
        "run": np.full(rows, run, np.uint32),
        "event": numbers,
        "energy": (np.random.default_rng(run).uniform(0, 10, rows) * calibration).astype(np.float32),
    }
    if raw:
        columns["raw"] = pa.array([f"raw {run} {number}".encode() for number in range(rows)], pa.binary())
    return pa.table(columns)


def shuffled(table):
    return table.take(np.random.default_rng(0).permutation(len(table)))


def time_at(table, row):
    return table["time"][row].as_py()


def assert_holds(snapshot, *runs):
    """The snapshot has exactly these events, in this order, with their raw records."""
    expected = pa.concat_tables(runs)
    found = snapshot.search(prompt="event >= 0").table
    assert len(found) == len(expected)
    for name in expected.column_names:
        if name == "raw":
            records = [batch["raw"] for batch in snapshot.db.fetch(found["prompt_address"])]
            assert pa.chunked_array(records).to_pylist() == expected["raw"].to_pylist()
        else:
            assert found[f"prompt_{name}"].equals(expected[name]), name
