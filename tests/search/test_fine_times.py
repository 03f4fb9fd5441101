"""Times are whole nanoseconds, so finer limits and bins would miscount."""

import math
from fractions import Fraction
from itertools import pairwise

import corrow
import numpy as np
import pytest

from tests.ingest.test_live_run import segments
from tests.waiting import eventually

from .random_events import EPOCH

pytestmark = pytest.mark.filterwarnings("ignore:`time` was rounded")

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


def drawn_ticks(pairs=3000):
    rng = np.random.default_rng(0)
    prompts, apart = np.cumsum(rng.integers(10**5, 10**6, pairs)), rng.integers(1, 100, pairs)
    return np.sort(np.r_[prompts, prompts + apart]), apart


def assert_counts(snapshot, dts, edges, of="dt", window=None):
    """`dts` and `edges` are exact, in nanoseconds."""
    axis = {"of": of, "edges": [float(edge) for edge in edges]}
    found = snapshot.histogram(axis, window=[0, window or int(max(dts)) + 2]).values().tolist()
    assert found == [sum(low <= dt < high for dt in dts) for low, high in pairwise(edges)]


@pytest.mark.parametrize("hertz", [640_000_000, 400_000_000, 300_000_000, 156_250_000, 32_000_000])
@pytest.mark.parametrize("way", ["load", "append", "reprocess"])
def test_bins_count_the_times_of_a_fractional_clock_as_they_were(db, hertz, way):
    (ticks, apart), tick = drawn_ticks(), Fraction(10**9, hertz)
    steps = ["run = 1", "event = row", f"time = {EPOCH + 7} ns + tick / {hertz} Hz"]
    if way == "append":
        db.open_run(1).append({"tick": ticks}, set=steps, until=EPOCH + 10**12)
    else:
        db.load({"tick": ticks}, set=steps)
    if way == "reprocess":
        time = EPOCH + 7 + ticks * tick.numerator // tick.denominator
        db.reprocess({"time": time, "tick": -ticks}, set=steps[:2])
    snapshot, dts = db.snapshot(), [tick * int(each) for each in apart]
    for edges in [tick * k for k in range(16, 49)], [tick * k for k in (1, 3, 10, 30)], range(0, 150, 2):
        assert_counts(snapshot, dts, edges)
    assert_counts(
        snapshot, [100 - dt for dt in dts], range(50), "100 - (delayed.time - prompt.time) / 1 ns", 200
    )


@pytest.mark.parametrize("hertz", [640_000_000, 40_079_000, 32_768])
@pytest.mark.parametrize("rounded", [math.floor, round])
def test_bins_of_whole_ticks_count_right_though_the_times_came_rounded(db, hertz, rounded):
    (ticks, apart), tick = drawn_ticks(), Fraction(10**9, hertz)
    time = [EPOCH + rounded(tick * int(each)) for each in ticks]
    snapshot = db.load({"time": time}, set=["run = 1", "event = row"])
    for step in 1, 3:
        assert_counts(snapshot, [tick * int(k) for k in apart], [tick * k for k in range(4, 40, step)])


@pytest.mark.parametrize("tick", [1, 4, 25])
def test_any_bins_count_the_times_of_a_whole_clock(db, tick):
    ticks, apart = drawn_ticks()
    snapshot = db.load({"time": EPOCH + tick * ticks}, set=["run = 1", "event = row"])
    assert_counts(snapshot, (tick * apart).tolist(), [Fraction(1000 * k, 64) for k in range(65)])


def test_narrow_fractional_bins_of_times_rounded_from_picoseconds_are_refused(db):
    steps = ["run = 1", "event = row", f"time = {EPOCH} ns + tick * 1 ps"]
    axis = {"of": "dt", "bins": 64, "range": ["0 ns", "1 us"]}
    with pytest.raises(corrow.InputError, match="no whole number of nanoseconds wide"):
        db.load({"tick": drawn_ticks()[0]}, set=steps).histogram(axis, window=[0, "1 us"])


def test_bins_of_a_slower_clocks_tick_count_right(db):
    ticks = [tick for pair in range(16) for tick in (pair * 1001, pair * 1001 + 4 + pair // 4)]
    snapshot = db.load({"tick": ticks}, set=["run = 1", "event = row", f"time = {EPOCH} ns + tick / 32 MHz"])
    axis = {"of": "dt", "bins": 4, "range": ["125 ns", "250 ns"]}
    assert snapshot.histogram(axis, window=["0 ns", "1 us"]).values().tolist() == [4] * 4


@pytest.mark.parametrize("tick", [Fraction(25, 16), Fraction(1)])
def test_a_later_batch_that_is_rounded_changes_no_snapshots_histogram(cluster, db, dataset, tick):
    ticks = drawn_ticks()[0]
    first = {
        "event": np.arange(6000),
        "tick": ticks,
        "time": EPOCH + ticks * tick.numerator // tick.denominator,
    }
    alone = cluster.connect(f"{dataset}-alone").open_run(1).append(first, until=EPOCH + 10**10)
    with db.open_run(1) as run:
        earlier = run.append(first, until=EPOCH + 10**10)
        steps = ["event = 6000 + row", f"time = {EPOCH + 10**10} ns + tick / 640 MHz"]
        run.append({"tick": ticks}, set=steps, until=EPOCH + 2 * 10**10)
    eventually(lambda: segments(db) == 1)  # Until then, nodes remember its layout.
    axis, window = {"of": "dt", "bins": 40, "range": ["0 ns", "100 ns"]}, ["0 ns", "100 ns"]
    assert earlier.histogram(axis, window=window) == alone.histogram(axis, window=window)


@pytest.mark.xfail(reason="a cut sees the rounded dt", raises=AssertionError, strict=True)
def test_a_cut_sees_the_times_of_a_fractional_clock_as_they_were(db):
    ticks, apart = drawn_ticks()
    snapshot = db.load({"tick": ticks}, set=["run = 1", "event = row", f"time = {EPOCH} ns + tick / 640 MHz"])
    assert snapshot.count(window=[0, "1 us"], where="dt < 8 ns") == sum(apart <= 5)  # 5 ticks are 7.8 ns.
