"""A search's messages. Those of a large result come in parts, through several gateways at once.

A gateway unpacks, compresses and encrypts every row that it sends, which costs about as much as finding it.
"""

import threading
import time
from collections import deque
from collections.abc import Generator, Iterator
from contextlib import closing

import pyarrow as pa

from corrow import workers
from corrow.errors import RetryableError
from corrow.gateways import LANES, Gateways, Thrifty, Work
from corrow.wire import Call, Json, Node, encode

Message = tuple[pa.RecordBatch, Json]

_MOST_SLOW_GATEWAYS = 2  # That a request leaves for saying so.
_MISSED_SIGN_OF_LIFE_SECONDS = 0.75  # A gateway sends a batch every 0.25 s.
_PART_BYTES = 32 << 20
# A stream is left, and the rest cut into parts, if this much is to come. What it had prepared is lost.
_LONG_STREAM_BYTES = 2 * _PART_BYTES
# Each stream must keep this pace. So a slow link or reader gets few, and slow gateways get many.
_STREAM_BYTES_A_SECOND = 10e6


def messages(gateways: Gateways, request: Json) -> Generator[Message, None, None]:
    """Yields each batch with its metadata, in order. The last has the report. Closing it cancels all."""
    request, place = dict(request), _Place()
    with closing(_stream(gateways, request)) as stream:
        for batch, metadata in stream:
            if metadata["resumed"] and "entries" in metadata.get("report", ()):
                metadata["report"]["entries"] = _entries(gateways, request)
            yield batch, metadata
            if "end" not in metadata or metadata.get("done") or len(gateways) == 1:
                continue
            place.move(batch, metadata)
            to_come = place.density() * (metadata["end"] - place.row)
            if place.bytes > _PART_BYTES / 4 and to_come > _LONG_STREAM_BYTES and place.streams() > 1:
                break
        else:
            return
    before, start, end = metadata.get("progress", 0), place.row, metadata["end"]
    with closing(_in_parts(gateways, request, place, end)) as rest:
        for batch, metadata in rest:  # A part knows only its own progress.
            yield batch, metadata | {"progress": before + (1 - before) * (place.row - start) / (end - start)}


def _entries(gateways: Gateways, request: Json) -> int:
    """Of the whole search. A request counts them from its cursor only."""
    whole = {key: value for key, value in request.items() if key not in ("cursor", "until")}
    return int(list(_stream(gateways, whole | {"output": "explain"}))[-1][1]["report"]["entries"])


def _shows_work(message: Message) -> bool:
    return not message[1].get("stalled")


def _stream(gateways: Gateways, request: Json, first: Node | None = None) -> Generator[Message, None, None]:
    """One request, kept up to date so that another gateway can go on with it. A part names its `first`."""

    def is_progress(message: Message) -> bool:
        batch, metadata = message
        return bool(batch.num_rows) or request.get("cursor") not in (None, metadata.get("cursor"))

    slow_ones: list[Node] = []

    def resume() -> Work[Message]:
        ticket, starts_later = encode(request), "cursor" in request

        def work(call: Call) -> Generator[Message, None, None]:
            for batch, metadata in call.download(ticket, threads=first is None):
                if metadata.get("slow") and len(slow_ones) < min(_MOST_SLOW_GATEWAYS, len(gateways) - 1):
                    slow_ones.append(call.node)
                    call.cancel()
                    raise RetryableError(f"{call.node.address} is slow")
                yield batch, metadata | {"resumed": starts_later}
                if metadata.get("done"):
                    return
            raise RetryableError(f"{call.node.address} ended the search before it was done")

        return work

    kind, least = ("part of a result", 0.25) if first else ("search", 0.15)
    patience = gateways.patience(kind, least, _MISSED_SIGN_OF_LIFE_SECONDS, Thrifty)
    with closing(gateways.stream(resume, patience, is_progress, first, _shows_work, watched=True)) as stream:
        for batch, metadata in stream:
            request["snapshot"] = metadata["snapshot"]
            if request["output"] == "rows" and "cursor" in metadata:
                request["cursor"] = metadata["cursor"]
            yield batch, metadata


class _Place:
    """How far a result has been read, how fast, and how dense it is there."""

    def __init__(self) -> None:
        self.cursor = ""
        self.row = self.bytes = 0
        self._started = time.monotonic()
        self._marks: deque[tuple[int, int]] = deque()  # Bytes and rows, back to half a part ago.

    def move(self, batch: pa.RecordBatch, metadata: Json) -> None:
        self.cursor = metadata["cursor"]
        self.row = int(self.cursor.partition(".")[0])
        self.bytes += batch.get_total_buffer_size()
        self._marks.append((self.bytes, self.row))
        while len(self._marks) > 2 and self.bytes - self._marks[1][0] >= _PART_BYTES / 2:
            self._marks.popleft()

    def streams(self) -> int:
        worth = self.bytes / ((time.monotonic() - self._started) * _STREAM_BYTES_A_SECOND)
        return max(int(min(worth, LANES)), 1)

    def density(self) -> float:
        size, row = self._marks[0]
        return max(self.bytes - size, 1) / max(self.row - row, 1)


class _Part:
    """A request that runs ahead of its reader, by a bounded number of bytes."""

    def __init__(self, gateways: Gateways, request: Json, lane: int) -> None:
        self.until: int = request["until"]
        self._changed = threading.Condition()
        self._waiting: deque[Message | BaseException] = deque()
        self._bytes = 0
        self._cancelled = False
        stream = _stream(gateways, request, gateways.pick([], lane))
        workers.spawn(lambda: self._fill(stream), self.cancel)

    def __iter__(self) -> Iterator[Message]:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._waiting)
                message = self._waiting.popleft()
                if isinstance(message, BaseException):
                    raise message
                self._bytes -= message[0].get_total_buffer_size()
                self._changed.notify_all()
            yield message
            if message[1].get("done"):
                return

    def cancel(self) -> None:
        with self._changed:
            self._cancelled = True
            self._waiting = deque([RetryableError("the search was cancelled")])
            self._changed.notify_all()

    def _fill(self, stream: Generator[Message, None, None]) -> None:
        try:
            with closing(stream):
                for message in stream:
                    if not self._put(message, message[0].get_total_buffer_size()):
                        return
        except BaseException as error:
            self._put(error, 0)

    def _put(self, message: Message | BaseException, size: int) -> bool:
        with self._changed:
            self._waiting.append(message)
            self._bytes += size
            self._changed.notify_all()
            self._changed.wait_for(lambda: self._cancelled or self._bytes < 1.25 * _PART_BYTES)
            return not self._cancelled


def _in_parts(gateways: Gateways, request: Json, place: _Place, end: int) -> Generator[Message, None, None]:
    """The rest, from `place` to the row `end`. Each part starts where the one before it ends."""
    parts: deque[_Part] = deque()
    lane = 0

    def start_more() -> None:
        nonlocal lane
        while len(parts) < min(place.streams(), len(gateways)) and (not parts or parts[-1].until < end):
            row, cursor = (parts[-1].until, f"{parts[-1].until}.0") if parts else (place.row, place.cursor)
            until = min(row + max(int(_PART_BYTES / place.density()), 1), end)
            bounds = {"cursor": cursor, "until": until, "density": place.density()}
            parts.append(_Part(gateways, request | bounds, (lane := lane + 1) % LANES))

    def cancel_all() -> None:
        while parts:
            parts.pop().cancel()

    entries = workers.submit(lambda: _entries(gateways, request))
    try:
        while True:
            start_more()
            part, bytes_before = parts[0], place.bytes
            for batch, metadata in part:
                if metadata.get("done") and part.until == end:
                    metadata["report"]["entries"] = entries.result()
                    yield batch, metadata
                    return
                yield batch, metadata
                place.move(batch, metadata)
                if place.bytes - bytes_before > _LONG_STREAM_BYTES and place.row + 1 < part.until:
                    cancel_all()  # They were cut for sparser rows.
                    break
            else:
                parts.popleft()
    finally:
        cancel_all()
