"""A load stores a column `saved_time` as any other, and the run can then be reprocessed with it."""

import corrow
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from tests.ingest.events import assert_holds, make_run, shuffled


def corrected(run):
    """As a file whose times were moved elsewhere."""
    saved = run["time"]
    run = run.drop_columns([name for name in run.column_names if name in ("time", "saved_time")])
    return run.append_column("time", pc.add(saved, 7)).append_column("saved_time", saved)


def without_records(run):
    return shuffled(run.drop_columns("raw"))


def test_the_same_content_again_changes_nothing(db):
    run = corrected(make_run(1, 20))
    first = db.load(run)
    assert db.reprocess(run).id == db.reprocess(without_records(run)).id == first.id


def test_its_events_keep_their_records_through_a_calibration_and_another_correction(db):
    db.load(corrected(make_run(1, 20)))
    calibrated = corrected(make_run(1, 20, calibration=2))
    assert_holds(db.reprocess(without_records(calibrated)), calibrated)
    again = corrected(calibrated)
    assert_holds(db.reprocess(without_records(again)), again)
    other_events = corrected(corrected(again))
    with pytest.raises(corrow.InputError, match="other events' raw records"):
        db.reprocess(without_records(other_events))


def test_an_uploads_first_run_decides_and_the_column_can_be_dropped(db):
    runs = [corrected(make_run(run, 20)) for run in (1, 2)]
    db.load(make_run(1, 20))
    db.load(runs[1])
    with pytest.raises(corrow.InputError, match="first run has it stored"):
        db.reprocess(pa.concat_tables(runs))
    db.reprocess(runs[0])
    assert ["saved_time" in run["columns"] for run in db.runs()] == [False, True]
    db.reprocess(runs[1], drop_columns=["saved_time"])
    assert ["saved_time" in run["columns"] for run in db.runs()] == [False, False]
