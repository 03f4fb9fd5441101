"""The answer to a search."""

from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import TYPE_CHECKING, Any

import pyarrow as pa

from corrow.atomic import PathLike
from corrow.errors import InputError
from corrow.extras import require
from corrow.origin import ORIGIN_KEY, Origin
from corrow.wire import Json

if TYPE_CHECKING:
    from corrow.database import Database
    from corrow.snapshot import Snapshot


class Result:
    def __init__(self, table: pa.Table, origin: Origin, db: "Database | None", report: Json) -> None:
        self.table = table.replace_schema_metadata({ORIGIN_KEY: origin.to_json()})
        self.origin = origin
        self.search = origin.search
        # Later appends can't change the pairs whose prompt is before it.
        self.final_until = origin.final_until
        self.report = report  # As docs/protocol.md describes it; empty if read from a file.
        self._db = db

    @staticmethod
    def no_rows(schema: pa.Schema) -> pa.RecordBatch:
        return pa.RecordBatch.from_arrays([pa.nulls(0, field.type) for field in schema], schema=schema)

    def __len__(self) -> int:
        return int(self.table.num_rows)

    @property
    def members(self) -> list[str]:
        """Whose columns it may have: "prompt", and "delayed" unless the search is for single events."""
        return ["prompt", "delayed"] if "window" in self.search else ["prompt"]

    def columns_for(self, purpose: str, fields: Sequence[str]) -> list[str]:
        """The names of these columns of each member. Fails if it lacks any."""
        names = [f"{member}_{field}" for member in self.members for field in fields]
        if missing := [name for name in names if name not in self.table.column_names]:
            raise InputError(
                f"{purpose} needs {', '.join(missing)}, which the result lacks: "
                "add them to the search's `columns`, or leave `columns` out"
            )
        return names

    def __repr__(self) -> str:
        from corrow.display import result_text

        return result_text(self)

    def _repr_html_(self) -> str:
        from corrow.display import result_html

        return result_html(self)

    @cached_property
    def snapshot(self) -> "Snapshot":
        """The snapshot that was searched: `result.snapshot.search(**result.search)` gives the same table."""
        from corrow.database import connect
        from corrow.snapshot import Snapshot

        db = self._db or connect(dataset=self.origin.dataset)
        if db.dataset != self.origin.dataset:
            raise InputError(f"the result is from the dataset {self.origin.dataset!r}, not {db.dataset!r}")
        return Snapshot(db, {"id": self.origin.snapshot, "watermark": self.origin.watermark})

    def fetch(self, around: str | int | None = None) -> Iterator[pa.RecordBatch]:
        """Batches of `run`, `event`, `time` and `raw`: the members, and all events within `around` of one.

        Each comes once, in event order. An event without a raw record has a null.
        """
        from corrow.records import events_of, fetch_records

        return fetch_records(self.snapshot.db, events_of(self, around))

    def save_records(self, path: PathLike, around: str | int | None = None) -> int:
        """Streams `fetch` into a .parquet, .arrow or .root file. If interrupted, the same call resumes."""
        from corrow.records import save_records

        return save_records(self, path, around)

    def save(self, path: PathLike) -> None:
        """Writes a .parquet, .arrow, .root or .csv file, which `read_result` reads."""
        from corrow.saved import save_result

        save_result(
            path, iter(self.table.to_batches() or [self.no_rows(self.table.schema)]), lambda: self.origin
        )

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

        return plot(self, path)


def read_result(path: PathLike, db: "Database | None" = None) -> Result:
    """Reads a saved result. To fetch or search again it uses `db`, or else $CORROW_CONFIG."""
    from corrow.saved import read_origin, read_table

    origin = read_origin(path)
    return Result(read_table(path), origin, db, {})
