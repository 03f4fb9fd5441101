"""The observatory at a thousandth of its size, with whole raw records, on a running cluster.

Each step may run on many machines at once, each with its own --part and otherwise the same options. `load`,
`reprocess` and `verify` then share out the runs, and `fetch` the records. Every record read is compared with
the generator's. Steps print their Unix times, by which to read the disks' own counters.
"""

import time
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from random import Random
from typing import Any

import corrow
import numpy as np
import pyarrow as pa
from corrow import Database, Snapshot

from bench.harness import report, setup
from bench.harness.answers import check_against_truth, check_records, require, times_of
from bench.harness.detector import FULL_RECORD_BYTES, Detector
from bench.harness.searches import VETOED
from bench.harness.selection import Search

_RUN_SECONDS = 5  # So that there are as many runs as at the observatory.
_MONTHS = 36
_WATCHED_MEV = 1.0


def _detector(options: Namespace, **changes: Any) -> Detector:
    whole = Detector(options.detector, options.seed, run_seconds=_RUN_SECONDS, raw_bytes=FULL_RECORD_BYTES)
    return replace(whole, **changes)


def _runs(options: Namespace) -> range:
    return _detector(options).runs_for(options.events)


def _month(options: Namespace) -> range:
    runs = _runs(options)
    return runs[len(runs) // 2 :][: -(-len(runs) // _MONTHS)]


def _share(whole: range, options: Namespace) -> range:
    part, parts = options.part
    return whole[len(whole) * part // parts : len(whole) * (part + 1) // parts]


def _check(db: Database, found: pa.Table, options: Namespace, waits: list[float]) -> int:
    """Fetches the records of all members, row by row, and returns their size."""
    members = [member for member in ("prompt", "delayed") if f"{member}_address" in found.column_names]
    order = np.arange(len(members) * len(found)).reshape(len(members), len(found)).T.ravel()
    addresses, runs, events = (
        pa.concat_arrays([found[f"{member}_{name}"].combine_chunks() for member in members]).take(order)
        for name in ("address", "run", "event")
    )
    return check_records(report.noting_waits(db.fetch(addresses), waits), runs, events, _detector(options))


def _search_and_check(db: Database, search: Search, options: Namespace) -> pa.Table:
    searched, found = report.timed(lambda: db.snapshot().search(**search).table)
    time.sleep(max(0, options.start + options.fetch_after - time.time()))
    waits = [0.0]
    fetched, size = report.timed(lambda: _check(db, found, options, waits))
    report.note(
        "from submit to last record",
        f"{searched + fetched:.2f} s: {searched:.2f} to search, {fetched:.2f} to fetch {size / 1e6:,.0f} MB, "
        f"at most {max(waits):.2f} for a batch",
    )
    return found


def load(_: Database, options: Namespace) -> str:
    runs = _share(_runs(options), options)
    if runs:
        _detector(options).load(options.config, runs, per_upload=options.runs_per_upload, via=options.gateway)
    return f"{len(runs):,} runs"


def reprocess(_: Database, options: Namespace) -> str:
    """The events keep their records."""
    runs = _share(_month(options), options)
    if runs:
        _detector(options, calibration=2, raw_bytes=0).load(
            options.config, runs, reprocess=True, per_upload=options.runs_per_upload, via=options.gateway
        )
    return f"{len(runs):,} runs"


def verify(db: Database, options: Namespace) -> str:
    snapshot, records, size = db.snapshot(), 0, 0
    for run in _share(_runs(options), options):
        events = snapshot.search(runs=[run]).table
        made = _detector(options, raw_bytes=0).events(range(run, run + 1))
        same = np.array_equal(np.sort(events["prompt_event"]), np.sort(made["event"]))
        require(same, f"run {run} has all its events")
        records += len(events)
        size += _check(db, events, options, waits=[])
    return f"{records:,} records, {size / 1e9:,.1f} GB"


def fetch(db: Database, options: Namespace) -> str:
    """Each --sample has other records, so is as yet uncached."""
    part, parts = options.part
    step = max(1, round(options.events / options.records)) * parts
    remainder = (options.sample * parts + part) % step
    cut = f"(event + run * 5003) * 7919 % {step} == {remainder}"  # Primes, which part the parts' records.
    return f"{len(_search_and_check(db, {'prompt': cut}, options)):,} records"


def pairs(db: Database, options: Namespace) -> str:
    """The standard search with its vetoes, and both records of each pair. Not after `reprocess`."""
    cuts = VETOED.varied(Random(options.sample))
    found = times_of(_search_and_check(db, cuts.search(), options))
    planted = check_against_truth(found, _detector(options).truth(_runs(options), bi_po=False), cuts)
    return f"{len(found):,} pairs, of which {planted:,} were planted"


def _energies_by_run(runs: pa.ChunkedArray, energies: pa.ChunkedArray) -> dict[int, bytes]:
    numbers, values = runs.to_numpy(), energies.to_numpy().astype(np.float64)
    high = values > _WATCHED_MEV
    numbers, values = numbers[high], values[high]
    return {int(run): np.sort(values[numbers == run]).tobytes() for run in np.unique(numbers)}


def _watched(snapshot: Snapshot, month: range) -> dict[int, bytes]:
    found = snapshot.search(prompt=f"energy > {_WATCHED_MEV} MeV", runs=[f"{month[0]}-{month[-1]}"]).table
    return _energies_by_run(found["prompt_run"], found["prompt_energy"])


def watch(db: Database, options: Namespace) -> str:
    """Searches the month again and again, until all of it is reprocessed."""
    month = _month(options)
    made = (_detector(options, calibration=each, raw_bytes=0).events(month) for each in (1, 2))
    old, new = (_energies_by_run(events["run"], events["energy"]) for events in made)
    found, taken = old, list[float]()
    while found != new:
        seconds, found = report.timed(lambda: _watched(db.snapshot(), month))
        for run in month:
            require(found.get(run) in (old.get(run), new.get(run)), f"run {run} is whole, old or new")
        taken.append(seconds)
    report.latencies("searches of the month", taken)
    return f"{len(month):,} runs"


_STEPS: dict[str, Callable[[Database, Namespace], str]] = {
    step.__name__: step for step in (load, verify, fetch, pairs, reprocess, watch)
}


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("steps", nargs="+", choices=_STEPS)
    parser.add_argument("--config", type=Path, required=True, help="the cluster's client.toml")
    parser.add_argument("--part", type=int, nargs=2, default=[0, 1], metavar=("I", "N"), help="from 0")
    parser.add_argument("--gateway", metavar="HOST", help="the node to load through: best this machine's")
    parser.add_argument("--events", type=float, default=95e6, help="in all parts together")
    parser.add_argument("--records", type=float, default=200_000, help="that all parts fetch together")
    parser.add_argument(
        "--sample", type=int, default=0, help="which records those are, and which cuts `pairs` has"
    )
    parser.add_argument("--runs-per-upload", type=int, default=4, help="more make fewer commits")
    parser.add_argument("--start", type=float, default=0, help="the Unix time at which all parts begin")
    parser.add_argument("--fetch-after", type=float, default=0, help="seconds from then to the fetches")
    parser.add_argument("--seed", type=int, default=1)
    setup.add_detector(parser)


def run(options: Namespace) -> None:
    require(0 <= options.part[0] < options.part[1], "--part I N has 0 <= I < N")
    with corrow.connect(options.config, timeout=600) as db:
        time.sleep(max(0, options.start - time.time()))
        for step in options.steps:
            start = time.time()
            done = _STEPS[step](db, options)
            report.note(step, f"{time.time() - start:.2f} s from {start:.1f}: {done}")
