"""Events of the same time, which a reprocessing without raw records may number in another order."""

import corrow
import numpy as np
import pytest

from tests.ingest.events import EPOCH

ROWS = np.arange(20_000)
FIRST = np.arange(100, len(ROWS) - 5, 200)  # Of each two that are tied.
RNG = np.random.default_rng(0)
TIME = EPOCH + np.cumsum(RNG.exponential(1e6, len(ROWS)).astype(int) + 2000)
TIME[FIRST + 1] = TIME[FIRST]
ENERGY, X = RNG.random((2, len(ROWS))).astype("f4")
TRADED = ROWS + np.isin(ROWS, FIRST) - np.isin(ROWS, FIRST + 1)
EVENTS = {"run": ROWS * 0 + 1, "event": ROWS, "time": TIME}
RAW = {"raw": [b"%d" % row for row in ROWS]}
PLACES = {
    "nothing": {},
    "a place": {"place": np.isin(ROWS, FIRST + 1).astype(int)},
    "a gap": {"gap": np.diff(TIME, prepend=EPOCH)},
    "a hash of the number": {"key": ROWS * 2654435761 % 1000003},
}
CHANGES = {
    "unchanged": lambda values: values,
    "widened": lambda values: values.astype("f8"),
    "recalibrated": lambda values: 3 - values**1.1,
    "refitted": lambda values: values + np.random.default_rng(1).normal(0, 0.01, len(ROWS)),
    "a few mended": lambda values: np.where(ROWS % 97 == 0, values[::-1], values),
}


def assert_refused(db, events):
    with pytest.raises(corrow.InputError, match="raw records"):
        db.reprocess(events, dry_run=True)


@pytest.mark.parametrize("stays", PLACES)
def test_tied_events_in_another_order_are_refused(db, stays):
    db.load(EVENTS | RAW | PLACES[stays] | {"energy": ENERGY, "x": X})
    for change in CHANGES.values():
        right = {"energy": change(ENERGY), "x": change(X)}
        assert_refused(db, EVENTS | PLACES[stays] | {name: values[TRADED] for name, values in right.items()})
        db.reprocess(EVENTS | PLACES[stays] | right, dry_run=True)


@pytest.mark.parametrize("change", CHANGES)
def test_a_single_trade_is_refused(db, change):
    db.load(EVENTS | RAW | PLACES["a gap"] | {"energy": ENERGY, "x": X})
    order = np.where(ROWS // 200 == 30, TRADED, ROWS)
    changed = {"energy": CHANGES[change](ENERGY)[order], "x": CHANGES[change](X)[order]}
    assert_refused(db, EVENTS | PLACES["a gap"] | changed)


@pytest.mark.xfail(strict=True, reason="a refit that throws some values far could have given the same")
def test_a_single_trade_is_refused_among_fits_that_failed(db):
    db.load(EVENTS | RAW | {"energy": ENERGY})
    order = np.where(ROWS // 200 == 30, TRADED, ROWS)
    assert_refused(db, EVENTS | {"energy": CHANGES["a few mended"](CHANGES["refitted"](ENERGY))[order]})


@pytest.mark.parametrize("change", ["unchanged", "refitted"])
@pytest.mark.parametrize("length", [1, 3])
def test_a_short_slip_beside_a_correction_of_the_clock_is_refused(db, change, length):
    """An event is lost where the next few follow soon, and the last of those comes twice."""
    db.load(EVENTS | RAW | {"energy": ENERGY, "x": X})
    gaps = np.lib.stride_tricks.sliding_window_view(np.diff(TIME), length)
    corrected = TIME + 777 + np.random.default_rng(2).integers(0, 50, len(ROWS))
    right = {"time": corrected, "energy": CHANGES[change](ENERGY), "x": CHANGES[change](X)}
    for lost in np.flatnonzero(((gaps > 10**4) & (gaps < 10**5)).all(axis=1))[5:10]:
        seen = ROWS + np.isin(ROWS - lost, range(length))
        assert_refused(db, EVENTS | {name: values[seen] for name, values in right.items()})
    assert db.reprocess(EVENTS | right).count() == len(ROWS)


def test_a_refit_may_move_a_flag_between_tied_events(db):
    def fitted(energy):
        return EVENTS | {"energy": energy, "best": energy >= energy[TRADED]}

    db.load(fitted(ENERGY) | RAW)
    gain = np.random.default_rng(1).normal(1, 0.05, len(ROWS)).astype("f4")
    assert db.reprocess(fitted(ENERGY * gain)).count() == len(ROWS)


def test_a_cut_may_hand_the_first_place_and_its_gap_to_a_tied_event(db):
    def calibrated(kept, gain):
        gap = np.diff(TIME[kept], prepend=EPOCH)
        columns = {name: values[kept] for name, values in (EVENTS | {"energy": ENERGY * gain}).items()}
        return columns | {"gap": gap, "retrigger": gap == 0}

    db.load(calibrated(ROWS, 1) | RAW)
    assert db.reprocess(calibrated(np.delete(ROWS, FIRST), 1.02)).count() == len(ROWS) - len(FIRST)


@pytest.mark.parametrize("rough", [[], ["x"]])
def test_tied_events_that_a_refit_numbers_anew_by_energy_are_refused(db, rough):
    """Each is still nearest in energy to the saved event of its number, so only its module tells."""
    rng = np.random.default_rng(1)
    trigger = np.cumsum(ROWS % 5 != 1)
    fitted = {"energy": ENERGY, "module": (rng.integers(8, size=len(ROWS))[trigger] + 3 * ROWS) % 8}
    fitted |= dict.fromkeys(rough, X)
    refitted = fitted | {name: rng.normal(fitted[name], 0.15) for name in rough}
    refitted["energy"] = rng.normal(ENERGY, 0.02)

    def numbered(columns, energy):
        order = np.lexsort((-energy, trigger))
        return EVENTS | {"time": TIME[trigger]} | {name: values[order] for name, values in columns.items()}

    db.load(numbered(fitted, ENERGY) | RAW)
    assert_refused(db, numbered(refitted, refitted["energy"]))
    assert db.reprocess(numbered(refitted, ENERGY)).count() == len(ROWS)


def test_a_column_that_describes_the_previous_event_may_change_with_it(db):
    def described(time, kept):
        order = kept[np.argsort(time[kept], kind="stable")]
        measured = {"time": time, "energy": ENERGY, "x": X, "y": X[::-1]}
        columns = {name: values[order] for name, values in (EVENTS | measured).items()}
        return columns | {"previous_energy": np.roll(columns["energy"], 1)}

    db.load(described(TIME, ROWS) | RAW)
    db.reprocess(described(TIME + 1000 * (ROWS % 8 == 4), ROWS), dry_run=True)
    kept = np.flatnonzero(ENERGY > 0.1)
    assert db.reprocess(described(TIME, kept)).count() == len(kept)


@pytest.mark.xfail(
    strict=True, raises=corrow.InputError, reason="one kept column may be made from the numbers"
)
def test_it_may_also_change_beside_a_single_measured_column(db):
    def described(kept):
        columns = {name: values[kept] for name, values in (EVENTS | {"energy": ENERGY}).items()}
        return columns | {"previous_energy": np.roll(columns["energy"], 1)}

    db.load(described(ROWS) | RAW)
    kept = np.flatnonzero(ENERGY > 0.1)
    assert db.reprocess(described(kept)).count() == len(kept)
