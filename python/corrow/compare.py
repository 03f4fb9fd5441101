"""How one search's answer differs between two snapshots."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from corrow.atomic import PathLike
from corrow.origin import Origin
from corrow.result import Result


@dataclass(frozen=True, repr=False)
class Comparison:
    """Pairs are matched by their members' run and event. Each table is in its own snapshot's order."""

    gained: pa.Table
    lost: pa.Table
    changed: pa.Table  # As they are in the later snapshot.
    changed_from: pa.Table  # The same pairs, row for row, as they were.
    unchanged: int
    origin: Origin  # Of the later result.

    def __repr__(self) -> str:
        counts = {"gained": len(self.gained), "lost": len(self.lost), "changed": len(self.changed)}
        return ", ".join(
            f"{count:,} {what}" for what, count in (counts | {"unchanged": self.unchanged}).items()
        )

    def save(self, path: PathLike) -> None:
        """Writes the pairs that differ as a result, with a column `change`: 1 gained, -1 lost, 0 changed."""
        parts = [(self.gained, 1), (self.lost, -1), (self.changed, 0)]
        marked = [
            table.append_column("change", pa.repeat(pa.scalar(mark, pa.int8()), len(table)))
            for table, mark in parts
        ]
        Result(pa.concat_tables(marked, promote_options="permissive"), self.origin, None, {}).save(path)


def compare(earlier: Result, later: Result) -> Comparison:
    before, after = earlier.table, later.table
    keys = earlier.columns_for("a comparison", ["run", "event"])
    both = _numbered(before, keys, "before").join(_numbered(after, keys, "after"), keys, join_type="inner")
    both = both.sort_by("after")
    old, new = before.take(both["before"]), after.take(both["after"])
    differs = np.zeros(len(both), bool)
    for name in set(before.column_names) & set(after.column_names):
        differs |= ~_same(old[name], new[name]).to_numpy()
    return Comparison(
        gained=_without(after, both["after"]),
        lost=_without(before, both["before"]),
        changed=new.filter(differs),
        changed_from=old.filter(differs),
        unchanged=int((~differs).sum()),
        origin=later.origin,
    )


def _numbered(table: pa.Table, keys: list[str], name: str) -> pa.Table:
    rows = pa.array(np.arange(len(table)))
    # Copied, because a join logs a warning for each buffer that lies unaligned, as it came from the network.
    return table.select(keys).take(rows).append_column(name, rows)


def _without(table: pa.Table, rows: pa.ChunkedArray) -> pa.Table:
    kept = np.ones(len(table), bool)
    kept[rows.to_numpy()] = False
    return table.filter(kept)


def _same(old: pa.ChunkedArray, new: pa.ChunkedArray) -> pa.ChunkedArray:
    """NaN and null count as equal to themselves."""
    if old.type != new.type:
        old, new = old.cast(pa.float64(), safe=False), new.cast(pa.float64(), safe=False)
    both_missing = pc.and_(old.is_null(nan_is_null=True), new.is_null(nan_is_null=True))
    return pc.or_(pc.equal(old, new).fill_null(False), both_missing)
