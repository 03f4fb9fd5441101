"""Loading and exporting each file format, against the library alone reading or writing the same file.

A load includes sending, indexing and syncing three copies. An export starts from a result in memory.
"""

import os
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import tables
import uproot
from corrow import Result
from corrow.local import LocalCluster
from corrow.sources import ReadOptions, open_events

from bench.harness import report, setup

Write = Callable[[pa.Table, Path], None]
Read = Callable[[Path], object]


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8, entries=1.2e7)
    parser.add_argument("--repeats", type=int, default=3)


def run(options: Namespace) -> None:
    detector = setup.detector(options)
    events = pa.Table.from_batches(detector.batches(detector.runs_for(options.entries))).combine_chunks()
    with setup.cluster(options) as cluster:
        for name, (write, read) in FORMATS.items():
            path = cluster.folder / f"events.{name}"
            write(events, path)
            _time_load(cluster, path, read, len(events), options.repeats)
            path.unlink()
        db = cluster.connect()
        result = db.load(events.slice(0, len(events) // 6)).search(window=["0 ns", "1 ms"])
        for name in ("parquet", "arrow", "csv", "root"):
            _time_export(result, cluster.folder / f"pairs.{name}", FORMATS[name][0], options.repeats)


def _time_load(cluster: LocalCluster, path: Path, read: Read, rows: int, repeats: int) -> None:
    def prepare() -> int:
        return sum(len(batch) for batch in open_events(path, ReadOptions.of(()))[0].batches())

    alone, client, whole = [], [], []
    for repeat in range(repeats):
        alone.append(report.timed(lambda: read(path))[0])
        client.append(report.timed(prepare)[0])
        db = cluster.connect(f"{path.name}-{repeat}")
        seconds, snapshot = report.timed(lambda: db.load(path))  # noqa: B023
        assert snapshot.count() == rows
        whole.append(seconds)
    rates = (report.number(rows / 1e6 / float(np.median(seconds))) for seconds in (alone, client, whole))
    report.note(path.name, "million events/s: library {}, Corrow's reader {}, whole load {}".format(*rates))
    report.at_least("  load, against the library", list(np.divide(alone, whole)), 0.5, "x")


def _time_export(result: Result, path: Path, write: Write, repeats: int) -> None:
    """The libraries can't write an address to CSV or ROOT, so there they are spared those two columns."""
    table = result.table
    if path.suffix in (".csv", ".root"):
        table = table.drop_columns(["prompt_address", "delayed_address"])

    def write_and_sync() -> None:
        write(table, path)
        with path.open("rb") as file:
            os.fsync(file.fileno())

    times = [
        (report.timed(write_and_sync)[0], report.timed(lambda: result.save(path))[0]) for _ in range(repeats)
    ]
    alone, ours = np.transpose(times)
    rates = (report.number(len(table) / 1e6 / float(np.median(seconds))) for seconds in (alone, ours))
    report.note(path.name, "million pairs/s: library {}, Corrow {}".format(*rates))
    report.at_least("  export, against the library", list(alone / ours), 0.5, "x")
    path.unlink()


def _columns(table: pa.Table) -> dict[str, Any]:
    return {name: table[name].to_numpy() for name in table.column_names}


def _write_arrow(table: pa.Table, path: Path) -> None:
    with pa.ipc.new_file(str(path), table.schema) as writer:
        writer.write_table(table, max_chunksize=65536)


def _read_arrow(path: Path) -> object:
    with pa.OSFile(str(path)) as file:
        return pa.ipc.open_file(file).read_all()


def _write_root(table: pa.Table, path: Path, kind: str = "mktree") -> None:
    pieces = (_columns(table.slice(start, 500_000)) for start in range(0, len(table), 500_000))
    with uproot.recreate(path) as file:
        tree = getattr(file, kind)("events", next(pieces))
        for piece in pieces:
            tree.extend(piece)


def _read_root(path: Path) -> object:
    with uproot.open(path) as file:
        return file["events"].arrays()


def _write_hdf5(table: pa.Table, path: Path) -> None:
    with tables.open_file(path, "w", filters=tables.Filters(complevel=1)) as file:
        file.create_table("/", "events", table.to_pandas().to_records(index=False))


def _read_hdf5(path: Path) -> object:
    with tables.open_file(path) as file:
        return file.root.events.read()


FORMATS: dict[str, tuple[Write, Read]] = {
    "parquet": (pq.write_table, pq.read_table),
    "arrow": (_write_arrow, _read_arrow),
    "csv": (pyarrow.csv.write_csv, pyarrow.csv.read_csv),
    "root": (_write_root, _read_root),
    "rntuple.root": (lambda table, path: _write_root(table, path, "mkrntuple"), _read_root),
    "h5": (_write_hdf5, _read_hdf5),
}
