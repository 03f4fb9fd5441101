"""Pairs may be uneven in place, in `dt` and in time. A rate and its error are right, or can be cured."""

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
