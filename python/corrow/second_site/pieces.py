"""A run's files. A *piece* is a file of consecutive events, with the files that hold their records."""

import json
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from corrow import fetch, parts, pointers, workers
from corrow.connection import Connection
from corrow.gateways import Patience
from corrow.second_site.folder import FileError, Folder
from corrow.wire import Call, Json, encode

PIECE_BYTES = 16 << 20
RECORD_FILE_BYTES = 16 << 20
_BATCH_BYTES = 8 << 20
_PATIENCE_SECONDS = 5.0
_LABELS = ["event", "address"]


def schema_of(columns: Json) -> pa.Schema:
    return pa.schema({name: pa.type_for_alias(kind) for name, kind in columns.items()})


def stored_rows(
    db: Connection, snapshot: str, schema: pa.Schema, run: int, rows: range
) -> Iterator[pa.Table]:
    """These rows of the snapshot, a piece at a time."""
    search = {"runs": [run], "columns": [f"prompt_{name}" for name in schema.names]}
    request = {
        "op": "search",
        "dataset": db.dataset,
        "snapshot": snapshot,
        "output": "rows",
        "search": search,
    }
    step = max(PIECE_BYTES // sum(max(field.type.bit_width // 8, 1) for field in schema), 1)

    def read(first: int) -> pa.Table:
        end = min(first + step, rows.stop)
        with closing(parts.messages(db.gateways, request | {"cursor": f"{first}.0", "until": end})) as stream:
            table = pa.Table.from_batches([batch for batch, _ in stream])
        assert len(table) == end - first, "a search without cuts gives every row"
        return table.select(search["columns"]).rename_columns(schema.names).cast(schema).combine_chunks()

    return workers.read_ahead(map(read, rows[::step]))


def stored_values(db: Connection, snapshot: str, schema: pa.Schema, run: int) -> Iterator[pa.Table]:
    """All that a friend has for the run, a piece at a time."""
    request = {"op": "stored_values", "dataset": db.dataset, "snapshot": snapshot, "run": run, "from": 0}

    def read(call: Call) -> pa.Table:
        return pa.Table.from_batches([batch for batch, _ in call.download(encode(request))])

    while request["from"] != 2**64 and len(table := db.gateways.once(read, Patience(_PATIENCE_SECONDS))):
        runs = pa.repeat(pa.scalar(run, pa.uint32()), len(table))
        yield table.append_column("run", runs).select(schema.names).cast(schema).combine_chunks()
        request["from"] = table["event"][-1].as_py() + 1


class RunFiles:
    """What the folder has of one run. A version's *description* is a JSON file that lists its pieces."""

    def __init__(self, folder: Folder, run: int) -> None:
        self._folder, self._inside = folder, f"runs/{run}"
        self._files = folder.listed(self._inside)
        self.versions: dict[str, tuple[Json, Json]] = {}  # The entry and description of each that is whole.
        for entry in self._named("version"):
            with suppress(FileError):
                description = json.loads(folder.read(entry, counts=False))
                if all(map(self.has, description["pieces"])):
                    self.versions[description["id"]] = entry, description

    def has(self, piece: Json) -> bool:
        return all(
            self._files.get(each["path"], {}).get("bytes") == each["bytes"]
            for each in (piece, *piece["records"])
        )

    def add_version(self, description: Json) -> None:
        entry = self._folder.write(
            f"{self._inside}/version-{description['id']}", ".json", encode(description)
        )
        self.versions[description["id"]] = entry, description

    def add_pieces(
        self, db: Connection, write: str, first: int, tables: Iterable[pa.Table]
    ) -> Iterator[Json]:
        """Only records that the folder lacks are fetched."""
        earlier = self._named("records")
        for events in tables:
            records = self._records_of(db, events, earlier) if "address" in events.column_names else []
            entry = self._write(f"events-{write}-{first}", events)
            first += len(events)
            last = {"last_time": events["time"][-1].as_py()} if "time" in events.column_names else {}
            yield entry | last | {"records": records}

    def contains(self, outer: Json, inner: Json) -> bool:
        """Whether one version has every event of the other, with the very same record."""
        for piece in inner["pieces"]:
            events = _Events(self._folder.read_columns(piece, _LABELS))
            others = (other for other in outer["pieces"] if _overlap(other["events"], piece["events"]))
            found = (events.rows_of(self._folder.read_columns(other, _LABELS))[0] for other in others)
            if sum(map(len, found)) < piece["rows"]:
                return False
        return True

    def _named(self, kind: str) -> list[Json]:
        return [entry for path, entry in self._files.items() if path.startswith(f"{self._inside}/{kind}-")]

    def _write(self, stem: str, table: pa.Table) -> Json:
        entry = self._folder.write_table(f"{self._inside}/{stem}", table)
        self._files[entry["path"]] = entry
        return entry | {"rows": len(table), "events": _range_of(table)}

    def _records_of(self, db: Connection, table: pa.Table, earlier: list[Json]) -> list[Json]:
        lacking = table["address"].is_valid().to_numpy()
        events, numbers, files = _Events(table), _range_of(table), []
        for entry in earlier:
            named = [*map(int, entry["path"].partition(".")[0].split("-")[1:])]
            if not lacking.any() or not _overlap(named, numbers):
                continue
            with suppress(FileError):
                labels = self._folder.read_columns(entry, _LABELS)
                if lacking[rows := events.rows_of(labels)[0]].any():
                    lacking[rows] = False
                    files.append(entry | {"rows": len(labels), "events": named})
        new = table.select(["run", *_LABELS]).filter(lacking)
        tasks = (partial(self._fetch, db, some) for some in _cut(new, RECORD_FILE_BYTES))
        return [*files, *workers.in_order(tasks, 2)]

    def _fetch(self, db: Connection, labels: pa.Table) -> Json:
        batches = fetch.stored_batches(db, fetch.as_addresses(labels["address"]))
        records = [batch.select(["raw"]) for batch in batches]
        if any(pointers.found(batch["raw"]).any() for batch in records):
            records = [pointers.unpacked(batch["raw"]) for batch in records]
        columns = pa.Table.from_batches(records)
        for name in columns.column_names:
            labels = labels.append_column(name, columns[name])
        return self._write("records-{}-{}".format(*_range_of(labels)), labels)


def read_events(folder: Folder, pieces: Iterable[Json]) -> Iterator[pa.Table]:
    return workers.read_ahead(folder.read_table(piece) for piece in pieces)


class _Events:
    def __init__(self, table: pa.Table) -> None:
        self._table, numbers = table, table["event"].to_numpy()
        self._order = np.argsort(numbers, kind="stable")
        self._numbers = numbers[self._order]

    def rows_of(self, other: pa.Table) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """The rows here and there that have the same number and address."""
        numbers = other["event"].to_numpy()
        places = np.minimum(np.searchsorted(self._numbers, numbers), len(self._numbers) - 1)
        there = np.flatnonzero(self._numbers[places] == numbers)
        here = self._order[places[there]]
        one, two = self._table["address"].take(here), other["address"].take(there)
        same = pc.coalesce(pc.equal(one, two), pc.and_(one.is_null(), two.is_null())).to_numpy()
        return here[same], there[same]


class Records:
    """Keeps the last files that it read, since records lie nearly in the order of their events."""

    _KEPT = 3

    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self._open: dict[str, tuple[_Events, pa.Array]] = {}

    def added_to(self, table: pa.Table, piece: Json) -> Iterator[pa.RecordBatch]:
        """Some of the piece's events in order, with `raw` in place of `address`."""
        for events in _cut(table, _BATCH_BYTES):
            raw = self._of(events, piece)
            yield from events.drop_columns("address").append_column("raw", raw).combine_chunks().to_batches()

    def _of(self, events: pa.Table, piece: Json) -> pa.Array:
        lacking = events["address"].is_valid().to_numpy()
        places, found, count = np.zeros(len(events), np.int64), [pa.nulls(1, pa.binary())], 1
        numbers = _range_of(events)
        files = [entry for entry in piece["records"] if _overlap(entry["events"], numbers)]
        last = next(
            (at for at, entry in enumerate(files) if entry["path"] == next(reversed(self._open), "")), 0
        )
        for entry in [*files[last:], *files[:last]]:
            if not lacking.any():
                break
            labels, raw = self._read(entry)
            there, here = labels.rows_of(events)
            if len(here) == len(events) and (np.diff(there) == 1).all():
                return raw[there[0] : there[-1] + 1]
            found.append(raw.take(there))
            places[here], lacking[here] = np.arange(count, count := count + len(here)), False
        if lacking.any():
            raise self._folder.damaged(piece["path"])
        return pa.concat_arrays(found).take(places)

    def _read(self, entry: Json) -> tuple[_Events, pa.Array]:
        if not (opened := self._open.pop(entry["path"], None)):
            if len(self._open) == self._KEPT:
                del self._open[next(iter(self._open))]
            table = self._folder.read_table(entry).combine_chunks()
            batch = table.drop_columns(["run", *_LABELS]).to_batches()[0]
            opened = (
                _Events(table.select(_LABELS)),
                batch["raw"] if batch.num_columns == 1 else pointers.packed(batch).cast(pa.binary()),
            )
        self._open[entry["path"]] = opened
        return opened


def _cut(events: pa.Table, size: int) -> Iterator[pa.Table]:
    """Into stretches whose records have at most that many bytes, or are one."""
    ends = np.cumsum(fetch.lengths(fetch.as_addresses(events["address"])))
    first = 0
    while first < len(events):
        end = max(int(np.searchsorted(ends, (ends[first - 1] if first else 0) + size, "right")), first + 1)
        yield events[first:end]
        first = end


def _range_of(table: pa.Table) -> list[int]:
    return [*pc.min_max(table["event"]).as_py().values()]


def _overlap(one: list[int], other: list[int]) -> bool:
    return one[0] <= other[1] and other[0] <= one[1]
