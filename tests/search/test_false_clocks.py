"""A clock that divides the bins does not move another clock's times."""

from fractions import Fraction

import numpy as np
import pytest

pytestmark = pytest.mark.filterwarnings("ignore:`time` was rounded")


def check(db, mhz, bins, low, high):
    rng = np.random.default_rng(0)
    prompts, apart = np.cumsum(rng.integers(10**5, 10**6, 5000)), rng.integers(1, 100, 5000)
    steps = ["run = 1", "event = row", f"time = 1700000000 s + tick / {mhz} MHz"]
    snapshot = db.load({"tick": np.sort(np.r_[prompts, prompts + apart])}, set=steps)
    cells = [(Fraction(1000, mhz) * int(k) - low) * bins // (high - low) for k in apart]
    axis = {"of": "dt", "bins": bins, "range": [f"{low} ns", f"{high} ns"]}
    found = snapshot.histogram(axis, window=[0, "5 us"]).values().tolist()
    assert found == [cells.count(cell) for cell in range(bins)]


@pytest.mark.parametrize(
    "case",
    [(100, 64, 0, 1000), (250, 100, 0, 160), (125, 100, 0, 512), (250, 150, 0, 500), (200, 128, 0, 400)],
)
def test_exact_times_are_not_moved(db, case):
    check(db, *case)


@pytest.mark.parametrize(
    "case", [(80, 150, 0, 500), (400, 30, 0, 1000), (640, 30, 0, 1000), (120, 64, 0, 1000)]
)
def test_a_rounded_clock_is_not_taken_for_one_that_divides_the_bins(db, case):
    check(db, *case)


@pytest.mark.parametrize("mhz", [100, 250, 80, 640])
def test_control_whole_bins(db, mhz):
    check(db, mhz, 50, 0, 1000)
