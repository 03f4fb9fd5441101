"""HDF5 tables, and groups that hold one array for each column."""

import re
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext
from dataclasses import replace
from functools import cache, partial, reduce
from pathlib import Path
from typing import Any

import pyarrow as pa

from corrow.errors import InputError
from corrow.sources import hdf5_pandas
from corrow.sources.faults import reading_column, try_each
from corrow.sources.hdf5_file import Node, open_root_group, texts_in
from corrow.sources.metadata import Metadata, is_of_others
from corrow.sources.remarks import ORIGIN
from corrow.sources.source import ReadOptions, Source, choose_parts, identifier, rows_per_batch, schema_of
from corrow.sources.units import Stated

_MOST_RAGGED_ROWS = 1024  # The first row says little about the size of the others.
_ORIGIN_OF_ALL = "time_(?:offset|origin|epoch)|offset|epoch"  # A table's `start` may be that of its run.
# PyTables, pandas and netCDF describe the columns' names and types there.
_BOOKKEEPING = re.compile(
    r"FIELD_\d+_(NAME|FILL)|.*_(kind|dtype|meta|cols)|non_index_axes|data_columns|DIMENSION_LIST|REFERENCE_LIST"
)
# As netCDF and NeXus name them, each with the value that changes nothing.
_PACKING = {"scale_factor": "1", "scaling_factor": "1", "add_offset": "0"}
_ASTROPY = ".__table_column_meta__"  # After a table's name, that of its description.
Contents = dict[str, Node | None]  # By path. None for what can't be opened.
Read = Callable[[str], pa.Array]  # Some rows of the column with this name.


def open_file(path: Path, part: str, options: ReadOptions) -> list[Source]:
    with open_root_group(path) as root:
        contents: Contents = dict([("", root), *_walk(root, "", [])])
        sources, parts = [], _parts(contents, part)
        notes = _groups_of_notes(contents, parts)
        for where in parts:
            try:
                node = _find(root, where)
            except InputError as error:
                raise InputError(f"can't open /{where}: {error}") from None
            if hdf5_pandas.is_frame(node):
                if not hdf5_pandas.holds_table(node):
                    raise InputError(f"pandas saved /{where} in its fixed format: {hdf5_pandas.HOW_TO_SAVE}")
                where = _joined(where, "table")
            sources.append(_source(partial(open_root_group, path), root, where, options, notes(where)))
        return [replace(source, name=f"{path}:{source.name}") for source in sources]


def open_node(node: Any, options: ReadOptions) -> Source:
    """A group or a table that h5py has open."""
    root = Node(node.file["/"])
    where = node.name.strip("/")
    notes = _groups_of_notes(dict([("", root), *_walk(root, "", [])]), [where])
    return _source(lambda: nullcontext(root), root, where, options, notes(where))


def _joined(group: str, name: str) -> str:
    return f"{group}/{name}" if group else name


def _above(path: str) -> list[str]:
    """The groups that it lies in, from the outermost, without the root."""
    return [path[:index] for index, sign in enumerate(path) if sign == "/"]


def _find(group: Node, path: str) -> Node:
    return reduce(Node.child, filter(None, path.split("/")), group)


def _walk(group: Node, path: str, above: list[object]) -> Iterator[tuple[str, Node | None]]:
    """Everything below `group`. A link back to a group that it lies in leads to nothing new."""
    above = [*above, group.identity]
    names = group.names()
    children = try_each(names, group.child)[0]
    if hdf5_pandas.is_frame(group):
        names = [name for name in names if not hdf5_pandas.is_bookkeeping(group, name, children.get(name))]
    for name in names:
        child = children.get(name)
        if child is None or child.identity not in above:
            yield _joined(path, name), child
            if child is not None and child.is_group:
                yield from _walk(child, _joined(path, name), above)


def _parts(contents: Contents, pattern: str) -> list[str]:
    """The tables and groups to load, each once: none lies in a chosen group, or is a link to another."""
    if (exact := pattern.strip("/")) and (node := contents.get(exact)) and node.is_group:
        return [exact]
    tables = [path for path, node in contents.items() if node and node.members]
    tables += [
        path
        for path, node in contents.items()
        if node and hdf5_pandas.is_frame(node) and not hdf5_pandas.holds_table(node)
    ]
    # What can't be opened may be a table, or a column. Either way it must not be passed over.
    closed = [path for path, node in contents.items() if node is None]
    arrays = [path for path, node in contents.items() if node and node.rows is not None and not node.members]
    arrays = [path for path in arrays if not path.endswith(_ASTROPY)]
    groups = {path.rpartition("/")[0] for path in (*arrays, *closed)}
    if pattern:
        chosen = choose_parts([*tables, *sorted(groups), *closed], pattern, "table")
        return _distinct(_outermost(chosen), contents)
    return choose_parts(_distinct([*tables, *_outermost(sorted(groups))], contents), "", "table")


def _outermost(paths: list[str]) -> list[str]:
    given = set(paths)
    return [path for path in paths if not path or given.isdisjoint(["", *_above(path)])]


def _distinct(paths: list[str], contents: Contents) -> list[str]:
    first: dict[object, str] = {}
    for path in paths:
        first.setdefault(node.identity if (node := contents[path]) else path, path)
    return list(first.values())


def _source(
    reopen: Callable[[], AbstractContextManager[Node]],
    root: Node,
    where: str,
    options: ReadOptions,
    notes: list[str],
) -> Source:
    layout = _Group if _find(root, where).is_group else _Table
    columns = layout(root, where, options)
    rows = columns.rows
    samples, unreadable = try_each(columns.names, columns.reader(0, min(rows, 1)))
    step = min(
        rows_per_batch(sum(sample.nbytes for sample in samples.values()), 1), max(columns.most_rows, 1)
    )

    stated, unread = try_each(samples, columns.stated)
    samples = {name: samples[name] for name in stated}

    def batches() -> Iterator[pa.RecordBatch]:
        with reopen() as reopened:
            columns = layout(reopened, where, options)
            if columns.rows != rows:
                raise InputError("a file that it links to changed during the load: load it again")
            for start in range(0, rows, step):
                read, arrays = columns.reader(start, min(start + step, rows)), {}
                for name in columns.names:
                    with reading_column(name):
                        arrays[name] = read(name)
                yield pa.record_batch(arrays)

    metadata = _metadata(root, where, [*samples], notes)
    said = metadata.stated()
    for name, own in stated.items():
        other = said.get(identifier(name), Stated())
        said[identifier(name)] = Stated(own.unit or other.unit, own.origin or other.origin)
    return Source(
        f"/{where}", schema_of(samples), rows, batches, unreadable | unread, "", metadata.remarks, said
    )


def _groups_of_notes(contents: Contents, parts: list[str]) -> Callable[[str], list[str]]:
    """For each part, all groups but those of other events, which have an array of a name that a part has."""
    arrays = [path for path, node in contents.items() if node and node.rows is not None and not node.is_text]
    chosen = set(parts)
    names = {path.rpartition("/")[2] for path in arrays if not chosen.isdisjoint(["", *_above(path), path])}
    of_events = {
        group for path in arrays if path.rpartition("/")[2] in names for group in ("", *_above(path))
    }
    groups = (
        path for path, node in contents.items() if node and node.is_group and not hdf5_pandas.is_frame(node)
    )
    notes = [path for path in groups if path not in of_events]
    return lambda where: [path for path in notes if not is_of_others(path, where, of_events)]


def _metadata(root: Node, where: str, columns: list[str], notes: list[str]) -> Metadata:
    """The attributes and texts of these columns, their table, the groups above and the groups of notes."""
    arrays = columns if _find(root, where).is_group else []
    metadata, own = Metadata(), {_joined(where, name) for name in arrays}
    holders = ["", *_above(where), where, *(each for name in own for each in _above(name))]

    def entries(path: str) -> Iterator[tuple[str, str | bytes]]:
        node = _find(root, path)
        # Within a group of columns, an array of texts is a column.
        has_columns = bool(arrays) and path in holders and len(path) >= len(where)
        rows = _find(root, min(own)).rows if has_columns else None
        for name, value in (*node.attributes(), *node.texts_within(but_of_length=rows)):
            if _BOOKKEEPING.fullmatch(name) or (name == "info" and hdf5_pandas.is_frame(node)):
                continue
            if name.endswith(_ASTROPY) and _joined(path, name) != where + _ASTROPY:
                continue
            yield name, value

    for distance, path in enumerate(reversed([*dict.fromkeys(holders), *sorted(own)])):
        metadata.remarks.distance = distance
        for name, value in entries(path):
            if path not in own:
                metadata.add(name, value)
            elif name.lower() not in ("unit", "units"):
                metadata.add(name, value, column=path)
    metadata.add_aside((each for path in notes if path not in holders for each in entries(path)), columns)
    return metadata


class _Table:
    """One dataset, whose rows have a member for each column."""

    def __init__(self, root: Node, where: str, options: ReadOptions) -> None:
        self._group, self._table = _find(root, where.rpartition("/")[0]), _find(root, where)
        self.names = options.choose(self._table.members)
        self.rows = self._table.rows or 0
        self._fill_is_meant = _fill_is_meant(options)
        self.most_rows = _MOST_RAGGED_ROWS if self._table.is_ragged else self.rows

    def reader(self, start: int, stop: int) -> Read:
        read = self._table.read_table(self.names, start, stop, self._fill_is_meant)

        def column(name: str) -> pa.Array:
            _refuse_packing(self._table)
            if hdf5_pandas.is_frame(self._group):
                return hdf5_pandas.decoded(self._group, self._table, name, read(name))
            return read(name)

        return column

    def stated(self, name: str) -> Stated:
        table, own, place = self._table, re.escape(name), self._table.members.index(name)
        origin = table.texts(rf"{own}_(?:{ORIGIN})", name) or table.texts(_ORIGIN_OF_ALL, name)
        units = table.texts(rf"(?:{own}|FIELD_{place})_units?", name)
        return Stated.by_unit(", ".join(units), ", ".join(origin))


class _Group:
    """A dataset for each column, at any depth. One that holds a single value is no column."""

    def __init__(self, root: Node, where: str, options: ReadOptions) -> None:
        group = _find(root, where)
        self._group = group
        self._dataset = cache(lambda name: _find(group, name))
        contents = {
            name: node
            for name, node in _walk(group, "", [])
            if node is None or node.rows is not None or hdf5_pandas.is_frame(node)
        }
        self._timed, self._fill_is_meant = options.time_inputs(), _fill_is_meant(options)
        self.names = options.choose(contents, {name: _above(name) for name in contents})
        opened = {name: node for name in self.names if (node := contents[name]) and not node.is_group}
        depth = min((name.count("/") for name in opened), default=0)
        lengths = Counter(node.rows for name, node in opened.items() if name.count("/") == depth)
        self.rows = (
            opened["time"].rows if "time" in opened else max(lengths, key=lengths.__getitem__, default=0)
        ) or 0
        self.most_rows = _MOST_RAGGED_ROWS if any(node.is_ragged for node in opened.values()) else self.rows

    def reader(self, start: int, stop: int) -> Read:
        return lambda name: self._read(name, start, stop)

    def _read(self, name: str, start: int, stop: int) -> pa.Array:
        node = self._dataset(name)
        if node.is_group:
            raise InputError("it is a table from pandas, which must be loaded by its own name")
        if node.rows != self.rows:
            raise InputError(f"it has {node.rows:,} rows, and the others {self.rows:,}")
        _refuse_packing(node)
        return node.read(identifier(name), start, stop, self._fill_is_meant)

    def stated(self, name: str) -> Stated:
        node = self._dataset(name)
        units = [unit for key in ("units", "unit") for unit in texts_in(node.of_values(key), name) if unit]
        viewed = (text for key in ("offset", "start") for text in texts_in(node.of_values(key), name))
        is_timed = any(f"{each}_".startswith(f"{identifier(name)}_") for each in self._timed)
        origin = (node.texts(ORIGIN, name) or [*viewed]) if is_timed else []
        units = units or self._group.texts(rf"{re.escape(name)}_units?", name)
        return Stated.by_unit(", ".join(dict.fromkeys(units)), ", ".join(origin))


def _fill_is_meant(options: ReadOptions) -> set[str]:
    return {options.raw, *(name for name, value in options.assignments() if value == name)}


def _refuse_packing(node: Node) -> None:
    for name, neutral in _PACKING.items():
        if (value := node.of_values(name)) is not None and texts_in(value, "") not in (
            [neutral],
            [f"{neutral}.0"],
        ):
            raise InputError(f"its values are packed with {name}: unpack them, and load them in Python")
