"""Units in the metadata of a Parquet file or an Arrow table. There is no standard, only these habits."""

import json
import re
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import pyarrow as pa

from corrow.sources.source import identifier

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
            with suppress(ValueError, TypeError):
                listed = {found[1]: value} if found[1] else value
                listed = json.loads(listed) if isinstance(listed, str) else listed
                units |= listed if isinstance(listed, dict) else dict(zip(schema.names, listed, strict=True))
    units |= {name: unit for field in schema for name, unit in _of_field(field.name, field)}
    return {identifier(name): unit.strip("' ") for name, unit in units.items() if isinstance(unit, str)}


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
