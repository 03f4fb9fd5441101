"""What the metadata of any format says of units and origins. There is no standard, only these habits.

A reader hands over all that it finds. Whatever is not a column's own unit or origin is a remark.
"""

import json
import pickletools
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import replace
from typing import Any

import pyarrow as pa

from corrow.sources.remarks import ORIGIN, Remarks
from corrow.sources.source import Source, identifier
from corrow.sources.units import Stated

_UNIT = re.compile(r"(?i)(?:(.+)[_.:])?units?")
_ORIGIN = re.compile(rf"(?i)(?:(.+?)[_.:])??(?:{ORIGIN})")
_FROM_ASTROPY = re.compile(r"^- \{?name: ([^,\n]+),?\s+unit: ([^,}\n]+)", re.MULTILINE)
# A result's search, and what libraries have encoded for themselves.
_NO_TEXT = re.compile(r"corrow|ARROW:schema|ARROW:extension:name|PARQUET:.*|_PL_.*")
# Libraries list the columns there, in JSON, with whatever the user has said of each.
_SCHEMAS = re.compile(r"pandas|ARROW:.*|ak:.*|org\.apache\..*")
_OF_A_SCHEMA = re.compile(r"(?i)name|field_name|(.*_)?type")
_OF_THE_USER = re.compile(r"attributes|metadata|(.*_)?parameters")


class Metadata:
    def __init__(self) -> None:
        self.remarks = Remarks()
        self._units: dict[str, dict[str, None]] = defaultdict(dict)
        self._origins: dict[str, str] = {}

    def add(self, key: str, value: Any, column: str = "") -> None:
        """One entry of the table's metadata, or of that column's."""
        if _NO_TEXT.fullmatch(key):
            return
        value = _decoded(value)
        if _SCHEMAS.fullmatch(key) or key == "PANDAS_ATTRS":
            return self._add_schema(value, column, has_names=key != "PANDAS_ATTRS")
        if isinstance(value, str) and key.endswith(("table_meta_yaml", "__table_column_meta__")):
            for name, unit in _FROM_ASTROPY.findall(value):
                self._add_unit(name, unit)
            value = _FROM_ASTROPY.sub("", value)
        if found := _UNIT.fullmatch(key):
            if column and not found[1] and isinstance(value, str):
                return self._add_unit(column, value)
            named = {found[1]: value} if found[1] else value if isinstance(value, dict) else {}
            for name, unit in () if column else named.items():
                self._add_unit(name, unit)
        if (found := _ORIGIN.fullmatch(key)) and (own := column or found[1]) and _is_plain(value):
            self._origins.setdefault(identifier(own), str(value))
        for name, text in _leaves(key, value):
            self.remarks.add_attribute(name, text, is_of_column=bool(column))

    def add_aside(self, entries: Iterable[tuple[str, Any]], columns: Collection[str]) -> None:
        """Entries from elsewhere in the file. They may be about another table, so all are mere remarks."""
        aside = Metadata()
        aside.remarks, self.remarks.distance = self.remarks, None
        for key, value in entries:
            aside.add(key, value)
        for name, origin in aside._origins.items():
            if name in map(identifier, columns):
                self.remarks.add_origin(origin)

    def stated(self) -> dict[str, Stated]:
        """Units that disagree make one that is unknown."""
        names = {*self._units, *self._origins}
        return {
            name: Stated.by_unit(", ".join(self._units[name]), self._origins.get(name, "")) for name in names
        }

    def _add_unit(self, column: object, unit: object) -> None:
        if isinstance(unit, str) and (unit := unit.strip("' ")):
            self._units[identifier(str(column))][unit] = None

    def _add_schema(self, schema: Any, column: str, has_names: bool = True) -> None:
        for each in schema if isinstance(schema, list) else ():
            self._add_schema(each, column)
        if not isinstance(schema, dict):
            return
        if has_names and isinstance(name := schema.get("name"), str):
            column = f"{column}_{name}" if column else name
        for key, value in schema.items():
            is_nested = isinstance(value, dict | list)
            if key == "index_columns" or (key == "timezone" and column):  # The column's type has it too.
                continue
            if has_names and not is_nested and _OF_A_SCHEMA.fullmatch(key):
                continue
            if has_names and is_nested and not _UNIT.fullmatch(key):
                self._add_schema(value, column, has_names=not _OF_THE_USER.fullmatch(key))
            else:
                self.add(key, value, column)


def is_of_others(folder: str, own: str, of_events: Collection[str]) -> bool:
    """Whether the nearest folder with events around `folder` is off the path of the table `own`."""
    while folder and folder not in of_events:
        folder = folder.rpartition("/")[0]
    return bool(folder) and not (
        f"{own}/".startswith(f"{folder}/") or folder.startswith(f"{own}/") or not own
    )


def with_metadata(source: Source) -> Source:
    """With what its schema's metadata and its fields' say."""
    metadata = Metadata()

    def add_field(name: str, field: pa.Field) -> None:
        for key, value in _notes(field).items():
            metadata.add(key, value, name)
        kind = getattr(field.type, "storage_type", field.type)
        for index in range(kind.num_fields):
            member = kind.field(index)
            add_field(f"{name}_{member.name}" if pa.types.is_struct(kind) else name, member)

    for key, value in _notes(source.schema).items():
        metadata.add(key, value)
    for field in source.schema:
        add_field(field.name, field)
    return replace(source, stated=metadata.stated(), remarks=metadata.remarks)


def notes_of(holder: Any) -> dict[str, str]:
    """What a table or a column in Python says of itself, as its Parquet file would have it."""

    def plain(value: Any) -> Any:
        if isinstance(value, bytes):
            return _decoded(value)
        return dict(value) if hasattr(value, "keys") else getattr(value, "tolist", value.__str__)()

    attrs = getattr(holder, "attrs", None)
    said = {
        key: value
        for key, value in (attrs.items() if isinstance(attrs, Mapping) else ())
        if _is_plain(value) or isinstance(value, bytes | dict | list | tuple) or _UNIT.fullmatch(str(key))
    }
    for name in ("unit", "units"):  # Of a quantity. A table's would be a column, and a date's is in its type.
        if not hasattr(holder, "columns") and not hasattr(holder, "fields") and _is_numbers(holder):
            said |= {name: str(unit)} if (unit := getattr(holder, name, None)) is not None else {}
    layout = getattr(holder, "layout", None) if hasattr(holder, "fields") else None
    said |= {key: value for key, value in getattr(layout, "parameters", {}).items() if key[:2] != "__"}
    return {"PANDAS_ATTRS": json.dumps(said, default=plain, skipkeys=True)} if said else {}


def _is_numbers(column: Any) -> bool:
    return getattr(getattr(column, "dtype", None), "kind", "") in ("i", "u", "f")


def _is_plain(value: Any) -> bool:
    return isinstance(value, str | int | float) or getattr(value, "ndim", None) == 0


def _decoded(value: Any) -> Any:
    """Text, or what its JSON holds. Of a pickle, which is not run, only its texts."""
    if isinstance(value, bytes):
        with suppress(ValueError):
            steps = [*pickletools.genops(value)]
            if len(steps) > 2 and steps[-1][2] == len(value) - 1:
                return [_text(each) for _, each, _ in steps if isinstance(each, str | bytes)]
        value = _text(value)
    if isinstance(value, str) and value.lstrip().startswith(("{", "[", '"')):
        with suppress(ValueError):
            return json.loads(value)
    return value


def _text(value: str | bytes) -> str:
    """NumPy pads each letter with zeros."""
    return (value if isinstance(value, str) else value.decode(errors="replace")).replace("\0", "")


def _leaves(name: str, value: Any) -> Iterator[tuple[str, str]]:
    if isinstance(value, dict):
        for key, item in value.items():
            yield from _leaves(f"{name}.{key}", item)
    elif isinstance(value, list) and any(isinstance(item, dict | list) for item in value):
        for item in value:
            yield from _leaves(name, item)
    else:
        yield name, ", ".join(map(str, value)) if isinstance(value, list) else str(value)


def _notes(holder: pa.Schema | pa.Field) -> dict[str, bytes]:
    return {key.decode(errors="replace"): value for key, value in (holder.metadata or {}).items()}
