"""Following a search as the live run grows."""

import time
import warnings
from collections import Counter
from collections.abc import Iterator
from typing import Any, NamedTuple

import pyarrow as pa

from corrow import friends, times
from corrow.connection import Connection
from corrow.errors import ConflictError, InputError, RetryableError
from corrow.snapshot import Result, Snapshot
from corrow.wire import Json

_POLL_SECONDS = 0.5


class _Given(NamedTuple):
    """What a watch has given is what this snapshot and these friends hold, from the prompts at `first` on."""

    dataset: str
    snapshot: str
    revision: int
    friends: list[str] | None
    first: int


class _Mark(int):
    """A time up to which a watch has come. Unlike a bare one, it tells whether a trim came later."""

    given: _Given


def _mark(until: int, given: _Given) -> _Mark:
    mark = _Mark(until)
    mark.given = given._replace(first=min(given.first, until))
    return mark


class Watch(Iterator[Result]):
    """Each result brings what has come so far up to the search's final pairs in a later snapshot.

    Snapshots never change, so a search that fails is simply asked again, and no pair comes twice.
    """

    def __init__(self, db: Connection, search: Json, since: object) -> None:
        self._db, self._search = db, search
        self._latest = _Latest(db)
        self._next_look = 0.0
        pinned = friends.pinned(db, search)
        self._reach = self._latest.end - self._latest.snapshot.final_until(**pinned)
        # Pairs with an earlier prompt have come. `db.watch(since=...)` resumes there.
        self.since = self._first_mark(since, pinned)

    def __next__(self) -> Result:
        while True:
            time.sleep(max(self._next_look - time.monotonic(), 0))
            self._next_look = time.monotonic() + _POLL_SECONDS
            try:
                if (result := self._look()) is not None:
                    return result
            except RetryableError as error:
                warnings.warn(f"the watch goes on, but is late: {error}", stacklevel=2)

    def _first_mark(self, since: object, search: Json) -> _Mark:
        if isinstance(since, _Mark) and since.given.dataset == self._db.dataset:
            return since
        latest = self._latest
        start = latest.end - self._reach if since is None else times.instant(since, "since")
        given = latest.given(search, start)
        watermark = start + self._reach  # At the last look, if `since` is from one.
        for back in latest.taken_back if since is not None else ():
            if not back["start"] < watermark <= back["end"]:
                continue
            if watermark > latest.end or watermark == back["end"]:
                return _mark(start, given._replace(snapshot=back["before"], revision=back["revision"] - 1))
            warnings.warn(
                f"`since` lies in time that was taken back to {times.iso(back['start'])}, as by a trim, and "
                "recorded again. If it is older than that, the later pairs are void: watch from there",
                stacklevel=4,
            )
        return _mark(start, given)

    def _look(self) -> Result | None:
        latest = self._latest
        latest.update()
        search = friends.pinned(self._db, self._search)
        start = min(self._go_back(), self._start_of_new_values(search.get("friends") or []))
        until = latest.end - self._reach
        if until < self.since or until <= start:
            return None
        result = latest.snapshot.search_between(start, until, search)
        if start < self.since:
            result = self._without_given(result, start)
        given = latest.given(search, self.since.given.first)
        self.since = result.final_until = _mark(until, given)
        return result

    def _go_back(self) -> int:
        """To any time that was taken back. Returns the first prompt whose pairs that may change."""
        given = self.since.given
        starts: list[int] = [
            back["start"] for back in self._latest.taken_back if back["revision"] > given.revision
        ]
        if starts and min(starts) < self.since:
            _warn_void("time was taken back to {}, as by a trim", min(starts))
            self.since = _mark(min(starts), given)
        return min([int(self.since), *(start - self._reach for start in starts)])

    def _start_of_new_values(self, names: list[str]) -> int:
        """The first prompt whose pairs the friends' later additions may change."""
        given = self.since.given
        starts = {run["run"]: run["start"] for run in self._latest.runs if run["end"] > given.first}
        changed: set[int] = set()
        for old, new in zip(given.friends or (), names, strict=False):
            if old == new:
                continue
            try:
                changed |= {int(run) for run, _ in self._versions(old).items() ^ self._versions(new).items()}
            except (InputError, ConflictError):  # It has expired.
                return given.first
        earliest = min(
            (starts[run] - self._reach for run in changed & starts.keys()), default=int(self.since)
        )
        return int(max(earliest, given.first))

    def _versions(self, friend: str) -> Json:
        dataset, _, snapshot = friend.partition("@")
        return dict(self._db.read("snapshot", dataset=dataset, snapshot=snapshot)["runs"])

    def _without_given(self, result: Result, start: int) -> Result:
        """If a pair that has come no longer holds, all from there on are void, and come again."""
        given = self.since.given
        earlier = Snapshot(self._db, {"id": given.snapshot, "watermark": 0})
        try:
            old = earlier.search_between(
                start, int(self.since), self._search | {"friends": given.friends}
            ).table
        except (InputError, ConflictError):
            _warn_void("what came from {} on may have changed, and its snapshot can't be searched", start)
            return result
        names = [name for name in old.column_names if name in result.table.column_names]
        before, now = Counter(_rows(old, names, start)), _rows(result.table, names, start)
        if void := before - Counter(now):
            first_void = min(row[0] for row in void)
            _warn_void("time taken back, or a friend's new values, changed a pair at {}", first_void)
            before = Counter({row: count for row, count in before.items() if row[0] < first_void})
        is_new = []
        for row in now:
            is_new.append(before[row] <= 0)
            before[row] -= 1
        return result if all(is_new) else result.filter(pa.array(is_new))


class _Latest:
    """The latest snapshot, its runs that have recorded any time, and when they `end`."""

    snapshot: Snapshot
    revision: int
    runs: list[Json]
    taken_back: list[Json]
    end: int
    _awaits_batch: bool

    def __init__(self, db: Connection) -> None:
        self._db = db
        self._read_runs(db.read("snapshot", snapshot="latest", brief=True))

    def update(self) -> None:
        latest = self._db.read("snapshot", snapshot="latest", brief=True, after=self.snapshot.id)
        if latest["revision"] != self.revision or (self._awaits_batch and latest["id"] != self.snapshot.id):
            self._read_runs(latest)
        elif latest["id"] != self.snapshot.id:
            self.snapshot, self.end = Snapshot(self._db, latest), latest["watermark"]

    def given(self, search: Json, first: int) -> _Given:
        return _Given(self._db.dataset, self.snapshot.id, self.revision, search.get("friends"), first)

    def _read_runs(self, latest: Json) -> None:
        answer = self._db.read("runs", snapshot=latest["id"], brief=True, taken_back=True)
        self.snapshot = Snapshot(self._db, latest)
        self.revision = latest["revision"]
        self.runs = [run for run in answer["runs"] if run["end"] is not None]
        self.taken_back = answer["taken_back"]
        self.end = max((run["end"] for run in self.runs), default=0)
        self._awaits_batch = len(self.runs) < len(answer["runs"])


def _rows(table: pa.Table, names: list[str], start: int) -> list[tuple[Any, ...]]:
    """Each begins with its prompt's time, or with `start` if the search's `columns` leave that out."""
    prompts = table["prompt_time"].to_pylist() if "prompt_time" in names else [start] * len(table)
    columns = ([value if value == value else "NaN" for value in table[name].to_pylist()] for name in names)
    return list(zip(prompts, *columns, strict=True))


def _warn_void(cause: str, start: int) -> None:
    warnings.warn(
        f"{cause.format(times.iso(start))}. The pairs from there on are void, "
        "and the watch goes on from there",
        stacklevel=5,
    )
