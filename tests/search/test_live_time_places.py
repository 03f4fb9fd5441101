"""Under a veto by distance, a rate is the true one whatever form its cuts on place have, or it is refused."""

import numpy as np
import pytest
from corrow import InputError

from tests.declarations import Declared

from .random_events import EPOCH, MS, SECOND, US

SECONDS, PAIRS, MUONS = 600, 200_000, 3000
NEAR = {"events": "kind == 2", "window": ["prompt - 1 s", "prompt"], "where": "distance(prompt) < 3 m"}
SINGLES = "kind == 0 and r < 5 m"
PAIRED = {"prompt": SINGLES, "delayed": "kind == 1", "window": [0, 100 * US]}
MIDPOINT = " + ".join(f"(prompt.{axis} + delayed.{axis})**2" for axis in "xyz")


def drawn():
    """Pairs fill a sphere evenly. The muons keep to its top, so every part of it has another live time."""
    rng = np.random.default_rng(2)
    way = rng.normal(size=(3, PAIRS))
    place = way * 5000 * rng.random(PAIRS) ** (1 / 3) / np.linalg.norm(way, axis=0)
    muons = rng.uniform([[-1000], [-1000], [500]], [[1000], [1000], [2500]], (3, MUONS))
    first = rng.integers(SECONDS * SECOND - MS, size=PAIRS)
    time = np.r_[first, first + rng.integers(US, 100 * US, PAIRS), rng.integers(SECONDS * SECOND, size=MUONS)]
    events = dict(zip("xyz", np.hstack([place, place, muons]), strict=True))
    events |= {"time": EPOCH + time, "run": 1 + time // (100 * SECOND), "event": np.arange(len(time))}
    events |= {"kind": np.repeat([0, 1, 2], [PAIRS, PAIRS, MUONS]), "energy": rng.uniform(1, 8, len(time))}
    return events | {"hole": np.linalg.norm([events["x"], events["y"], events["z"] - 1250], axis=0) < 1500}


@pytest.fixture(scope="module")
def snapshot(cluster):
    return Declared(
        cluster.connect("live-time-places").load(drawn(), live=[[EPOCH, EPOCH + SECONDS * SECOND]])
    )


def assert_true_rate(snapshot, search, **options):
    rates = snapshot.rates(**search, vetoes=[NEAR], **options).to_pydict()
    truth = snapshot.count(**search) / SECONDS
    assert sum(rates["count"]) / sum(rates["live"]) * SECOND == pytest.approx(truth, rel=0.04)


def gain(upper):
    return {"gain": {"by": "z", "edges": ["-5 m", "0 m", "5 m"], "values": [1, upper]}}


@pytest.mark.parametrize(
    "cut",
    [
        "max(prompt.r, delayed.r) < 3.5 m",
        f"sqrt({MIDPOINT}) / 2 < 3.5 m",
        "prompt.z + delayed.z < 0 m or prompt.r < 1 m",
        "distance < 1 m and abs(prompt.z - delayed.z) < 1 m",
        "distance + dt * (1 m / 600 us) < 0.8 m",
    ],
)
def test_a_cut_on_both_members_places_the_probes(snapshot, cut):
    assert_true_rate(snapshot, PAIRED | {"where": f"distance < 1 mm and ({cut})"})


@pytest.mark.parametrize("cut", ["r < 3.5 m + 1 cm * energy / 1 MeV", "r < 3.5 m or energy > 7.99"])
def test_a_place_that_depends_on_more_needs_a_volume(snapshot, cut):
    search = {"prompt": f"{SINGLES} and ({cut})"}
    with pytest.raises(InputError, match="`volume`"):
        snapshot.rates(**search, vetoes=[NEAR])
    assert_true_rate(snapshot, search, volume="r < 3.55 m")


@pytest.mark.parametrize("upper", [0, float("nan"), 1.01])
@pytest.mark.parametrize("cut", ["energy * gain > 0.5", "(energy * gain)**1.02 > 1 MeV**1.02"])
def test_a_table_that_shuts_a_place_gives_the_true_rate_in_the_volume_that_is_left(snapshot, upper, cut):
    search = {"prompt": f"{SINGLES} and {cut}", "tables": gain(upper)}
    assert_true_rate(snapshot, search, volume="z < 0 m" if not upper > 0 else "r < 5 m")


@pytest.mark.parametrize(
    ("cut", "values"),
    [
        ("energy > k", [0, 9999]),
        ("energy > k", [1, 9]),
        ("energy > k", [-9999, 9999]),
        ("energy > k", [1, 7.9]),
        ("energy < k", [9999, 0]),
        ("energy - k > 2", [0, 7]),
        ("energy * k > 5", [1, 0.5]),
        ("energy > 1 + 8 * (r > 3.5 m)", [1, 1]),
        ("energy > (r / 2.2 m)**4", [1, 1]),
    ],
)
def test_a_limit_or_offset_by_place_needs_a_volume(snapshot, cut, values):
    table = {"by": "r", "edges": ["0 m", "3.5 m", "6 m"], "values": values}
    search = {"prompt": f"{SINGLES} and {cut}", "tables": {"k": table}}
    with pytest.raises(InputError, match="`volume`"):
        snapshot.rates(**search, vetoes=[NEAR])
    if "k" in cut:
        assert_true_rate(
            snapshot, search | {"prompt": f"r < 3.5 m and {search['prompt']}"}, volume="r < 3.5 m"
        )


def test_members_far_apart_have_no_probe(snapshot):
    either = NEAR | {"around": "either", "window": ["-1 s", "0 s"], "where": "distance(member) < 3 m"}
    with pytest.raises(InputError, match="keeps the members apart"):
        snapshot.live_time(**PAIRED, where="distance > 3 m", vetoes=[either])
    assert len(snapshot.live_time(**PAIRED, where="distance > 3 m", vetoes=[NEAR])) == 6


def test_a_volume_may_have_the_hole_that_a_cut_on_another_column_makes(snapshot):
    search, volume = {"prompt": f"{SINGLES} and not hole"}, "x**2 + y**2 + (z - 1.25 m)**2 >= (1.5 m)**2"
    rates = snapshot.rates(**search, vetoes=[NEAR], volume=volume)
    assert np.mean(rates["rate"]) == pytest.approx(snapshot.count(**search) / SECONDS, rel=0.015)


def test_many_intervals_add_up_to_the_whole(snapshot):
    everywhere = {"events": "kind == 2", "window": ["-50 ms", "0 s"]}
    search = {"prompt": SINGLES, "vetoes": [everywhere, NEAR]}
    whole = snapshot.live_time(**search)["live"].to_numpy().sum()
    rates = snapshot.rates(**search, per="200 ms", probes=3000).to_pydict()
    assert sum(rates["live"]) == pytest.approx(whole, rel=0.015)
    assert np.mean((np.array(rates["count"]) > 0) & (np.array(rates["live"]) == 0)) < 0.01


@pytest.mark.parametrize(
    "cut", ["delayed.z <= prompt.z", "delayed.z < prompt.z or dt > 0 ns", "abs(prompt.zc - delayed.zc) < 1 m"]
)
def test_where_one_member_lies_from_the_other_is_an_efficiency(snapshot, cut):
    calibrated = {"define": {"zc": "z * scale"}, "tables": {"scale": {"by": "run", "values": {"1-6": 1.01}}}}
    assert_true_rate(snapshot, PAIRED | calibrated | {"where": cut}, volume="r < 5 m", efficiency="scale")
