"""How two results differ: those of one search on two snapshots, or any two."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow.atomic import PathLike
from corrow.connection import Connection
from corrow.errors import InputError
from corrow.fetch import ADDRESS
from corrow.origin import ORIGIN_KEY, Origin
from corrow.pairs import Pairs
from corrow.same_events import renumbering
from corrow.same_values import same_values
from corrow.saved import save_table
from corrow.why import Ask, keys_of, reasons
from corrow.wire import Json


@dataclass(frozen=True, repr=False)
class Comparison:
    """Pairs are matched by run, event, any shift and any third event. Each table is in its own order."""

    gained: pa.Table
    lost: pa.Table
    changed: pa.Table  # As they are in the later snapshot.
    changed_from: pa.Table  # The same pairs, row for row, as they were.
    unchanged: int
    # With a member in a run, or a part of the live run, that the other lacks: neither gained nor lost.
    only_later: pa.Table
    only_earlier: pa.Table
    origin: Origin  # Of the later result.
    earlier_origin: Origin

    @property
    def earlier(self) -> str:
        """That snapshot's id."""
        return self.earlier_origin.snapshot

    @property
    def counts(self) -> str:
        counts = {"gained": len(self.gained), "lost": len(self.lost), "changed": len(self.changed)}
        counts["unchanged"] = self.unchanged
        alone = {"new": len(self.only_later), "old": len(self.only_earlier)}
        counts |= {
            f"in data that only the {which} snapshot has": count for which, count in alone.items() if count
        }
        return ", ".join(f"{count:,} {what}" for what, count in counts.items())

    @property
    def heading(self) -> str:
        return f"from snapshot {self.earlier} to snapshot {self.origin.snapshot}"

    def __repr__(self) -> str:
        return f"{self.counts} ({self.heading})"

    def save(self, path: PathLike) -> None:
        """Writes the pairs that differ as a result, with a column `change`: 1 gained, -1 lost, 0 changed."""
        parts = [(self.gained, 1), (self.lost, -1), (self.changed, 0)]
        marked = [
            table.append_column("change", pa.repeat(pa.scalar(mark, pa.int8()), len(table)))
            for table, mark in parts
        ]
        for names in (table.column_names for table in marked):
            if taken := [name for name in names if names.count(name) > 1]:
                raise InputError(
                    f"a saved comparison has a column `{taken[0]}` of its own: "
                    "rename the search's quantity or near, or leave it out of `columns`"
                )
        save_table(path, _concatenated(marked), self.origin.beside(self.earlier_origin))


@dataclass(frozen=True)
class Side:
    """One result of the two."""

    pairs: Pairs
    runs: Sequence[Json]  # As `Snapshot.describe_runs` gives them.
    stream: Callable[..., Iterable[pa.RecordBatch]]
    ask: Ask | None = None  # Given this, it says why it lacks a pair, and covers all data.


def compare(
    db: Connection, old_side: Side, new_side: Side, hidden: Sequence[str], trust_numbers: bool
) -> Comparison:
    """The `hidden` columns serve only to place the members in time."""
    earlier, later = old_side.pairs, new_side.pairs
    keys = _keys(earlier)
    if _keys(later) != keys:
        raise InputError(
            f"results can be compared only if they have the same members, but one's rows are named by "
            f"{', '.join(keys)} and the other's by {', '.join(_keys(later))}"
        )
    if not trust_numbers:
        _refuse_renumbering(db, earlier, later, [key for key in keys if key.endswith("_run")])
    before, after = earlier.table.drop_columns(hidden), later.table.drop_columns(hidden)
    shown = {"columns": after.column_names} if hidden else {}
    both = _numbered(before, keys, "before").join(_numbered(after, keys, "after"), keys, join_type="inner")
    both = both.sort_by("after")
    old, new = before.take(both["before"]), after.take(both["after"])
    differs = np.zeros(len(both), bool)
    for name in set(before.column_names) & set(after.column_names):
        if old[name].type != ADDRESS or earlier.origin.dataset == later.origin.dataset:
            differs |= ~same_values(db, old[name], new[name])
    gained, only_later = _unmatched(new_side, both["after"], old_side, hidden)
    lost, only_earlier = _unmatched(old_side, both["before"], new_side, hidden)
    # Both results have chosen the rows of each table.
    of_later = {ORIGIN_KEY: later.origin.beside(earlier.origin).to_json()}
    of_earlier = {ORIGIN_KEY: earlier.origin.beside(later.origin).to_json()}
    return Comparison(
        gained=gained.replace_schema_metadata(of_later),
        lost=lost.replace_schema_metadata(of_earlier),
        changed=new.filter(differs).replace_schema_metadata(of_later),
        changed_from=old.filter(differs).replace_schema_metadata(of_earlier),
        unchanged=int((~differs).sum()),
        only_later=only_later.replace_schema_metadata(of_later),
        only_earlier=only_earlier.replace_schema_metadata(of_earlier),
        origin=replace(later.origin, search=later.search | shown),
        earlier_origin=earlier.origin,
    )


def _concatenated(tables: list[pa.Table]) -> pa.Table:
    """A column of several types gets one that holds all its values: a number's if any does, or else text."""
    for name in {name for table in tables for name in table.column_names}:
        owners = [at for at, table in enumerate(tables) if name in table.column_names]
        if len({tables[at][name].type for at in owners}) == 1:
            continue
        columns = [tables[at][name] for at in owners]
        columns = [each.cast(pa.uint8()) if each.type == pa.bool_() else each for each in columns]
        try:
            pa.concat_tables([pa.table({name: each}) for each in columns], promote_options="permissive")
        except (pa.ArrowInvalid, pa.ArrowTypeError):
            columns = [each.cast(pa.string()) for each in columns]
        for at, column in zip(owners, columns, strict=True):
            tables[at] = tables[at].set_column(tables[at].column_names.index(name), name, column)
    return pa.concat_tables(tables, promote_options="permissive")


def _refuse_renumbering(db: Connection, earlier: Pairs, later: Pairs, columns: list[str]) -> None:
    old, new = earlier.origin, later.origin
    if old.dataset != new.dataset or old.snapshot == new.snapshot:
        return
    runs = {
        run for each in (earlier, later) for name in columns for run in each.table[name].unique().to_pylist()
    }
    if cause := renumbering(db, new.snapshot, old.snapshot, sorted(runs - {None})):
        raise InputError(
            f"pairs are matched by numbers, but {cause} To match them by their numbers all the same, give "
            "trust_numbers=True (--trust-numbers)"
        )


def _keys(pairs: Pairs) -> list[str]:
    """The columns that name a row, in the order in which the cluster takes them."""
    keys = pairs.origin.columns_for("a comparison", ["run", "event"], pairs.table.column_names)
    if "shifts" in pairs.origin.search:
        if "shift" not in pairs.table.column_names:
            raise InputError(
                "a comparison needs shift, which the result lacks: add it to the search's `columns`"
            )
        keys.insert(4, "shift")
    return keys


def _numbered(table: pa.Table, keys: list[str], name: str) -> pa.Table:
    rows = pa.array(np.arange(len(table)))
    # Copied, because a join logs a warning for each buffer that lies unaligned, as it came from the network.
    return table.select(keys).take(rows).append_column(name, rows)


def _unmatched(
    side: Side, matched: pa.ChunkedArray, other: Side, hidden: Sequence[str]
) -> tuple[pa.Table, pa.Table]:
    """The rows that `other` lacks: those whose data its snapshot covers, and the rest."""
    kept = np.ones(len(side.pairs), bool)
    kept[matched.to_numpy()] = False
    rows = side.pairs.table.filter(kept)
    if other.ask:
        found = reasons(other.ask, keys_of(rows.select(_keys(side.pairs))))
        found = found.set_column(0, "step", found["step"].fill_null("filter"))
        return pa.table([*rows.columns, *found.columns], rows.column_names + found.column_names), rows[:0]
    covered = np.ones(len(rows), bool)
    for member in side.pairs.members:
        runs, events, times = (rows[f"{member}_{name}"].to_numpy() for name in ("run", "event", "time"))
        covered &= np.isin(runs, [run["run"] for run in other.runs])
        for live in (run for run in other.runs if run["live"]):
            own = runs == live["run"]
            if any(run["run"] == live["run"] and run["version"] == live["version"] for run in side.runs):
                covered[own] &= times[own] < other.pairs.origin.watermark
            elif own.any():  # A reprocessing may have moved their times.
                covered[own] &= _are_in(other, live["run"], events[own])
    rows = rows.drop_columns(hidden)
    return rows.filter(covered), rows.filter(~covered)


def _are_in(side: Side, run: int, events: NDArray[np.uint64]) -> NDArray[np.bool_]:
    found = np.zeros(len(events), bool)
    for batch in side.stream(runs=[run], columns=["prompt_event"]):
        found |= np.isin(events, batch["prompt_event"].to_numpy())
    return found
