"""Following a search as the live run grows."""

import time
import warnings
from collections.abc import Iterator

from corrow import times
from corrow.connection import Connection
from corrow.errors import RetryableError
from corrow.snapshot import Result, Snapshot
from corrow.wire import Json

_POLL_SECONDS = 0.5


class Watch(Iterator[Result]):
    """Each result covers the prompts from the last one's `final_until` to its own.

    Snapshots never change, so a search that fails is simply asked again, and no pair comes twice.
    """

    def __init__(self, db: Connection, search: Json, since: object) -> None:
        self._db, self._search = db, search
        self._seen: Json = {}  # The last snapshot's description.
        self._runs: set[int] = set()  # That it has.
        self.since = 0  # Pairs with an earlier prompt have come. `db.watch(since=...)` resumes there.
        self._next_look = 0.0
        latest = self._latest()
        self._reach = latest.watermark - latest.final_until(**search)
        self.since = latest.watermark - self._reach if since is None else times.instant(since, "since")

    def __next__(self) -> Result:
        while True:
            time.sleep(max(self._next_look - time.monotonic(), 0))
            self._next_look = time.monotonic() + _POLL_SECONDS
            try:
                snapshot = self._latest()
                if (until := snapshot.watermark - self._reach) > self.since:
                    result = snapshot.search_between(self.since, until, self._search)
                    self.since = until
                    return result
            except RetryableError as error:
                warnings.warn(f"the watch goes on, but is late: {error}", stacklevel=2)

    def _latest(self) -> Snapshot:
        after = {"after": self._seen["id"], "ignorable": ["after"]} if self._seen else {}
        latest = self._db.read("snapshot", snapshot="latest", brief=True, **after)
        if not self._seen or latest.get("revision") != self._seen.get("revision"):
            runs = self._db.read("runs", snapshot=latest["id"], brief=True)["runs"]
            ends = [run["end"] for run in runs if run["run"] in self._runs and run["end"] is not None]
            if ends and (end := max(ends)) < min(self.since, self._seen["watermark"]):
                warnings.warn(
                    f"time was taken back to {times.iso(end)}, as by a trim. The pairs from there on are "
                    "void, and the watch goes on from there",
                    stacklevel=3,
                )
                self.since = end
            self._runs = {run["run"] for run in runs}
        self._seen = latest
        return Snapshot(self._db, latest)
