"""Units in the metadata of a Parquet file or an Arrow table. There is no standard, only these habits."""

import json
import re
from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import replace
from typing import Any

import pyarrow as pa

from corrow.sources.remarks import Remarks
from corrow.sources.source import Source, identifier
from corrow.sources.units import Stated

_KEY = re.compile(r"(?:(.+)[_.:])?units?", re.IGNORECASE)
_FROM_ASTROPY = re.compile(r"^- \{?name: ([^,\n]+),?\s+unit: ([^,}\n]+)", re.MULTILINE)
# Libraries describe the columns' names and types there, and a result its search.
_BOOKKEEPING = re.compile(r"pandas|PANDAS_ATTRS|corrow|ARROW:.*|PARQUET:.*|ak:.*|_PL_.*|org\.apache\..*")


def with_metadata(source: Source) -> Source:
    """A unit under a column's name is its own. All else is a remark."""
    units: dict[Any, Any] = {}
    remarks = Remarks()
    for key, value in _table_notes(source.schema).items():
        if key == "table_meta_yaml":
            units |= dict(_FROM_ASTROPY.findall(str(value)))
            value = _FROM_ASTROPY.sub("", str(value))
        elif found := _KEY.fullmatch(key):
            with suppress(ValueError, TypeError):
                value = json.loads(value)
            units |= {found[1]: value} if found[1] else value if isinstance(value, dict) else {}
        if not _BOOKKEEPING.fullmatch(key):
            remarks.add_attribute(key, str(value))
    for field in source.schema:
        units |= _of_field(field.name, field, remarks)
    stated = {
        identifier(str(name)): Stated.by_unit(unit.strip("' "))
        for name, unit in units.items()
        if isinstance(unit, str)
    }
    return replace(source, stated=stated, remarks=remarks)


def notes_of(attrs: Mapping[Any, Any]) -> dict[str, str]:
    """The texts in pandas' `attrs`, and whatever is called a unit, as its Parquet file would have them."""

    def plain(value: Any) -> Any:
        return dict(value) if hasattr(value, "keys") else getattr(value, "tolist", value.__str__)()

    said = {
        key: value
        for key, value in attrs.items()
        if isinstance(value, str | dict | list | tuple) or _KEY.fullmatch(str(key))
    }
    return {"PANDAS_ATTRS": json.dumps(said, default=plain, skipkeys=True)} if said else {}


def _table_notes(schema: pa.Schema) -> dict[str, Any]:
    notes = _notes(schema)
    with suppress(ValueError, TypeError, KeyError):
        notes |= json.loads(notes["pandas"])["attributes"]
    with suppress(ValueError, TypeError):
        notes |= json.loads(notes.get("PANDAS_ATTRS", "{}"))
    return notes


def _of_field(name: str, field: pa.Field, remarks: Remarks) -> Iterator[tuple[str, str]]:
    for key, text in _notes(field).items():
        if key.lower() not in ("unit", "units") and not _BOOKKEEPING.fullmatch(key):
            remarks.add_attribute(key, text)
        elif key.lower() in ("unit", "units") and text:
            yield name, text
    if pa.types.is_struct(field.type):
        for member in field.type:
            yield from _of_field(f"{name}_{member.name}", member, remarks)


def _notes(holder: pa.Schema | pa.Field) -> dict[str, Any]:
    notes = (holder.metadata or {}).items()
    return {key.decode(errors="replace"): text.decode(errors="replace") for key, text in notes}
