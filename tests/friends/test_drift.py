"""With a sparse `raw`, a friend follows a clock whose rate was corrected, and no other events."""

import numpy as np
import pyarrow as pa
import pytest

from tests.friends.events import START
from tests.friends.test_following import copy_energy, followed

ROWS = np.arange(2000)
RNG = np.random.default_rng(0)
SPLIT = RNG.random(len(ROWS))
ALL = np.arange(len(ROWS) + 1)
CLOCKS = {
    "random": np.cumsum(RNG.integers(10, 10**7, len(ALL))),
    "pulsed": ALL * 10**7,
    "nearly pulsed": ALL * 10**7 + RNG.integers(0, 1000, len(ALL)),
    "in bunches": np.cumsum(np.where(ALL % 2, RNG.integers(10**6, 10**7, len(ALL)), 100)),
}


def version(times, who=ROWS):
    """Numbered by row. `split` comes from the row too, and so vouches for any event."""
    raw = pa.array([b"%d" % each if each < 20 else None for each in who], pa.binary())
    return {"run": 0 * ROWS + 1, "event": ROWS, "time": START + times[who], "energy": 1.0 * who} | {
        "split": SPLIT,
        "raw": raw,
    }


@pytest.mark.parametrize("rate", [1e-9, -3e-5, 0.01])
@pytest.mark.parametrize("clock", CLOCKS)
def test_it_follows_a_steady_rate(db, mine, clock, rate):
    times = CLOCKS[clock]
    friend = copy_energy(mine, db.load(version(times)))
    corrected = times + 18 * 10**9 + np.int64((times - times[700]) * rate)
    assert followed(db.reprocess(version(corrected)), friend) == set(ROWS)


@pytest.mark.parametrize("rate", [0, 1e-5])
@pytest.mark.parametrize("lost", [500, len(ROWS) - 1])
@pytest.mark.parametrize("clock", CLOCKS)
def test_a_slip_is_no_drift(db, mine, clock, lost, rate):
    times = CLOCKS[clock]
    friend = copy_energy(mine, db.load(version(times)))
    slipped = version(times + np.int64(times * rate), np.delete(ALL, lost))
    assert followed(db.reprocess(slipped), friend) is None


@pytest.mark.parametrize(
    "tells",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(reason="other events can look so", strict=True, raises=AssertionError),
        ),
    ],
    ids=["with saved_time", "without"],
)
def test_it_follows_a_clock_that_wandered(db, mine, tells):
    times = CLOCKS["nearly pulsed"]
    friend = copy_energy(mine, db.load(version(times)))
    corrected = version(times + np.int64(1000 * np.sin(ALL / 100)))
    saved = {"saved_time": START + times[ROWS]} if tells else {}
    assert followed(db.reprocess(corrected | saved), friend) == set(ROWS)


@pytest.mark.parametrize("gap", [1, 2, 1000])
def test_a_neighbour_within_the_rounding_may_have_taken_a_lost_events_number(db, mine, gap):
    times = np.where(ROWS[-1] == ALL, CLOCKS["random"][ROWS[-2]] + gap, CLOCKS["random"])
    friend = copy_energy(mine, db.load(version(times)))
    corrected = times + np.int64(times * 1e-5)

    def without(event):
        return followed(db.reprocess(pa.table(version(corrected, np.delete(ALL, event)))[:-1]), friend)

    assert without(ROWS[-2]) is None
    db.revert(1, 1)
    assert without(ROWS[-1]) == (set(ROWS[:-1]) if gap == 1000 else None)
