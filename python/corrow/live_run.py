"""Writing the run that is being recorded."""

import math
import os
import threading
import time
from collections import Counter, deque
from concurrent.futures import Future, wait
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import count
from statistics import median
from typing import Any, Self

import pyarrow as pa

from corrow import times, workers
from corrow.connection import Connection
from corrow.errors import ConflictError, Error, InputError
from corrow.failed_batches import Failed, left_out
from corrow.loading import accepting, pointing
from corrow.snapshot import Snapshot
from corrow.sources import ReadOptions, Steps, WidenedError, common_schema, fit, open_events
from corrow.sources.narrow_floats import with_widths
from corrow.sources.survey import give_warnings
from corrow.spent import read_once
from corrow.transfer import Share, Transfer
from corrow.wire import Call, Json, encode

_NO_EVENTS = pa.schema({"time": pa.int64(), "run": pa.uint32(), "event": pa.uint64()})
_MOST_IN_FLIGHT = 8
_MOST_BYTES_IN_FLIGHT = 256 << 20
_BYTES_IN_LANE = 1 << 20


@dataclass(frozen=True)
class _Batch:
    request: Json
    schema: pa.Schema
    pieces: list[pa.RecordBatch]


@dataclass(frozen=True)
class _InFlight:
    lane: int
    size: int
    until: int
    saved: Future[Snapshot]


class _Pace:
    """Tells when small batches have come to take far longer than they did, so that another node is tried."""

    _KEPT, _LATE, _TIMES_SLOWER, _HARMLESS_SECONDS = 100, 4, 4, 0.1

    def __init__(self) -> None:
        self._seconds: deque[float] = deque(maxlen=self._KEPT)
        self._late, self._moved = 0, 0.0

    def calls_for_a_move(self, began: float) -> bool:
        """For each batch that is saved. Those that had begun before the last move say nothing."""
        self._seconds.append(seconds := time.monotonic() - began)
        if began > self._moved:
            is_late = seconds > self._TIMES_SLOWER * median(self._seconds) + self._HARMLESS_SECONDS
            self._late = self._late + 1 if is_late else 0
        if self._late < self._LATE:
            return False
        self._late, self._moved = 0, time.monotonic()
        return True


class LiveRun:
    """The writer of the live run. A clean exit from `with` ends the run; an exception leaves it live."""

    def __init__(self, db: Connection, run: int, future: bool) -> None:
        self.run = run
        self._future = future
        # Read once, so that a clock which jumps ahead does not vouch for the times that it then stamps.
        self._clock_offset = time.time_ns() - time.monotonic_ns()
        self._db = db
        self._names = {"run": run, "writer": os.urandom(16).hex()}
        self._closed = False
        self._in_flight: deque[_InFlight] = deque()  # The oldest first.
        self._failure: BaseException | None = None  # The first, of a submitted batch.
        self._failed_until: float = math.inf  # The end of the earliest that failed.
        self._dropped: list[Failed] = []  # Each `append` that has failed and that no batch has passed.
        self._last_until: int | None = None  # Of the batch that was acknowledged last.
        self._last_saved = 0.0  # By time.monotonic.
        self._transfer, self._places = Transfer(_MOST_IN_FLIGHT), count()
        self._pace = _Pace()
        self._lock = threading.Lock()
        # Everything before it is saved. None until the first batch is.
        self.watermark: int | None = db.action("open_run", **self._names)["watermark"]

    def append(
        self, events: Any, until: Any, *, since: Any = None, set: Steps = (), **options: Any
    ) -> Snapshot:
        """Saves a batch, which may be empty or None, and returns a snapshot that holds it.

        `until` is later than every time in it, and nothing earlier may follow. A `since` later than the last
        `until` declares that the detector was off in between. Without it, the first batch of a resumed run
        starts at its first new event. If a batch fails, and the next has none of its events, its time is off.
        `set`, `time_step` and `standard_units` are as for `load`.
        """
        batch = None
        try:
            self.flush()
            batch = self._read(events, until, since, set, **options)
            batch, later = self._after_failures(batch)
            saved = self._save(batch, self.watermark, self._share(batch), lane=0)
            self._dropped = later
            return saved
        except BaseException:
            if since is not None or (batch.pieces if batch else events is not None):
                with suppress(InputError):
                    request = batch.request if batch else {"until": times.instant(until, "until")}
                    self._dropped.append(Failed.of(request, batch.pieces if batch else []))
            raise

    def submit(
        self, events: Any, until: Any, *, since: Any = None, set: Steps = (), **options: Any
    ) -> Future[Snapshot]:
        """As `append`, but returns once the batch is on its way. It is saved when the future has its result.

        Batches travel side by side and are saved in order. If one fails, no later one is saved, and every
        call on this writer raises its error: open the run again, and go on from its watermark.
        """
        if self._failure:
            raise self._failure
        try:
            batch, self._dropped = self._after_failures(self._read(events, until, since, set, **options))
            return self._start(batch)
        except BaseException as error:
            interrupted = Error(
                f"a submit was interrupted: open run {self.run} again, and go on from its watermark"
            )
            with self._lock:
                self._failure = self._failure or (error if isinstance(error, Exception) else interrupted)
            raise

    def flush(self) -> None:
        """Returns once every submitted batch is saved."""
        self._wait_until(0, 0)

    def close(self) -> None:
        """Ends the run, once every submitted batch is saved."""
        if not self._closed:
            self.flush()
            self._db.action("close_run", **self._names)
            self._closed = True

    def _start(self, batch: _Batch) -> Future[Snapshot]:
        share = self._share(batch)
        self._wait_until(_MOST_IN_FLIGHT - 1, _MOST_BYTES_IN_FLIGHT - share.size)
        ends = [self.watermark, *(earlier.until for earlier in self._in_flight)]
        after = max((end for end in ends if end is not None), default=None)
        # Small batches go to one node, which commits them together. Large ones spread over several.
        held: Counter[int] = Counter()
        for earlier in self._in_flight:
            held[earlier.lane] += earlier.size
        lane = next(lane for lane in count() if held[lane] < _BYTES_IN_LANE)

        def send() -> Snapshot:
            try:
                return self._save(batch, after, share, lane)
            except BaseException as error:
                with self._lock:
                    self._failure = self._failure or error
                    self._failed_until = min(self._failed_until, batch.request["until"])
                raise

        saved = workers.submit(send)
        self._in_flight.append(_InFlight(lane, share.size, batch.request["until"], saved))
        if after is not None and batch.request["until"] <= after:
            self.flush()  # It moves no watermark, so the cluster would not hold back the next if it failed.
        return saved

    def _wait_until(self, most: int, most_bytes: int) -> None:
        flying = self._in_flight
        while flying and (
            flying[0].saved.done() or len(flying) > most or sum(one.size for one in flying) > most_bytes
        ):
            wait([flying[0].saved])
            flying.popleft()
        if self._failure:
            raise self._failure

    def _read(
        self,
        events: Any,
        until: Any,
        since: Any,
        steps: Steps,
        time_step: Any = None,
        standard_units: bool = False,
    ) -> _Batch:
        options = ReadOptions.of(steps, standard_units=standard_units, roots=self._db.raw_roots)
        request = {"op": "append", "dataset": self._db.dataset, "future": self._future, **self._names}
        request["clock"] = self._clock_offset + time.monotonic_ns()
        request["until"] = times.instant(until, "until")
        if since is not None:
            request["since"] = times.instant(since, "since")
        events, pieces = None if events is None else read_once(events), None
        while pieces is None:
            with suppress(WidenedError):
                sources = [] if events is None else open_events(events, options)
                pieces = [_copied(piece) for source in sources for piece in source.batches()]
        give_warnings(sources, stacklevel=4)
        if not pieces:
            return _Batch(request, _NO_EVENTS, [])
        request |= {"set": options.steps} | accepting(time_step) | pointing(sources)
        return _Batch(*with_widths(request, common_schema(sources), sources), pieces)

    def _share(self, batch: _Batch) -> Share:
        return Share(self._transfer, next(self._places), sum(piece.nbytes for piece in batch.pieces))

    def _after_failures(self, batch: _Batch) -> tuple[_Batch, list[Failed]]:
        """The batch as it is to be sent, and the failures that still matter once it is saved."""
        request = batch.request
        if self.watermark is not None and request["until"] <= self.watermark:
            return batch, self._dropped
        end, later = left_out(self._dropped, request["until"], batch.pieces)
        if end is not None:
            request = request | {"left_out": end, "ignorable": [*request.get("ignorable", ()), "left_out"]}
        return replace(batch, request=request), later

    def _save(self, batch: _Batch, after: int | None, share: Share, lane: int) -> Snapshot:
        if "since" in batch.request and (batch.request["since"], after) == (self._last_until, self.watermark):
            after = self._last_until  # Where saved time is sent again, this shows that `since` means no gap.
        request = batch.request if after is None else batch.request | {"after": after}
        tries, began = count(), time.monotonic()
        furthest, moved = 0, 0.0  # The most pieces that a try has sent, and when.

        def send(command: bytes, call: Call) -> Json:
            nonlocal furthest, moved
            next(tries)
            if after is not None and after >= self._failed_until:
                raise Error(f"an earlier batch of run {self.run} failed: {self._failure}")
            fitted = (fit(piece, batch.schema, batch.request.get("set", ())) for piece in batch.pieces)
            answer: Json = {}
            for sent, message in enumerate(call.upload(command, batch.schema, fitted), 1):
                if sent > furthest:
                    furthest, moved = sent, time.monotonic()
                answer = message or answer
            return answer

        # The cluster acknowledges rows that it already has, so a silent node can be raced by a second.
        gateways = self._db.gateways
        patience = gateways.patience("append", least=1.0)

        def ask(request: Json) -> Json:
            attempt, first = partial(send, encode(request)), gateways.responsive(lane)
            return gateways.once(attempt, patience, first, lambda: max(self._last_saved, moved), share)

        try:
            answer = ask(request)
        except ConflictError as conflict:
            if next(tries) == 1:
                raise
            try:  # Another try may have been saved before this writer was fenced.
                answer = ask(batch.request | {"confirm": True})
            except (ConflictError, InputError):
                raise conflict from None
        until = batch.request["until"]
        with self._lock:
            self._last_until, self._last_saved = until, time.monotonic()
            self.watermark = until if self.watermark is None else max(self.watermark, until)
            if share.size < _BYTES_IN_LANE and self._pace.calls_for_a_move(began):
                gateways.move_on()
        return Snapshot.after(self._db, answer)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        if error_type is None:
            self.close()


def _copied(piece: pa.RecordBatch) -> pa.RecordBatch:
    """Arrow shares a NumPy array's memory, which a DAQ may fill again while some try is still sending it."""
    return pa.record_batch([pa.concat_arrays([column]) for column in piece.columns], piece.schema)
