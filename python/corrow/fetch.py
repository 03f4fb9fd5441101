"""Raw records by address: verified, in order, and through several nodes at once."""

import zlib
from collections.abc import Generator, Iterator
from contextlib import closing
from functools import partial
from threading import Event
from typing import TYPE_CHECKING, Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow import crc, memory, workers
from corrow.errors import InputError, RetryableError
from corrow.gateways import Work
from corrow.progress import Progress
from corrow.wire import Call, encode

if TYPE_CHECKING:
    from corrow.database import Database

ADDRESS = pa.binary(32)
SCHEMA = pa.schema({"address": ADDRESS, "raw": pa.binary()})
_LAYOUT = np.dtype([("place", "V20"), ("length", "<u4"), ("checksum", "<u4"), ("seal", "V4")])
_CHUNK_BYTES = 16 << 20
_CHUNK_RECORDS = 16384
_CHUNKS_AT_ONCE = 12
_LEAST_PATIENCE_SECONDS = 0.5  # A second gateway reads every record again.


def as_addresses(addresses: Any) -> pa.Array:
    """From an Arrow column, or any sequence of bytes."""
    try:
        if not isinstance(addresses, pa.Array | pa.ChunkedArray):
            addresses = pa.array(
                [item.as_py() if isinstance(item, pa.Scalar) else item for item in addresses]
            )
        column = addresses if addresses.type == ADDRESS else addresses.cast(ADDRESS)
    except (TypeError, pa.ArrowException):
        raise InputError('addresses are 32 bytes each, as in result.table["prompt_address"]') from None
    return column.combine_chunks() if isinstance(column, pa.ChunkedArray) else column


def fields(addresses: pa.Array) -> NDArray[np.void]:
    """The `length` and `checksum` of each address, none of which is null."""
    if not len(addresses):
        return np.empty(0, _LAYOUT)
    return np.frombuffer(addresses.buffers()[1], _LAYOUT, len(addresses), addresses.offset * _LAYOUT.itemsize)


def lengths(addresses: pa.Array) -> NDArray[np.int64]:
    """The length of each record; 0 for a null address."""
    present = addresses.fill_null(bytes(_LAYOUT.itemsize)) if addresses.null_count else addresses
    return fields(present)["length"].astype(np.int64)


def chunks(addresses: pa.Array) -> Iterator[pa.Array]:
    """Cuts the addresses into requests of bounded size."""
    ends = np.cumsum(lengths(addresses))
    start = 0
    while start < len(addresses):
        fitting = int(np.searchsorted(ends, (ends[start - 1] if start else 0) + _CHUNK_BYTES, "right"))
        end = min(max(fitting, start + 1), start + _CHUNK_RECORDS)
        yield addresses[start:end]
        start = end


def record_bytes(records: pa.Array) -> tuple[NDArray[np.int32], memoryview]:
    """The records end to end, without a copy, and the offsets of their boundaries."""
    _, offset_buffer, data = records.buffers()
    offsets = np.frombuffer(offset_buffer, np.int32, len(records) + 1, records.offset * 4)
    return offsets - offsets[0], memoryview(data or b"")[offsets[0] : offsets[-1]]


def intact(addresses: pa.Array, records: pa.Array) -> bool:
    """Whether each record has the length and checksum that its address gives.

    A call to zlib for each record would hand the interpreter lock round 30,000 times a second. So one call
    checks them all.
    """
    expected = fields(addresses)
    offsets, data = record_bytes(records)
    if not np.array_equal(np.diff(offsets), expected["length"]) or records.null_count:
        return False
    return zlib.crc32(data) == crc.combined(expected["checksum"].tolist(), expected["length"].tolist())


def spread(addresses: pa.Array, records: pa.Array) -> pa.RecordBatch:
    """Puts `records` beside the addresses that are not null."""
    if addresses.null_count:
        present = addresses.is_valid().to_numpy(zero_copy_only=False)
        records = records.take(pa.array(np.cumsum(present) - 1, mask=~present))
    return pa.RecordBatch.from_arrays([addresses, records], schema=SCHEMA)


def fetch_batches(db: "Database", addresses: pa.Array) -> Iterator[pa.RecordBatch]:
    memory.expect_download(int(lengths(addresses).sum()))
    abandoned = Event()
    tasks = (
        partial(_fetch_chunk, db, chunk, index, abandoned) for index, chunk in enumerate(chunks(addresses))
    )
    try:
        with Progress("fetching", " records", len(addresses)) as progress:
            for batches in workers.in_order(tasks, _CHUNKS_AT_ONCE):
                for batch in batches:
                    progress.add(batch.num_rows)
                    yield batch
    finally:
        abandoned.set()


def _fetch_chunk(db: "Database", addresses: pa.Array, lane: int, abandoned: Event) -> list[pa.RecordBatch]:
    wanted = addresses.drop_null() if addresses.null_count else addresses
    batches: list[pa.RecordBatch] = []
    if len(wanted):
        patience = db.gateways.patience("fetch", _LEAST_PATIENCE_SECONDS)

        def resume() -> Work[pa.RecordBatch]:
            return partial(_download, db.dataset, wanted[sum(batch.num_rows for batch in batches) :])

        with closing(db.gateways.stream(resume, patience, first=db.gateways.responsive(lane))) as stream:
            for batch in stream:
                if abandoned.is_set():
                    return []
                batches.append(batch)
    if addresses.null_count:
        return [spread(addresses, pa.Table.from_batches(batches, SCHEMA)["raw"].combine_chunks())]
    return batches


def _download(dataset: str, wanted: pa.Array, call: Call) -> Generator[pa.RecordBatch, None, None]:
    if not len(wanted):
        return
    request = encode({"op": "fetch", "dataset": dataset, "addresses": fields(wanted).tobytes().hex()})
    for batch, _ in call.download(request):
        asked, wanted = wanted[: batch.num_rows], wanted[batch.num_rows :]
        if not batch.num_rows:
            continue
        if not intact(asked, batch["raw"]):
            raise RetryableError(f"a record from {call.node.address} does not match its address's checksum")
        yield spread(asked, batch["raw"])
    if len(wanted):
        raise RetryableError(f"{call.node.address} ended the fetch with {len(wanted)} records missing")
