"""Pairs may be uneven in place, in `dt` and in time. A rate and its error are right, or can be cured."""

from functools import partial

import numpy as np
import pytest
from corrow import InputError

from tests.declarations import STEADY, Declared, efficiency_in

from .random_events import EPOCH, MS, SECOND

NEAR = {"events": "muon", "window": ["prompt - 1 s", "prompt"], "where": "distance(prompt) < 3 m"}
AS_NEAR = {"near": {"mu": NEAR}, "where": "mu_count == 0"}
AFTER = {"with": "muon", "window": ["-1 s", "0 s"], "where": "distance < 3 m"}
SECONDS = 200


def load(db, time, **columns):
    events = {"time": EPOCH + time, "run": 0 * time + 1, "event": np.arange(len(time))}
    return Declared(db.load(events | columns))


@pytest.fixture(scope="module")
def ball(cluster):
    """Events fill a radius of 5 m, and module 1 is its upper half. Muons and their products lie 2 m up."""
    rng, size = np.random.default_rng(1), 60_000
    way = rng.normal(size=(3, size))
    place = way * 5000 * rng.random(size) ** (1 / 3) / np.linalg.norm(way, axis=0)
    muons = np.arange(0, SECONDS, 1.5) * SECOND
    products = np.repeat(muons, 100) + rng.uniform(MS, SECOND / 2, 100 * len(muons))
    time = np.r_[rng.uniform(0, SECONDS * SECOND, size), muons, products].astype(np.int64)
    x, y, z = place = np.c_[place, np.tile([[0], [0], [2000]], len(time) - size)]
    kind = np.repeat([0, 1, 2], [size, len(muons), len(products)])
    columns = {"x": x, "y": y, "z": z, "rfit": np.linalg.norm(place, axis=0), "module": (z > 0).astype(int)}
    return load(cluster.connect("uneven-pairs"), time, **columns, muon=kind == 1, kind=kind)


def assert_true_rate(ball, search, veto, **options):
    (rate,) = ball.rates(**search | veto, **options)["rate"].to_pylist()
    assert rate == pytest.approx(ball.count(**search) / SECONDS, rel=0.03)


@pytest.mark.parametrize("veto", [{"vetoes": [NEAR]}, AS_NEAR], ids=["veto", "near"])
@pytest.mark.parametrize(
    ("cut", "wrong", "right"),
    [
        ("r < 17 m", "true", "r < 5 m"),
        ("r < 6 m", "true", "r < 5 m"),
        ("r < 5 m and module == 0", "true", "z < 0 m"),
        ("r < 5 m and module == 1", "z < 0 m", "z > 0 m"),
        ("r < 5 m and rfit < 3.5 m", "true", "r < 3.5 m"),
        ("r < 5 m", "r < 3 m", "r < 5 m"),
    ],
)
def test_pairs_must_fill_the_volume_and_lie_in_it(ball, veto, cut, wrong, right):
    search = {"prompt": f"kind == 0 and {cut}"}
    for ask in ball.live_time, ball.rates:
        with pytest.raises(InputError, match="don't fill the probes' volume"):
            ask(**search, **veto, volume=wrong)
    assert_true_rate(ball, search, veto, volume=right)


def test_a_class_by_position_and_a_cut_on_the_delayed_event_are_checked_too(ball):
    with pytest.raises(InputError, match="don't fill"):
        ball.rates(prompt="kind == 0 and r < 17 m and not after", classes={"after": AFTER})
    pairs = {"prompt": "kind == 0 and r < 5 m", "delayed": "kind == 0 and module == 0", "window": [0, "1 s"]}
    with pytest.raises(InputError, match="don't fill"):
        ball.rates(**pairs, where="distance < 0.5 m", vetoes=[NEAR])


def test_each_part_is_checked_by_itself(ball):
    quality = STEADY | {"parts": {"module": [0, 1]}}
    with pytest.raises(InputError, match=r"for module == 1: .*each part or region by itself"):
        ball.rates(
            prompt="kind == 0 and r < 5 m", vetoes=[NEAR], by="module", volume="z < 0 m", quality=quality
        )


def test_pairs_that_crowd_are_asked_for_by_region(ball):
    prompt = "kind == 0 and r < 5 m and (module == 1 or event % 4 == 0)"
    with pytest.raises(InputError, match="by itself, and add the rates"):
        ball.rates(prompt=prompt, vetoes=[NEAR])
    for region in "z < 0 m", "z >= 0 m":
        assert_true_rate(ball, {"prompt": f"{prompt} and {region}"}, {"vetoes": [NEAR]})


def test_an_uneven_background_that_is_vetoed_may_be_declared(ball):
    search = {"prompt": "not muon and r < 5 m", "vetoes": [NEAR]}
    with pytest.raises(InputError, match="vetoed background") as refusal:
        ball.rates(**search)
    (rate,) = ball.rates(**search, efficiency=efficiency_in(refusal.value))["rate"].to_pylist()
    assert rate == pytest.approx(300, rel=0.02)


@pytest.fixture(scope="module")
def pulsed(cluster):
    """A pulser at 1 Hz, accidentals of kinds 0 and 1, and captures of kinds 2 and 3 with a mean of 0.3 s."""
    rng, size = np.random.default_rng(2), 20_000
    time = rng.integers(0, 1000 * SECOND, (3, size))
    later = time[2] + rng.exponential(0.3 * SECOND, size).astype(int)
    time = np.r_[time.ravel(), later, np.arange(1000) * SECOND]
    index = np.arange(len(time))
    return load(cluster.connect("pulsed-pairs"), time, kind=index // size, mother=index % size)


@pytest.mark.parametrize(
    ("search", "dt"),
    [
        ({"prompt": "kind == 0", "delayed": "kind == 1", "window": ["2 s", "4 s"]}, "3 s"),
        ({"prompt": "kind == 0", "delayed": "kind == 1", "window": ["2 s", "4 s"]}, None),
        ({"prompt": "kind == 2", "delayed": "kind == 3", "window": [0, "3 s"]}, "0.3 s"),
    ],
)
def test_live_time_is_the_mean_over_the_pairs_dt(pulsed, search, dt):
    search = search | (
        {"where": "prompt.mother == delayed.mother", "efficiency": ["mother"]} if dt == "0.3 s" else {}
    )
    veto = {"events": "kind == 4", "around": "either", "window": ["-200 ms", "0 s"]}
    truth, found = (pulsed.rates(**search, dt=dt, vetoes=each)["rate"][0].as_py() for each in ([], [veto]))
    assert found == pytest.approx(truth, rel=0.025)


@pytest.fixture(scope="module")
def bursts(cluster):
    """Each 10 s have 50 Hz, and 20 ms at 10 kHz. The burst is of kind 0 and lies in module 0."""
    rng, rows = np.random.default_rng(3), 200
    steady = rng.integers(0, rows * 10 * SECOND, 50 * 10 * rows)
    burst = (rng.integers(rows, size=200 * rows) * 10 + 5) * SECOND + rng.integers(0, 20 * MS, 200 * rows)
    kind, module = (np.r_[rng.integers(values, size=len(steady)), 0 * burst] for values in (2, 8))
    return load(cluster.connect("bursts-of-pairs"), np.r_[steady, burst], kind=kind, module=module)


@pytest.mark.parametrize(
    "search",
    [
        {},
        {"prompt": "kind == 0", "delayed": "kind == 1", "window": [0, "50 ms"]},
        {"prompt": "kind == 1", "delayed": "kind == 0", "window": [0, "50 ms"]},
        {"where": "prompt.module == delayed.module"},
        {"shifts": ["1 s", "2 s"], "window": [0, "10 ms"]},
        {"by": "module", "prompt": "module == 0"},
    ],
    ids=["all", "of prompts", "of delayed events", "in one module", "shifts", "by"],
)
def test_the_error_is_the_spread_beside_a_burst(bursts, search):
    per = [[EPOCH + start * SECOND, EPOCH + (start + 10) * SECOND] for start in range(10, 1990, 10)]
    rates = bursts.rates(**{"window": [0, "1 ms"]} | search, per=per).to_pandas()
    assert rates.rate.std() == pytest.approx((rates.error**2).mean() ** 0.5, rel=0.2)


def test_a_sweep_has_the_errors_of_its_searches(bursts):
    sweep = [{"prompt": f"module <= {most}"} for most in (0, 3, 7)]
    search = {"window": [0, "1 ms"], "quality": STEADY}
    swept = bursts.sweep(sweep, output="rates", **search)
    assert [each.to_pylist() for each in swept] == [
        bursts.rates(**search, **each).to_pylist() for each in sweep
    ]


def in_ball(rng, size, radius):
    way = rng.normal(size=(3, size))
    return way * radius * rng.random(size) ** (1 / 3) / np.linalg.norm(way, axis=0)


def load_kinds(db, seconds, run_of, *kinds):
    """Each kind is its times in seconds, and their places."""
    time = (np.concatenate([times for times, _ in kinds]) * SECOND).astype(np.int64)
    x, y, z = np.hstack([places for _, places in kinds])
    events = {"time": EPOCH + time, "run": run_of(time / SECOND), "event": np.arange(len(time))}
    events |= {"x": x, "y": y, "z": z, "kind": np.repeat(range(len(kinds)), [len(t) for t, _ in kinds])}
    return Declared(db.load(events, live=[[EPOCH, EPOCH + seconds * SECOND]]))


def one_run(seconds):
    return np.ones(len(seconds), int)


def after(seconds, metres, events="kind == 1"):
    window = [f"prompt - {seconds} s", "prompt"]
    return {"events": events, "window": window, "where": f"distance(prompt) < {metres} m"}


@pytest.mark.parametrize(
    "vetoes", [[after(1, 7), after(90, 0.1)], [after(20, 2.5)]], ids=["a second that costs nothing", "one"]
)
def test_a_long_veto_does_not_blind_the_check(db, vetoes):
    rng = np.random.default_rng(4)
    pairs, muons = ((rng.uniform(0, 100, n), in_ball(rng, n, r)) for n, r in [(10_000, 4000), (300, 10_000)])
    snapshot, search = load_kinds(db, 100, one_run, pairs, muons), {"prompt": "kind == 0 and r < 10 m"}
    with pytest.raises(InputError, match="don't fill"):
        snapshot.rates(**search, vetoes=vetoes)
    assert snapshot.rates(**search, vetoes=vetoes, volume="r < 4 m")["rate"][0].as_py() == pytest.approx(
        100, 0.05
    )


def test_products_that_lie_in_their_muons_long_veto_are_no_unevenness(db):
    rng = np.random.default_rng(5)
    muons = rng.uniform(0, 80, 300), in_ball(rng, 300, 5000)
    products = np.repeat(muons[0], 30) + rng.uniform(0, 20, 9000), np.repeat(muons[1], 30, axis=1)
    snapshot = load_kinds(
        db, 100, one_run, (rng.uniform(0, 100, 3000), in_ball(rng, 3000, 5000)), muons, products
    )
    rates = snapshot.rates(prompt="kind != 1 and r < 5 m", vetoes=[after(20, 0.5)])
    assert rates["rate"][0].as_py() == pytest.approx(30, rel=0.03)


@pytest.mark.parametrize("changed", ["pairs", "muons"])
def test_one_run_among_many_is_checked_by_itself(db, changed):
    """In run 30 the pairs crowd in the middle. Or they always do, and only that run has many muons."""
    rng = np.random.default_rng(6)
    time = rng.uniform(0, 1000, 16_000)
    radius = np.where((time // 20 == 30) | (changed == "muons"), 1000, 10_000)
    muons = rng.uniform(0, 1000, 3000) if changed == "pairs" else rng.uniform(600, 619, 120)
    kinds = (time, in_ball(rng, len(time), radius)), (muons, in_ball(rng, len(muons), 10_000))
    snapshot = load_kinds(db, 1000, lambda seconds: (seconds // 20).astype(int), *kinds)
    search = {"prompt": "kind == 0 and r < 10 m", "vetoes": [after(1, 7)]}
    with pytest.raises(InputError, match=r"don't fill .* from run \d+ to 3\d"):
        snapshot.rates(**search)
    if changed == "pairs":
        assert snapshot.rates(**search, runs=["0-29", "31-49"])["rate"].to_numpy().mean() == pytest.approx(
            16, 0.04
        )


@pytest.mark.parametrize(
    "tag",
    [
        {"classes": {"tagged": {"with": "kind == 2", "window": [0, "1 us"], "where": "distance < 1 m"}}},
        {"near": {"tag": after(1e-6, 1, "kind == 2")}},
    ],
    ids=["class", "near"],
)
def test_the_check_goes_by_the_pairs_that_a_tag_by_position_leaves(db, tag):
    rng = np.random.default_rng(7)
    time, place = rng.uniform(0, 100, 10_000), in_ball(rng, 10_000, 10_000)
    inner = np.linalg.norm(place, axis=0) < 5000
    tags = time[inner] + (5e-7 if "classes" in tag else -5e-7), place[:, inner]
    snapshot = load_kinds(
        db, 100, one_run, (time, place), (rng.uniform(0, 100, 300), in_ball(rng, 300, 10_000)), tags
    )
    search = tag | {"prompt": "kind == 0 and r < 10 m", "vetoes": [after(1, 7)]}
    search["where"] = "prompt.tagged" if "classes" in tag else "tag_count > 0"
    with pytest.warns(UserWarning, match="needs another event"):
        (rate,) = snapshot.rates(**search, volume="r < 5 m")["rate"].to_pylist()
    assert rate == pytest.approx(inner.sum() / 100, rel=0.12)
    with pytest.raises(InputError, match="don't fill"):
        snapshot.rates(**search)


def test_a_short_runs_live_time_is_its_mean_over_dt_beside_a_long_run(db):
    pulses = np.r_[np.arange(10_000), 10_000 + np.arange(0, 40, 0.005)]
    prompts = np.arange(10_040) + 1 / 3
    kinds = [(times, np.zeros((3, len(times)))) for times in (prompts, pulses)]
    snapshot = load_kinds(db, 10_040, lambda seconds: 1 + (seconds >= 10_000), *kinds)
    veto = {"events": "kind == 1", "window": ["prompt - 1 ms", "delayed"]}
    live = snapshot.live_time(prompt="kind == 0", delayed="kind == 0", window=[0, "1 ms"], vetoes=[veto])[
        "live"
    ]
    assert live[1].as_py() == pytest.approx(28 * SECOND, rel=0.002)


@pytest.mark.filterwarnings("ignore:A pair needs another event")
@pytest.mark.parametrize(
    "search",
    [
        {"prompt": "kind == 0"},
        {"prompt": "kind == 0", "delayed": "kind == 2", "window": [0, "20 ms"]},
        {"prompt": "kind == 1", "delayed": "kind == 0", "window": [0, "1 s"]},
    ],
    ids=["singles", "pairs", "many pairs"],
)
def test_the_error_is_the_spread_of_rows_that_share_a_third_event(db, search):
    rng = np.random.default_rng(8)
    kinds = [(rng.uniform(0, 4000, size), np.zeros((3, size))) for size in (80_000, 4000, 80_000)]
    snapshot = load_kinds(db, 4000, lambda seconds: (seconds // 20).astype(int), *kinds)
    near = {"mu": {"events": "kind == 1", "window": ["prompt - 1 s", "prompt - 1 ns"], "pick": "all"}}
    if search["prompt"] == "kind == 1":
        near["mu"]["events"] = "kind == 2"
    rates = snapshot.rates(**search, near=near).to_pandas()
    for swept in snapshot.sweep(
        [{}, {"where": "mu_count > 0"}], output="rates", near=near, quality=STEADY, **search
    ):
        assert swept["error"].to_pylist() == rates.error.tolist()
    assert rates.rate.std() == pytest.approx((rates.error**2).mean() ** 0.5, rel=0.2)


@pytest.fixture(scope="module")
def swamped(cluster):
    """Each of 50 runs has 100 lone pairs, and one prompt with 50. The last run has 9 million pairs."""
    lone, burst = np.arange(5000) / 10, np.arange(50) * 10 + 0.055
    prompts = np.r_[lone, burst, np.full(3000, 505)]
    delayed = np.r_[lone, np.repeat(burst, 50), np.full(3000, 505)] + 1e-6
    noise = np.random.default_rng(9).uniform(500, 510, 1_000_000)
    kinds = [(times, np.zeros((3, len(times)))) for times in (prompts, delayed, noise)]
    snapshot = load_kinds(
        cluster.connect("swamped"), 510, lambda seconds: (seconds // 10).astype(int), *kinds
    )
    return partial(snapshot.rates, prompt="kind == 0", delayed="kind == 1", window=[0, "1 ms"])


def test_the_error_sees_a_small_burst_beside_millions_of_pairs(swamped):
    assert swamped()["error"].to_pylist()[:50] == pytest.approx([(100 + 50**2) ** 0.5 / 10] * 50, rel=0.15)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each of so many rows has a coarse sketch")
def test_the_error_is_a_bursts_in_thousands_of_rows_too(swamped):
    rates = swamped(per="50 ms").to_pandas().query("count == 50")
    assert rates.error.median() == pytest.approx(50 / 0.05, rel=0.1)


def assert_true_or_refused(snapshot, truth, vetoes, **scope):
    try:
        rates = snapshot.rates(prompt="kind == 0 and r < 10 m", vetoes=vetoes, **scope)
    except InputError as error:
        assert "don't fill" in str(error)
    else:
        assert rates["rate"][0].as_py() == truth


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the check has too few places and probes")
def test_pairs_that_are_uneven_by_two_percent_are_noticed(db):
    """The inner half of the volume is always vetoed, and has 49% of the pairs."""
    rng = np.random.default_rng(10)
    place = in_ball(rng, 300_000, 10_000)
    place = place[:, (np.linalg.norm(place, axis=0) > 7937) | (rng.random(300_000) > 0.04)]
    kinds = (rng.uniform(0, 100, place.shape[1]), place), (np.arange(0, 100, 0.5), np.zeros((3, 200)))
    truth = pytest.approx(place.shape[1] / 100, rel=0.01)
    assert_true_or_refused(load_kinds(db, 100, one_run, *kinds), truth, [after(1, 7.937)])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any pair may be the product of any muon")
def test_pairs_that_crowd_are_noticed_in_a_scope_far_shorter_than_the_veto(db):
    rng = np.random.default_rng(11)
    pairs, muons = ((rng.uniform(0, 1000, n), in_ball(rng, n, r)) for n, r in [(200_000, 4000), (6, 10_000)])
    muons = np.r_[muons[0], 600], np.c_[muons[1], [0, 0, 0]]
    times = [[EPOCH + 990 * SECOND, EPOCH + 1000 * SECOND]]
    snapshot = load_kinds(db, 1000, one_run, pairs, muons)
    assert_true_or_refused(snapshot, pytest.approx(200, rel=0.1), [after(900, 3)], times=times)
