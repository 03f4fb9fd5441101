"""Following pointers: records from the site's own files, in order, many reads at once."""

import errno
import time
import zlib
from collections import deque
from collections.abc import Generator, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from corrow import crc, pointers, workers
from corrow.errors import Error, InputError, RetryableError
from corrow.raw_roots import Range, Roots

_PIECE_BYTES = 4 << 20
_PIECE_RANGES = 64
_PIECES_AT_FIRST, _PIECES_AT_ONCE = 8, 32  # All at once, none might cross a slow link within the timeout.
_PATIENCE_SECONDS = 2.0  # Without any answer, before a read is made again. It doubles each time.
_LOOK_SECONDS = 0.25
_MOST_FAILURES = 3
_PAUSE_SECONDS = 0.5
_FINAL = (Error, PermissionError, IsADirectoryError, NotADirectoryError, FileNotFoundError, EOFError)


class _Record(NamedTuple):
    row: int  # In its piece.
    name: str
    start: int
    length: int
    crc32: int | None
    digest: bytes | None


class _Read(NamedTuple):
    records: list[_Record]  # Of one root.
    answer: Future[pa.Array]


class _Piece(NamedTuple):
    """Rows that follow each other."""

    stored: pa.Array  # The records of those that have no pointer.
    reads: list[_Read]


def resolved(roots: Roots, stored: Iterable[pa.Array]) -> Generator[pa.Array, None, None]:
    """The same rows, cut anew, with its record in the place of each pointer."""
    batches = (pointers.unpacked(each) if pointers.found(each).any() else each for each in stored)
    return _Reading(roots, roots.timeout).of(batches)


def with_checksums(roots: Roots, columns: pa.RecordBatch) -> Iterator[pa.RecordBatch]:
    """These rows, as `pointers.unpacked` gives them, with the CRC-32 and digest of what they point to.

    They come a piece at a time, which shows an upload progress on a slow link. An upload would blame its
    node for a long silence or a RetryableError, and start again on another.
    """
    rest = columns.drop_columns(["raw_crc32", pointers.DIGEST.name])
    try:
        for records in _Reading(roots, roots.timeout / 4).of([columns], at_once=2):
            views = [memoryview(record.as_buffer() or b"") for record in records]
            some, rest = rest[: len(views)], rest[len(views) :]
            some = some.append_column("raw_crc32", pa.array(map(zlib.crc32, views), pa.uint32()))
            yield some.append_column(
                pointers.DIGEST, pa.array(map(pointers.digest_of, views), pointers.DIGEST.type)
            )
    except RetryableError as error:
        raise InputError(str(error)) from None


def hold_own_checksums(roots: Roots, columns: pa.RecordBatch) -> bool:
    """Whether the records of some folder hold their own CRC-32, as its first two show by the same place.

    Each folder is looked at once. A root that fails is believed from then on, since a load with `raw_crc32`
    does not depend on the files.
    """
    import pyarrow.compute as pc

    columns = columns.filter(pc.greater(columns["raw_length"], 4))
    folders = pc.replace_substring_regex(columns["raw_file"], "/[^/]*$", "")
    for folder in (named := folders.unique().drop_null().to_pylist()):
        root = folder.partition("/")[0]
        if folder in roots.is_sealed or root in roots.unread or root not in roots.places:
            continue
        first_two = columns.filter(pc.equal(folders, folder))[:2]
        try:
            read = _Reading(roots, roots.timeout / 4).of([first_two])
            found = [crc.sealed_stretches(record) for records in read for record in records.to_pylist()]
            roots.is_sealed[folder] = bool(set.intersection(*found))
        except (InputError, RetryableError):
            roots.unread.add(root)
    return any(map(roots.is_sealed.get, named))


class _Reading:
    def __init__(self, roots: Roots, timeout: float) -> None:
        self._roots = roots
        self._timeout = timeout
        self._answered = time.monotonic()  # When any read last got bytes.

    def of(
        self, batches: Iterable[pa.Array | pa.RecordBatch], at_once: int = _PIECES_AT_FIRST
    ) -> Generator[pa.Array, None, None]:
        ahead: deque[_Piece] = deque()
        for batch in batches:
            for piece in [_Piece(batch, [])] if isinstance(batch, pa.Array) else self._started(batch):
                ahead.append(piece)
                while len(ahead) >= at_once or (ahead and all(read.answer.done() for read in ahead[0].reads)):
                    yield self._finished(ahead.popleft())
                    at_once = min(at_once + 1, _PIECES_AT_ONCE)
        while ahead:
            yield self._finished(ahead.popleft())

    def _started(self, batch: pa.RecordBatch) -> Iterator[_Piece]:
        first, size, ranges, last, rows = 0, 0, 0, None, len(batch)
        by_root: dict[str, list[_Record]] = {}
        columns = (batch[name].to_pylist() for name in [*pointers.COLUMNS.names, pointers.DIGEST.name])
        for row, (name, start, length, *checks) in enumerate(zip(*columns, strict=True)):
            if name is not None:
                root, _ = pointers.root_and_path(name)
                self._roots.require(root, name)
                by_root.setdefault(root, []).append(_Record(row - first, name, start, length, *checks))
                size, ranges, last = size + length, ranges + (last != (name, start)), (name, start + length)
            if size >= _PIECE_BYTES or ranges >= _PIECE_RANGES or row + 1 == rows:
                yield _Piece(batch["raw"][first : row + 1], [*map(self._ask, by_root.values())])
                first, size, ranges, by_root = row + 1, 0, 0, {}

    def _finished(self, piece: _Piece) -> pa.Array:
        reads = [done for read in piece.reads for done in self._awaited(read)]
        if not reads:
            return piece.stored
        if len(reads[0].records) == len(piece.stored):
            return reads[0].answer.result()
        rows = [record.row for read in reads for record in read.records]
        order = np.arange(len(piece.stored))
        order[rows] = len(piece.stored) + np.arange(len(rows))
        parts = [piece.stored.cast(pa.binary()), *(read.answer.result() for read in reads)]
        return pa.concat_arrays(parts).take(order)

    def _awaited(self, read: _Read) -> list[_Read]:
        """After a failure or a silence each file is read by itself, which shows the one that is at fault."""
        began, patience = time.monotonic(), min(_PATIENCE_SECONDS, self._timeout / 2)
        if self._wait([read.answer], began, patience) and not read.answer.exception():
            return [read]
        by_file: dict[str, list[_Record]] = {}
        for record in read.records:
            by_file.setdefault(record.name, []).append(record)
        self._reconnect(read)
        return [self._insisting(each, began) for each in [*map(self._ask, by_file.values())]]

    def _insisting(self, read: _Read, began: float) -> _Read:
        """It is of one file. The first try that answers counts."""
        name, timeout = read.records[0].name, self._timeout
        tries, failures, patience = [read.answer], 0, _PATIENCE_SECONDS
        while True:
            patience = min(2 * patience, timeout)
            if not (done := self._wait(tries, began, patience)):
                if patience == timeout:
                    raise RetryableError(f"the raw file {name!r} gave no answer for {timeout:g} s")
            elif (error := done.exception()) is None:
                return _Read(read.records, done)
            else:
                tries.remove(done)
                failures += 1
                if failures == _MOST_FAILURES or _is_final(error):
                    raise _explained(name, error) from None
                time.sleep(_PAUSE_SECONDS * failures)
            self._reconnect(read)
            tries.append(self._ask(read.records).answer)

    def _wait(self, tries: list[Future[pa.Array]], began: float, patience: float) -> Future[pa.Array] | None:
        """None once no read at all has answered for that long. So a busy link is not asked twice."""
        while True:
            left = max(began, self._answered) + patience - (now := time.monotonic())
            if done := wait(tries, min(max(left, 0), _LOOK_SECONDS), FIRST_COMPLETED).done:
                return done.pop()
            if (late := time.monotonic() - now) > 2 * _LOOK_SECONDS:  # As under Ctrl-Z. No file is at fault.
                self._answered = max(began, self._answered) + late
            elif left <= 0:
                return None

    def _note_answer(self) -> None:
        self._answered = time.monotonic()

    def _reconnect(self, read: _Read) -> None:
        self._roots.reconnect(pointers.root_and_path(read.records[0].name)[0])

    def _ask(self, records: list[_Record]) -> _Read:
        return _Read(records, workers.submit(partial(self._read, records)))

    def _read(self, records: list[_Record]) -> pa.Array:
        """Those that lie end to end are one range."""
        ranges: list[Range] = []
        for _, name, start, length, _, _ in records:
            root, path = pointers.root_and_path(name)
            if ranges and ranges[-1][::2] == (path, start):
                ranges[-1] = (path, ranges[-1][1], start + length)
            elif length:
                ranges.append((path, start, start + length))
        data = self._roots.read(root, ranges, self._note_answer)
        offsets = [0, *accumulate(record.length for record in records)]
        if records[0].crc32 is not None:
            _check(records, data, offsets)
        self._note_answer()
        buffers = [None, pa.py_buffer(np.array(offsets, np.int32)), pa.py_buffer(data)]
        return pa.Array.from_buffers(pa.binary(), len(records), buffers)


def _check(records: list[_Record], data: memoryview, offsets: list[int]) -> None:
    for record, (start, end) in zip(records, pairwise(offsets), strict=True):
        own = data[start:end]
        if pointers.digest_of(own) != record.digest if record.digest else zlib.crc32(own) != record.crc32:
            kind = "digest" if record.digest else "raw_crc32"
            raise InputError(
                f"its {record.length:,} bytes at {record.start:,} do not match their {kind}. "
                "It has changed, or is another file"
            )


def _is_final(error: BaseException) -> bool:
    """S3 calls a range beyond the end invalid."""
    return isinstance(error, _FINAL) or (isinstance(error, OSError) and error.errno == errno.EINVAL)


def _explained(name: str, error: BaseException) -> Error:
    if isinstance(error, FileNotFoundError):
        return InputError(f"the raw file {name!r} is missing from its root")
    if isinstance(error, EOFError):
        return InputError(f"the raw file {name!r} is too short for its records")
    kind = InputError if _is_final(error) else RetryableError
    return kind(f"can't read the raw file {name!r}: {str(error) or type(error).__name__}")
