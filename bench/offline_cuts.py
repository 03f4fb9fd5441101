"""A fetch after a cut in pandas, and in parts, against the plain fetch of the same pairs.

Both ways of fetching go through Python and the command line, for a few pairs and for many, alone and with the
events around them. Each must give the plain fetch's events. The nodes' counters show what the parts read.
"""

import subprocess
import sys
from argparse import ArgumentParser, Namespace
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from statistics import median

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from corrow import Database, Result

from bench.harness import report, setup
from bench.harness.answers import require
from bench.harness.detector import FULL_RECORD_BYTES

_SEARCH = {"window": ["0 ns", "1 ms"]}  # So loose that neighbouring parts share events.
_NUMBERS = ["prompt_run", "prompt_event", "delayed_run", "delayed_event"]


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8, entries=1e5)
    parser.add_argument("--raw-bytes", type=int, default=FULL_RECORD_BYTES, help="less, for more entries")
    parser.add_argument("--pairs", type=int, nargs="+", default=[20, 10_000], help="that pass each cut")
    parser.add_argument("--parts", type=int, default=200, help="batch jobs")
    parser.add_argument("--turns", type=int, default=3, help="timed")


def run(options: Namespace) -> None:
    detector = setup.detector(
        options, run_seconds=round(options.entries / 20_000), raw_bytes=options.raw_bytes
    )
    random = np.random.default_rng(options.seed)
    with setup.cluster(options) as cluster, cluster.connect() as db:
        detector.load(cluster.config, detector.runs_for(options.entries))
        found = db.snapshot().search(**_SEARCH)
        for pairs in options.pairs:
            result = found.filter(random.permutation(len(found)) < pairs)
            for around in (None, "1 ms"):
                print(f"{len(result):,} pairs{f', {around} around' if around else ''}", flush=True)
                _compare(result, around, cluster.config, options.turns)
                _in_parts(db, result, around, options.parts)


def _compare(result: Result, around: str | None, config: Path, turns: int) -> None:
    saved, table, raw = (config.with_name(f"{name}.parquet") for name in ("saved", "table", "raw"))
    frame = result.to_pandas()[_NUMBERS]
    result.save(saved)
    frame.to_parquet(table)

    def command(*arguments: str | Path) -> list[int]:
        more: list[str | Path] = ["--config", config, "-o", raw, *(["--around", around] if around else [])]
        subprocess.run(
            [sys.executable, "-m", "corrow", "fetch", *arguments, *more], check=True, capture_output=True
        )
        return _times(pq.read_table(raw, columns=["time"]).to_batches())

    ways: dict[str, Callable[[], list[int]]] = {
        "Python, plain": lambda: _times(result.fetch(around)),
        "Python, from a table": lambda: _times(result.snapshot.fetch(frame, around)),
        "command, plain": partial(command, saved),
        "command, from a table": partial(command, table, "--snapshot", result.snapshot.id),
    }
    whole, seconds = ways["Python, plain"](), defaultdict(list)
    for _ in range(turns):
        for name, way in ways.items():
            took, times = report.timed(way)
            require(times == whole, f"{name} gives the plain fetch's events")
            seconds[name].append(took)
    for client in ("Python", "command"):
        plain, other = (median(seconds[f"{client}, {way}"]) for way in ("plain", "from a table"))
        both = f"{report.number(1000 * other)} ms, plain {report.number(1000 * plain)} ms"
        report.note(f"  {client}, from a table", f"{both}: {report.number(other / plain)} times as long")


def _in_parts(db: Database, result: Result, around: str | None, count: int) -> None:
    """One after another, so that their times add up."""
    records = [
        (batch["time"].to_pylist(), batch["raw"].total_values_length) for batch in result.fetch(around)
    ]
    whole, size = [time for times, _ in records for time in times], sum(size for _, size in records)
    frame = result.to_pandas()[_NUMBERS]
    ways: dict[str, Callable[[int], list[int]]] = {
        "result": lambda index: _times(result.part(index, count).fetch(around)),
        "table": lambda index: _times(result.snapshot.fetch(frame, around, part=(index, count))),
    }
    for name, way in ways.items():
        before = setup.counter(db, "raw_bytes_read")
        parts = [report.timed(partial(way, index)) for index in range(count)]
        require(
            sorted(time for _, times in parts for time in times) == whole, "the parts hold each event once"
        )
        report.latencies(f"  a part of the {name}", [seconds for seconds, _ in parts])
        read = setup.counter(db, "raw_bytes_read") - before
        report.at_most("    bytes read by all", [read / size], 1.05, "times the whole")


def _times(batches: Iterable[pa.RecordBatch]) -> list[int]:
    return [time for batch in batches for time in batch["time"].to_pylist()]
