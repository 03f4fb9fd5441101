"""A search's lookup tables, from however they are given to how they are kept and sent."""

import math
import operator
import os
import re
from array import array
from base64 import b64encode
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from functools import lru_cache
from itertools import chain
from typing import Any

from corrow.errors import InputError
from corrow.table_rows import nested
from corrow.table_series import from_series
from corrow.table_values import in_order, listed, plain
from corrow.wire import Json

_SEQUENCES = (list, tuple)
_RANGE = re.compile(r"\s*(-?[0-9]+)\s*(?:-\s*(-?[0-9]+)\s*)?")
_EXACT_IN_FLOAT = 2**53
# A result keeps them, for the file that may replace the content. The last is the `unit` as it was given.
_OF_THE_FILE = ("column", "decimal", "standard_units", "file_unit")
EventColumns = Callable[[], Collection[str]]  # Asked only if a file has columns that may be keys.


def prepared(tables: Any, event_columns: EventColumns) -> tuple[Any, Any]:
    """The tables with their content in plain lists, for a result to keep; and packed, for a request.

    What is malformed in a way that the cluster will name is left as it is.
    """
    if not isinstance(tables, Mapping):
        return tables, tables
    kept, sent = {}, {}
    for name, table in tables.items():
        try:
            kept[name], sent[name] = _prepared(name, table, event_columns)
            if isinstance(sent[name], Mapping):
                sent[name] = {key: value for key, value in sent[name].items() if key not in _OF_THE_FILE}
        except (InputError, TypeError, ValueError, OverflowError) as error:
            raise InputError(f"tables.{name}: {error}") from None
    return kept, sent


def with_files(tables: Json, files: Mapping[str, str]) -> Json:
    """A table that gets a new file keeps its other keys, such as its unit.

    A `by` beside values describes those values, and may have come from an earlier file. So it becomes
    `earlier_by`, which does not keep the new file from having keys of its own.
    """
    changed = dict(tables)
    for name, file in files.items():
        old = tables[name] if isinstance(tables.get(name), dict) else {}
        old = old | ({"unit": old["file_unit"]} if "file_unit" in old else {})
        if "by" in old and not isinstance(old.get("values", ""), str | os.PathLike):
            old["earlier_by"] = old.pop("by")
        others = old.keys() - {"values", "runs", "edges", "file_unit"}
        changed[name] = {key: old[key] for key in others} | {"file": file}
    return changed


def _prepared(name: str, table: Any, event_columns: EventColumns) -> tuple[Any, Any]:
    if isinstance(table, str | os.PathLike):
        table = {"file": table}
    if not isinstance(table, Mapping):
        return table, table
    table = dict(table)
    for key in ("by", "runs", "edges"):
        if isinstance(table.get(key), set | frozenset) and len(table[key]) > 1:
            raise InputError(f"the order of `{key}` matters, so give a list, and not a set")
    if isinstance(table.get("values"), str | os.PathLike):
        table["file"] = table.pop("values")
    if "file" in table:
        from corrow.table_files import read_table  # It takes long to import.

        table = read_table(name, table, event_columns)
    elif hasattr(table.get("values"), "sort_index"):
        table = from_series(table)
    values = table.get("values")
    if "runs" in table:
        runs, values = listed(table.pop("runs")), in_order(values, "with `runs`, its values")
        if isinstance(runs, str):
            raise InputError(f"`runs` is a list with a run for each value, and not {runs!r}")
        if len(runs) != len(values):
            raise InputError(
                f"it has {len(values)} values, and must have {len(runs)}: one for each of `runs`"
            )
        return _by_keys(table, runs, values)
    if isinstance(values, Mapping):
        if isinstance(next(iter(values.values()), None), Mapping):
            values = dict(_flattened(values, ()))
        return _by_keys(table, list(values), list(values.values()))
    return _by_edges(table) if "edges" in table else (table, table)


def _flattened(values: Mapping[Any, Any], outer: tuple[Any, ...]) -> Iterator[tuple[tuple[Any, ...], Any]]:
    for key, value in values.items():
        yield from (
            _flattened(value, (*outer, key)) if isinstance(value, Mapping) else [((*outer, key), value)]
        )


def _by_keys(table: Json, keys: list[Any], values: list[Any]) -> tuple[Json, Json]:
    by = [table["by"]] if isinstance(table.get("by"), str) else list(table.get("by") or ())
    axes = _axes(table)
    if len(by) <= len(axes):
        raise InputError("`by` must name the table's keys, and after them whatever has `edges`")
    cells = _cell_values(table, values, axes, [len(keys)])
    if cells is None:
        raise InputError("give each key a number" + (" for each bin, in lists inside lists" if axes else ""))
    kept, sent = cells[0], table | {"values": cells[1]}
    if by == ["run"]:
        with suppress(
            TypeError, ValueError, OverflowError
        ):  # Single runs are the usual keys, and the quickest.
            runs = _run_numbers(keys)
            by_run = {"by": "run"}
            return table | by_run | {"values": dict(zip(runs, kept, strict=True))}, sent | by_run | {
                "runs": _packed(runs)
            }
    read = _remembered_keys if {*map(type, keys)} == {str} else _read_keys
    texts, ends = read(tuple(keys), tuple(by[: len(by) - len(axes)]))
    return table | {"values": dict(zip(texts, kept, strict=True))}, sent | {"keys": ends}


def _read_keys(keys: tuple[Any, ...], by: tuple[str, ...]) -> tuple[list[str], str]:
    """As they are kept, and as they are sent."""
    rows = [_ranges(key, by) for key in keys]
    texts = [
        ", ".join(str(first) if first == last else f"{first}-{last}" for first, last in row) for row in rows
    ]
    return texts, _packed(array("q", chain.from_iterable(chain.from_iterable(rows))))


# An analyst's tables mostly have the same keys, and text takes ten times as long to read as their values.
_remembered_keys = lru_cache(maxsize=4)(_read_keys)


def _ranges(key: Any, by: tuple[str, ...]) -> list[tuple[int, int]]:
    """The first and last value of each part. The keys of TOML and JSON are text, as in "4100-4200, 1"."""
    parts = key.split(",") if isinstance(key, str) else key if isinstance(key, tuple) else [key]
    with suppress(TypeError):
        if len(parts) == len(by):
            return [*map(_range, parts)]
    raise InputError(
        f'a key has a whole number, or a range such as "1-5", for each of {", ".join(by)}; not {key!r}'
    )


def _range(part: Any) -> tuple[int, int]:
    if isinstance(part, str) and (ends := _RANGE.fullmatch(part)):
        return int(ends[1]), int(ends[2] or ends[1])
    if isinstance(part, range) and part.step == 1:
        return part.start, part.stop - 1
    number = operator.index(part)
    return number, number


def _by_edges(table: Json) -> tuple[Json, Json]:
    axes = _axes(table)
    cells = _cell_values(table, [table.get("values")], axes, []) if axes else None
    if cells is None:
        return table, table
    return table | {"values": cells[0]}, table | {"values": cells[1]}


def _axes(table: Json) -> list[Any]:
    """The edges of each. Makes them plain lists in `table` too."""
    edges = listed(table.get("edges"))
    if not edges or not isinstance(edges, _SEQUENCES):
        return []
    is_one = not isinstance(listed(edges[0]), _SEQUENCES)
    axes = [list(listed(axis)) for axis in ([edges] if is_one else edges)]
    if any(isinstance(edge, float) and not math.isfinite(edge) for edge in chain.from_iterable(axes)):
        raise InputError("an edge is infinite or NaN. For an open bin, give a far edge, such as 1e30")
    table["edges"] = axes[0] if is_one else axes
    return axes


def _cell_values(
    table: Json, grids: list[Any], axes: list[Any], outer: list[int]
) -> tuple[list[Any], Any] | None:
    """The grids as they are kept, within lists of the shape `outer`; and as they are sent.

    None unless each has a number for each bin. If they become nanoseconds, it says so in `table`.
    """
    try:
        for axis in axes:
            grids = [in_order(part, "the values of bins") for part in grids]
            if any(isinstance(part, str) or len(part) != len(axis) - 1 for part in grids):
                return None
            grids = list(chain.from_iterable(grids))
        grids, changed = plain(grids, table.get("unit"))
    except TypeError:
        return None
    table |= changed
    floats = _floats(grids)
    values, shape = _with_nulls(floats), [*outer, *(len(axis) - 1 for axis in axes)]
    if max(map(abs, filter(None, values)), default=0) < _EXACT_IN_FLOAT:
        return nested(values, shape), _packed(floats)
    exact = [
        int(given) if isinstance(given, int) else real for given, real in zip(grids, values, strict=True)
    ]
    return nested(exact, shape), nested(exact, shape)


def _run_numbers(runs: list[Any]) -> "array[int]":
    try:
        return array("I", runs)
    except TypeError:
        return array("I", [int(run) if isinstance(run, str) else run for run in runs])


def _floats(values: Any) -> "array[float]":
    try:
        return array("d", values)
    except TypeError:
        return array("d", [math.nan if value is None else value for value in values])


def _with_nulls(floats: "array[float]") -> list[Any]:
    values = floats.tolist()
    if math.isfinite(sum(values)):
        return values
    if math.inf in values or -math.inf in values:
        raise InputError("a value is infinite. Give a number, or NaN for none")
    return [None if math.isnan(value) else value for value in values]


def _packed(numbers: "array[Any]") -> str:
    return b64encode(numbers).decode()
