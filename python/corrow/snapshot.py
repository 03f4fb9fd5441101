"""A fixed view of a dataset, and the questions that it answers."""

from collections.abc import Generator, Iterable, Iterator, Sequence
from contextlib import closing
from dataclasses import replace
from functools import cached_property, partial
from typing import TYPE_CHECKING, Any

import pyarrow as pa

from corrow import display, friends, histograms, lineage, picks, published, summaries, sweeps
from corrow.atomic import PathLike
from corrow.changes import revision_of
from corrow.columns import described
from corrow.connection import Connection, for_log
from corrow.errors import InputError
from corrow.good_runs import GoodRunLists, narrowed
from corrow.includes import Resolver
from corrow.marks import Given, Mark
from corrow.origin import Origin
from corrow.pairs import Pairs
from corrow.query import Query, event_columns
from corrow.saved import no_rows, save_result, save_table
from corrow.spans import Span
from corrow.streams import Stream
from corrow.times import Around, as_scope
from corrow.wire import Json

if TYPE_CHECKING:
    from corrow.compare import Comparison
    from corrow.members import Members


class Result(Pairs):
    """The answer to a search. It stands beside `Snapshot`, since each gives the other."""

    @cached_property
    def snapshot(self) -> "Snapshot":
        """The snapshot that was searched: `result.snapshot.search(**result.search)` gives the whole table."""
        return Snapshot(self._db, {"id": self.origin.snapshot, "watermark": self.origin.watermark})

    def compare(self, other: "Result", *, trust_numbers: bool = False) -> "Comparison":
        """The pairs that only this has are `lost`, and those that only `other` has are `gained`.

        Each has the `step`, `clause`, `other_run` and `other_event` by which the search that lacks it drops
        it, as in `Snapshot.why`. The step is "filter" if the search finds it, and it was taken out later.
        """
        from corrow.compare import Side, compare

        if not isinstance(other, Result):
            raise InputError("a result is compared with another result. For a saved one, use `read_result`")
        ours, theirs = (
            Side(each, (), each.snapshot.stream, partial(each.snapshot._why_query, each.search))
            for each in (self, other)
        )
        return compare(self._db, ours, theirs, (), trust_numbers)


class Snapshot:
    """A version of each run, up to a watermark. Its answers never change.

    Every method that takes `**search` takes the keys of a search file, and `good_runs` (a path) and `skims`.
    """

    def __init__(self, db: Connection, description: Json, written: Sequence[Json] = ()) -> None:
        self.db = db
        self.id: str = description["id"]
        self.watermark: int = description["watermark"]
        # From a load: the run, version, rows and whether it changed, of each run.
        self.written = list(written)
        self._good_runs = GoodRunLists(partial(_extents, db, self.id))

    @staticmethod
    def named(db: Connection, id_or_tag: "str | Snapshot") -> "Snapshot":
        name = id_or_tag.id if isinstance(id_or_tag, Snapshot) else id_or_tag
        return Snapshot(db, db.read("snapshot", snapshot=name, brief=True))

    @staticmethod
    def after(db: Connection, answer: Json) -> "Snapshot":
        """The snapshot that a write answered with."""
        return Snapshot(db, answer["snapshot"], answer.get("runs", ()))

    def __repr__(self) -> str:
        return f"<corrow.Snapshot {self.id} of {self.db.dataset!r}, watermark {self.watermark}>"

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Snapshot) and (self.db.dataset, self.id) == (other.db.dataset, other.id)

    def __reduce__(self) -> tuple[Any, ...]:
        return Snapshot, (self.db, {"id": self.id, "watermark": self.watermark}, self.written)

    def __hash__(self) -> int:
        return hash(self.id)

    @cached_property
    def runs(self) -> dict[int, int]:
        """The version of each run."""
        versions = self.db.read("snapshot", snapshot=self.id)["runs"]
        return dict(sorted((int(run), version) for run, version in versions.items()))

    def describe_runs(self) -> list[Json]:
        """Each run's version, rows, times and columns."""
        return list(self.db.read("runs", snapshot=self.id)["runs"])

    def describe(self) -> list[Json]:
        """Each column's `name`, `type`, `min` and `max`, and the runs that it is `missing_in`."""
        return described(self.db, self.id, self.describe_runs())

    def taken_back(self) -> list[int]:
        """The times before its watermark to which the runs have since been cut back, as by a trim.

        Its searches' `final_until` holds for as long as there is none.
        """
        listed = self.db.read("runs", brief=True, taken_back=True)["taken_back"]
        later = (back["start"] for back in listed if back["revision"] > revision_of(self.id))
        return [start for start in later if start < self.watermark]

    def losses(self) -> Iterator[Json]:
        """Each `run` that a write-off hit, with its lost `events`, and other events' lost `records`."""
        for run in self.runs:
            if any((lost := self.db.action("losses", snapshot=self.id, run=run)).values()):
                yield {"run": run, **lost}

    def tag(self, name: str, *, message: str | None = None) -> None:
        """Names this snapshot, and keeps it from expiring."""
        self.db.action("tag", snapshot=self.id, name=name, **for_log(message))

    def search(self, /, **search: Any) -> Result:
        """Every pair that qualifies. More than `max_rows` (100 million) is an error."""
        return self._result(self._query(search), hints=True)

    def as_text(self, search: Json) -> str:
        """What its result prints as. A result itself needs NumPy, which a command starts quicker without."""
        query = self._query(search)
        rows = pa.Table.from_batches(list(query.batches(limited=True, hints=True)), query.schema)
        return display.result_text(rows, self._origin(query))

    def search_within(self, spans: list[Span], search: Json) -> Result:
        """Those whose prompt also lies in these times, which may hold no event."""
        key = "prompt_times" if search.get("scope_of") == "both" else "times"
        within = narrowed({"times": search.get(key)}, None, as_scope(spans), None)["times"]
        return self._result(self._query(search | {key: within}), hints=False)

    def final_until(self, /, **search: Any) -> int:
        """Later appends can't change this search's pairs whose prompt is before it."""
        search = friends.pinned(self.db, search)
        given = Given(self.db.dataset, self.id, search.get("friends") or ())
        return Mark.at(self.empty_report(search)["final_until"], given)

    def empty_report(self, search: Json) -> Json:
        """The search's report with no event in scope, which costs nothing."""
        return self._query(search | {"times": []}, "count").finish(hints=False)

    def stream(self, /, **search: Any) -> Stream:
        """The same rows in batches, however many. Leaving the loop cancels the search."""
        query = self._query(search)
        steps = partial(query.steps, limited=search.get("max_rows") is not None)
        return Stream(steps, query.find_schema, self._origin(query))

    def save(self, path: PathLike, /, output: str = "rows", **search: Any) -> int:
        """Streams the result into a .parquet, .arrow, .root or .csv file, and returns the number of rows.

        With an `output` of "cut_flow", "live_time", "rates" or "histogram" it saves that table instead.
        In a .root file, a histogram of up to three dimensions is a TH1, TH2 or TH3.
        """
        if output != "rows" and search.get("sweep") is not None:
            search = self._resolved([friends.pinned(self.db, search)])[0]
            table = self.sweep_table(search, output)
            whole = sweeps.with_content(search, lambda some: self._query(some).search)
            kept, options = summaries.split_options(whole, output)
            save_table(path, table, replace(self._made(kept), output=output, options=options or None))
            return len(table)
        if output != "rows":
            query, table = self._summary(search, output)
            options = summaries.split_options(search, output)[1]
            origin = replace(self._origin(query), output=output, options=options or None)
            if output == "histogram":
                histograms.save(path, query.report[output], table, origin)
            else:
                save_table(path, table, origin)
            return len(table)
        query = self._query(search)

        def batches() -> Generator[pa.RecordBatch, None, None]:
            yield from query.batches(limited=search.get("max_rows") is not None)
            yield no_rows(query.schema)

        with closing(batches()) as stream:
            save_result(path, stream, lambda: self._origin(query))
        return int(query.report["count"])

    def fetch(
        self,
        events: Any,
        around: Around | None = None,
        *,
        part: Sequence[int] | None = None,
        trust_numbers: bool = False,
    ) -> Stream:
        """As `Result.fetch`, for any table or file that `Database.load` could read.

        It needs `run` and `event`, bare or after `prompt_` and `delayed_`. `part=(3, 200)` is as
        `Result.part`. Numbers that may be other events' are refused, unless `trust_numbers`.
        """
        from corrow.records import fetch_records

        return fetch_records(self.db, *self._named_in(events, part, trust_numbers), around)

    def save_records(
        self,
        path: PathLike,
        events: Any,
        around: Around | None = None,
        *,
        part: Sequence[int] | None = None,
        trust_numbers: bool = False,
    ) -> int:
        """Streams `fetch` into a .parquet, .arrow or .root file. If interrupted, the same call resumes."""
        from corrow.records import save_records

        return save_records(self.db, *self._named_in(events, part, trust_numbers), around, path)

    def count(self, /, **search: Any) -> int:
        return int(self._query(search, "count").finish()["count"])

    def cut_flow(self, /, **search: Any) -> dict[str, int]:
        """What is left after each step and each veto, in order."""
        return summaries.steps(self._query(search, "cut_flow").finish())

    def histogram(self, axes: Json | Sequence[Json], /, **search: Any) -> Any:
        """A `hist.Hist` over up to four axes, each `{"of": "dt", "bins": 50, "range": ["0 ns", "1 ms"]}`.

        An axis may have `edges` instead of `bins` and `range`. The nodes fill it, so no pair travels.
        With `weight`, an expression, each pair adds that instead of 1. `per` and `by` are as for `rates`,
        and each adds an axis of categories before the others.
        """
        search["axes"] = axes
        return histograms.to_hist(self._query_with_options(search, "histogram").finish()["histogram"])

    def histogram_table(self, axes: Json | Sequence[Json], /, **search: Any) -> pa.Table:
        """The same with a row for each bin: its edges, `count`, and with a weight, `sum` and `variance`."""
        return self._summary(search | {"axes": axes}, "histogram")[1]

    def live_time(self, /, **search: Any) -> pa.Table:
        """For each `run`, the time `recorded`, what is `live` after the vetoes, and its `error`; in ns.

        With `per`, a length of time or a list of [start, end], each row has `start` and `end` for `run`.
        Vetoes by distance are measured with probe pairs, which `probes`, `seed`, `dt` and `volume` describe.
        It needs a `quality` with a `longest_gap`. Clauses that read a name in `efficiency` cost no time.
        The schema's metadata `clauses` says how each was taken.
        """
        return self._summary(search, "live_time")[1]

    def rates(self, /, **search: Any) -> pa.Table:
        """For each `run`: the `count`, the time `live` in ns, and the `rate` and its `error` in Hz.

        `low` and `high` are a 68% Poisson interval.
        It takes the options of `live_time`, such as `per`. With `by`, an integer column, each value that
        the prompts have gets rows of its own. The rate is NaN where nothing was live.
        """
        return self._summary(search, "rates")[1]

    def silences(self, /, **search: Any) -> pa.Table:
        """Each gap over `longest_gap` that `quality` leaves open: the parts' columns, `start` and `end`.

        It takes `quality`, `runs` and `times`. A gap includes the events at its two ends.
        """
        return summaries.intervals(self._query(search, "silences").finish(hints=False)["silences"])

    def live_intervals(self, /, **search: Any) -> pa.Table:
        """The time in scope that is recorded and not off: the parts' columns, `start` and `end`."""
        search = summaries.split_options(search, "rates")[0]
        return summaries.intervals(self._query(search, "live_intervals").finish()["live_intervals"])

    def sweep(self, searches: Iterable[Json] | Json, /, output: str = "count", **shared: Any) -> list[Any]:
        """For each search in order, what the method that `output` names would give.

        Searches that differ only in cut values and window ends share their work. Other arguments, such as
        `axes`, hold for each search that lacks the key. Two values for its scope, `quality` or `friends` are
        refused. `searches` may also be one search that has the key `sweep`.
        """
        whole, reports = self._sweep(searches, output, shared)
        if output == "count":
            return [report["count"] for report in reports]
        if output == "cut_flow":
            return [summaries.steps(report) for report in reports]
        if output == "histogram":
            return [histograms.to_hist(report[output]) for report in reports]
        return [
            summaries.table(report, output, search) for search, report in zip(whole, reports, strict=True)
        ]

    def sweep_table(
        self, searches: Iterable[Json] | Json, /, output: str = "count", **shared: Any
    ) -> pa.Table:
        """The same answers in one table. Its column `search` numbers them from 0.

        Given a search whose `sweep` has names, the table has a column for each name instead.
        """
        whole, reports = self._sweep(searches, output, shared)
        return sweeps.table(whole, reports, output, sweeps.labels(searches, len(whole)))

    def explain(self, /, **search: Any) -> Json:
        """For each role, whether it would test a skim or all rows, why, and how many rows."""
        return dict(self._query(search, "explain").finish()["explain"])

    def why(self, events: Any, /, **search: Any) -> pa.Table:
        """Tries each of `events` as a prompt. They are a list of [run, event], or a table or file.

        Each gets a row with its `run` and `event`, whether it is `selected`, and if not, the `step` and the
        `clause` that drop it. `other_run` and `other_event` name the partner that got furthest, or the event
        that vetoes it. The step is "missing" for an event that the snapshot lacks.
        """
        from corrow.why import why

        return why(
            self.db,
            self.id,
            partial(self._why_query, search),
            events.table if isinstance(events, Pairs) else published.local_events(self.db, events),
        )

    def compare(
        self, later: "Snapshot | str", /, *, trust_numbers: bool = False, **search: Any
    ) -> "Comparison":
        """The pairs that a search gains, loses and changes from this snapshot to `later`."""
        from corrow.compare import Side, compare

        search = self._resolved([friends.pinned(self.db, search)])[0]
        hidden = []
        if isinstance(columns := search.get("columns"), list | tuple):
            times = ["prompt_time", "delayed_time"] if search.get("window") is not None else ["prompt_time"]
            hidden = [name for name in times if name not in columns]
            search["columns"] = [*columns, *hidden]
        later = Snapshot.named(self.db, later)
        sides = [Side(each.search(**search), each.describe_runs(), each.stream) for each in (self, later)]
        return compare(self.db, sides[0], sides[1], hidden, trust_numbers)

    def _resolved(self, searches: list[Json]) -> list[Json]:
        resolver = Resolver(self.db, lambda: event_columns(self.db, self.id, searches[0].get("friends")))
        return [*map(resolver.resolved, searches)]

    def _query(self, search: Json, output: str = "rows", **options: object) -> Query:
        search = picks.with_numbers(self.db, self.id, self._resolved([search])[0])
        query = Query(self.db, self.id, self._good_runs.restrict(search), output, **options)
        query.search = self._good_runs.kept(search, query.search)
        return query

    def origin_of(self, search: Json, output: str, events: Any = None) -> Origin:
        """What a saved table of this output records. `events` are those that it was asked for."""
        return replace(self._made(self._query(search).search, events), output=output)

    def _result(self, query: Query, hints: bool) -> Result:
        batches = list(query.batches(limited=True, hints=hints))
        return Result(
            pa.Table.from_batches(batches, query.schema), self._origin(query), query.report, lambda: self.db
        )

    def _why_query(self, search: Json, events: list[Sequence[int]]) -> Query:
        return self._query(search, "why", events=events)

    def _sweep(self, searches: Any, output: str, shared: Json) -> tuple[list[Json], list[Json]]:
        whole = self._resolved(friends.all_pinned(self.db, sweeps.listed(searches, shared)))
        numbered = picks.all_with_numbers(self.db, self.id, whole)
        return whole, sweeps.reports(numbered, output, self._good_runs.restrict, self._query)

    def _query_with_options(self, arguments: Json, output: str) -> Query:
        search, options = summaries.split_options(arguments, output)
        return self._query(search, output, **options)

    def _summary(self, search: Json, output: str) -> tuple[Query, pa.Table]:
        if output not in summaries.OUTPUTS:
            raise InputError(f"the output is one of rows, {', '.join(summaries.OUTPUTS)}; not {output!r}")
        query = self._query_with_options(search, output)
        return query, summaries.table(query.finish(), output, search)

    def _named_in(
        self, events: Any, part: Sequence[int] | None, trust_numbers: bool
    ) -> "tuple[Origin, Members]":
        from corrow.records import named_in

        table = events.table if isinstance(events, Pairs) else published.local_events(self.db, events)
        members = named_in(self.db, self.id, table, part, trust_numbers)
        steps = ["table", *([f"part {part[0]}/{part[1]}"] if part else [])]
        return replace(self._made({}, table), steps=steps), members

    def _origin(self, query: Query) -> Origin:
        return replace(self._made(query.search), final_until=query.report.get("final_until"))

    def _made(self, search: Json, events: Any = None) -> Origin:
        """Where every origin begins. `search` is resolved, and `events` is the output's other input."""
        others = (each for each in lineage.sources_of(events) if each != self.db.dataset)
        return Origin(self.db.dataset, self.id, search, self.watermark, None).using(others)


def _extents(db: Connection, snapshot_id: str) -> list[Json]:
    return list(db.read("runs", snapshot=snapshot_id, brief=True)["runs"])
