"""Units in the metadata of a Parquet file or an Arrow table. There is no standard, only these habits."""

import json
import re
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import pyarrow as pa

from corrow.sources.source import identifier
from corrow.sources.units import KINDS, measure_of

_KEY = re.compile(r"(?:(.+)[_.:])?units?", re.IGNORECASE)
_FROM_ASTROPY = re.compile(r"^- \{?name: ([^,\n]+),?\s+unit: ([^,}\n]+)", re.MULTILINE)


def units_in(schema: pa.Schema) -> dict[str, str]:
    """By the name that a step has for the column."""
    notes = _notes(schema)
    with suppress(ValueError, TypeError):
        notes |= json.loads(notes.get("PANDAS_ATTRS", "{}"))
    units = dict(_FROM_ASTROPY.findall(str(notes.get("table_meta_yaml", ""))))
    for key, value in notes.items():
        if found := _KEY.fullmatch(key):
            units |= {found[1]: value} if found[1] else _of_table(value, schema.names)
    units |= {name: unit for field in schema for name, unit in _of_field(field.name, field)}
    return {identifier(name): unit.strip("' ") for name, unit in units.items() if isinstance(unit, str)}


def _of_table(units: Any, names: list[str]) -> dict[str, Any]:
    with suppress(ValueError, TypeError):
        units = json.loads(units)
    if isinstance(units, str) and (measure := measure_of(units)):
        return {name: units for name in names if KINDS.get(name) == measure[0]}
    if isinstance(units, list) and len(units) == len(names):
        return dict(zip(names, units, strict=True))
    return units if isinstance(units, dict) else {}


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
