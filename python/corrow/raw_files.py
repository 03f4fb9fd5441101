"""Following pointers: records from the site's own files, in order, many reads at once."""

import time
import zlib
from collections import deque
from collections.abc import Generator, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import pyarrow as pa

from corrow import pointers, workers
from corrow.errors import Error, InputError, RetryableError
from corrow.raw_roots import Range, Roots

_PIECE_BYTES = 4 << 20
_PIECE_RANGES = 64
_PIECES_AT_ONCE = 32
_PATIENCE_SECONDS = 2.0  # Without any answer, before a read is made again. It doubles each time.
_MOST_FAILURES = 3
_PAUSE_SECONDS = 0.5
_FINAL = (FileNotFoundError, PermissionError, IsADirectoryError, NotADirectoryError)


class _Record(NamedTuple):
    row: int
    name: str
    start: int
    length: int
    crc32: int | None


@dataclass
class _Piece:
    """Rows that follow each other. One read for each root brings all their records."""

    rows: list[bytes | memoryview | None]
    reads: list[tuple[list[_Record], "Future[list[memoryview]]"]] = field(default_factory=list)


def resolved(roots: Roots, stored: Iterable[pa.Array]) -> Generator[pa.Array, None, None]:
    """The same rows, cut anew, with its record in the place of each pointer."""
    return _Reading(roots).of(
        pointers.unpacked(each) if pointers.found(each).any() else each for each in stored
    )


def checksums(roots: Roots, columns: pa.RecordBatch) -> pa.Array:
    """Of the records that these rows, as `pointers.unpacked` gives them, point to."""
    records = (record for each in _Reading(roots).of([columns]) for record in each.to_pylist())
    return pa.array([zlib.crc32(record or b"") for record in records], pa.uint32())


class _Reading:
    def __init__(self, roots: Roots) -> None:
        self._roots = roots
        self._answered = time.monotonic()  # When any read last ended well.

    def of(self, batches: Iterable[pa.Array | pa.RecordBatch]) -> Generator[pa.Array, None, None]:
        ahead: deque[pa.Array | _Piece] = deque()
        for batch in batches:
            for piece in [batch] if isinstance(batch, pa.Array) else self._started(batch):
                ahead.append(piece)
                while ahead and (len(ahead) >= _PIECES_AT_ONCE or _is_ready(ahead[0])):
                    yield self._finished(ahead.popleft())
        while ahead:
            yield self._finished(ahead.popleft())

    def _started(self, batch: pa.RecordBatch) -> Iterator[_Piece]:
        piece, size, ranges, last = _Piece([]), 0, 0, None
        by_root: dict[str, list[_Record]] = {}
        columns = (batch[name].to_pylist() for name in ("raw", *pointers.COLUMNS.names))
        for left, (raw, name, start, length, crc32) in enumerate(zip(*columns, strict=True), 1 - len(batch)):
            if name is not None:
                root, _ = pointers.root_and_path(name)
                self._roots.require(root, name)
                if length:
                    by_root.setdefault(root, []).append(_Record(len(piece.rows), name, start, length, crc32))
                size, ranges, last = size + length, ranges + (last != (name, start)), (name, start + length)
            piece.rows.append(raw if name is None else b"")
            if size >= _PIECE_BYTES or ranges >= _PIECE_RANGES or not left:
                piece.reads = [(records, self._ask(records)) for records in by_root.values()]
                yield piece
                piece, size, ranges, by_root = _Piece([]), 0, 0, {}

    def _finished(self, piece: pa.Array | _Piece) -> pa.Array:
        if not isinstance(piece, _Piece):
            return piece
        for records, read in piece.reads:
            for record, data in self._awaited(records, read):
                piece.rows[record.row] = data
        return pa.array(piece.rows, pa.binary())

    def _awaited(
        self, records: list[_Record], read: "Future[list[memoryview]]"
    ) -> Iterator[tuple[_Record, memoryview]]:
        """After a failure or a silence each file is read by itself, which shows the one that is at fault."""
        began = time.monotonic()
        if (
            self._wait([read], began, min(_PATIENCE_SECONDS, self._roots.timeout / 2))
            and not read.exception()
        ):
            yield from zip(records, read.result(), strict=True)
            return
        by_file: dict[str, list[_Record]] = {}
        for record in records:
            by_file.setdefault(record.name, []).append(record)
        self._reconnect(records)
        for own, first in [(own, self._ask(own)) for own in by_file.values()]:
            yield from zip(own, self._insisting(own, first, began), strict=True)

    def _insisting(
        self, records: list[_Record], first: "Future[list[memoryview]]", began: float
    ) -> list[memoryview]:
        """`records` are of one file. The first try that answers counts."""
        name, timeout = records[0].name, self._roots.timeout
        tries, failures, patience = [first], 0, _PATIENCE_SECONDS
        while True:
            patience = min(2 * patience, timeout)
            if not (done := self._wait(tries, began, patience)):
                if patience == timeout:
                    raise RetryableError(f"the raw file {name!r} gave no answer for {timeout:g} s")
            elif (error := done.exception()) is None:
                return done.result()
            else:
                tries.remove(done)
                failures += 1
                if failures == _MOST_FAILURES or isinstance(error, (Error, EOFError, *_FINAL)):
                    raise _explained(name, error) from None
                time.sleep(_PAUSE_SECONDS * failures)
            self._reconnect(records)
            tries.append(self._ask(records))

    def _wait(
        self, tries: "list[Future[list[memoryview]]]", began: float, patience: float
    ) -> "Future[list[memoryview]] | None":
        """None once no read at all has answered for that long. So a slow link is never asked twice."""
        while True:
            left = max(began, self._answered) + patience - time.monotonic()
            if done := wait(tries, max(left, 0), FIRST_COMPLETED).done:
                return done.pop()
            if left <= 0:
                return None

    def _reconnect(self, records: list[_Record]) -> None:
        self._roots.reconnect(pointers.root_and_path(records[0].name)[0])

    def _ask(self, records: list[_Record]) -> "Future[list[memoryview]]":
        return workers.submit(partial(self._read, records))

    def _read(self, records: list[_Record]) -> list[memoryview]:
        """They have one root. Those that lie end to end are one range."""
        ranges: list[Range] = []
        places = []
        for _, name, start, length, _ in records:
            root, path = pointers.root_and_path(name)
            if ranges and ranges[-1][::2] == (path, start):
                ranges[-1] = (path, ranges[-1][1], start + length)
            else:
                ranges.append((path, start, start + length))
            places.append((len(ranges) - 1, start - ranges[-1][1]))
        read = [memoryview(each) for each in self._roots.read(root, ranges)]
        for data, (_, start, end) in zip(read, ranges, strict=True):
            if len(data) != end - start:
                raise (
                    EOFError if len(data) < end - start else InputError("its server gave more than was asked")
                )
        found = [
            read[at][start : start + each.length] for each, (at, start) in zip(records, places, strict=True)
        ]
        for record, data in zip(records, found, strict=True):
            if record.crc32 is not None and zlib.crc32(data) != record.crc32:
                raise InputError(
                    f"its {record.length:,} bytes at {record.start:,} do not match their raw_crc32. "
                    "It has changed, or is another file"
                )
        self._answered = time.monotonic()
        return found


def _is_ready(piece: pa.Array | _Piece) -> bool:
    return not isinstance(piece, _Piece) or all(read.done() for _, read in piece.reads)


def _explained(name: str, error: BaseException) -> Error:
    if isinstance(error, FileNotFoundError):
        return InputError(f"the raw file {name!r} is missing from its root")
    if isinstance(error, EOFError):
        return InputError(f"the raw file {name!r} is too short for its records")
    kind = InputError if isinstance(error, (Error, *_FINAL)) else RetryableError
    return kind(f"can't read the raw file {name!r}: {str(error) or type(error).__name__}")
