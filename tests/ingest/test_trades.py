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
OPEN = pytest.mark.xfail(strict=True, reason="one column that stays outvotes those that trade, in one type")


@pytest.mark.parametrize(
    ("more", "kind"),
    [
        ({}, "f4"),
        pytest.param({"place": np.isin(ROWS, FIRST + 1).astype(int)}, "f4", marks=OPEN),
        pytest.param({}, "f8", marks=OPEN),
    ],
)
def test_tied_events_in_another_order_are_refused(db, more, kind):
    db.load(EVENTS | RAW | more | {"energy": ENERGY, "x": X})
    with pytest.raises(corrow.InputError, match="raw records"):
        db.reprocess(EVENTS | more | {"energy": ENERGY[TRADED].astype(kind), "x": X[TRADED].astype(kind)})


@pytest.mark.xfail(strict=True, reason="the flag alone seems to have traded")
def test_a_refit_may_move_a_flag_between_tied_events(db):
    def fitted(energy):
        return EVENTS | {"energy": energy, "best": energy >= energy[TRADED]}

    db.load(fitted(ENERGY) | RAW)
    gain = np.random.default_rng(1).normal(1, 0.05, len(ROWS)).astype("f4")
    assert db.reprocess(fitted(ENERGY * gain)).count() == len(ROWS)
