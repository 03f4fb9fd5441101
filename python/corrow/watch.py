"""Following a search as the live run grows."""

import time
import warnings
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress

import pyarrow as pa

from corrow import friends, times
from corrow.changes import changed_runs, revision_of
from corrow.connection import Connection
from corrow.errors import ConflictError, InputError, RetryableError
from corrow.given_rows import GivenRows, Row, digests
from corrow.marks import Given, Mark
from corrow.query import Query
from corrow.snapshot import Result, Snapshot
from corrow.wire import Json

_POLL_SECONDS = 0.5


class Watch(Iterator[Result]):
    """Each result brings what has come so far up to the search's final pairs in a later snapshot.

    Snapshots never change, so a search that fails is simply asked again, and no pair comes twice.
    """

    def __init__(self, db: Connection, search: Json, since: object) -> None:
        self._db, self._search = db, search
        self._latest = _Latest(db)
        self._next_look = 0.0
        pinned = friends.pinned(db, search)
        report = self._latest.snapshot.empty_report(pinned)
        self._reach: int = self._latest.end - report["final_until"]
        self._looks_back: int = report["looks_back"]
        # Pairs with an earlier prompt have come. `db.watch(since=...)` resumes there.
        self.since = self._first_mark(since, pinned)
        self._given_rows = GivenRows(self.since)

    def __next__(self) -> Result:
        while True:
            time.sleep(max(self._next_look - time.monotonic(), 0))
            self._next_look = time.monotonic() + _POLL_SECONDS
            try:
                if (result := self._look()) is not None:
                    return result
            except RetryableError as error:
                warnings.warn(f"the watch goes on, but is late: {error}", stacklevel=2)

    def _first_mark(self, since: object, search: Json) -> Mark:
        if isinstance(since, str) and "@" in since:
            since = Mark.from_text(since)
        if isinstance(since, Mark) and since.given.dataset == self._db.dataset:
            known = {name.partition("@")[0]: name for name in since.given.friends}
            names = [known.get(name.partition("@")[0], name) for name in search.get("friends") or ()]
            return Mark.at(since, since.given._replace(friends=names))
        latest = self._latest
        start = latest.end - self._reach if since is None else times.instant(since, "since")
        given = latest.given(search, start)
        watermark = start + self._reach  # At the last look, if `since` is from one.
        for back in latest.taken_back if since is not None else ():
            if not back["start"] < watermark <= back["end"]:
                continue
            if watermark > latest.end or watermark == back["end"]:
                return Mark.at(start, given._replace(snapshot=back["before"]))
            warnings.warn(
                f"`since` lies in time that was taken back to {times.iso(back['start'])}, as by a trim, and "
                "recorded again. If it is older than that, the later pairs are void: watch from there",
                stacklevel=4,
            )
        return Mark.at(start, given)

    def _look(self) -> Result | None:
        latest = self._latest
        latest.update()
        trims = self._go_back()
        search = friends.pinned(self._db, self._search)
        values = list(self._new_values(search.get("friends") or ()))
        since, given, until = int(self.since), self.since.given, latest.end - self._reach
        if until < since and not (values and self._is_as_given(until, search)):
            return None
        if until > since:  # Such a look may have come between a trim and what was recorded next.
            trims += [back["start"] for back in latest.taken_back if 0 <= back["start"] - since < self._reach]
        changed = changed_runs(self._db, given.dataset, revision_of(given.snapshot), latest.snapshot.id)
        change = min([since + self._reach, *trims, *values, *self._moved(changed)])
        behind = [run["end"] for run in changed if run["end"] <= min(change, since)]
        start = min(since, max([given.first, change - self._reach, *behind]))
        mark, result = Mark.at(max(until, since), latest.given(search, given.first)), None
        if start < mark:
            result = self._news(start, int(mark), search)
            result.final_until = mark
        self.since = mark
        return result

    def _news(self, start: int, end: int, search: Json) -> Result:
        if start == self.since:
            whole = result = self._latest.snapshot.search_between(start, end, search)
        else:
            start, whole = self._search_again(start, end, search | {"max_rows": None})
            result = self._without_given(whole, start)
            if search.get("max_rows") is not None and len(result) > search["max_rows"]:
                raise InputError(f"a look finds more than max_rows = {search['max_rows']:,} new rows")
        if search.get("friends") and "prompt_time" in whole.table.column_names:
            self._given_rows.replace_from(start, whole.table)
        else:
            self._given_rows = GivenRows(end)
        return result

    def _search_again(self, start: int, end: int, search: Json) -> tuple[int, Result]:
        """From `start`, or else from beyond the runs behind the watch that a friend no longer fits."""
        latest = self._latest.snapshot
        try:
            return start, latest.search_between(start, end, search)
        except InputError:
            changed = changed_runs(self._db, self._db.dataset, 0, latest.id)
            runs = (self._latest.runs.get(run["run"]) for run in changed if run["renumbered"])
            ends = [run["end"] + self._looks_back for run in runs if run]
            if not (later := [each for each in ends if start < each <= self.since]):
                raise
        skipped = [
            each
            for each in self._new_values(search.get("friends") or ())
            if each < min(later) - self._looks_back
        ]
        if skipped:
            warnings.warn(
                f"a friend no longer fits a run before {times.iso(min(later))}, so the pairs of its new "
                f"values from {times.iso(min(skipped))} to there don't come: search those runs alone",
                stacklevel=5,
            )
        return self._search_again(min(later), end, search)

    def _is_as_given(self, start: int, search: Json) -> bool:
        """Of the pairs from `start` to `since`, which a trim has made less than final."""
        now = self._latest.snapshot.search_between(start, int(self.since), search | {"max_rows": None})
        before, rows = self._before_and_now(now.table, start)
        return before == rows

    def _go_back(self) -> list[int]:
        """To any time that was taken back. Returns where those times start."""
        given = self.since.given
        seen = revision_of(given.snapshot)
        starts = [back["start"] for back in self._latest.taken_back if back["revision"] > seen]
        if starts and min(starts) < self.since:
            _warn_void("time was taken back to {}, as by a trim", min(starts))
        if starts:
            first = min(given.first, min(starts) - self._reach)
            self.since = Mark.at(min(self.since, *starts), given._replace(first=first))
        return starts

    def _moved(self, changed: list[Json]) -> Iterator[int]:
        """The start of each run that the watch has yet to leave, if the times that it saw have changed."""
        given, latest = self.since.given, self._latest.snapshot.id
        for run in changed:
            spans = [
                [run["start"], end]
                for end in {int(self.since), self.since + self._reach}
                if run["start"] < end <= run["end"]
            ]
            with suppress(InputError, ConflictError):  # The earlier snapshot has expired.
                if all(
                    self._checksum(given.snapshot, span) == self._checksum(latest, span) for span in spans
                ):
                    continue
            yield run["start"]

    def _checksum(self, snapshot_id: str, span: list[int]) -> Json:
        """Of the times of the events in that span."""
        scope = {"times": [span]}
        axes = [{"of": "prompt.run", "edges": [0, 2**32]}]
        query = Query(self._db, snapshot_id, scope, "histogram", axes=axes, weight="prompt.time % 1000003 ns")
        return dict(query.finish(hints=False)["histogram"])

    def _new_values(self, names: Sequence[str]) -> Iterator[int]:
        """The start of each run in reach of the watched prompts in which a friend has changed."""
        given = self.since.given
        for old, new in zip(given.friends, names, strict=True):
            dataset, _, snapshot_id = new.partition("@")
            for run in changed_runs(self._db, dataset, revision_of(old.partition("@")[2]), snapshot_id):
                own = self._latest.runs.get(run["run"])
                if own and own["end"] > given.first - self._looks_back:
                    yield own["start"]

    def _before_and_now(self, table: pa.Table, start: int) -> tuple[list[Row] | None, list[Row]]:
        """The rows that have come from `start` on, if known, and the table's in the same form."""
        given = self.since.given
        earlier = Snapshot(self._db, {"id": given.snapshot, "watermark": 0})
        search = self._search | {"friends": given.friends or None, "max_rows": None}
        try:
            old = earlier.search_between(start, int(self.since), search).table
        except (InputError, ConflictError):
            kept = self._given_rows.between(start, self.since)
            return kept, [] if kept is None else digests(table)
        names = [name for name in old.column_names if name in table.column_names]
        return _rows(old, names, start), _rows(table, names, start)

    def _without_given(self, result: Result, start: int) -> Result:
        """If a pair that has come no longer holds, all from there on are void, and come again."""
        given, now = self._before_and_now(result.table, start)
        if given is None:
            _warn_void("what came from {} on may have changed, and its snapshot can't be searched", start)
            return result
        before = Counter(given)
        if void := before - Counter(now):
            first_void = min(row[0] for row in void)
            _warn_void("moved or trimmed times, or a friend's new values, changed a pair at {}", first_void)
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
    runs: dict[int, Json]
    taken_back: list[Json]
    end: int
    _newest: Json | None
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
            if self._newest:
                self._newest["end"] = self.end

    def given(self, search: Json, first: int) -> Given:
        return Given(self._db.dataset, self.snapshot.id, search.get("friends") or (), first)

    def _read_runs(self, latest: Json) -> None:
        answer = self._db.read("runs", snapshot=latest["id"], brief=True, taken_back=True)
        self.snapshot = Snapshot(self._db, latest)
        self.revision = latest["revision"]
        self.runs = {run["run"]: run for run in answer["runs"] if run["end"] is not None}
        self.taken_back = answer["taken_back"]
        self._newest = max(self.runs.values(), key=lambda run: run["end"], default=None)
        self.end = self._newest["end"] if self._newest else 0
        self._awaits_batch = len(self.runs) < len(answer["runs"])


def _rows(table: pa.Table, names: list[str], start: int) -> list[Row]:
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
