"""Times are whole nanoseconds, so finer limits and bins would miscount."""

from fractions import Fraction
from itertools import pairwise

import corrow
import numpy as np
import pytest

from .random_events import EPOCH

WINDOW = ["0 ns", "5 ns"]


@pytest.fixture
def snapshot(db):
    events = {"time": [EPOCH, EPOCH + 1, EPOCH + 100, EPOCH + 100], "tag": [900, 1100, 100_000, 100_900]}
    return db.load(events, set=["run = 1", "event = row"])


def test_a_limit_between_two_nanoseconds_is_refused(snapshot):
    for cut in "dt <= 500 ps", "1.5 ns < dt", "abs(delayed.time - prompt.time - 2 ns) < 1 ns / 2":
        with pytest.raises(corrow.InputError, match="whole number of nanoseconds"):
            snapshot.count(window=WINDOW, where=cut)
    assert snapshot.count(window=WINDOW, where="1000 ps <= dt < 1 s / 3") == 1
    assert snapshot.count(window=WINDOW, where="0 ps < (delayed.tag - prompt.tag) * 1 ps <= 500 ps") == 1


def test_bins_under_a_nanosecond_are_refused(snapshot):
    def counts(of, bins):
        axis = {"of": of, "bins": bins, "range": ["0 ns", "2 ns"]}
        return snapshot.histogram(axis, window=WINDOW).values().tolist()

    with pytest.raises(corrow.InputError, match="under 1 ns"):
        counts("dt", 4)
    assert counts("dt", 2) == [1, 1]
    assert counts("(delayed.tag - prompt.tag) * 1 ps", 4) == [1, 1, 0, 0]


def test_a_finer_limit_is_refused_though_the_times_are_scaled(snapshot):
    for cut in "dt / 1 ps <= 500", "0.5 < dt / 1 ns", "1000 * dt / 1 ns <= 500", "dt / 1 ps < 2000500":
        with pytest.raises(corrow.InputError, match="whole number of nanoseconds"):
            snapshot.count(window=WINDOW, where=cut)
    for cut in "dt / 1 ps >= 1000", "dt / 1 us < 0.001":
        assert snapshot.count(window=WINDOW, where=cut) == 1


@pytest.mark.parametrize(
    ("form", "half", "whole"),
    [
        ("dt / 1 ps - {} < 0", "500", "1000"),
        ("dt + {} < 3 ns", "2500 ps", "2 ns"),
        ("{} - dt > dt", "1 ns", "2 ns"),
        ("-dt / 1 ns > -{}", "0.5", "1"),
        ("abs(dt + {}) < 2 ns", "1.5 ns", "1 ns"),
        ("abs(dt / 1 ps) < {}", "500", "1000"),
        ("max(dt / 1 ps, 0) < {}", "500", "1000"),
        ("dt**2 < ({})**2", "500 ps", "1 ns"),
        ("dt * dt < ({})**2", "500 ps", "1 ns"),
        ("sqrt(dt / 1 ns) < {}", "0.7", "1"),
        ("exp(-dt / {}) > exp(-1)", "500 ps", "1 ns"),
        ("log10(dt / 1 ps) < {}", "2.7", "3"),
        ("1 / dt > {}", "2000 MHz", "1000 MHz"),
        ("dt // {} == 0", "500 ps", "1 ns"),
        ("(dt / 1 ps) % 5000 < {}", "500", "1000"),
        ("(delayed.time - prompt.time) / 1 ps - {} < 0", "500", "1000"),
        ("delayed.time < prompt.time + {}", "500 ps", "1 ns"),
    ],
)
def test_a_limit_is_judged_by_the_time_that_it_comes_to(snapshot, form, half, whole):
    with pytest.raises(corrow.InputError, match="whole number of nanoseconds"):
        snapshot.count(window=WINDOW, where=form.format(half))
    assert snapshot.count(window=WINDOW, where=form.format(whole)) == 1


def test_halves_that_make_a_whole_are_no_finer_limit(snapshot):
    assert snapshot.count(window=WINDOW, where="abs(dt - 1.5 ns) <= 0.5 ns") == 1


def test_bins_are_judged_by_the_time_that_they_span(snapshot):
    for of, end in ("dt / 1 ps", 2000), ("dt / 1 ns + 0", 2), ("dt // 500 ps", 4), ("sqrt(dt / 1 ns)", 2):
        with pytest.raises(corrow.InputError, match="under 1 ns"):
            snapshot.histogram({"of": of, "bins": 4, "range": [0, end]}, window=WINDOW)
    axis = {"of": "dt / 1 ps", "bins": 2, "range": [0, 2000]}
    assert snapshot.histogram(axis, window=WINDOW).values().tolist() == [1, 1]


@pytest.mark.parametrize(
    "axis",
    [
        {"of": "dt", "bins": 16, "range": ["-0.78125 ns", "24.21875 ns"]},
        {"of": "dt", "bins": 64, "range": ["1 ms", "1.001 ms"]},
        {"of": "dt / 1 us", "edges": [0, 0.002, 0.0045, 1]},
        {"of": "log10(dt / 1 ns)", "bins": 10, "range": [1, 6]},
        {"of": "prompt.time % 25 ns", "bins": 10, "range": ["0 ns", "25 ns"]},
    ],
)
def test_narrow_bins_must_be_whole_nanoseconds_wide(snapshot, axis):
    with pytest.raises(corrow.InputError, match="Make each bin a whole number of nanoseconds"):
        snapshot.histogram(axis, window=WINDOW)


def drawn_ticks(pairs=3000):
    rng = np.random.default_rng(0)
    prompts, apart = np.cumsum(rng.integers(10**5, 10**6, pairs)), rng.integers(1, 100, pairs)
    return np.sort(np.r_[prompts, prompts + apart]), apart


def test_times_between_nanoseconds_need_consent(db):
    ticks = {"tick": [0, 16, 17]}
    steps = ["run = 1", "event = row", f"time = {EPOCH} ns + tick / 640 MHz"]
    with pytest.raises(corrow.InputError, match=r"between two nanoseconds in row 2.*--time-step '1 ns'"):
        db.load(ticks, set=steps)
    with pytest.raises(corrow.InputError, match="time_step=1"):
        db.open_run(1).append(ticks, set=steps, until=EPOCH + 100)
    snapshot = db.open_run(1).append(ticks, set=steps, until=EPOCH + 100, time_step="1 ns")
    assert snapshot.search().table["prompt_time"].to_pylist() == [EPOCH, EPOCH + 25, EPOCH + 26]


def test_a_float_needs_it_unless_it_is_the_nearest_to_a_whole_nanosecond(db):
    steps = ["run = 1", "event = row", f"time = {EPOCH} ns + t * 1 s"]
    with pytest.raises(corrow.InputError, match="between two nanoseconds in row 1"):
        db.load({"t": [0.001, 0.0010000004]}, set=steps)
    found = db.load({"t": [0.001, 12.000000003]}, set=steps).search().table["prompt_time"].to_pylist()
    assert found == [EPOCH + 10**6, EPOCH + 12_000_000_003]


@pytest.mark.parametrize("hertz", [640_000_000, 300_000_000, 156_250_000, 40_000_000, 10**12])
def test_bins_cuts_and_rows_all_have_the_difference_of_stored_times(db, hertz):
    (ticks, apart), tick = drawn_ticks(), Fraction(10**9, hertz)
    if tick < 1:
        ticks, apart = ticks * 997, apart * 997
    steps = ["run = 1", "event = row", f"time = {EPOCH + 7} ns + tick / {hertz} Hz"]
    snapshot = db.load({"tick": ticks}, set=steps, time_step="1 ns")
    times = ticks * tick.numerator // tick.denominator
    dts, window = times[1::2] - times[::2], [0, "5 us"]
    assert snapshot.search(window=window).table["dt"].to_pylist() == dts.tolist()
    for width, offset in (1, 0), (2, 0), (3, -0.5), (Fraction(10_000, 64), 0):
        edges = [float(width * k) + offset for k in range(2, 12)]
        bins = snapshot.histogram({"of": "dt / 1 ns", "edges": edges}, window=window).values().tolist()
        assert bins == [np.sum((low <= dts) & (dts < high)) for low, high in pairwise(edges)]
        cuts = [f"{np.ceil(low):.0f} ns <= dt < {np.ceil(high):.0f} ns" for low, high in pairwise(edges)]
        assert bins == [snapshot.count(window=window, where=cut) for cut in cuts]
    assert snapshot.count(window=window, where="delayed.tick - prompt.tick <= 5") == np.sum(apart <= 5)
