"""A search's lookup tables, from however they are given to how they are kept and sent."""

import math
import os
from array import array
from base64 import b64encode
from collections.abc import Mapping
from itertools import chain
from typing import Any

from corrow.errors import InputError
from corrow.table_files import nested, read_table
from corrow.wire import Json

_SEQUENCES = (list, tuple)


def prepared(tables: Any) -> tuple[Any, Any]:
    """The tables with their content in plain lists, for a result to keep; and packed, for a request.

    What is malformed in a way that the cluster will name is left as it is.
    """
    if not isinstance(tables, Mapping):
        return tables, tables
    both = {name: _prepared(name, table) for name, table in tables.items()}
    return {name: kept for name, (kept, _) in both.items()}, {name: sent for name, (_, sent) in both.items()}


def with_files(tables: Json, files: Mapping[str, str]) -> Json:
    """A table that gets a new file keeps its other keys, such as its unit."""
    changed = dict(tables)
    for name, file in files.items():
        old = tables[name] if isinstance(tables.get(name), dict) else {}
        changed[name] = {key: old[key] for key in old.keys() - {"values", "runs", "edges"}} | {"file": file}
    return changed


def _prepared(name: str, table: Any) -> tuple[Any, Any]:
    if isinstance(table, str | os.PathLike):
        table = {"file": table}
    if not isinstance(table, Mapping):
        return table, table
    table = dict(table)
    if isinstance(table.get("values"), str | os.PathLike):
        table["file"] = table.pop("values")
    if "file" in table:
        table = read_table(name, table)
    values = table.get("values")
    if "edges" in table:
        return _by_edges(table)
    if "runs" in table:
        return _by_run(name, table, _listed(table.pop("runs")), _listed(values))
    if hasattr(values, "to_dict") and hasattr(values, "index"):  # A pandas Series, which may repeat a run.
        return _by_run(name, table, _listed(values.index), _listed(values))
    if isinstance(values, Mapping):
        return _by_run(name, table, list(values), list(values.values()))
    return table, table


def _by_run(name: str, table: Json, runs: Any, values: Any) -> tuple[Json, Json]:
    try:
        numbers, floats = _run_numbers(runs), _floats(values)
    except (TypeError, ValueError, OverflowError) as error:
        raise InputError(f"tables.{name}: give each run's number a number: {error}") from None
    sent = table | {"runs": _packed(numbers), "values": _packed(floats)}
    return table | {"values": dict(zip(numbers, _with_nulls(floats), strict=False))}, sent


def _by_edges(table: Json) -> tuple[Json, Json]:
    edges, values = _listed(table["edges"]), _listed(table.get("values"))
    if not edges or not isinstance(edges, _SEQUENCES):
        return table, table
    axes = [*map(_listed, edges)] if isinstance(_listed(edges[0]), _SEQUENCES) else [edges]
    flat = [values]
    try:
        for axis in axes:
            flat = [*map(_listed, flat)]
            if any(len(part) != len(axis) - 1 for part in flat):
                return table, table
            flat = list(chain.from_iterable(flat))
        floats = _floats(flat)
    except TypeError:
        return table, table
    table["edges"] = list(edges) if axes[0] is edges else [*map(list, axes)]
    return table | {"values": nested(_with_nulls(floats), [len(axis) - 1 for axis in axes])}, table | {
        "values": _packed(floats)
    }


def _listed(values: Any) -> Any:
    if getattr(getattr(values, "dtype", None), "kind", "") in ("M", "m"):  # Their lists would lose the unit.
        return list(values) if values.shape else values
    for method in ("to_pylist", "tolist"):
        if hasattr(values, method):
            return getattr(values, method)()
    return list(values) if isinstance(values, range) else values


def _run_numbers(runs: Any) -> "array[int]":
    try:
        return array("I", runs)
    except TypeError:  # The keys of TOML and JSON are text.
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
        raise InputError("tables: a value is infinite. Give a number, or NaN for none")
    return [None if math.isnan(value) else value for value in values]


def _packed(numbers: "array[Any]") -> str:
    return b64encode(numbers).decode()
