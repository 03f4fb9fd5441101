"""What searches and fetches read of the raw tier."""

import numpy as np
import pyarrow as pa

from tests import reference
from tests.counters import total
from tests.waiting import eventually

from . import random_events
from .random_searches import Searches, duration


def with_raw(rng, table):
    records = [rng.bytes(size) for size in rng.integers(1, 20_000, len(table))]
    return table.append_column("raw", pa.array(records, pa.binary()))


def test_a_search_reads_no_raw_byte_and_a_fetch_reads_each_record_once(make_cluster, monkeypatch):
    # After half a second the client would ask a second gateway, whose reads no node counts as hedges.
    monkeypatch.setattr("corrow.fetch._LEAST_PATIENCE_SECONDS", 60)
    rng = np.random.default_rng(0)
    sample = random_events.dense(rng, 3000)
    table = with_raw(rng, sample.table)
    db = make_cluster(segment_rows=100).connect()
    snapshot = db.load(table)
    for number in range(20):
        snapshot.search(**Searches(number, sample).draw())
    found = snapshot.search(prompt="energy > 10").table
    assert total(db, "index_bytes_read") > 0
    assert total(db, "raw_bytes_read") == 0

    written = dict(zip(table["event"].to_pylist(), table["raw"].to_pylist(), strict=True))
    records = [written[event] for event in found["prompt_event"].to_pylist()]
    size, fetches = sum(map(len, records)), []
    assert len(records) > 100

    def read_each_once():
        """On a busy machine a slow read is hedged, and may then be made twice. Some fetch must do without."""
        bytes_before, records_before = total(db, "raw_bytes_read"), total(db, "raw_records_read")
        fetches.append(pa.Table.from_batches(db.fetch(found["prompt_address"]))["raw"].to_pylist() == records)
        read, count = total(db, "raw_bytes_read"), total(db, "raw_records_read")
        assert all(fetches) and 0 <= read - len(fetches) * size <= total(db, "hedged_bytes")
        return (read - bytes_before, count - records_before) == (size, len(records))

    eventually(read_each_once)


def test_fetch_around_gives_each_near_event_once_in_order(db):
    rng = np.random.default_rng(1)
    sample = random_events.dense(rng, 1000)
    table = with_raw(rng, sample.table).sort_by([(name, "ascending") for name in ["time", "run", "event"]])
    spec = {"prompt": "energy == 12", "delayed": "energy == 4", "window": [0, sample.spans[3]]}
    pairs = reference.search(table, spec)
    members = np.concatenate([pairs["prompt_time"], pairs["delayed_time"]])
    result = db.load(table).search(**spec)
    assert len(result) > 5
    for span in sample.spans:
        near = np.abs(table["time"].to_numpy()[:, None] - members).min(axis=1) <= span
        got = pa.Table.from_batches(result.fetch(around=duration(span)))
        assert got.to_pydict() == table.filter(near).select(["run", "event", "time", "raw"]).to_pydict()
