"""A reprocessing whose `raw` has nulls drops no saved record unasked."""

import numpy as np
import pyarrow as pa
import pytest
from corrow import InputError

from tests.ingest.events import EPOCH, SECOND


def events(rows, has_record=lambda row: True, shift=0, first=0):
    rows = np.array(rows)
    raw = pa.array([b"%d" % row if has_record(row) else None for row in rows], pa.binary())
    return pa.table(
        {"run": 0 * rows + 1, "event": first + rows, "time": EPOCH + rows * 1000 + shift, "raw": raw}
    )


def records(snapshot):
    return sum(len(batch) - batch["raw"].null_count for batch in snapshot.search().fetch())


@pytest.mark.parametrize("kept", [1, 99])
@pytest.mark.parametrize("change", [{}, {"shift": SECOND}, {"first": 1}, {"first": 1000}], ids=str)
def test_nulls_take_records_only_if_raw_is_named(db, kept, change):
    saved = db.load(events(range(100)))
    partial = events(range(100), lambda row: row < kept, **change)
    with pytest.raises(InputError, match=f"{100 - kept} of its events would lose their raw records"):
        db.reprocess(partial)
    assert db.snapshot() == saved
    assert records(db.reprocess(partial, drop_columns=["raw"])) == kept


@pytest.mark.parametrize("shift", [0, SECOND])
def test_new_records_do_not_make_up_for_dropped_ones(db, shift):
    db.load(events(range(100), lambda row: row < 40))
    with pytest.raises(InputError, match="40 of its events would lose"):
        db.reprocess(events(range(100), lambda row: row >= 40, shift), trust_numbers=True)


def test_events_that_never_had_a_record_may_stay_without(db):
    def is_even(row):
        return row % 2 == 0 and row < 100

    db.load(events(range(100), is_even))
    assert records(db.reprocess(events(range(110), is_even))) == 50
    assert records(db.reprocess(events(range(10, 120), is_even))) == 45
    assert records(db.reprocess(events(range(10, 120), is_even, first=1))) == 45


def test_rows_in_any_order_are_compared_also_in_a_dry_run(make_cluster):
    db = make_cluster(segment_rows=2000, sort_rows=2000).connect()
    db.load(events(range(20_000)))
    rows = np.random.default_rng(0).permutation(20_000)
    parts = [events(some, lambda row: row % 100 > 0) for some in np.split(rows, 4)]
    steps = ["time = time + 1 s"]
    assert "200 of its events" in db.reprocess(parts, set=steps, dry_run=True)["runs"][0]["refusal"]
    with pytest.raises(InputError, match="200 of its events"):
        db.reprocess(parts, set=steps)
    found = pa.Table.from_batches(db.reprocess(parts, set=steps, drop_columns=["raw"]).search().fetch())
    assert {row["event"]: row["raw"] for row in found.to_pylist() if row["raw"]} == {
        row: b"%d" % row for row in range(20_000) if row % 100 > 0
    }
