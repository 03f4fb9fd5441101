"""One way of seeks.py's comparison, on a running cluster that holds a stand-in of seed 1.

    PYTHONPATH=python:. python experiments/storage/straight.py CONFIG HOLDERS RECORDS gateways|straight

Each line of HOLDERS has a node's id, and then the names of its extents' files.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import corrow
import numpy as np

from bench import cold_fetch
from bench.harness import report
from bench.harness.answers import check_records
from bench.harness.detector import FULL_RECORD_BYTES, Detector

PLACE = np.dtype([("volume", "<u8"), ("object", "<u4"), ("fragment", "<u4"), ("rest", "V16")])


def by_holder(db, events, listing):
    holders = {
        (int(name[:16], 16), int(name.split(".")[1])): int(node)
        for node, *names in map(str.split, listing.read_text().splitlines())
        for name in names
    }
    places = np.frombuffer(b"".join(events["prompt_address"].to_pylist()), PLACE)
    held_by = np.array([holders[place] for place in places[["volume", "fragment"]].tolist()])
    return [(db.through(int(node)), events.filter(held_by == node)) for node in np.unique(held_by)]


def fetch(part):
    db, events = part
    records = db.fetch(events["prompt_address"])
    check_records(
        records, events["prompt_run"], events["prompt_event"], Detector(raw_bytes=FULL_RECORD_BYTES)
    )


def main(config, listing, records, way):
    db, events = corrow.connect(config), cold_fetch._shuffled(config)[: int(records)]
    parts = by_holder(db, events, Path(listing))
    report.note("the busiest disk", f"{max(len(part) for _, part in parts)} records")
    with ThreadPoolExecutor(len(parts)) as pool, cold_fetch._noting_times():
        seconds, _ = report.timed(
            lambda: list(pool.map(fetch, parts if way == "straight" else [(db, events)]))
        )
    report.note(way, f"{seconds:.2f} s")


if __name__ == "__main__":
    main(*sys.argv[1:])
