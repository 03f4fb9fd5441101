"""Sending one exported version of a run to the cluster."""

import time
from collections.abc import Callable, Iterator

import numpy as np
import pyarrow as pa

from corrow import loading
from corrow.connection import Connection
from corrow.second_site.folder import Folder
from corrow.second_site.pieces import read_events, schema_of, with_records
from corrow.sources import Source
from corrow.wire import Json

_RAW = pa.field("raw", pa.binary())
_EVER = range(-(2**63), 2**63 - 1)
_BATCH_ROWS = 65_536


def load(db: Connection, folder: Folder, versions: list[Json], request: Json, inherits: bool = False) -> None:
    """They have the same columns, and each its `numbering` and `renumbered`. `request` has the operation."""
    schema = schema_of(versions[0]["columns"])
    kept = ("run", "version", "declared", "vouched", "numbering", "renumbered")
    copies = [{key: each[key] for key in kept} | {"live": each["recorded"]} for each in versions]
    request = request | {"copies": copies, "trust_numbers": True, "future": True}
    pieces = [piece for each in versions for piece in each["pieces"]]
    if inherits:
        return _send(db, request, schema, lambda: _bare(folder, pieces, schema))
    _send(db, request | {"pointers": True}, schema.append(_RAW), lambda: with_records(folder, pieces, _EVER))


def add_columns(db: Connection, folder: Folder, version: Json, request: Json) -> None:
    schema, pieces = schema_of(version["columns"]), version["pieces"]
    copy = {key: version[key] for key in ("run", "version", "numbering")}
    nothing = pa.RecordBatch.from_pylist([{"run": version["run"], "event": 0}], schema)
    request = request | {"op": "add_columns", "copies": [copy]}
    _send(db, request, schema, lambda: _bare(folder, pieces, schema) if pieces else iter([nothing]))


def append(db: Connection, folder: Folder, version: Json, writer: str, watermark: int | None) -> None:
    """Takes the live run from its watermark to the version's end, with the same recorded time."""
    schema = schema_of(version["columns"]).append(_RAW)
    request = {"op": "append", "run": version["run"], "writer": writer, "future": True, "pointers": True}
    request["set"] = ["time = time * 1 ns"]
    times = range(_EVER.start if watermark is None else watermark, version["end"])
    pieces = [piece for piece in version["pieces"] if piece["last_time"] >= times.start]
    batches = with_records(folder, pieces, times)
    waiting = schema.empty_table()
    for start, end in [*version["recorded"], [version["end"]] * 2]:
        while watermark is None or watermark < end:
            # The events of one time go together, so those of the last may have to wait for the next batch.
            at = waiting["time"].to_numpy()
            if (not len(at) or at[0] == at[-1]) and (more := next(batches, None)) is not None:
                waiting = pa.concat_tables([waiting, pa.table(more)])
                continue
            until = int(min(end, at[-1])) if len(at) and at[0] < at[-1] else end
            count = int(np.searchsorted(at, until))
            step = {"since": start if watermark is None else max(start, watermark), "until": until}
            rows, waiting = waiting[:count].to_batches(), waiting[count:]
            _send(db, request | step | {"after": watermark, "clock": time.time_ns()}, schema, rows.__iter__)
            watermark = until


def _bare(folder: Folder, pieces: list[Json], schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    for table in read_events(folder, pieces):
        yield from table.select(schema.names).to_batches(_BATCH_ROWS)


def _send(
    db: Connection, request: Json, schema: pa.Schema, batches: Callable[[], Iterator[pa.RecordBatch]]
) -> None:
    loading.send(db, request | {"dataset": db.dataset}, schema, [Source(db.dataset, schema, None, batches)])
