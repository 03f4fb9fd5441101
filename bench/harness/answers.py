"""Answers in a form that any engine can give, and what the generator's truth says of them."""

import hashlib
from collections.abc import Iterable

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from bench.harness.detector import Detector
from bench.harness.searches import Cuts

# A row for each pair, in order: the prompt's time, and the delayed event's unless it is a search for singles.
Times = NDArray[np.int64]


class WrongAnswerError(Exception):
    pass


def require(holds: object, claim: str) -> None:
    if not holds:
        raise WrongAnswerError(f"it should be true that {claim}")


def times_of(table: pa.Table | pa.RecordBatch) -> Times:
    names = [name for name in ("prompt_time", "delayed_time") if name in table.column_names]
    return np.column_stack([table[name].to_numpy() for name in names])


def digest(times: Times) -> str:
    return f"{len(times)} rows, {hashlib.sha256(times.tobytes()).hexdigest()[:16]}"


def passing(truth: pa.Table, cuts: Cuts) -> NDArray[np.bool_]:
    """Which planted pairs the search must return. It must return none of the others."""

    def column(name: str) -> NDArray[np.float64]:
        return np.asarray(truth[name], np.float64)

    dt = truth["delayed_time"].to_numpy() - truth["prompt_time"].to_numpy()
    distance = np.sqrt(sum((column(f"delayed_{axis}") - column(f"prompt_{axis}")) ** 2 for axis in "xyz"))
    passes: NDArray[np.bool_] = (dt >= cuts.window[0]) & (dt <= cuts.window[1]) & (distance <= cuts.distance)
    for member, (low, high) in (("prompt", cuts.prompt), ("delayed", cuts.delayed)):
        passes &= (column(f"{member}_energy") >= low) & (column(f"{member}_energy") <= high)
        if cuts.radius:
            passes &= np.sqrt(sum(column(f"{member}_{axis}") ** 2 for axis in "xyz")) < cuts.radius
    if cuts.vetoes:
        passes &= (column("since_muon") > dt + 1.5e6) & (column("since_track") > 1.2e9)
    return passes


def check_against_truth(found: Times, truth: pa.Table, cuts: Cuts) -> int:
    """`truth` must lie within the search's scope. Returns how many of the pairs found were planted."""

    def keys(times: Times) -> NDArray[np.int64]:
        return times[:, 0] ^ ((times[:, 1] - times[:, 0]) << 40)

    expected = passing(truth, cuts)
    returned = np.isin(keys(times_of(truth)), keys(found))
    require(not (expected & ~returned).any(), f"every planted pair that passes {cuts} is returned")
    require(not (returned & ~expected).any(), f"no planted pair that fails {cuts} is returned")
    return int(expected.sum())


def check_records(
    batches: Iterable[pa.RecordBatch], runs: pa.Array, events: pa.Array, detector: Detector
) -> int:
    """Checks that the fetched records are those of the events, in order. Returns their size in bytes."""
    records = (record.as_py() for batch in batches for record in batch["raw"])
    size = 0
    for record, run, event in zip(records, runs.to_pylist(), events.to_pylist(), strict=True):
        require(record == detector.raw_record(run, event), f"run {run}, event {event} has its own raw record")
        size += len(record)
    return size
