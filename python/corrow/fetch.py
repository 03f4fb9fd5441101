"""Raw records by address: verified, in order, and through several nodes at once."""

import math
import time
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import CancelledError
from contextlib import closing, contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import count
from threading import Event
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow import crc, holders, memory, pointers, raw_files, workers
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
_HOLDERS_AT_ONCE = 128  # On a cluster with as many. Their requests are smaller.
_SECTION_RECORDS = 65536  # Their holders are looked up together.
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
    short, long = np.sort([one["length"], other["length"]], axis=0)
    same |= (long - short == pointers.DIGEST_BYTES) & (long <= pointers.MOST_BYTES) & (short > 0)
    same &= these.is_null().to_numpy() == those.is_null().to_numpy()
    rows = np.flatnonzero(same & (one["place"] != other["place"]) & (one["length"] > 0))
    if len(rows):
        pairs = pa.concat_arrays([old, new]).take(np.stack([rows, rows + len(old)], axis=1).ravel())
        records = (record for batch in stored_batches(db, pairs) for record in batch["raw"].to_pylist())
        same[rows] = [pointers.are_same(*pair) for pair in zip(records, records, strict=True)]
    return same


def _grown(before: int, least: int = _FIRST_CHUNK_BYTES, most: float = math.inf) -> int:
    return int(min(max(least, before // _CHUNKS_AT_ONCE), _CHUNK_BYTES, most))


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
        fitting = int(np.searchsorted(ends, before + _grown(before, least), "right"))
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
    memory.expect_download(size)
    # Holders are worth their connections if the usual gateways would not get it all in one go.
    is_wide = size * min(_SECTION_RECORDS / max(len(sizes), 1), 1) > _CHUNKS_AT_ONCE * _CHUNK_BYTES
    with closing(_Fetch(db, sizes, is_wide and len(db.gateways) > LANES)) as fetch:
        if not fetch.asks_holders:
            for batches in fetch.answers(addresses, ((len(chunk), None) for chunk in chunks(addresses))):
                yield from batches
            return
        for start in range(0, len(addresses), _SECTION_RECORDS):
            yield from fetch.from_holders(addresses.slice(start, _SECTION_RECORDS))


class _Fetch:
    """What the requests of one fetch share. Closing it abandons them."""

    def __init__(self, db: Connection, sizes: NDArray[np.int64], asks_holders: bool) -> None:
        self.asks_holders = asks_holders
        self._db, self._gateways = db, db.gateways
        self._at_once = _CHUNKS_AT_ONCE
        if asks_holders:
            self._at_once = int(np.clip(len(db.gateways) // 2, _CHUNKS_AT_ONCE, _HOLDERS_AT_ONCE))
        # A record can't be cut, so large ones start with fewer requests, and make no more bytes under way.
        self._at_first = int(np.clip(_CHUNK_BYTES // sizes[:LANES].max(initial=1), 1, LANES))
        self._at_once = min(self._at_once, max(holders.REACH_BYTES // sizes.max(initial=1), _CHUNKS_AT_ONCE))
        self._request = {"op": "fetch", "dataset": db.dataset, "bulk": int(sizes.sum()) > _CHUNK_BYTES}
        self._request |= {"pointers": True, "ignorable": ["pointers"]}
        self._abandoned, self._started = Event(), time.monotonic()
        self._patience = Pace(db.gateways.patience("fetch", _LEAST_PATIENCE_SECONDS), _FIRST_PATIENCE_SECONDS)
        self._transfer, self._turns = Transfer(self._at_once), Turns()
        self._places = count()

    def close(self) -> None:
        self._abandoned.set()
        if self.asks_holders:
            self._gateways.release(self._gateways.listed)

    def from_holders(self, addresses: pa.Array) -> Iterator[pa.RecordBatch]:
        nodes, sizes = holders.chosen(self._db, fields_or_zeros(addresses)), lengths(addresses)
        size_after = partial(_grown, most=holders.REACH_BYTES // self._at_once)
        requests = list(holders.requests(nodes, sizes, size_after, _CHUNK_RECORDS))
        cuts = ((len(rows), self._gateways.listed[nodes[rows[0]]]) for rows in requests)
        answers = self.answers(addresses.take(np.concatenate(requests)), cuts)
        return holders.in_order(zip(requests, answers, strict=True), sizes, _CHUNK_BYTES // 2)

    def answers(
        self, addresses: pa.Array, cuts: Iterable[tuple[int, Node | None]]
    ) -> Iterator[list[pa.RecordBatch]]:
        """For each request in turn. `cuts` has its number of addresses, and the node that holds them."""

        def tasks() -> Iterator[Callable[[], list[pa.RecordBatch]]]:
            rest, start = Wanted.of(addresses), 0
            for rows, holder in cuts:
                chunk, start = addresses.slice(start, rows), start + rows
                wanted, rest = rest.split(rows - chunk.null_count)
                size = int(lengths(chunk).sum()) + _BYTES_BESIDE_RECORD * rows
                yield partial(
                    self._ask, chunk, wanted, holder, Share(self._transfer, next(self._places), size)
                )

        return workers.in_order(tasks(), self._at_once, self._at_first)

    @contextmanager
    def _gateway(self, holder: Node | None) -> Iterator[Node]:
        if holder is None or self._gateways.avoids(holder):
            with self._turns.take([self._gateways.pick([], lane) for lane in range(LANES)]) as lane:
                yield self._gateways.responsive(lane, since=self._started)
            return
        yield holder
        if not holders.can_stay_connected(len(self._gateways)):
            self._gateways.release([holder])

    def _ask(
        self, addresses: pa.Array, wanted: Wanted, holder: Node | None, share: Share
    ) -> list[pa.RecordBatch]:
        batches: list[pa.RecordBatch] = []
        if len(wanted):

            def resume() -> Work[pa.RecordBatch]:
                if self._abandoned.is_set():
                    raise CancelledError
                rest = wanted.split(sum(batch.num_rows for batch in batches))[1]
                return partial(_download, self._request, rest)

            patience = self._patience
            ask = partial(self._gateways.stream, moved=lambda: patience.last_answer, share=share)
            with self._gateway(holder) as first, closing(ask(resume, patience, _has_rows, first)) as stream:
                for batch in stream:
                    if self._abandoned.is_set():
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
