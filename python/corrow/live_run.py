"""Writing the run that is being recorded."""

import os
from collections import deque
from typing import TYPE_CHECKING, Any, Self

import pyarrow as pa

from corrow import times
from corrow.snapshot import Snapshot
from corrow.sources import ReadOptions, Steps, common_schema, fit, open_events
from corrow.wire import Call, Json, encode

if TYPE_CHECKING:
    from corrow.database import Database

_NO_EVENTS = pa.schema({"time": pa.int64(), "run": pa.uint32(), "event": pa.uint64()})


class LiveRun:
    """The writer of the live run. A clean exit from `with` ends the run; an exception leaves it live."""

    def __init__(self, db: "Database", run: int) -> None:
        self.run = run
        self._db = db
        self._names = {"run": run, "writer": os.urandom(16).hex()}
        self._closed = False
        # Everything before it is saved. None until the first batch is.
        self.watermark: int | None = db.action("open_run", **self._names)["watermark"]

    def append(self, events: Any, until: Any, *, since: Any = None, set: Steps = ()) -> Snapshot:
        """Saves a batch, which may be empty or None, and returns a snapshot that holds it.

        `until` is later than every time in it, and nothing earlier may follow. A `since` later than the last
        `until` declares that the detector was off in between.
        """
        options = ReadOptions.of(set)
        until = times.instant(until, "until")
        request = {"op": "append", "dataset": self._db.dataset, **self._names, "until": until}
        if self.watermark is not None:
            request["after"] = self.watermark
        if since is not None:
            request["since"] = times.instant(since, "since")
        sources = [] if events is None else open_events(events, options)
        batches = [batch for source in sources for batch in source.batches()]
        if batches:
            request["set"] = options.steps
        schema = common_schema(sources) if batches else _NO_EVENTS
        command = encode(request)

        def send(call: Call) -> Json:
            fitted = (fit(batch, schema) for batch in batches)
            return deque(call.upload(command, schema, fitted), maxlen=1)[0] or {}

        # The cluster acknowledges rows that it already has, so a silent node can be raced by a second.
        gateways = self._db.gateways
        answer = gateways.once(send, gateways.patience("append", least=1.0), gateways.responsive())
        self.watermark = until if self.watermark is None else max(self.watermark, until)
        return Snapshot.after(self._db, answer)

    def close(self) -> None:
        """Ends the run."""
        if not self._closed:
            self._db.action("close_run", **self._names)
            self._closed = True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        if error_type is None:
            self.close()
