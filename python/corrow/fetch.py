"""Raw records by address: verified, in order, and through several nodes at once."""

import time
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import CancelledError
from contextlib import AbstractContextManager, closing, contextmanager
from dataclasses import dataclass
from functools import partial
from threading import Event
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow import crc, memory, pointers, raw_files, workers
from corrow.connection import Connection
from corrow.errors import InputError, RetryableError
from corrow.gateways import LANES, Pace, Work
from corrow.progress import Progress
from corrow.transfer import Share, Transfer
from corrow.turns import Turns
from corrow.wire import Call, Json, Node, encode

ADDRESS = pa.binary(32)
SCHEMA = pa.schema({"address": ADDRESS, "raw": pa.binary()})
_LAYOUT = np.dtype([("place", "V20"), ("length", "<u4"), ("checksum", "<u4"), ("seal", "V4")])
_CHUNK_BYTES = 8 << 20
_FIRST_CHUNK_BYTES = 512 << 10
_CHUNK_RECORDS = 16384
_CHUNKS_AT_ONCE = 16
_BYTES_BESIDE_RECORD = 100  # Its address, in the request and in the answer.
_FIRST_PATIENCE_SECONDS = 0.5  # A second gateway reads every record again.
_LEAST_PATIENCE_SECONDS = 0.15  # A sound gateway takes 0.1 s to go round a paused holder.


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


def fields_or_zeros(addresses: pa.Array) -> NDArray[np.void]:
    return fields(addresses.fill_null(bytes(_LAYOUT.itemsize)) if addresses.null_count else addresses)


def lengths(addresses: pa.Array) -> NDArray[np.int64]:
    """The length of each record; 0 for a null address."""
    return fields_or_zeros(addresses)["length"].astype(np.int64)


def same_records(db: Connection, these: pa.ChunkedArray, those: pa.ChunkedArray) -> NDArray[np.bool_]:
    """Row for row. A record that is uploaded again gets another address, so some may have to be read.

    Equal lengths and checksums prove nothing: all records that end in their own CRC-32 have the same one.
    Records in the site's files are the same if their pointers are.
    """
    old, new = as_addresses(these), as_addresses(those)
    one, other = fields_or_zeros(old), fields_or_zeros(new)
    same = np.asarray(one[["length", "checksum"]] == other[["length", "checksum"]])
    same &= these.is_null().to_numpy() == those.is_null().to_numpy()
    rows = np.flatnonzero(same & (one["place"] != other["place"]) & (one["length"] > 0))
    if len(rows):
        pairs = pa.concat_arrays([old, new]).take(np.stack([rows, rows + len(old)], axis=1).ravel())
        records = (record for batch in stored_batches(db, pairs) for record in batch["raw"].to_pylist())
        same[rows] = [first == second for first, second in zip(records, records, strict=True)]
    return same


def chunks(addresses: pa.Array) -> Iterator[pa.Array]:
    """Cuts the addresses into requests of bounded size.

    If it takes several, they start small, so as not to flood a slow link. Starting with few instead would
    have the gateways discover a paused node one after another.
    """
    ends = np.cumsum(lengths(addresses))
    least = _FIRST_CHUNK_BYTES if len(ends) and ends[-1] > _CHUNK_BYTES else _CHUNK_BYTES
    start = 0
    while start < len(addresses):
        before = int(ends[start - 1]) if start else 0
        size = min(max(least, before // _CHUNKS_AT_ONCE), _CHUNK_BYTES)
        fitting = int(np.searchsorted(ends, before + size, "right"))
        end = min(max(fitting, start + 1), start + _CHUNK_RECORDS)
        yield addresses[start:end]
        start = end


def record_bytes(records: pa.Array) -> tuple[NDArray[np.int32], memoryview]:
    """The records end to end, without a copy, and the offsets of their boundaries."""
    _, offset_buffer, data = records.buffers()
    offsets = np.frombuffer(offset_buffer, np.int32, len(records) + 1, records.offset * 4)
    return offsets - offsets[0], memoryview(data or b"")[offsets[0] : offsets[-1]]


@dataclass(frozen=True)
class Wanted:
    """Addresses, none of them null, ready to check records against."""

    addresses: pa.Array
    carried: NDArray[np.void]

    @staticmethod
    def of(addresses: pa.Array) -> "Wanted":
        present = addresses.drop_null() if addresses.null_count else addresses
        expected = fields(present)
        return Wanted(present, crc.carried(expected["checksum"], expected["length"]))

    def __len__(self) -> int:
        return len(self.carried)

    def split(self, count: int) -> tuple["Wanted", "Wanted"]:
        first, rest = (Wanted(self.addresses[part], self.carried[part]) for part in np.s_[:count, count:])
        return first, rest

    def met_by(self, records: pa.Array) -> bool:
        """Whether each record has the length and checksum that its address gives.

        A call to zlib for each record would hand the interpreter lock round 60,000 times a second.
        """
        offsets, data = record_bytes(records)
        if not np.array_equal(np.diff(offsets), fields(self.addresses)["length"]) or records.null_count:
            return False
        return not len(self) or crc.matches(data, self.carried)


def spread(addresses: pa.Array, records: pa.Array) -> pa.RecordBatch:
    """Puts `records` beside the addresses that are not null."""
    if addresses.null_count:
        present = addresses.is_valid().to_numpy(zero_copy_only=False)
        records = records.take(pa.array(np.cumsum(present) - 1, mask=~present))
    return pa.RecordBatch.from_arrays([addresses, records], schema=SCHEMA)


def fetch_batches(db: Connection, addresses: pa.Array) -> Generator[pa.RecordBatch, None, None]:
    done = 0
    with (
        Progress("fetching", " records", len(addresses)) as progress,
        closing(stored_batches(db, addresses)) as stored,
    ):
        for records in raw_files.resolved(db.raw_roots, (batch["raw"] for batch in stored)):
            progress.add(len(records))
            yield pa.RecordBatch.from_arrays([addresses.slice(done, len(records)), records], schema=SCHEMA)
            done += len(records)


def described(db: Connection, addresses: pa.Array) -> pa.Array:
    """With the length and checksum of what `fetch_batches` gives for each. They can't be fetched."""
    sizes = lengths(addresses)
    rows = np.flatnonzero((sizes > len(pointers.MARK)) & (sizes <= pointers.MOST_BYTES))
    if not (db.raw_roots.places and len(rows)):
        return addresses
    changed = fields_or_zeros(addresses).copy()
    for batch in stored_batches(db, addresses.take(rows)):
        marked, columns = pointers.found(batch["raw"]), pointers.unpacked(batch["raw"])
        own, rows = rows[: len(batch)][marked], rows[len(batch) :]
        changed["length"][own] = columns["raw_length"].drop_null().to_numpy()
        changed["checksum"][own] = columns["raw_crc32"].drop_null().to_numpy()
    return pa.Array.from_buffers(
        ADDRESS, len(changed), [addresses.is_valid().buffers()[1], pa.py_buffer(changed)]
    )


def stored_batches(db: Connection, addresses: pa.Array) -> Generator[pa.RecordBatch, None, None]:
    """As the cluster has them: a record that lies in the site's files comes as its pointer."""
    sizes = lengths(addresses)
    size = int(sizes.sum())
    # A record can't be cut, so large ones start with fewer requests.
    at_first = int(np.clip(_CHUNK_BYTES // sizes[:LANES].max(initial=1), 1, LANES))
    memory.expect_download(size)
    request = {"op": "fetch", "dataset": db.dataset, "bulk": size > _CHUNK_BYTES}
    request |= {"pointers": True, "ignorable": ["pointers"]}
    abandoned, started = Event(), time.monotonic()
    patience = Pace(db.gateways.patience("fetch", _LEAST_PATIENCE_SECONDS), _FIRST_PATIENCE_SECONDS)
    transfer, turns = Transfer(_CHUNKS_AT_ONCE), Turns()

    @contextmanager
    def gateway() -> Iterator[Node]:
        with turns.take([db.gateways.pick([], lane) for lane in range(LANES)]) as lane:
            yield db.gateways.responsive(lane, since=started)

    def tasks() -> Iterator[Callable[[], list[pa.RecordBatch]]]:
        rest = Wanted.of(addresses)
        for place, chunk in enumerate(chunks(addresses)):
            wanted, rest = rest.split(len(chunk) - chunk.null_count)
            share = Share(transfer, place, int(lengths(chunk).sum()) + _BYTES_BESIDE_RECORD * len(chunk))
            yield partial(_fetch_chunk, db, request, chunk, wanted, gateway, patience, share, abandoned)

    try:
        for batches in workers.in_order(tasks(), _CHUNKS_AT_ONCE, at_first):
            yield from batches
    finally:
        abandoned.set()


def _fetch_chunk(
    db: Connection,
    request: Json,
    addresses: pa.Array,
    wanted: Wanted,
    gateway: Callable[[], AbstractContextManager[Node]],
    patience: Pace,
    share: Share,
    abandoned: Event,
) -> list[pa.RecordBatch]:
    batches: list[pa.RecordBatch] = []
    if len(wanted):

        def resume() -> Work[pa.RecordBatch]:
            if abandoned.is_set():
                raise CancelledError
            return partial(_download, request, wanted.split(sum(batch.num_rows for batch in batches))[1])

        ask = partial(db.gateways.stream, moved=lambda: patience.last_answer, share=share)
        with gateway() as first, closing(ask(resume, patience, _has_rows, first)) as stream:
            for batch in stream:
                if abandoned.is_set():
                    return []
                if _has_rows(batch):
                    batches.append(batch)
    if addresses.null_count:
        return [spread(addresses, pa.Table.from_batches(batches, SCHEMA)["raw"].combine_chunks())]
    return batches


def _has_rows(batch: pa.RecordBatch) -> bool:
    return bool(batch.num_rows)


def _download(request: Json, wanted: Wanted, call: Call) -> Generator[pa.RecordBatch, None, None]:
    if not len(wanted):
        return
    addresses = fields(wanted.addresses).tobytes().hex()
    for batch, note in call.download(encode(request | {"addresses": addresses})):
        if not batch.num_rows:
            if note.get("queued"):  # The disks are busy, so another gateway would be no quicker.
                yield batch
            continue
        asked, wanted = wanted.split(batch.num_rows)
        if not asked.met_by(batch["raw"]):
            raise RetryableError(f"a record from {call.node.address} does not match its address's checksum")
        yield spread(asked.addresses, batch["raw"])
    if len(wanted):
        raise RetryableError(f"{call.node.address} ended the fetch with {len(wanted)} records missing")
