"""A column that follows the rows' order does not vouch for events of one time."""

import corrow
import numpy as np
import pyarrow as pa
import pytest

from tests.ingest.events import EPOCH, shuffled
from tests.ingest.test_same_events import BY_ROW, records

ROWS = np.arange(600)
RNG = np.random.default_rng(0)
GAPS = RNG.integers(10**4, 10**7, len(ROWS))
TIED = RNG.random(len(ROWS)) < 0.25
TIMES = EPOCH + np.cumsum(GAPS * ~(TIED & (ROWS % 2 == 1)))
IN_CROWDS = EPOCH + np.cumsum(GAPS * ~TIED)
IN_PAIRS = EPOCH + np.cumsum(GAPS * (ROWS % 2 == 0))
ENERGY, CHARGE = RNG.exponential(3, len(ROWS)), RNG.random(len(ROWS))
PLACE = ROWS - np.searchsorted(IN_CROWDS, IN_CROWDS)
SINCE = np.diff(TIMES, prepend=TIMES[0])
OWN = {row: b"%d" % row for row in ROWS}

FITS = {
    "calibrated": ENERGY**1.1 * 1000,
    "fitted again": ENERGY * RNG.normal(1.02, 0.02, len(ROWS)),
    "a fit gave NaN": np.where(ROWS == 77, np.nan, ENERGY * 1.02),
    "fits gave -999": np.where(ROWS % 97 == 5, -999, ENERGY * 1.02),
}
AFRESH = RNG.random(len(ROWS))
SURELY_BY_ORDER = {
    "ns since the last": (TIMES, SINCE),
    "ns since the last pair": (IN_PAIRS, GAPS * (ROWS % 2 == 0)),
    "us since the last": (TIMES, SINCE // 1000),
    "seconds since the last": (TIMES, np.float32(np.r_[np.nan, SINCE[1:] / 1e9])),
    "since the last in its file": (TIMES, np.where(ROWS % 50, SINCE, -1)),
    "logarithm": (TIMES, np.where(SINCE, np.log10(np.maximum(SINCE, 1)), -np.inf)),
    "until the next": (TIMES, np.r_[SINCE[1:], -1]),
    "entry in its file": (TIMES, ROWS % 100),
    "rows left": (TIMES, ROWS[::-1].copy()),
}
MAYBE_BY_ORDER = {
    "part of the run": (TIMES, np.float32(ROWS / len(ROWS))),
    "place in the trigger": (IN_CROWDS, PLACE + 1),
    "pile-up": (TIMES, SINCE[:-1][SINCE[1:] == 0].min() > SINCE),
    "a veto's hit": (TIMES, np.int32(np.diff(TIMES, prepend=0) == 0)),
    "clipped logarithm": (TIMES, np.log10(np.maximum(SINCE, 1) / 1e9)),
    "two modules": (IN_PAIRS, ROWS % 2),
}
BY_EVENT = {
    "sorted module": (IN_CROWDS, PLACE * 3 + RNG.integers(0, 3, len(ROWS))),
    "unsorted module": (IN_CROWDS, (IN_CROWDS + PLACE * 3) % 8),
    "charge": (TIMES, CHARGE),
}
COLUMNS = SURELY_BY_ORDER | MAYBE_BY_ORDER | BY_EVENT


def load(db, column):
    """Returns the columns that stay."""
    times, kept = COLUMNS[column]
    db.load({"time": times, "kept": kept, "energy": ENERGY, "raw": list(OWN.values())}, set=BY_ROW)
    return {"time": times, "kept": kept}


def all_traded(times):
    return np.lexsort((-ROWS, times))


@pytest.mark.parametrize("column", SURELY_BY_ORDER | MAYBE_BY_ORDER)
def test_it_does_not_outvote_a_changed_column(db, column):
    kept = load(db, column)
    first = np.argmax(np.abs(np.diff(ENERGY.argsort().argsort())) * (np.diff(kept["time"]) == 0))
    one_traded = np.r_[:first, first + 1, first, first + 2 : len(ROWS)]
    uploads = [fit[all_traded(kept["time"])] for fit in FITS.values()]
    for energy in uploads + [fit[one_traded] for name, fit in FITS.items() if "-999" not in name]:
        with pytest.raises(corrow.InputError, match="changed places"):
            db.reprocess(kept | {"energy": energy}, set=BY_ROW)


@pytest.mark.parametrize(
    "column",
    [
        *SURELY_BY_ORDER,
        pytest.param(
            "place in the trigger",
            marks=pytest.mark.xfail(
                reason="a right upload can be the same", raises=pytest.fail.Exception, strict=True
            ),
        ),
    ],
)
def test_by_itself_it_tells_no_events_apart(db, column):
    kept = load(db, column)
    with pytest.raises(corrow.InputError, match="no unchanged column tells them apart"):
        db.reprocess(kept | {"energy": AFRESH[all_traded(kept["time"])]}, set=BY_ROW)


UNRECOGNISED = {
    "live time": TIMES - EPOCH - ROWS * 1000,
    "events in the last 10 ms": ROWS - np.searchsorted(TIMES, TIMES - 10**7),
    "buffer": ROWS % 4,
    "seeded split": CHARGE,
}


@pytest.mark.parametrize("column", UNRECOGNISED)
def test_no_column_outvotes_one_that_was_only_calibrated_and_has_moved(db, column):
    kept = {"time": TIMES, "kept": UNRECOGNISED[column]}
    db.load(kept | {"energy": ENERGY, "raw": list(OWN.values())}, set=BY_ROW)
    for fit in "calibrated", "a fit gave NaN":
        with pytest.raises(corrow.InputError, match="changed places"):
            db.reprocess(kept | {"energy": FITS[fit][all_traded(TIMES)]}, set=BY_ROW)
    for energy in FITS.values():
        assert records(db.reprocess(kept | {"energy": energy}, set=BY_ROW)) == OWN


def test_one_trade_shows_among_a_few_events(db):
    kept = {"time": EPOCH + ROWS[:12] // 2 * 1000, "since": [1000, 0] * 6}
    db.load(kept | {"energy": 1.0 + ROWS[:12], "raw": list(OWN.values())[:12]}, set=BY_ROW)
    with pytest.raises(corrow.InputError, match="other events' raw records"):
        db.reprocess(kept | {"energy": 1.1 + np.r_[0, 1, 3, 2, 4:12]}, set=BY_ROW)


@pytest.mark.parametrize("column", COLUMNS)
def test_events_in_their_saved_order_keep_their_records(db, column):
    kept = load(db, column)
    for energy in [*FITS.values()] + [AFRESH] * (column not in SURELY_BY_ORDER):
        assert records(db.reprocess(kept | {"energy": energy}, set=BY_ROW)) == OWN


SIDE = ROWS % 2
ALONG = np.repeat(CHARGE[::2], 2) * (1 - 2 * SIDE)
TURNED = {
    "gains": (1 + 0.01 * SIDE, 1.02 - 0.03 * SIDE),
    "cable delays": (IN_PAIRS - EPOCH + CHARGE, IN_PAIRS - EPOCH + CHARGE + 0.1 * SIDE),
    "mirrored modules": (500.0 * SIDE + CHARGE, 2000 - 500.0 * SIDE - CHARGE),
    "mirrored back to back": (ALONG, -1.01 * ALONG),
    "a gain for each side": (ENERGY, ENERGY * (1 + SIDE)),
}


@pytest.mark.parametrize("change", TURNED)
def test_a_calibration_that_turns_ties_around_is_no_trade(db, change):
    kept, (before, after) = {"time": IN_PAIRS, "side": SIDE}, TURNED[change]
    db.load(kept | {"value": before, "raw": list(OWN.values())}, set=BY_ROW)
    assert records(db.reprocess(kept | {"value": after}, set=BY_ROW)) == OWN


@pytest.mark.parametrize("gain", [1, 2])
def test_an_events_own_column_outvotes_what_looks_like_a_trade(db, gain):
    kept, adc = {"time": IN_PAIRS, "side": SIDE}, CHARGE.argsort()
    db.load(kept | {"adc": adc, "angle": ENERGY, "raw": list(OWN.values())}, set=BY_ROW)
    turned = {"adc": gain * adc, "angle": FITS["fitted again"][ROWS ^ 1]}
    assert records(db.reprocess(kept | turned, set=BY_ROW)) == OWN


def test_the_run_may_come_shuffled_and_in_parts(make_cluster):
    db = make_cluster(segment_rows=75, sort_rows=300).connect()
    kept = load(db, "two modules") | {"run": 0 * ROWS + 1, "event": ROWS}

    def reprocess(order):
        return db.reprocess(shuffled(pa.table(kept | {"energy": FITS["fitted again"][order]})).to_batches(10))

    with pytest.raises(corrow.InputError, match="changed places"):
        reprocess(ROWS ^ 1)
    assert records(reprocess(ROWS)) == OWN


def test_one_event_of_each_tie_may_be_dropped(db):
    events = pa.table({"time": TIMES, "event": ROWS, "entry": ROWS % 100, "charge": CHARGE})
    db.load(events.append_column("raw", [list(OWN.values())]), set="run = 1")
    left = np.unique(TIMES, return_index=True)[1]
    assert records(db.reprocess(events.take(left), set="run = 1")) == {row: OWN[row] for row in left}
