"""Units in the metadata of a Parquet file or an Arrow table. There is no standard, only these habits."""

import ast
import json
import re
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any

import pyarrow as pa

from corrow.sources.source import identifier
from corrow.sources.units import KINDS, OF_A_KIND, Stated, go_by_place, measure_of

_NAME = r"[^\W\d]\w*"
_KEY = re.compile(r"(?:(.+)[_.:])?units?", re.IGNORECASE)
_KIND = re.compile(f"{OF_A_KIND}|", re.IGNORECASE)
_FROM_ASTROPY = re.compile(r"^- \{?name: ([^,\n]+),?\s+unit: ([^,}\n]+)", re.MULTILINE)


def units_in(schema: pa.Schema, names: Sequence[str]) -> dict[str, str]:
    """By the name that a step has for the column. `names` are those of the whole table."""
    notes = _table_notes(schema)
    units = {
        name: unit
        for kind, unit in _of_kinds(schema).items()
        for name in schema.names
        if KINDS.get(name) == kind
    }
    units |= dict(_FROM_ASTROPY.findall(str(notes.get("table_meta_yaml", ""))))
    for key, value in notes.items():
        if found := _KEY.fullmatch(key):
            units |= {found[1]: value} if found[1] else _of_table(_parsed(value), names, schema)
    units |= {name: unit for field in schema for name, unit in _of_field(field.name, field)}
    return {identifier(name): unit.strip("' ") for name, unit in units.items() if isinstance(unit, str)}


def stated_of_all(schema: pa.Schema, names: Sequence[str]) -> Stated:
    """The units that the table gives to no column. They are spare if a standard one accounts for them."""
    of_kinds, standard = _of_kinds(schema), {*map(KINDS.get, schema.names)}
    shared = [unit for kind, unit in of_kinds.items() if kind not in standard]
    spare = [unit for kind, unit in of_kinds.items() if kind in standard]
    for key, value in _table_notes(schema).items():
        if key.lower() in ("unit", "units") and isinstance(units := _parsed(value), list):
            unplaced = [] if _of_table(units, names, schema) else [*filter(measure_of, map(str, units))]
            (shared if len(units) == len(names) else spare).extend(unplaced)
    return Stated(shared=tuple(shared), may_be_others=bool(shared), spare=tuple(spare))


def notes_of(attrs: Mapping[Any, Any]) -> dict[str, str]:
    """What pandas' `attrs` say of units, as its Parquet file would have it."""

    def plain(value: Any) -> Any:
        return (
            dict(value)
            if hasattr(value, "keys")
            else value.tolist()
            if hasattr(value, "tolist")
            else str(value)
        )

    said = {key: value for key, value in attrs.items() if _KEY.fullmatch(str(key))}
    return {"PANDAS_ATTRS": json.dumps(said, default=plain, skipkeys=True)} if said else {}


def _table_notes(schema: pa.Schema) -> dict[str, Any]:
    notes = _notes(schema)
    with suppress(ValueError, TypeError, KeyError):
        notes |= json.loads(notes["pandas"])["attributes"]
    with suppress(ValueError, TypeError):
        notes |= json.loads(notes.get("PANDAS_ATTRS", "{}"))
    return notes


def _of_kinds(schema: pa.Schema) -> dict[str, str]:
    """From a single `units`, or one like `length_unit` that names no column."""
    said: list[tuple[str, Any]] = []
    for key, value in _table_notes(schema).items():
        if found := _KEY.fullmatch(key):
            units = _parsed(value)
            said += units.items() if isinstance(units, dict) and not found[1] else [(found[1] or "", units)]
    return {
        measure[0]: unit
        for name, unit in said
        if _KIND.fullmatch(str(name))
        and name not in schema.names
        and isinstance(unit, str)
        and (measure := measure_of(unit))
    }


def _parsed(value: Any) -> Any:
    with suppress(ValueError, TypeError):
        return json.loads(value)
    if not isinstance(value, str):
        return value
    with suppress(ValueError, SyntaxError, TypeError):
        return ast.literal_eval(value) if value.startswith(("{", "[")) else _listed(value)
    return value


def _listed(text: str) -> Any:
    """As `ns,keV` or `energy=keV`."""
    if named := re.findall(rf"\b({_NAME})\s*[=:]\s*([^,;]+?)(?=\s*(?:[,;]|$)|\s+{_NAME}\s*[=:])", text):
        return dict(named)
    return [each.strip() for each in text.split(",")] if "," in text else text


def _of_table(units: Any, names: Sequence[str], schema: pa.Schema) -> dict[str, Any]:
    if isinstance(units, list) and len(units) < len(names):
        with suppress(ValueError, TypeError, KeyError):
            index = schema.pandas_metadata["index_columns"]
            names = [name for name in names if name not in index]
    if isinstance(units, list) and go_by_place([*map(str, units)], names):
        return dict(zip(names, units, strict=True))
    return (
        {names[key] if key in range(len(names)) else str(key): unit for key, unit in units.items()}
        if isinstance(units, dict)
        else {}
    )


def _of_field(name: str, field: pa.Field, outer: str = "") -> Iterator[tuple[str, str]]:
    unit = next((text for key, text in _notes(field).items() if key.lower() in ("unit", "units")), outer)
    if unit:
        yield name, unit
    if pa.types.is_struct(field.type):
        for member in field.type:
            yield from _of_field(f"{name}_{member.name}", member, unit)


def _notes(holder: pa.Schema | pa.Field) -> dict[str, Any]:
    notes = (holder.metadata or {}).items()
    return {key.decode(errors="replace"): text.decode(errors="replace") for key, text in notes}
