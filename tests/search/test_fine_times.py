"""Times are whole nanoseconds, so finer limits and bins would miscount."""

import corrow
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


@pytest.mark.filterwarnings("ignore:`time` was rounded")
def test_bins_of_a_tick_that_was_rounded_are_refused_and_either_advice_counts_right(db):
    ticks = [tick for pair in range(16 * 32) for tick in (pair * 1001, pair * 1001 + 16 + pair // 16)]
    snapshot = db.load({"tick": ticks}, set=["run = 1", "event = row", f"time = {EPOCH} ns + tick / 640 MHz"])

    def counts(of, bins, ends=("25 ns", "75 ns")):
        axis = {"of": of, "bins": bins, "range": [*ends]}
        return snapshot.histogram(axis, window=["0 ns", "100 ns"]).values().tolist()

    for bins in (32, 16, 4):
        with pytest.raises(corrow.InputError, match="no whole number of nanoseconds wide"):
            counts("dt", bins)
    assert counts("dt", 2) == [256, 256]
    assert counts("delayed.tick - prompt.tick", 32, (16, 48)) == [16] * 32


@pytest.mark.xfail(strict=True, reason="no run records the tick that its times were rounded from")
@pytest.mark.filterwarnings("ignore:`time` was rounded")
def test_bins_of_a_slower_clocks_tick_count_right(db):
    ticks = [tick for pair in range(16) for tick in (pair * 1001, pair * 1001 + 4 + pair // 4)]
    snapshot = db.load({"tick": ticks}, set=["run = 1", "event = row", f"time = {EPOCH} ns + tick / 32 MHz"])
    axis = {"of": "dt", "bins": 4, "range": ["125 ns", "250 ns"]}
    assert snapshot.histogram(axis, window=["0 ns", "1 us"]).values().tolist() == [4] * 4
