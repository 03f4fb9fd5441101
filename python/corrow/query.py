"""One search on its way to the cluster and back."""

import warnings
from collections.abc import Generator
from contextlib import closing
from functools import partial

import pyarrow as pa

from corrow import friends, memory, parts, quality, tables
from corrow.connection import Connection
from corrow.copies import copied
from corrow.errors import InputError
from corrow.named_files import RECORDS
from corrow.progress import SearchProgress
from corrow.streams import Position, Steps
from corrow.wire import Json

DEFAULT_MAX_ROWS = 100_000_000
_COMPRESSION = "zstd"
_SCOPE_HINTS = {
    "runs": "a range in `runs` skips the runs that the snapshot lacks",
    "good_runs": "a range in `good_runs` skips the runs that the snapshot lacks",
    "times": "a number in `times` is nanoseconds since 1970",
}


class Query:
    """To be read by `batches` or `finish`. After that, `report` is the cluster's."""

    def __init__(
        self, db: Connection, snapshot_id: str, search: Json, output: str = "rows", **options: object
    ) -> None:
        search = friends.pinned(db, search)
        self.search = {
            key: copied(value) for key, value in search.items() if key != "quality" and value is not None
        }
        if "sweep" in self.search:
            raise InputError(
                "this search has `sweep`, so it is many: use `corrow sweep`, or snapshot.sweep()"
            )
        self.report: Json = {}
        self.schema = pa.schema([])
        self._db = db
        self._max_rows = self.search.pop("max_rows", DEFAULT_MAX_ROWS)
        if not isinstance(self._max_rows, int | float) or not self._max_rows >= 0:
            raise InputError(f"max_rows must be a number, and not negative: {self._max_rows!r}")
        self._request: Json = {
            "op": "search",
            "dataset": db.dataset,
            "snapshot": snapshot_id,
            "output": output,
            "compression": _COMPRESSION,
        }
        self._request |= {"skims": self.search.pop("skims", True), "search": self.search}
        self._request["options"] = copied(options)
        kept, packed = self._prepared(self.search | {"quality": search.get("quality")})
        self._request["search"] = _for_cluster(self.search | packed)
        self.search |= kept

    def vary(self, changes: list[Json]) -> None:
        """Makes it a sweep: the report's `sweep` then has one for the search with each of these changes."""
        self._request["sweep"] = [_for_cluster(own | self._prepared(own)[1]) for own in changes]

    def batches(self, *, limited: bool, hints: bool = True) -> Generator[pa.RecordBatch, None, None]:
        """Yields the batches that have rows. If `limited`, fails rather than go past `max_rows`."""
        with closing(self.steps(Position(), limited=limited, hints=hints)) as steps:
            yield from (batch for batch, _ in steps if batch.num_rows)

    def steps(self, start: Position, *, limited: bool, hints: bool = True) -> Steps:
        """The same from `start` on, with the empty batches too."""
        rows, size = start.rows, 0
        request = self._request | ({"cursor": start.cursor} if start.cursor else {})
        stream = parts.messages(self._db.gateways, request)
        with closing(stream), SearchProgress() as progress:
            for batch, metadata in stream:
                self.schema = batch.schema
                if "report" in metadata:
                    self.report = _from_runs_end(metadata["report"])
                rows += batch.num_rows
                size += batch.get_total_buffer_size()
                memory.expect_download(size)
                if limited and rows > self._max_rows:
                    raise InputError(
                        f"the search finds more than max_rows = {self._max_rows:,} rows: "
                        "tighten it, count them, or raise max_rows (--max-rows). "
                        "Without it, stream() and save() have no limit"
                    )
                progress.reach(metadata.get("progress", 0), rows, metadata.get("step"))
                yield batch, Position(rows, metadata.get("cursor"))
        if self._request["output"] == "rows":
            self.report["count"] = rows  # The cluster counts from the last cursor only.
        for warning in self.report.get("warnings", ()):
            warnings.warn(warning, stacklevel=5)
        causes = [hint for key, hint in _SCOPE_HINTS.items() if key in self.search]
        if hints and causes and _nothing_in_scope(self.report):
            warnings.warn("; ".join(["no event is in scope", *causes]), stacklevel=5)

    def find_schema(self) -> pa.Schema:
        """An empty batch comes first, so this need not wait for the search."""
        if not self.schema:
            with closing(parts.messages(self._db.gateways, self._request)) as stream:
                self.schema = next(stream)[0].schema
        return self.schema

    def finish(self, *, hints: bool = True) -> Json:
        """Runs a search whose answer is all in its report."""
        for _ in self.batches(limited=False, hints=hints):
            pass
        return self.report

    def _prepared(self, search: Json) -> tuple[Json, Json]:
        """The keys that may name files: as a result keeps them, and as a request has them."""
        kept: Json = {}
        packed: Json = {}
        if search.get("tables") is not None:
            columns = partial(event_columns, self._db, self._request["snapshot"], self.search.get("friends"))
            kept["tables"], packed["tables"] = tables.prepared(search["tables"], columns)
        if search.get("quality") is not None:
            kept["quality"], packed["quality"] = quality.prepared(search["quality"])
        return kept, packed


def event_columns(db: Connection, snapshot: str, friends: object) -> list[str]:
    nothing = Query(db, snapshot, {"runs": [], "friends": friends})
    list(nothing.batches(limited=False, hints=False))
    return [name.removeprefix("prompt_") for name in nothing.schema.names]


def _for_cluster(search: Json) -> Json:
    return {key: value for key, value in search.items() if key not in RECORDS}


def _nothing_in_scope(report: Json) -> bool:
    if "live_time" in report.get("sweep", [{}])[0]:
        return all(map(_nothing_in_scope, report["sweep"]))
    if "live_time" in report:  # It counts no entries.
        return not any(row["recorded"] for row in report["live_time"])
    return report.get("entries") == 0


def _from_runs_end(report: Json) -> Json:
    """The cluster counts `final_until` from the watermark, but after a trim appends may start before that."""
    if "runs_end" not in report:
        return report
    return report | {"final_until": report["final_until"] - report["watermark"] + report["runs_end"]}
