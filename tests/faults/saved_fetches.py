"""A client that fetches a run's records into a file, is interrupted, and resumes."""

from contextlib import contextmanager, suppress
from functools import partial
from unittest import mock

import corrow
import pyarrow as pa
import pyarrow.parquet as pq
import uproot
from corrow import fetch

from . import lane_loads, traffic

RUN, ROWS, RAW_BYTES = 4_000_000, 200, 300_000  # A draft is written 32 MiB at a time.
SPAN = (lane_loads.START - 10**12, lane_loads.START - 10**12 + 1000 * traffic.MS)
FORMATS = ["parquet", "arrow", "root"]
TIMEOUT = 1  # So short that faults interrupt it too.


def read(path):
    if path.suffix == ".root":
        with uproot.open(path) as file:
            events, raw = (file[f"records/{name}"].array(library="np") for name in ["event", "raw"])
        return pa.table({"event": events, "raw": list(map(bytes, raw))})
    return pq.read_table(path) if path.suffix == ".parquet" else pa.ipc.open_file(path).read_all()


@contextmanager
def saver(workload, rng, interrupts):
    """Loads the run, and yields a function that tries to save it. `interrupts` is asked about a fresh try."""
    table = traffic.events(rng, RUN, range(ROWS), *SPAN, next(workload.editions), raw_bytes=0)
    table = table.append_column("raw", traffic.records(rng, rng.integers(1, 2 * RAW_BYTES, ROWS)))
    admin, db, whole = workload.connect(workload.patience), workload.connect(TIMEOUT), fetch.fetch_batches
    snapshot = workload.describe(admin, workload.upload(admin, "load", RUN, table).id)
    rows = workload.search(snapshot, {"times": [SPAN]})

    def interrupted(through, addresses):
        if through is db:
            workload.note("records_saved", kept=ROWS - len(addresses))
            if len(addresses) == ROWS and interrupts():
                yield from whole(db, addresses[:-10])
                raise corrow.RetryableError("interrupted on purpose")
        yield from whole(through, addresses)

    with mock.patch.object(fetch, "fetch_batches", interrupted):
        yield partial(try_to_save, workload, db, snapshot.id, rows)
    for draft in workload.record.directory.glob(".records.*"):
        draft.unlink()


def draft_of(path):
    return path.with_name(f".{path.name}.resume")


def damage(draft, place):
    """What a crash may leave."""
    with draft.open("r+b") as file:
        file.seek(place)
        file.write(bytes(4096))


def save(workload, rng):
    with saver(workload, rng, interrupts=lambda: rng.random() < 0.8) as saved:
        while not workload.stopping.wait(1):
            path = workload.record.directory / f"records.{rng.choice(FORMATS)}"
            while not workload.stopping.wait(0.2) and not saved(path):
                if (draft := draft_of(path)).exists() and rng.random() < 0.5:
                    damage(draft, rng.integers(draft.stat().st_size))


def try_to_save(workload, db, snapshot, rows, path):
    """Any file that appears is recorded as the answer to a fetch, even after an error."""
    asked = workload.record.table(pa.table({"address": rows["prompt_address"]}))
    addresses = dict(zip(rows["prompt_event"].to_pylist(), rows["prompt_address"].to_pylist(), strict=True))
    with suppress(corrow.Error), workload.record.call("fetch", table=asked, file=path.name) as answer:
        try:
            db.snapshot(snapshot).search(times=[SPAN]).save_records(path)
        except corrow.Error:
            if not path.exists():
                raise
        saved = read(path)
        found = pa.array([addresses.get(event) for event in saved["event"].to_pylist()], fetch.ADDRESS)
        answer["table"] = workload.record.table(pa.table({"address": found, "raw": saved["raw"]}))
        path.unlink()
        return True
    return False
