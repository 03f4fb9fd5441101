"""Following a search as the live run grows."""

import time
import warnings
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

import pyarrow as pa

from corrow import friends, quality, times
from corrow.changes import changed_runs, revision_of
from corrow.connection import Connection
from corrow.copies import copied
from corrow.errors import ConflictError, InputError, RetryableError
from corrow.given_rows import GivenRows, Row
from corrow.marks import Checksum, Given, Mark
from corrow.query import Query
from corrow.snapshot import Result, Snapshot
from corrow.spans import Span, intersection, united, without
from corrow.wire import Json

_POLL_SECONDS = 0.5


class _Search(NamedTuple):
    """What is watched. It holds the content of all files and published names, as they were at the start."""

    keys: Json  # Its friends are named as they were given, so that they may grow.
    reach: int  # How long after its prompt an event can matter.
    looks_back: int  # How long before.

    @staticmethod
    def of(snapshot: Snapshot, given: Json) -> "_Search":
        keys = snapshot.origin_of(given, "rows").to_repeat()
        keys |= {key: copied(given[key]) for key in ("friends", "max_rows", "skims") if key in given}
        if "quality" in keys:
            keys["quality"] = quality.Prepared(keys["quality"])
        report = snapshot.empty_report(keys)
        return _Search(keys, report["runs_end"] - report["final_until"], report["looks_back"])


class _Position(NamedTuple):
    """All that a watch knows of how far it has come. No part of it is ever changed."""

    since: Mark
    given_rows: GivenRows
    latest: "_Latest"


class _Look(NamedTuple):
    search: Json  # With its friends' snapshots.
    end: int
    settled: int  # The events of earlier prompts may have changed, and that is not to show.
    has_trim: bool


class _Found(NamedTuple):
    spans: list[Span]
    result: Result | None  # None if there is no span.
    timed: pa.Table  # Its rows, with `prompt_time` if they are to be compared.


class Watch(Iterator[Result]):
    """Each result brings what has come so far up to the search's final pairs in a later snapshot.

    The position moves only after the last request of a look. So a look that fails or is interrupted leaves
    no trace, and is simply made again.
    """

    def __init__(self, db: Connection, search: Json, since: object) -> None:
        latest = _Latest.of(db.read("snapshot", snapshot="latest", brief=True), db)
        self._db, self._search = db, _Search.of(latest.snapshot, search)
        self._next_look = 0.0
        pinned = friends.pinned(db, self._search.keys)
        mark = _first_mark(db, latest, self._search.reach, since, pinned)
        step = _Step(db, self._search, _Position(mark, GivenRows(mark), latest))
        step.recall_rows(pinned)
        self._position = step.position

    @property
    def since(self) -> Mark:
        """Pairs with an earlier prompt have come. `db.watch(since=...)` resumes there."""
        return self._position.since

    def __next__(self) -> Result:
        while True:
            time.sleep(max(self._next_look - time.monotonic(), 0))
            self._next_look = time.monotonic() + _POLL_SECONDS
            try:
                if (result := self._look()) is not None:
                    return result
            except RetryableError as error:
                warnings.warn(f"the watch goes on, but is late: {error}", stacklevel=2)
            except InputError as error:
                if not ("quality" in self._search.keys and self._search.keys["quality"].forgives(error)):
                    raise

    def _look(self) -> Result | None:
        step = _Step(self._db, self._search, self._position)
        result = step.look()
        for text in step.warnings:  # `warn` would leave out one that it has given before.
            warnings.warn_explicit(text, UserWarning, __file__, 0, __name__)
        self._position = step.position
        return result


def _first_mark(db: Connection, latest: "_Latest", reach: int, since: object, search: Json) -> Mark:
    if isinstance(since, str) and "@" in since:
        since = Mark.from_text(since)
    if isinstance(since, Mark) and since.given.dataset == db.dataset:
        known = {name.partition("@")[0]: name for name in since.given.friends}
        names = [known.get(name.partition("@")[0], name) for name in search.get("friends") or ()]
        return Mark.at(since, since.given._replace(friends=names))
    start = latest.end - reach if since is None else times.instant(since, "since")
    if since is not None and search.get("friends") and not times.is_date(since):
        raise InputError(
            "since: a number does not tell which of a friend's values have come. To resume, give a "
            "result's `final_until`, or its `to_text()`. To start anew, with only the prompts from there "
            f"on, give since={times.iso(start)!r}"
        )
    given = latest.given(search, start)
    watermark = start + reach  # At the last look, if `since` is from one.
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


class _Step:
    """Works out the `position` that follows another, and the `warnings` that go with it. It serves once."""

    def __init__(self, db: Connection, search: _Search, start: _Position) -> None:
        self._db = db
        self._search, self._reach, self._looks_back = search
        self.since, self._given_rows, self._latest = start
        self.warnings: list[str] = []

    @property
    def position(self) -> _Position:
        return _Position(self.since, self._given_rows, self._latest)

    def recall_rows(self, search: Json) -> None:
        """The last that an earlier watch gave: from its snapshots, or else by their checksum."""
        given, end = self.since.given, int(self.since)
        if not given.rows or given.rows.start >= end:
            return
        span = given.rows.start, end
        if (old := self._earlier(given.snapshot, given.friends, span)) is not None:
            self._given_rows = self._given_rows.replaced(*span, old)
        elif (now := self._earlier(self._latest.snapshot.id, search.get("friends"), span)) is not None:
            self._given_rows = self._given_rows.recognised(given.rows, end, now)

    def look(self) -> Result | None:
        latest = self._latest = self._latest.updated()
        trims = self._go_back()
        search = friends.pinned(self._db, self._search)
        values = list(self._new_values(search.get("friends") or ()))
        since, given, until = int(self.since), self.since.given, latest.end - self._reach
        if until < since and not (values and self._is_as_given(until, search)):
            return None
        if until > since:  # Such a look may have come between a trim and what was recorded next.
            trims += [back["start"] for back in latest.taken_back if 0 <= back["start"] - since < self._reach]
        changed = changed_runs(self._db, given.dataset, revision_of(given.snapshot), latest.snapshot.id)
        change = min([since + self._reach, *trims, *self._moved(changed)])
        behind = [run["end"] for run in changed if run["end"] <= min(change, since)]
        settled = min(since, max([change - self._reach, *behind]))  # Before it, only friends' changes show.
        may_fit = values or latest.revision > revision_of(given.snapshot)
        again = united([*values, (settled, since), *(given.owed if may_fit else ())], touching=True)
        again = intersection(again, [(given.first, since)] if given.first < since else [])
        end = max(until, since)
        result, owed = None, list(given.owed)
        if again or since < end:
            look = _Look(search, end, settled, bool(trims))
            result, owed = self._news(look, again)
        now = latest.given(search, given.first)._replace(owed=owed, times=self._times_seen(end, changed))
        if search.get("friends"):
            # The next values mostly go on from the last.
            start = max(values)[0] if values else given.rows.start if given.rows else since
            now = now._replace(rows=self._given_rows.checksum(min(start, end), end))
        else:
            self._given_rows = GivenRows(end)
        self.since = Mark.at(end, now)
        if result is not None:
            result.final_until = self.since
        return result

    def _news(self, look: _Look, again: list[Span]) -> tuple[Result | None, list[Span]]:
        """Beyond `since`, and in the spans that are searched `again`. Also returns those that are owed."""
        since = int(self.since)
        found = self._find(look, again)
        is_new, void = self._compare(look, found)
        if void is not None and without([(void, since)], again):
            found = self._find(look, again := united([*again, (void, since)], touching=True))
        owed = without(united([*self.since.given.owed, *again], touching=True), found.spans)
        if late := without(owed, list(self.since.given.owed)):
            self.warnings.append(
                f"the watch goes on, but is late: a friend does not fit a run, so new pairs from "
                f"{times.iso(late[0][0])} to {times.iso(late[-1][1])} come once it does"
            )
        if found.result is None:
            return None, owed
        is_new += [True] * (len(found.result) - len(is_new))
        result = found.result if all(is_new) else found.result.filter(pa.array(is_new))
        if (most := look.search.get("max_rows")) is not None and len(result) > most:
            raise InputError(f"a look finds more than max_rows = {most:,} new rows")
        self._given_rows = self._given_rows.replaced(since if void is None else void, 2**63, pa.table({}))
        for span in found.spans if look.search.get("friends") else ():
            self._given_rows = self._given_rows.replaced(*span, _within(found.timed, span))
        return result, owed

    def _find(self, look: _Look, again: list[Span]) -> _Found:
        """Of `again`, it leaves out the prompts in reach of any run that a friend does not fit."""
        latest, ahead = self._latest.snapshot, [(int(self.since), look.end)] * (self.since < look.end)
        search = look.search | {"max_rows": None} if again else look.search
        try:
            result = latest.search_within(spans := united(again + ahead, touching=True), search)
        except InputError:
            if not again:
                raise
            if not (spans := united(without(again, self._unfit(again, search)) + ahead, touching=True)):
                return _Found([], None, pa.table({}))
            result = latest.search_within(spans, search)
        if "prompt_time" in result.table.column_names or not (again or search.get("friends")):
            return _Found(spans, result, result.table)
        return _Found(spans, result, latest.search_within(spans, _with_times(search)).table)

    def _unfit(self, spans: list[Span], search: Json) -> list[Span]:
        """The prompts in reach of each run near these that a friend does not fit."""
        latest, unfit = self._latest, []
        for number, run in latest.runs.items():
            if intersection([self._in_reach(run)], spans):
                try:
                    scope = {"runs": [number], "friends": search.get("friends")}
                    Query(self._db, latest.snapshot.id, scope, "explain").finish(hints=False)
                except InputError:
                    unfit.append(self._in_reach(run))
        return united(unfit, touching=True)

    def _in_reach(self, run: Json) -> Span:
        return run["start"] - self._reach, run["end"] + self._looks_back

    def _is_as_given(self, start: int, search: Json) -> bool:
        """Of the pairs from `start` to `since`, which a trim has made less than final."""
        span = start, int(self.since)
        now = self._latest.snapshot.search_within([span], _with_times(search))
        before, rows = self._before_and_now(now.table, span, [self.since.given.snapshot])
        return before == rows

    def _go_back(self) -> list[int]:
        """To any time that was taken back. Returns where those times start."""
        given = self.since.given
        seen = revision_of(given.snapshot)
        starts = [back["start"] for back in self._latest.taken_back if back["revision"] > seen]
        if starts and min(starts) < self.since:
            self._warn_void("time was taken back to {}, as by a trim", min(starts))
        if starts:
            first = min(given.first, min(starts) - self._reach)
            self.since = Mark.at(min(self.since, *starts), given._replace(first=first))
        return starts

    def _moved(self, changed: list[Json]) -> Iterator[int]:
        """The start of each run that the watch has yet to leave, if the times that it saw have changed."""
        given, latest, seen = self.since.given, self._latest.snapshot.id, self.since + self._reach
        for run in changed:
            spans = [
                (run["start"], end) for end in {int(self.since), seen} if run["start"] < end <= run["end"]
            ]
            before = {span: self._sum_of_times(given.snapshot, span) for span in spans}
            if None in before.values() and given.times:
                before = {(given.times.start, seen): given.times.total}
            if any(old is None or old != self._sum_of_times(latest, span) for span, old in before.items()):
                yield run["start"]

    def _times_seen(self, until: int, changed: list[Json]) -> Checksum | None:
        """Of the watched events of the runs that a watch which has come so far has yet to leave."""
        given, end = self.since.given, until + self._reach
        starts = (run["start"] for run in self._latest.runs.values() if run["end"] >= until)
        start = max(min(starts, default=until), given.first)
        rest, total = (start, end), 0
        if given.times and given.times.start == start and not changed:
            rest, total = (self.since + self._reach, end), given.times.total
        more = self._sum_of_times(self._latest.snapshot.id, rest)
        return None if more is None else Checksum(start, total + more)

    def _sum_of_times(self, snapshot_id: str, span: Span) -> int | None:
        """Tells whether the events in that span have moved. None if the snapshot can't be searched."""
        if span[0] >= span[1]:
            return 0
        axes, weight = [{"of": "prompt.run", "edges": [0, 2**32]}], "prompt.time % 1000003 ns + 1 ns"
        scope = {"times": times.as_scope([span])}
        query = Query(self._db, snapshot_id, scope, "histogram", axes=axes, weight=weight)
        with suppress(InputError, ConflictError):
            return int(sum(query.finish(hints=False)["histogram"]["sums"]))
        return None

    def _new_values(self, names: Sequence[str]) -> Iterator[Span]:
        """The watched prompts in reach of each run in which a friend has changed."""
        return (self._in_reach(self._latest.runs[run["run"]]) for run in self._friends_changes(names))

    def _friends_changes(self, names: Sequence[str]) -> Iterator[Json]:
        given = self.since.given
        for old, new in zip(given.friends, names, strict=True):
            dataset, _, snapshot_id = new.partition("@")
            for run in changed_runs(self._db, dataset, revision_of(old.partition("@")[2]), snapshot_id):
                own = self._latest.runs.get(run["run"])
                if own and own["end"] > given.first - self._looks_back:
                    yield run

    def _keeps_values(self, span: Span, names: Sequence[str]) -> bool:
        """Whether the friends have only got values for events beyond the reach of these prompts."""
        seen = times.as_scope([(span[0] - self._looks_back, span[1] + self._reach)])
        for run in self._friends_changes(names):
            if not intersection([self._in_reach(self._latest.runs[run["run"]])], [span]):
                continue
            if not run.get("added_to"):
                return False
            cut = "{} <= event <= {}".format(*run["added_to"])
            scope = {"runs": [run["run"]], "times": seen, "prompt": cut}
            if Query(self._db, self._latest.snapshot.id, scope, "count").finish(hints=False)["count"]:
                return False
        return True

    def _earlier(self, snapshot_id: str, names: Sequence[str] | None, span: Span) -> pa.Table | None:
        """The search's rows in these snapshots, unless they can't be searched."""
        snapshot = Snapshot(self._db, {"id": snapshot_id, "watermark": 0})
        with suppress(InputError, ConflictError):
            return snapshot.search_within(
                [span], _with_times(self._search | {"friends": names or None})
            ).table
        return None

    def _before_and_now(
        self, table: pa.Table, span: Span, snapshot_ids: list[str]
    ) -> tuple[list[Row] | None, list[Row]]:
        """The rows that have come in that span, if known, and the table's in the same form."""
        for snapshot_id in snapshot_ids:
            if (old := self._earlier(snapshot_id, self.since.given.friends, span)) is not None:
                names = [name for name in old.column_names if name in table.column_names]
                return _rows(old, names), _rows(table, names)
        return self._given_rows.between(*span), self._given_rows.digests_like_own(table)

    def _compare(self, look: _Look, found: _Found) -> tuple[list[bool], int | None]:
        """Whether each of the first rows is new, and the time of any that has come and no longer holds.

        All from there on are void, and come again.
        """
        given, latest = self.since.given, self._latest.snapshot.id
        again, owed = intersection(found.spans, [(given.first, int(self.since))]), list(given.owed)
        rest = without(again, owed)
        names = look.search.get("friends") or ()
        pieces = [
            *((span, []) for span in intersection(again, owed)),
            *((span, [latest, given.snapshot]) for span in intersection(rest, [(given.first, look.settled)])),
            *((span, [given.snapshot]) for span in intersection(rest, [(look.settled, look.end)])),
        ]
        is_new: list[bool] = []
        for span, snapshot_ids in sorted(piece for piece in pieces if piece[0][0] < piece[0][1]):
            came, now = self._before_and_now(_within(found.timed, span), span, snapshot_ids)
            if came is None and snapshot_ids and span[1] <= look.settled and self._keeps_values(span, names):
                came = now
            if came is None:
                if not look.has_trim:
                    self._refuse_if_expired(again[0][0])
                self._warn_void("the events from {} on may be others than those that came", span[0])
                return is_new, span[0]
            before = Counter(came)
            void = min((row[0] for row in before - Counter(now)), default=None)
            for row in now:
                if void is None or row[0] < void:
                    is_new.append(before[row] <= 0)
                    before[row] -= 1
            if void is not None:
                self._warn_void(
                    "moved or trimmed times, or a friend's new values, changed a pair at {}", void
                )
                return is_new, void
        return is_new, None

    def _warn_void(self, cause: str, start: int) -> None:
        self.warnings.append(
            f"{cause.format(times.iso(start))}. The pairs from there on are void, "
            "and the watch goes on from there"
        )

    def _refuse_if_expired(self, start: int) -> None:
        given = self.since.given
        try:
            scope = {"times": [], "friends": given.friends or None}
            Query(self._db, given.snapshot, scope, "count").finish(hints=False)
        except (InputError, ConflictError) as error:
            mark = Mark.at(start, given._replace(rows=None, times=None))
            raise ConflictError(
                f"the pairs from {times.iso(start)} on may have changed, and the watch can't tell which have "
                "come, since a snapshot that it saw has expired. Drop all that you have from there on, and "
                f"watch with since={mark.to_text()!r} (--since)"
            ) from error


class _Latest(NamedTuple):
    """The latest snapshot, its runs that have recorded any time, and when they `end`."""

    snapshot: Snapshot
    revision: int
    runs: dict[int, Json]
    taken_back: list[Json]
    end: int
    awaits_batch: bool

    @staticmethod
    def of(described: Json, db: Connection) -> "_Latest":
        answer = db.read("runs", snapshot=described["id"], brief=True, taken_back=True)
        runs = {run["run"]: run for run in answer["runs"] if run["end"] is not None}
        return _Latest(
            Snapshot(db, described),
            described["revision"],
            runs,
            answer["taken_back"],
            end=max((run["end"] for run in runs.values()), default=0),
            awaits_batch=len(runs) < len(answer["runs"]),
        )

    def updated(self) -> "_Latest":
        db = self.snapshot.db
        now = db.read("snapshot", snapshot="latest", brief=True, after=self.snapshot.id)
        if now["id"] == self.snapshot.id and now["revision"] == self.revision:
            return self
        if now["revision"] != self.revision or self.awaits_batch:
            return _Latest.of(now, db)
        end = now["watermark"]
        grown = {number: run | {"end": end} for number, run in self.runs.items() if run["end"] == self.end}
        return self._replace(snapshot=Snapshot(db, now), runs=self.runs | grown, end=end)

    def given(self, search: Json, first: int) -> Given:
        return Given(self.snapshot.db.dataset, self.snapshot.id, search.get("friends") or (), first)


def _with_times(search: Json) -> Json:
    """With `prompt_time` among its columns, and however many rows."""
    columns = search.get("columns")
    if columns is not None and "prompt_time" not in [*columns]:
        columns = [*columns, "prompt_time"]
    return search | {"columns": columns, "max_rows": None}


def _within(table: pa.Table, span: Span) -> pa.Table:
    first, end = (bisect_left(table["prompt_time"], each, key=pa.Int64Scalar.as_py) for each in span)
    return table[first:end]


def _rows(table: pa.Table, names: list[str]) -> list[Row]:
    columns = ([value if value == value else "NaN" for value in table[name].to_pylist()] for name in names)
    return list(zip(table["prompt_time"].to_pylist(), *columns, strict=True))
