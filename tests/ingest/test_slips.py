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
