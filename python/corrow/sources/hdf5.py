"""HDF5 tables, and groups that hold one array for each column."""

import re
from collections import Counter
from collections.abc import Callable, Iterator
from functools import cache, reduce
from pathlib import Path

import pyarrow as pa

from corrow import times
from corrow.errors import InputError
from corrow.sources import hdf5_pandas
from corrow.sources.faults import reading_column, try_each
from corrow.sources.hdf5_file import Node, open_root_group, texts_in
from corrow.sources.source import ReadOptions, Source, choose_parts, identifier, rows_per_batch, schema_of
from corrow.sources.units import added_times, known_unit, may_need_converting, one_of, unconverted

_MOST_RAGGED_ROWS = 1024  # The first row says little about the size of the others.
_SINCE = r"(?i)\s+(?:since|after|from|ref)\s+|\s*@\s*"  # As UDUNITS spells it.
# Attributes for what times count from. NeXus has `offset` and `start`.
_ORIGIN = "(?:time_?)?(?:offset|start|origin|epoch)(?:_?time)?|reference_time|t0"
Contents = dict[str, Node | None]  # By path. None for what can't be opened.
Read = Callable[[str], pa.Array]  # Some rows of the column with this name.


def open_file(path: Path, part: str, options: ReadOptions) -> list[Source]:
    with open_root_group(path) as root:
        contents: Contents = dict([("", root), *_walk(root, "", [])])
        sources = []
        for where in _parts(contents, part):
            try:
                node = _find(root, where)
            except InputError as error:
                raise InputError(f"can't open /{where}: {error}") from None
            if hdf5_pandas.is_frame(node):
                if not hdf5_pandas.holds_table(node):
                    raise InputError(f"pandas saved /{where} in its fixed format: {hdf5_pandas.HOW_TO_SAVE}")
                where = _joined(where, "table")
            sources.append(_source(path, root, where, options))
        return sources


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


def _source(path: Path, root: Node, where: str, options: ReadOptions) -> Source:
    layout = _Group if _find(root, where).is_group else _Table
    columns = layout(root, where, options)
    rows = columns.rows
    samples, unreadable = try_each(columns.names, columns.reader(0, min(rows, 1)))
    step = min(
        rows_per_batch(sum(sample.nbytes for sample in samples.values()), 1), max(columns.most_rows, 1)
    )

    def batches() -> Iterator[pa.RecordBatch]:
        with open_root_group(path) as reopened:
            columns = layout(reopened, where, options)
            if columns.rows != rows:
                raise InputError("a file that it links to changed during the load: load it again")
            for start in range(0, rows, step):
                read, arrays = columns.reader(start, min(start + step, rows)), {}
                for name in columns.names:
                    with reading_column(name):
                        arrays[name] = read(name)
                yield pa.record_batch(arrays)

    return Source(f"{path}:/{where}", schema_of(samples), rows, batches, unreadable)


class _Table:
    """One dataset, whose rows have a member for each column."""

    def __init__(self, root: Node, where: str, options: ReadOptions) -> None:
        self._group, self._table = _find(root, where.rpartition("/")[0]), _find(root, where)
        self.names = options.choose(self._table.members)
        self.rows = self._table.rows or 0
        self.most_rows = _MOST_RAGGED_ROWS if self._table.is_ragged else self.rows
        self._start = _start_above(root, where, options)
        self._unconverted = _faults_of_units(self.names, self._unit, self._origin, options)

    def reader(self, start: int, stop: int) -> Read:
        read = self._table.read_table(self.names, start, stop)

        def column(name: str) -> pa.Array:
            _refuse_packing(self._table)
            if cause := self._unconverted.get(identifier(name)):
                raise InputError(cause)
            if hdf5_pandas.is_frame(self._group):
                return hdf5_pandas.decoded(self._group, self._table, name, read(name))
            return read(name)

        return column

    def _unit(self, name: str) -> str:
        """The member's own, or its place in a list. Units that can't be placed hold for all they suit."""
        units = self._table.texts(rf"{re.escape(name)}_units?", name)
        if not units and len(units := self._table.texts("units?", name)) == len(self._table.members):
            return units[self._table.members.index(name)]
        return next((unit for unit in units if may_need_converting(unit, identifier(name))), "")

    def _origin(self, name: str) -> str:
        """A whole table's `start` is more likely that of its run."""
        own = rf"(?:{re.escape(name)}|time)_(?:offset|origin|epoch)|offset|epoch"
        return ", ".join(self._table.texts(own, name)) or self._start


class _Group:
    """A dataset for each column, at any depth. One that holds a single value is no column."""

    def __init__(self, root: Node, where: str, options: ReadOptions) -> None:
        group = _find(root, where)
        self._dataset = cache(lambda name: _find(group, name))
        contents = {
            name: node
            for name, node in _walk(group, "", [])
            if node is None or node.rows is not None or hdf5_pandas.is_frame(node)
        }
        steps = options.assignments()
        self._fill_is_meant = {options.raw, *(name for name, value in steps if value == name)}
        self.names = options.choose(contents, {name: _above(name) for name in contents})
        self._start: Callable[[str], str] = lambda name: _start_above(root, _joined(where, name), options)
        self._unconverted = _faults_of_units(self.names, self._unit, self._origin, options)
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
        if cause := self._unconverted.get(identifier(name)):
            raise InputError(cause)
        return node.read(start, stop, may_hold_fill=identifier(name) in self._fill_is_meant)

    def _unit(self, name: str) -> str:
        node = self._dataset(name)
        units = [unit for key in ("units", "unit") for unit in texts_in(node.of_values(key), name) if unit]
        return next((unit for unit in units if may_need_converting(unit, "")), "".join(units[:1]))

    def _origin(self, name: str) -> str:
        node = self._dataset(name)
        viewed = (text for key in ("offset", "start") for text in texts_in(node.of_values(key), name))
        return ", ".join(node.texts(_ORIGIN, name) or viewed) or self._start(name)


def _start_above(root: Node, path: str, options: ReadOptions) -> str:
    """That of the nearest group. Times that no step makes need none: the cluster takes them only as dates."""
    if all(name != "time" for name, _ in options.assignments()):
        return ""
    starts = (_find(root, group).texts(_ORIGIN, path) for group in reversed(["", *_above(path)]))
    return ", ".join(next(filter(None, starts), []))


def _refuse_packing(node: Node) -> None:
    if packing := [name for name in ("scale_factor", "add_offset") if node.of_values(name) is not None]:
        raise InputError(f"its values are packed with {packing[0]}: unpack them, and load them in Python")


def _faults_of_units(
    names: list[str], stated: Callable[[str], str], origin: Callable[[str], str], options: ReadOptions
) -> dict[str, str]:
    units, causes = ({identifier(name): each[name] for name in each} for each in try_each(names, stated))
    timed = [name for name in names if identifier(name) in options.time_inputs() & units.keys()]
    origins, unread = ({identifier(name): each[name] for name in each} for each in try_each(timed, origin))
    for name in origins:  # As in "seconds since 2026-01-01".
        units[name], _, since = re.sub(_SINCE, "@", units[name]).partition("@")
        origins[name] = since or origins[name]
    options.units.update(units)
    steps = options.assignments()
    read = {word for _, value in steps for word in re.findall(r"\w+", value)}
    for name, unit in units.items():  # A step names an array's elements and members as `pos_0`.
        own = dict.fromkeys(
            {name} | {word for word in read - units.keys() if word.startswith(f"{name}_")}, unit
        )
        if unit and (faults := unconverted(own, steps)):
            causes[name] = min(faults.values())
    for name, text in origins.items():
        if fault := _fault_of_origin(name, text.strip(), units[name], options):
            causes[name] = fault
    return causes | unread


def _fault_of_origin(name: str, origin: str, unit: str, options: ReadOptions) -> str:
    """The steps must add that date, or 0. If it is no ISO 8601 date, any time will do."""
    if re.fullmatch(r"[0.]*|(?i:(the )?(unix|epoch|unix epoch))", origin):
        return ""
    added = {term for value in options.time_values() for term in added_times(value)}
    try:
        nanos = times.instant(origin, "the origin")
    except InputError:
        is_added, start = bool(added), "UNIX_SECONDS s"
    else:
        is_added = nanos == 0 or not added.isdisjoint({0, nanos})
        start = f"{nanos} ns" if nanos % times.SECOND else f"{nanos // times.SECOND} s"
    if is_added:
        return ""
    factor = one_of(unit, "time") if known_unit(unit) else "1 UNIT"
    return (
        f"the file counts it from the offset {origin!r}: add that, as in "
        f"--set 'time = {start} + {name} * {factor}', or add `0 s` if it is not meant"
    )
