"""Evenly spaced times can't show that a reprocessing's numbers have slipped, but its other columns can."""

import corrow
import numpy as np
import pytest

from tests.ingest.events import EPOCH

ROWS = 3000
PULSES = np.arange(ROWS)
VALUES = {
    "a counter": PULSES,
    "a charge": np.random.default_rng(0).random(ROWS).astype(np.float32),
    "a cycle": PULSES % 5,
}


def pulses(values, kept=PULSES, correction=25):
    rows = np.arange(len(kept))
    times = EPOCH + kept * 10**6 + correction
    return {"time": times, "run": rows * 0 + 1, "event": rows, "entry": rows, "value": values[kept]}


def load(db, values):
    db.load(pulses(values, correction=0) | {"raw": [b"pulse %d" % pulse for pulse in PULSES]})


@pytest.mark.parametrize("values", VALUES.values(), ids=VALUES)
@pytest.mark.parametrize("lost", [[0], range(1001), [2000]], ids=["the first", "many", "one in the middle"])
def test_a_slip_is_refused(db, values, lost):
    load(db, values)
    with pytest.raises(corrow.InputError, match="other events' raw records"):
        db.reprocess(pulses(values, np.delete(PULSES, lost)))


@pytest.mark.parametrize("lost", [ROWS - 70, ROWS - 10])
def test_a_slip_near_the_end_is_refused(db, lost):
    charge = VALUES["a charge"]
    load(db, charge)
    slipped = pulses(charge, PULSES[:-1]) | {"value": np.delete(charge, lost)}
    with pytest.raises(corrow.InputError, match="other events' raw records"):
        db.reprocess(slipped)


def test_corrections_pass(db):
    charge = VALUES["a charge"]
    load(db, charge)
    db.reprocess(pulses(charge * 2))
    db.reprocess(pulses(charge * 2, PULSES[1:]) | {"event": PULSES[1:], "entry": PULSES[1:]})
    # The charges show that these are the same events, whatever became of their counter.
    assert db.reprocess(pulses(charge * 2) | {"entry": PULSES + 1}).runs == {1: 4}


NOTHING = np.zeros(ROWS)
HOUR = 3600 * 10**9
SLIPS = {
    "the first lost": pulses(NOTHING, PULSES[1:]),
    "many lost": pulses(NOTHING, PULSES[1001:]),
    "one lost in the middle": pulses(NOTHING, np.delete(PULSES, 2000)),
    "the last but one lost": pulses(NOTHING, np.delete(PULSES, -2)),
    "the first lost, and an hour's correction": pulses(NOTHING, PULSES[1:], HOUR),
    "one gained in front": pulses(NOTHING, np.r_[-1, PULSES]),
    "counted from 1": pulses(NOTHING) | {"event": PULSES + 1, "entry": PULSES + 1},
    "counted from 1, and the last lost": pulses(NOTHING, PULSES[:-1]) | {"event": PULSES[1:]},
}


@pytest.mark.parametrize("slip", SLIPS)
def test_a_slip_that_no_column_shows_is_refused(db, slip):
    load(db, NOTHING)
    for dry_run in True, False:
        with pytest.raises(corrow.InputError, match="other events' raw records"):
            db.reprocess(SLIPS[slip], dry_run=dry_run)
    assert db.reprocess(SLIPS[slip], trust_numbers=True).runs == {1: 2}


def test_a_slip_of_pairs_of_pulses_is_refused(db):
    times = EPOCH + PULSES // 2 * 10**6 + PULSES % 2 * 1000
    db.load(pulses(NOTHING) | {"time": times, "raw": [b"%d" % pulse for pulse in PULSES]})
    with pytest.raises(corrow.InputError, match="other events' raw records"):
        db.reprocess(pulses(NOTHING, PULSES[2:]) | {"time": times[2:] + 25})


def test_a_slip_that_keeps_the_count_shows_in_a_recalibrated_column(db):
    charge = VALUES["a charge"]
    load(db, charge)
    with pytest.raises(corrow.InputError, match="'value' of those from event 1 on"):
        db.reprocess(pulses(np.r_[charge * 1.02, 0.5], PULSES + 1))


@pytest.mark.parametrize("gap", ["a threshold", "a trim"])
def test_a_slip_is_refused_beside_other_gaps_in_the_numbers(db, gap):
    charge = VALUES["a charge"]
    load(db, charge)
    slipped = pulses(charge * 1.02, np.delete(PULSES, 1000), 1234)
    if gap == "a trim":
        db.trim(1, EPOCH + 2500 * 10**6)
    else:
        slipped = {name: column[slipped["value"] > 0.05] for name, column in slipped.items()}
    with pytest.raises(corrow.InputError, match="other events' raw records"):
        db.reprocess(slipped)


@pytest.mark.xfail(reason="a correction of the clock by one pulse sends the very same rows", strict=True)
def test_a_slip_that_keeps_the_count_and_that_no_column_shows_is_refused(db):
    load(db, NOTHING)
    with pytest.raises(corrow.InputError, match="other events' raw records"):
        db.reprocess(pulses(np.zeros(ROWS + 1), PULSES + 1))


@pytest.mark.parametrize(
    ("old", "new", "correction"),
    [
        (NOTHING, NOTHING, 25),
        (VALUES["a charge"], VALUES["a charge"], HOUR),
        (VALUES["a charge"], VALUES["a charge"] * 1.02, HOUR),
    ],
    ids=["a small correction", "an unchanged column", "a recalibrated column"],
)
def test_a_run_may_lose_its_ends_if_something_shows_its_numbers_to_be_right(db, old, new, correction):
    load(db, old)
    kept = PULSES[10:-10]
    assert db.reprocess(pulses(new, kept, correction) | {"event": kept, "entry": kept}).runs == {1: 2}


@pytest.mark.parametrize("gained", [0, 300])
def test_a_long_slip_in_the_middle_is_refused(db, gained):
    charge = np.r_[VALUES["a charge"], np.random.default_rng(1).random(gained).astype(np.float32)]
    load(db, charge)
    with pytest.raises(corrow.InputError, match="other events' raw records"):
        db.reprocess(pulses(charge, np.delete(np.arange(ROWS + gained), np.s_[1000:1300])))


@pytest.mark.parametrize("from_the_end", range(2, 12))
def test_a_slip_of_the_last_few_events_shows_in_random_times(db, from_the_end):
    times = EPOCH + np.cumsum(np.random.default_rng(from_the_end).integers(1, 10**6, ROWS))
    db.load(pulses(NOTHING) | {"time": times, "raw": [b"%d" % pulse for pulse in PULSES]})
    fewer = pulses(NOTHING, PULSES[:-1])
    with pytest.raises(corrow.InputError, match="other events' raw records"):
        db.reprocess(fewer | {"time": np.delete(times, -from_the_end) + 1234})
    assert db.reprocess(fewer | {"time": times[:-1] + HOUR}).runs == {1: 2}


def triggers(tie):
    """Random triggers, each seen by that many modules."""
    rng = np.random.default_rng(tie)
    times = EPOCH + np.repeat(np.cumsum(rng.exponential(10**6, ROWS // tie).astype(int) + 1), tie)
    return pulses(VALUES["a charge"]) | {"time": times, "module": PULSES % (tie if tie > 1 else 4)}


@pytest.mark.parametrize(("tie", "delay"), [(2, 30), (3, 30), (5, 30), (1, 3000), (1, 50_000)])
@pytest.mark.parametrize("gain", [1, np.float32(1.02)], ids=["unchanged", "recalibrated"])
@pytest.mark.parametrize("threshold", [0, 0.2])
def test_close_events_that_are_numbered_in_another_order_are_refused(db, tie, delay, gain, threshold):
    old = triggers(tie)
    db.load(old | {"raw": [b"%d" % row for row in PULSES]})
    new = old | {"time": old["time"] - old["module"] * delay, "value": old["value"] * gain}
    order = np.argsort(new["time"], kind="stable")
    afresh = {name: column[order] for name, column in new.items()} | {"event": PULSES, "entry": PULSES}
    with pytest.raises(corrow.InputError, match="other events' raw records"):
        db.reprocess({name: column[afresh["value"] > threshold] for name, column in afresh.items()})
    assert db.reprocess({name: column[new["value"] > threshold] for name, column in new.items()}).runs == {
        1: 2
    }


def test_close_events_may_get_other_labels(db):
    old = triggers(3)
    db.load(old | {"raw": [b"%d" % row for row in PULSES]})
    db.reprocess(old | {"module": 2 - old["module"]})  # The charges show that the cables were swapped.
    redrawn = np.random.default_rng(0).integers(0, 3, ROWS)
    assert db.reprocess(old | {"module": redrawn, "value": old["value"] * 2}).runs == {1: 3}


def test_close_events_in_another_order_are_refused_when_every_column_has_changed(db):
    old = triggers(2)
    del old["module"]
    db.load(old | {"raw": [b"%d" % row for row in PULSES]})
    with pytest.raises(corrow.InputError, match="other events' raw records"):
        db.reprocess(old | {"value": old["value"][PULSES ^ 1] * 1.02})


def test_one_event_in_place_of_another_is_refused(db):
    load(db, VALUES["a charge"])
    with pytest.raises(corrow.InputError, match="other events' raw records"):
        db.reprocess(pulses(VALUES["a charge"], np.where(PULSES == 1000, 1001, PULSES)))
