"""The rows that a search found, and what can be done with them."""

from collections.abc import Callable, Iterator
from functools import cached_property
from typing import Any

import pyarrow as pa

from corrow import display, saved
from corrow.atomic import PathLike
from corrow.connection import Connection
from corrow.errors import InputError
from corrow.extras import require
from corrow.origin import ORIGIN_KEY, Origin
from corrow.wire import Json


class Pairs:
    """All of a `Result` but its `snapshot`. It calls `connect` once it needs the cluster."""

    def __init__(
        self, table: pa.Table, origin: Origin, report: Json, connect: Callable[[], Connection]
    ) -> None:
        self.table = table.replace_schema_metadata({ORIGIN_KEY: origin.to_json()})
        self.origin = origin
        self.search = origin.search
        self.members = origin.members
        # Later appends can't change the pairs whose prompt is before it.
        self.final_until = origin.final_until
        self.report = report  # As docs/protocol.md describes it; empty if read from a file.
        self._connect = connect

    def __len__(self) -> int:
        return int(self.table.num_rows)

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

    def fetch(self, around: str | int | None = None) -> Iterator[pa.RecordBatch]:
        """Batches of `run`, `event`, `time` and `raw`: the members, and all events within `around` of one.

        Each comes once, in event order. An event without a raw record has a null.
        """
        from corrow.records import events_of, fetch_records

        return fetch_records(self._db, events_of(self._db, self.table, self.origin, around))

    def save_records(self, path: PathLike, around: str | int | None = None) -> int:
        """Streams `fetch` into a .parquet, .arrow or .root file. If interrupted, the same call resumes."""
        from corrow.records import save_records

        return save_records(self._db, self.table, self.origin, path, around)

    def save(self, path: PathLike) -> None:
        """Writes a .parquet, .arrow, .root or .csv file, which `read_result` reads."""
        saved.save_table(path, self.table, self.origin)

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
        return awkward.zip(
            {
                name: awkward.from_arrow(self.table[name], generate_bitmasks=False)
                for name in self.table.column_names
            },
            depth_limit=1,
        )

    def plot(self, path: PathLike | None = None) -> Any:
        """A matplotlib figure of the energies, dt and distance; also written to `path`, if given."""
        from corrow.plot import plot

        return plot(self.table, self.origin, path)
