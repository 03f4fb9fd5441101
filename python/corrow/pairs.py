"""The rows that a search found, and what can be done with them."""

import pickle
from collections.abc import Callable
from dataclasses import replace
from functools import cached_property, partial
from typing import TYPE_CHECKING, Any, Self

import pyarrow as pa

from corrow import display, saved, seal
from corrow.atomic import PathLike
from corrow.connection import Connection
from corrow.errors import InputError, consent
from corrow.extras import require
from corrow.marks import Given, Mark
from corrow.origin import ORIGIN_KEY, Origin
from corrow.streams import Stream
from corrow.times import Around
from corrow.wire import Json

if TYPE_CHECKING:  # What needs NumPy is imported late, since a count from the command line does not.
    from corrow.lookup import Lookup
    from corrow.members import Members

_OF_TWO_SNAPSHOTS = (
    "These are pairs of two snapshots: fetch the rows whose `change` is -1 from the earlier one, and the "
    "others from the later, by `--snapshot` or Snapshot.fetch"
)


class _Opener:
    """Connects once, when first called. So does one that is unpickled."""

    def __init__(self, connect: Callable[[], Connection]) -> None:
        self._connect = connect

    @cached_property
    def _db(self) -> Connection:
        return self._connect()

    def __call__(self) -> Connection:
        return self._db

    def __reduce__(self) -> tuple[Any, ...]:
        is_unopened = isinstance(self._connect, partial) and "_db" not in vars(self)
        return _Opener, (self._connect if is_unopened else partial(pickle.loads, pickle.dumps(self._db)),)


class Pairs:
    """All of a `Result` but its `snapshot`. It calls `connect` once it needs the cluster."""

    def __init__(
        self, table: pa.Table, origin: Origin, report: Json, connect: Callable[[], Connection]
    ) -> None:
        # What the earlier parts fetch. A saved part that another program has cut down is a part no longer.
        whole = origin.earlier and origin.earlier["rows"] == len(table)
        self._saved_earlier = origin.earlier["members"] if origin.earlier and whole else None
        self._earlier_rows: list[pa.Table] = []
        origin = replace(origin, earlier=None)
        if origin.numbers is None and seal.has_numbers(origin, table.column_names):
            # Only rows from the cluster come with a report.
            origin = seal.sealed(origin, table) if report else replace(origin, numbers=seal.BROKEN)
        self.table = table.replace_schema_metadata({ORIGIN_KEY: origin.to_json()})
        self.origin = origin
        self.members = origin.members
        given = Given(origin.dataset, origin.snapshot, origin.search.get("friends") or ())
        # Later appends can't change the pairs whose prompt is before it.
        self.final_until = None if origin.final_until is None else Mark.at(origin.final_until, given)
        self.report = report  # As docs/protocol.md describes it; empty if read from a file.
        self._connect = connect if isinstance(connect, _Opener) else _Opener(connect)

    def __getstate__(self) -> dict[str, Any]:
        state = {name: value for name, value in vars(self).items() if name not in ("_db", "snapshot")}
        if self.origin.steps:  # For a slice, Arrow would pickle the buffers of the whole.
            from corrow.members import copy_of, rows_near

            state["table"] = copy_of(self.table)
            has_all_times = self.origin.named == self.members  # A row has no time of a third event.
            state["_earlier_rows"] = [
                rows_near(self.table, rows, self.members) if has_all_times else copy_of(rows)
                for rows in self._earlier_rows
            ]
        return state

    @property
    def search(self) -> Json:
        """A copy, which may be changed for the next search."""
        return self.origin.to_repeat()

    def __len__(self) -> int:
        return int(self.table.num_rows)

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self.table.__arrow_c_stream__(requested_schema)

    def __repr__(self) -> str:
        return display.result_text(self.table, self.origin)

    def _repr_html_(self) -> str:
        return display.result_html(self.table, self.origin)

    @cached_property
    def _db(self) -> Connection:
        db = self._connect()
        if db.dataset != self.origin.dataset:
            raise InputError(f"the result is from the dataset {self.origin.dataset!r}, not {db.dataset!r}")
        return db

    @cached_property
    def _is_intact(self) -> bool:
        return seal.is_intact(self.origin, self.table)

    def filter(self, mask: Any) -> Self:
        """The rows for which `mask` is true: a column of bools, or an Arrow expression. None may be null."""
        from corrow.masks import filtered

        # An earlier part may be filtered too, so no record is left to it any more.
        return self._chosen(filtered(self.table, mask), "filter", None)

    def part(self, index: int, count: int) -> Self:
        """One of `count` even stretches of the rows, counted from 0.

        With the same `around`, the parts' fetches hold each record of the whole fetch exactly once: a record
        that several parts need goes to the first.
        """
        from corrow.members import rows_of_part

        first, end = rows_of_part(len(self), (index, count))
        part = self._chosen(self.table[first:end], f"part {index}/{count}", self._saved_earlier)
        part._earlier_rows = [*self._earlier_rows, self.table[:first]]
        return part

    def fetch(self, around: Around | None = None, *, with_pairs: bool = False) -> Stream:
        """Batches of `run`, `event`, `time` and `raw`: the members, and all events within `around` of one.

        `around` is a time, or a window such as `["-1 ms", "5 ms"]`. Each event comes once, in event order.
        One without a raw record has a null. `with_pairs` gives the result's own rows instead, each with
        `prompt_raw` and `delayed_raw`.
        """
        from corrow.records import fetch_records, fetch_with_rows

        if not consent(with_pairs, "with_pairs"):
            return fetch_records(self._db, self.origin, self._to_fetch(around), around)
        if around is not None:
            raise InputError("the events `around` the members belong to no row: leave out `with_pairs`")
        return fetch_with_rows(self._db, self.origin, self._to_fetch(None), self._members().own, self.table)

    def save_records(self, path: PathLike, around: Around | None = None) -> int:
        """Streams `fetch` into a .parquet, .arrow or .root file. If interrupted, the same call resumes."""
        from corrow.records import save_records

        members = self._to_fetch(around)
        origin = replace(self.origin, numbers=None if self._is_intact else seal.BROKEN)
        return save_records(self._db, origin, members, around, path)

    def save(self, path: PathLike) -> None:
        """Writes a .parquet, .arrow, .root or .csv file, which `read_result` reads. A part stays a part."""
        origin = self.origin
        if (self._saved_earlier or any(map(len, self._earlier_rows))) and self._names_its_events():
            named = self._members()
            if "address" in named.own.column_names and not self._has_lost_pairs():
                self._lookup().refuse_two_records(named)  # The saved part can't tell any more.
            nearest = self._lookup().neighbours(named)
            members = [list(row.values()) for row in nearest.to_pylist()]
            origin = replace(origin, earlier={"rows": len(self), "members": members})
        saved.save_table(path, self.table, origin)

    def to_pandas(self) -> Any:
        """Integer columns with nulls stay integers, so that no time passes through a float."""
        pandas = require("pandas", "pandas")
        frame = self.table.to_pandas()
        for name, column in zip(self.table.column_names, self.table.columns, strict=True):
            if column.null_count and pa.types.is_integer(column.type):
                frame[name] = pandas.arrays.ArrowExtensionArray(column)
        return frame

    def to_awkward(self) -> Any:
        awkward = require("awkward", "root")
        table = self.table if len(self) else pa.Table.from_batches([saved.no_rows(self.table.schema)])
        # Copies, since awkward would give a slice the nulls of the first rows.
        columns = {name: pa.concat_arrays(table[name].chunks) for name in table.column_names}
        return awkward.zip(
            {name: awkward.from_arrow(column, generate_bitmasks=False) for name, column in columns.items()},
            depth_limit=1,
        )

    def plot(self, path: PathLike | None = None) -> Any:
        """A matplotlib figure of the energies, dt and distance; also written to `path`, if given."""
        from corrow.plot import plot

        return plot(self.table, self.origin, path)

    def _chosen(self, rows: pa.Table, step: str, earlier: list[list[int]] | None) -> Self:
        steps = [*(self.origin.steps or ()), step]
        origin = replace(self.origin, steps=steps)
        if origin.numbers:
            empty = replace(origin, numbers=seal.BROKEN)
            origin = seal.sealed(empty, rows) if self._is_intact else empty
        chosen = type(self)(rows, origin, self.report, self._connect)
        chosen._saved_earlier, chosen.final_until = earlier, self.final_until
        return chosen

    def _names_its_events(self) -> bool:
        names = self.table.column_names
        return all(f"{member}_{field}" in names for member in self.origin.named for field in ("run", "event"))

    def _has_lost_pairs(self) -> bool:
        """A saved comparison names the later snapshot, but its lost pairs are as the earlier one had them."""
        return "change" in self.table.column_names and -1 in self.table["change"].unique().to_pylist()

    def _lookup(self) -> "Lookup":
        from corrow.lookup import Lookup

        return Lookup(lambda: self._db, self.origin.snapshot)

    def _to_fetch(self, around: Around | None) -> "Members":
        from corrow.members import Members
        from corrow.same_events import located_anew

        named = self._members()
        own = named.own
        if "address" in own.column_names and own["address"].null_count:
            self._lookup().refuse_lost_addresses(own)
        if not self._has_lost_pairs():
            if "address" not in own.column_names:
                return Members(self._confirmed(own), named.earlier)
            self._lookup().refuse_two_records(named)
            return named
        if around is None and "address" in own.column_names and not self._lookup().with_two_records(named):
            return named
        if seal.is_bare(self.origin, self.table.column_names):
            raise InputError(f"the rows have neither times nor addresses. {_OF_TWO_SNAPSHOTS}")
        if "time" not in own.column_names:
            own = self._confirmed(own)
        try:
            own = located_anew(self._db, self.origin.snapshot, own)
        except InputError as error:
            raise InputError(f"{error}. {_OF_TWO_SNAPSHOTS}") from None
        return Members(own, named.earlier.select(["run", "event"]))

    def _confirmed(self, numbers: pa.Table) -> pa.Table:
        """Addresses still show if a row is of another snapshot. So do times, unless a run's mislead."""
        from corrow.lookup import EVENTS
        from corrow.same_events import with_misleading_times

        parts = []
        for index, member in enumerate(self.origin.named):
            part = numbers.slice(index * len(self), len(self))
            for field in ("time", "address") if member in self.members else ("address",):
                column = (
                    self.table[name] if (name := f"{member}_{field}") in self.table.column_names else None
                )
                if column is not None and column.type == EVENTS.field(field).type:
                    part = part.append_column(field, column)
            parts.append(part)
        if any(part.num_columns > 2 for part in parts):
            is_sure = self._is_intact or all("address" in part.column_names for part in parts)
            for run in () if is_sure else with_misleading_times(self._db, self.origin.snapshot, numbers):
                raise InputError(
                    f"run {run} may have been renumbered, and these rows lack addresses and are not known to "
                    "be just those that one search saved. If they were joined from the results of several "
                    "snapshots, fetch each by itself. To choose rows, use Result.filter"
                )
            return self._lookup().confirmed(parts)
        if not self._is_intact:
            raise InputError(
                "these rows have neither times nor addresses, and are not known to be just those that one "
                "search saved. If they were joined from the results of several snapshots, fetch each by "
                "itself. If all are of one, name it: use `result.snapshot.fetch(result)`, or "
                f"--snapshot {self.origin.snapshot}"
            )
        return numbers

    def _refuse_unlike(self, rows: pa.Table) -> None:
        """Joining results fills the columns that one lacks with nulls, and keeps only the first's search."""
        nulls = {
            name: column.null_count for name, column in zip(rows.column_names, rows.columns, strict=True)
        }
        nears = self.origin.search.get("near") or {}
        for member in (name.removesuffix("_event") for name in nulls if name.endswith("_event")):
            if member in self.origin.named:
                is_unlike = nulls[f"{member}_event"] > 0
            else:
                is_member = member == "delayed" or {f"{member}_run", f"{member}_address"} <= nulls.keys()
                is_unlike = is_member and member not in nears and nulls[f"{member}_event"] < len(rows)
            if is_unlike:
                raise InputError(
                    f"`{member}_event` has no value in some rows, or is not of this result's search, as when "
                    "the results of searches with different members are joined. Fetch each by itself"
                )
        for name in (f"{member}_time" for member in self.members):
            if nulls.get(name):
                raise InputError(
                    f"`{name}` has no value in some rows, as when results with different `columns` are "
                    "joined or compared. Fetch each by itself. Or if all are of one snapshot, name it: "
                    f"use `result.snapshot.fetch(result)`, or --snapshot {self.origin.snapshot}"
                )

    def _members(self) -> "Members":
        from corrow import event_numbers
        from corrow.lookup import EVENTS
        from corrow.members import Members

        numbers = self.origin.columns_for("a fetch", ["run", "event"], self.table.column_names)

        def events(rows: pa.Table) -> pa.Table:
            """Another program may have changed the types of a saved result, and kept its origin."""
            self._refuse_unlike(rows)
            # A third event has no time here: a near's own column of that name may hold anything.
            for schema in (EVENTS, event_numbers.SCHEMA)[len(self.origin.named) - len(self.members) :]:
                named = [
                    {f"{member}_{field.name}": field.type for field in schema} for member in self.origin.named
                ]
                if all(each.items() <= types.items() for each in named):
                    return pa.concat_tables(
                        rows.select(list(each)).rename_columns(schema.names) for each in named
                    )
            retyped = pa.concat_tables(event_numbers.read(rows.select(numbers), self.origin.named)).select(
                ["run", "event"]
            )
            self._lookup().refuse_rounded(retyped)
            return retyped

        types = {field.name: field.type for field in self.table.schema}
        own = events(self.table)
        earlier = pa.concat_tables([own[:0], *map(events, self._earlier_rows)])
        if self._saved_earlier:
            earlier = earlier.select(own.column_names[:3])
            columns = list(zip(*self._saved_earlier, strict=True))[: earlier.num_columns]
            earlier = pa.concat_tables([earlier, pa.Table.from_arrays(columns, schema=earlier.schema)])
        return Members(own, earlier)
