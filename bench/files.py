"""Loading and exporting each file format, against the library alone reading or writing the same file.

A load includes sending, indexing and syncing three copies. It is timed with the nodes on the client's cores,
and with the nodes on cores of their own, as when an analyst loads into a cluster. An export starts from a
result in memory.

A load's ceiling is the speed of either unavoidable step alone, on the same cores: sending the events over
TLS, and syncing as many bytes as the load stored. Doing both while the library reads the file is only a
guide, since a reader that streams can be faster than the library.
"""

import os
import tempfile
from argparse import ArgumentParser, BooleanOptionalAction, Namespace
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import tables
import uproot
from corrow import Database, Result
from corrow.local import LocalCluster
from corrow.sources import ReadOptions, open_events

from bench.harness import ceiling, report, setup

Write = Callable[[pa.Table, Path], None]
Read = Callable[[Path], object]
Turn = tuple[list[float], int]  # The seconds that _time_load describes, and the bytes that the load stored.


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8, entries=1.2e7)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--node-cores", type=int, default=16, help="that the nodes have when they are apart")
    parser.add_argument("--runs", type=int, help="in the file; by default each has 4 million events")
    parser.add_argument("--ceiling", action=BooleanOptionalAction, default=True, help="measure it too")
    parser.add_argument("--formats", nargs="+", choices=FORMATS, default=list(FORMATS))


def run(options: Namespace) -> None:
    lengths = {"run_seconds": round(options.entries / 1000 / options.runs)} if options.runs else {}
    detector = setup.detector(options, **lengths)
    events = detector.events(detector.runs_for(options.entries)).combine_chunks()
    available = sorted(os.sched_getaffinity(0))
    places = {"sharing its cores": available[-options.cores :]}
    if len(others := available[: -options.cores]) >= options.node_cores:
        places[f"on {options.node_cores} other cores"] = others[-options.node_cores :]
    else:
        report.note("nodes apart", f"not measured: that takes {options.cores + options.node_cores} cores")
    with setup.machine(options) as folder:
        for name in options.formats:
            path = folder / f"events.{name}"
            FORMATS[name][0](events, path)
            for place, cores in places.items():
                read = partial(FORMATS[name][1], path)
                turns = [_time_load(options, cores, path, read, len(events)) for _ in range(options.repeats)]
                _report_load(f"{path.name}, nodes {place}", [times for times, _ in turns], len(events))
                if options.ceiling and name in ("parquet", "arrow", "csv"):
                    _report_ceiling(cores, read, turns)
            path.unlink()
        with _new_cluster(options, available[-options.cores :]) as db:
            result = db.load(events.slice(0, min(len(events) // 6, 2_000_000))).search(
                window=["0 ns", "1 ms"]
            )
            for name in options.formats:
                if name in ("parquet", "arrow", "csv", "root"):
                    _time_export(result, folder / f"pairs.{name}", FORMATS[name][0], options.repeats)


@contextmanager
def _new_cluster(options: Namespace, cores: list[int]) -> Iterator[Database]:
    """Each load has its own, so that large ones don't fill the disk."""
    own = sorted(os.sched_getaffinity(0))
    setup.confine(cores)
    with (
        tempfile.TemporaryDirectory(prefix="corrow-bench-") as folder,
        LocalCluster.up(folder, options.nodes, setup.settings(options)) as cluster,
    ):
        setup.confine(own)
        with cluster.connect() as db:
            yield db


def _time_load(options: Namespace, cores: list[int], path: Path, read: Callable[[], Any], rows: int) -> Turn:
    """Seconds for the library at the better of two tries, for Corrow's reader, and for the load."""

    def prepare() -> int:
        return sum(len(batch) for batch in open_events(path, ReadOptions.of(()))[0].batches())

    alone = min(report.timed(read)[0] for _ in range(2))
    client = report.timed(prepare)[0]
    with _new_cluster(options, cores) as db:
        whole, snapshot = report.timed(lambda: db.load(path))
        assert snapshot.count() == rows
        return [alone, client, whole], setup.counter(db, "index_bytes_stored")


def _report_load(label: str, times: list[list[float]], rows: int) -> None:
    alone, client, whole = rows / 1e6 / np.transpose(times)
    rates = (report.number(float(rate)) for rate in (*np.median([alone, client, whole], axis=1), whole.min()))
    report.note(
        label, "million events/s: library {}, Corrow's reader {}, whole load {} (worst {})".format(*rates)
    )
    report.at_least("  load, against the library", list(whole / alone), 0.5, "x")


def _report_ceiling(cores: list[int], read: Callable[[], pa.Table], turns: list[Turn]) -> None:
    """Each at its best of as many tries as the load had, against the library's median."""
    library = np.median([times[0] for times, _ in turns])
    table, stored = read(), turns[0][1]
    tries = []
    for _ in turns:
        with ceiling.sink(cores) as sink:
            send, store = partial(sink.send, table), partial(sink.store, stored)
            steps = (send, store, partial(ceiling.at_once, read, send, store))
            tries.append([report.timed(step)[0] for step in steps])
    sent, synced, together = np.min(tries, axis=0)
    report.note(
        "  ceiling, without Corrow",
        f"TLS {library / sent:.2f}x ({table.nbytes / sent / 1e9:.1f} GB/s), "
        f"disk {library / synced:.2f}x ({stored / synced / 1e9:.1f} GB/s), "
        f"both while the library reads {library / together:.2f}x",
    )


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
