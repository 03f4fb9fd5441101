"""Lookup tables in files, with a row for each key or each cell. They are read as a load reads its files."""

import hashlib
import math
import os
import re
import warnings
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from fractions import Fraction
from functools import cache, lru_cache
from pathlib import Path
from typing import Any

import pyarrow as pa

from corrow import times
from corrow.digits import float_loses
from corrow.errors import InputError, consent
from corrow.sources import ReadOptions, WidenedError, open_events
from corrow.sources.columns import STANDARD
from corrow.sources.faults import ColumnsError, try_each
from corrow.sources.origins import date_of, is_date
from corrow.sources.remarks import Remarks
from corrow.sources.source import identifier, refuse_repeats
from corrow.sources.units import Stated, known_unit, measure_of
from corrow.table_rows import Ends, from_rows
from corrow.wire import Json

_AXES = {"time": "time", "energy": "energy", **dict.fromkeys(["x", "y", "z", "r", "rho"], "length")}
_END = re.compile(r"(\w+?)_(low|high|first|last)(?:_([^\W_]+))?", re.IGNORECASE)


def read_table(name: str, table: Json, event_columns: Callable[[], Collection[str]]) -> Json:
    """The same table with its content in place of `file`."""
    rest = dict(table)
    path, column, decimal = rest.pop("file"), rest.get("column"), rest.get("decimal")
    if given := rest.keys() & {"values", "runs", "edges"}:
        raise InputError(f"{path}: the file gives the `{given.pop()}`, so leave that key out")
    named = rest.pop("earlier_by", None) or rest.get("by") or ()
    by = [named] if isinstance(named, str) else list(named)
    spelt = tuple(identifier(str(each)) for each in [name, *by, *([column] if column else [])])
    file = _opened(os.fspath(path), _digest(path), ReadOptions.of((), decimal=decimal).decimal, spelt)
    try:
        layout = _Layout.of(file, name, by, not rest.get("by"), column, event_columns)
        content = _content(file, layout, rest.get("unit"))
        _check_units(file, layout, rest.get("unit"))
        if not consent(rest.get("standard_units", False), "standard_units"):
            _refuse_unstated(file, layout, rest.get("unit"))
        if file.warning:
            warnings.warn(f"{path}: {file.warning}", stacklevel=2)
        return rest | content
    except InputError as error:
        cause = str(error).removeprefix(f"{path}: ")
        cause = cause.replace("give --decimal ,", 'give the table `decimal = ","`,')
        raise InputError(f"{path}: {cause}") from None


def check(path: Path) -> None:
    """Fails unless it could be some table's file."""
    file = _File(os.fspath(path), None, ())
    if len(file.headings()) < 2 or not len(file.read(*file.headings())[0]):
        raise InputError(f"{path} must have two columns or more, with rows of numbers")


@dataclass(frozen=True)
class _Chosen(ReadOptions):
    """Reads just `wanted`, and notes what else the file has."""

    are_events = False
    wanted: Collection[str] = ()
    spelt: Collection[str] = ()
    timed: Collection[str] = ()  # Those of `wanted` that count a unit of time.
    values: Collection[str] = ()  # The one of `wanted` that holds the table's values.
    found: dict[str, str] = field(default_factory=dict)  # Each column's heading.

    def inputs(self) -> set[str]:
        """At first those that headings match in any case; and then those whose text is dates."""
        return (
            {name for name in self.wanted if name.lower().startswith("time_")}
            if self.found
            else set(self.spelt)
        )

    def filled(self) -> Collection[str]:
        return self.values

    def exact_inputs(self) -> set[str]:
        return super().exact_inputs() | set(self.timed)

    def time_inputs(self) -> set[str]:
        return super().time_inputs() | set(self.timed)

    def choose(self, names: Iterable[str], groups: Mapping[str, Sequence[str]] | None = None) -> list[str]:
        # Those that pandas writes for its index are no data.
        names = [name for name in names if not name.startswith("__index_level_")]
        self.found.clear()
        for name in names:  # A CSV file's own spelling is among the groups.
            own = identifier(name)
            spellings = [name, *(groups or {}).get(name, ())]
            self.found[own] = [each for each in spellings if identifier(each).lower() == own.lower()][-1]
        refuse_repeats([*map(identifier, names)])
        if not self.wanted:
            raise InputError("only the headings are wanted")
        return [name for name in names if identifier(name) in self.wanted]


def _digest(path: Any) -> bytes:
    """Of its content. One that is no plain file, such as `FILE:TREE`, is never the same twice."""
    try:
        return hashlib.sha1(Path(path).read_bytes()).digest()
    except OSError:
        return os.urandom(20)


@lru_cache(maxsize=8)
def _opened(path: str, _content: bytes, decimal: str | None, spelt: tuple[str, ...]) -> "_File":
    """A script names the same file in every search, and reading it takes as long as one."""
    return _File(path, decimal, spelt)


class _File:
    def __init__(self, path: str, decimal: str | None, spelt: Sequence[str]) -> None:
        self._path, self._decimal, self._spelt = path, decimal, spelt
        self.stated: dict[str, Stated] = defaultdict(Stated)  # Of the columns that were read.
        self.warning, self.remarks = "", Remarks()  # Once a column was read.
        self.headings, self.read = cache(self._headings), cache(self._read)

    def _headings(self) -> dict[str, str]:
        options = _Chosen([], "raw", None, (), self._decimal, spelt=self._spelt)
        try:
            open_events(self._path, options)
        except InputError:
            if not options.found:
                raise
        return options.found

    def _read(
        self, *names: str, timed: frozenset[str] = frozenset(), values: tuple[str, ...] = ()
    ) -> tuple[pa.Table, dict[str, str]]:
        """Those of the columns that can be read, and for each other one the cause."""
        wanted = set(names)
        unread: dict[str, str] = {}
        options = _Chosen(
            [],
            "raw",
            None,
            (),
            self._decimal,
            wanted=wanted,
            spelt=self._spelt,
            timed=timed,
            values=values,
        )
        while wanted:
            options.found.clear()
            try:
                sources = open_events(self._path, options)
                parts = [pa.Table.from_batches(each.batches(), each.schema) for each in sources]
                self.warning, self.remarks = sources[0].warning, sources[0].remarks
                self.stated |= sources[0].stated
                return pa.concat_tables(parts), unread
            except WidenedError:
                continue
            except ColumnsError as error:
                causes = {identifier(name): cause for name, cause in error.causes.items()}
                if not wanted & causes.keys():
                    raise
                unread |= causes
                wanted.difference_update(causes)
        return pa.table({}), unread

    def holds(self, name: str, is_of_type: Callable[[pa.DataType], bool]) -> bool:
        return any(map(is_of_type, self.read(name)[0].schema.types))

    def has_fractions(self, name: str) -> bool:
        """A key may have been saved as floats, or have a bad cell."""
        values = (value for column in self.read(name)[0].columns for value in column.to_pylist())
        return any(isinstance(value, float | Decimal) and float(value) % 1 > 0 for value in values)


@dataclass
class _Layout:
    """Which columns have what. A key that is no range has one column for both its ends."""

    keys: dict[str, tuple[str, str]]
    bins: dict[str, tuple[str, str]]
    values: str
    beside: dict[str, str]  # The plain column of an axis that has two ends as well.

    @staticmethod
    def of(
        file: _File,
        name: str,
        by: list[str],
        finds_keys: bool,
        column: str | None,
        event_columns: Callable[[], Collection[str]],
    ) -> "_Layout":
        """A column that says what a row is for always counts, or one run's values would serve all.

        If it `finds_keys`, the file may have more than `by`, and also fewer, unless some column is left over.
        """
        names = list(file.headings())

        def is_of_events(axis: str) -> bool:
            return axis in [*by, *STANDARD, "r", "rho"] or axis in event_columns()

        def axis_of(spelt: str) -> str:
            """As the events spell it."""
            lowered = spelt.lower()
            return (
                lowered if lowered != spelt and not is_of_events(spelt) and is_of_events(lowered) else spelt
            )

        def is_edge(end: re.Match[str]) -> bool:
            """Not `r_low_error` or `run_first_calib`. What stands in brackets is meant as a unit."""
            has_unit = _has_known_unit(end[0]) or file.headings()[end[0]].rstrip().endswith((")", "]"))
            return has_unit and (end[2].islower() or is_of_events(axis_of(end[1])))

        found = [end for each in names if (end := _END.fullmatch(each)) and is_edge(end)]
        found.sort(key=lambda end: _has_known_unit(end[0]))
        ends = {(axis_of(end[1]), end[2].lower()): end[0] for end in found}
        bins, ranges = (
            {
                axis: (ends[axis, low], ends[axis, high])
                for axis, end in ends
                if end == low and (axis, high) in ends
            }
            for low, high in [("low", "high"), ("first", "last")]
        )
        value = (
            identifier(column) if column else next((each for each in (name, "value") if each in names), None)
        )

        # Such as `scale_low` and `scale_high`, for an error band.
        bins, ranges = (
            {
                axis: own
                for axis, own in each.items()
                if axis not in (name, value)
                and ((finds_keys and all(map(_has_known_unit, own))) or is_of_events(axis))
            }
            for each in (bins, ranges)
        )
        axes = {each: axis_of(each) for each in names}
        axes = {each: each if axis in names else axis for each, axis in axes.items()}
        keys = {
            axis: (each, each) for each, axis in axes.items() if axis in ("run", *by) and axis not in bins
        }
        keys |= ranges
        taken = {each for own in (*keys.values(), *bins.values()) for each in own}
        others = [each for each in names if each not in taken and each != value]
        for each in list(others) if finds_keys else ():
            axis = axes[each]
            if (
                (axis == "event" or axis not in STANDARD)
                and not file.has_fractions(each)
                and axis in ("event", *event_columns())
            ):
                keys[axis] = each, each
                others.remove(each)
        if finds_keys and (keys or bins) and len(others) == (value is None):
            by = [axis for axis in by if axis in keys | bins]
        lacking = [f"`{axis}`, nor `{axis}_low` and `{axis}_high`" for axis in by if axis not in keys | bins]
        lacking += [f"`{value}`"] if value and value not in names else []
        lacking += [] if by or keys or bins else ["`run`"]
        if lacking:
            raise InputError(f"it has no column {'; and no '.join(lacking)}, only {', '.join(names)}")
        if value is None and len(others) != 1:
            raise InputError(f"name the column of values with `column`. It has {', '.join(names)}")
        keys, bins = ({axis: each[axis] for axis in [*by, *each] if axis in each} for each in (keys, bins))
        value = value or others[0]
        spans = {axis for axis, own in keys.items() if own[0] != own[1]} | (bins.keys() & {"run"})
        return _Layout(
            keys, bins, value, {axis: each for each, axis in axes.items() if axis in spans and each != value}
        )


def _content(file: _File, layout: _Layout, unit: Any) -> Json:
    keys = {each for own in layout.keys.values() for each in own}
    edges = {each for own in layout.bins.values() for each in own}
    names = [*sorted(keys), *sorted(edges), layout.values]
    units = {layout.values: unit} | {
        each: known_unit(_suffix(each) or "ns" * (axis == "time"))
        for axis, own in layout.bins.items()
        for each in own
    }
    timed = frozenset(name for name in units if times.size_of(units[name]))
    rows, unread = file.read(*names, timed=timed, values=(layout.values,))
    columns, causes = try_each(
        (name for name in names if name not in unread),
        lambda name: _numbers(rows[name], complete=name != layout.values, whole=name in keys),
    )
    causes |= unread
    if causes:
        raise InputError("; ".join(f"`{name}`: {cause}" for name, cause in causes.items()))
    if not columns[layout.values]:
        raise InputError("it must have rows")
    if all(value is None for value in columns[layout.values]):
        raise InputError(f"`{layout.values}` has no value in any row: fill it in, or name another `column`")

    for name in edges:  # Both ends of a bin must be of one kind, or equal ones would differ.
        kind = _as_printed if name in timed else float
        columns[name] = [each if isinstance(each, int) else kind(each) for each in columns[name]]

    _refuse_origins(file, layout.bins.get("time", ()), columns)
    for axis, name in layout.beside.items():
        _refuse_contradiction(file, name, layout.keys.get(axis) or layout.bins[axis], columns)

    def ends_of(each: Mapping[str, tuple[str, str]]) -> dict[str, Ends]:
        return {axis: (columns[low], columns[high]) for axis, (low, high) in each.items()}

    content = from_rows(ends_of(layout.keys), ends_of(layout.bins), columns[layout.values])
    for own, (low, high) in zip(content.get("edges", ()), layout.bins.values(), strict=True):
        if (unit := _unit(low)) != _unit(high):
            raise InputError(f"`{low}` and `{high}` must have the same unit")
        own[:] = [_edge(each, unit) for each in own]
    return content


def _refuse_contradiction(
    file: _File, name: str, ends: tuple[str, str], columns: Mapping[str, list[Any]]
) -> None:
    """If a row's own key is outside its range, only one of them can say what the row is for."""
    for column in file.read(name)[0].columns:
        for key, first, last in zip(column.to_pylist(), columns[ends[0]], columns[ends[1]], strict=True):
            if key is not None and (key < first or key > last):
                raise InputError(
                    f"a row has {key} in `{name}`, but {first} to {last} in `{ends[0]}` and `{ends[1]}`: "
                    "rename those that don't say what the row is for"
                )


def _as_printed(number: float | Decimal) -> Decimal:
    return Decimal(str(number))


def _edge(number: int | float | Decimal, unit: str | None) -> Any:
    if isinstance(number, Decimal):
        if float_loses(number, size := times.size_of(unit) or 1):
            return f"{round(Fraction(number) * size)} ns"
        number = float(number)
    return f"{number} {unit}" if unit else number


def _check_units(file: _File, layout: _Layout, given: Any) -> None:
    """Against each column's own. The values' is not applied unasked, since the search may convert them."""
    stated = file.stated[layout.values]
    if (own := measure_of(stated.unit)) and (given is not None or not stated.may_be_a_label):
        says = f"it gives the unit of `{file.headings()[layout.values]}` as {stated.unit!r}"
        if given is None and own.size != 1:
            raise InputError(
                f'{says}: give the table `unit = "{own.quantity.removeprefix("1 ")}"` if its values are in '
                "that unit, and the search does not convert them. Otherwise take the unit out of the file"
            )
        other = measure_of(str(given))
        if other and other[:2] != own[:2] and (other.kind == own.kind or not stated.may_be_a_label):
            raise InputError(f"{says}, but the table's `unit` is {given!r}")
    for edge in (each for own in layout.bins.values() for each in own):
        stated, headed = file.stated[edge], measure_of(_unit(edge) or "")
        own = None if stated.is_typed else measure_of(stated.unit)
        if own and (own[:2] != headed[:2] if headed else own.size != 1):
            raise InputError(
                f"it gives the unit of `{edge}` as {stated.unit!r}: "
                "if that is right, give the edges that unit in their headings, in brackets"
            )


def _refuse_origins(file: _File, edges: Sequence[str], columns: Mapping[str, list[Any]]) -> None:
    """Of time. The start of a whole file says nothing against edges that are dates themselves."""
    for edge in edges:
        are_dates = is_date(Fraction(max(columns[edges[-1]])) * (times.size_of(_unit(edge)) or 1))
        origin = file.stated[edge].origin or ("" if are_dates else file.remarks.origin)
        if origin and date_of(origin) != 0:
            raise InputError(f"it counts `{edge}` from {origin!r}: save the edges as Unix times or dates")


def _refuse_unstated(file: _File, layout: _Layout, given: Any) -> None:
    """The values may be of any kind, and so may the edges of an axis that is no standard one."""
    ways: dict[str, object] = {}
    for axis, (low, high) in layout.bins.items():
        stated, own = file.stated[low], Remarks(file.stated[low].unit)
        is_bare = axis not in ("run", "event") and not _unit(low) and not measure_of(stated.unit)
        if is_bare and (doubt := own.alarm(_AXES.get(axis)) or file.remarks.alarm(_AXES.get(axis))):
            ways[f"state the unit of `{low}` and `{high}` in their headings, in brackets"] = doubt
        if axis == "time" and (clock := own.clock or file.remarks.clock):
            ways[f"save `{low}` and `{high}` in Unix time"] = f"it has {clock[:200]!r}"
    for name in (*layout.bins.get("time", ()), layout.values):
        stated = file.stated[name]
        zone = Remarks(stated.remark).zone or file.remarks.zone * stated.is_date
        if zone and not stated.has_zone:
            way = "save its dates in UTC or with their offsets, and take that remark out"
            ways[way] = f"it has {zone[:200]!r}"
    stated, unit = file.stated[layout.values], measure_of(str(given))
    if stated.may_be_a_label or not measure_of(stated.unit):
        own = Remarks.of_column(re.sub("(?i)^.$|_min$", "", file.headings()[layout.values]), stated.unit)
        in_name = next((each for each in own.units() if each.measure and each.is_foreign), None)
        if given is None and (doubt := in_name or file.remarks.alarm()):
            name = doubt.measure.quantity.removeprefix("1 ") if doubt.measure else "UNIT"
            ways[f'state the unit of `{layout.values}`, as in the table\'s `unit = "{name}"`'] = doubt
        elif unit and (named := own.units(unit.kind)) and unit not in [each.measure for each in named]:
            ways[f"mend that, or the table's `unit`, which is {given!r}"] = named[0]
    if ways:
        raise InputError(
            f"{next(iter(ways.values()))}, so {', and '.join(ways)}. If that is about something else, "
            "and bare numbers have no unit or are in ns, MeV and mm, give the table `standard_units = true`"
        )


def _suffix(heading: str) -> str | None:
    end = _END.fullmatch(heading)
    return end[3] if end and end[3] and end[3].upper() != "UTC" else None


def _has_known_unit(heading: str) -> bool:
    """Or none."""
    return not (suffix := _suffix(heading)) or known_unit(suffix) is not None


def _unit(heading: str) -> str | None:
    if not _has_known_unit(heading):
        raise InputError(f"`{heading}` seems to be an edge, in a unit that is not known: rename it")
    return known_unit(_suffix(heading) or "")


def _numbers(column: pa.ChunkedArray, *, complete: bool, whole: bool) -> list[Any]:
    """Dates and times become nanoseconds since 1970."""
    if pa.types.is_timestamp(column.type):
        column = column.cast(pa.timestamp("ns", "UTC")).cast(pa.int64())
    values = list((column.cast(pa.float64()) if column.type == pa.bool_() else column).to_pylist())
    for row, value in enumerate(values if complete else ()):
        if value is None or math.isnan(value):
            raise InputError(f"it has no value in row {row}, counting from 0")
        if math.isinf(value):
            raise InputError(f"it is infinite in row {row}: give an edge that lies beyond every event")
        if whole and value != int(value):
            raise InputError(f"it holds fractions such as {value}, and not whole numbers")
    return [*map(int, values)] if whole else values
