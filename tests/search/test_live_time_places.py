"""Under a veto by distance, a rate is the true one whatever form its cuts on place have, or it is refused."""

import numpy as np
import pytest
from corrow import InputError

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
    late = np.where(time > 300 * SECOND, events["z"] < 0, rng.random(len(time)) < 0.5)
    return events | {"half": (events["z"] > 0).astype(int), "late": 1.0 * late}


@pytest.fixture(scope="module")
def snapshot(cluster):
    return cluster.connect("live-time-places").load(drawn(), live=[[EPOCH, EPOCH + SECONDS * SECOND]])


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
    with pytest.raises(InputError, match="not one that probes can follow"):
        snapshot.rates(**search, vetoes=[NEAR])
    assert_true_rate(snapshot, search, volume="r < 3.55 m")


@pytest.mark.parametrize("upper", [0, float("nan"), 1.01])
@pytest.mark.parametrize("cut", ["energy * gain > 0.5", "(energy * gain)**1.02 > 1 MeV**1.02"])
def test_a_table_that_shuts_a_place_narrows_the_volume(snapshot, upper, cut):
    assert_true_rate(snapshot, {"prompt": f"{SINGLES} and {cut}", "tables": gain(upper)})


def test_a_correction_of_the_energy_is_an_efficiency_unless_the_events_say_otherwise(snapshot):
    assert_true_rate(snapshot, {"prompt": f"{SINGLES} and energy * (1 + r / 500 m) > 2"})
    with pytest.raises(InputError, match="calibration"):
        snapshot.live_time(prompt=f"{SINGLES} and energy * gain > 1", tables=gain(0.01), vetoes=[NEAR])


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
def test_a_limit_or_offset_by_place_that_shuts_a_place_is_noticed(snapshot, cut, values):
    table = {"by": "r", "edges": ["0 m", "3.5 m", "6 m"], "values": values}
    search = {"prompt": f"{SINGLES} and {cut}", "tables": {"k": table}}
    with pytest.raises(InputError, match="calibration"):
        snapshot.rates(**search, vetoes=[NEAR])
    if "k" in cut:
        inner = search | {"prompt": f"r < 3.5 m and {search['prompt']}"}
        assert_true_rate(snapshot, inner)


@pytest.mark.parametrize("cut", ["energy > k", "energy - k > 2", "4 < energy * k < 7"])
def test_a_mild_limit_or_offset_by_place_is_an_efficiency(snapshot, cut):
    table = {"by": "r", "edges": ["0 m", "2 m", "3.5 m", "6 m"], "values": [0.9, 1, 1.1]}
    assert len(snapshot.live_time(prompt=f"{SINGLES} and {cut}", tables={"k": table}, vetoes=[NEAR])) == 6


def test_a_calibrated_energy_may_keep_to_the_walls_as_a_plain_one_may(db):
    events = drawn()
    events["energy"] += 10 * (np.hypot(events["x"], events["y"]) > 4000)
    snapshot, plain = db.load(events), {"prompt": f"{SINGLES} and energy > 10", "vetoes": [NEAR]}
    calibrated = plain | {"prompt": f"{SINGLES} and energy * gain > 10", "tables": gain(1.01)}
    for volume in (None, "r < 3 m"):
        assert snapshot.live_time(**calibrated, volume=volume) == snapshot.live_time(**plain, volume=volume)


def test_members_far_apart_have_no_probe(snapshot):
    either = NEAR | {"around": "either", "window": ["-1 s", "0 s"], "where": "distance(member) < 3 m"}
    with pytest.raises(InputError, match="keeps the members apart"):
        snapshot.live_time(**PAIRED, where="distance > 3 m", vetoes=[either])
    assert len(snapshot.live_time(**PAIRED, where="distance > 3 m", vetoes=[NEAR])) == 6


def test_a_volume_must_hold_the_events_that_pass(snapshot):
    with pytest.raises(InputError, match=r"(?s)for half == 1.*outside the option `volume`"):
        snapshot.rates(prompt=SINGLES, vetoes=[NEAR], by="half", volume="z < 0 m")
    assert_true_rate(snapshot, {"prompt": f"{SINGLES} and half == 0"}, volume="z < 0 m")


@pytest.mark.parametrize("runs", [None, [*range(1, 7)] * 20], ids=["whole", "narrowed"])
def test_a_cut_that_comes_to_stand_for_a_place_is_noticed(snapshot, runs):
    times = runs and [[EPOCH + k * 5 * SECOND, EPOCH + (k + 1) * 5 * SECOND - 1] for k in range(len(runs))]
    with pytest.raises(InputError, match="stands for a place"):
        snapshot.live_time(prompt=f"{SINGLES} and late > 0", vetoes=[NEAR], times=times)
    assert len(snapshot.live_time(prompt=f"{SINGLES} and late > 0", vetoes=[NEAR], runs=[1, 2, 3])) == 3


@pytest.mark.parametrize("run", [2, 9])
def test_a_cut_that_stands_for_a_place_in_one_run_of_many_is_noticed(db, run):
    rng, index = np.random.default_rng(run), np.arange(16 * 135_000)
    events = dict(zip("xyz", rng.uniform(-5000, 5000, (3, len(index))).astype(np.float32), strict=True))
    events |= {
        "time": EPOCH + index * MS,
        "run": index // 135_000,
        "event": index,
        "kind": 2 * (index % 500 == 0),
    }
    events["side"] = np.where(events["run"] == run, events["z"], rng.normal(size=len(index)))
    with pytest.raises(InputError, match="stands for a place"):
        db.load(events).live_time(prompt="r < 5 m and side > 0", vetoes=[NEAR])


@pytest.fixture(scope="module")
def thinned(cluster):
    events = drawn()
    events |= {"depth": abs(events["z"] - 1250), "kept": (events["z"] < 0) | (events["event"] % 10 == 0)}
    events["hole"] = np.linalg.norm([events["x"], events["y"], events["z"] - 1250], axis=0) < 1500
    events["late"] = 1.0 * (events["kept"] | (events["run"] < 5))
    events["slope"] = np.random.default_rng(0).uniform(-6000, 6000, len(events["z"])) + events["z"]
    return cluster.connect("thinned-places").load(events)


@pytest.mark.parametrize("cut", ["depth > 1 m", "kept", "late > 0", "slope > 0"])
@pytest.mark.parametrize("search", [{}, PAIRED | {"where": "distance < 1 mm"}])
def test_a_cut_that_thins_out_one_place_gives_the_true_rate(thinned, cut, search):
    search = search | {"prompt": f"{SINGLES} and {cut}"}
    rates, truth = thinned.rates(**search, vetoes=[NEAR]), thinned.rates(**search)["rate"].to_numpy()
    assert rates["rate"].to_numpy() == pytest.approx(truth, rel=0.06)
    assert np.mean(rates["rate"]) == pytest.approx(truth.mean(), rel=0.03)
    assert thinned.live_time(**search, vetoes=[NEAR])["live"] == rates["live"]


@pytest.mark.xfail(reason="see journal/bug-thinned-place.md", strict=True, raises=AssertionError)
def test_a_small_hole_where_next_to_no_pair_is_live_biases_no_rate(thinned):
    search = {"prompt": f"{SINGLES} and not hole"}
    rates = thinned.rates(**search, vetoes=[NEAR])
    assert np.mean(rates["rate"]) == pytest.approx(thinned.count(**search) / SECONDS, rel=0.015)


def test_a_sweep_and_intervals_follow_a_thinned_place(thinned):
    search = {"prompt": f"{SINGLES} and kept"}
    searches = [search | {"vetoes": [NEAR | {"where": f"distance(prompt) < {far} m"}]} for far in (2, 3)]
    for own, rows in zip(searches, thinned.sweep(searches, output="rates", per="2 min"), strict=True):
        assert rows["rate"].to_numpy() == pytest.approx(thinned.count(**search) / SECONDS, rel=0.06)
        assert rows == thinned.rates(**own, per="2 min")


def test_a_cut_that_leaves_the_pairs_as_even_as_they_were_costs_no_time(db):
    events = drawn()
    extra = (events["kind"] == 1) & (events["z"] > 0)
    events |= {"wall": 1.0 * extra, "psd": np.random.default_rng(0).random(len(extra))}
    events["energy"] = np.where((events["kind"] == 0) | extra, 4.0, 9.0)
    snapshot = db.load(events)
    plain, *others = (
        snapshot.live_time(prompt=f"r < 5 m and energy < 5 and {cut}", vetoes=[NEAR])["live"]
        for cut in ("true", "wall < 0.5", "psd < 0.5")
    )
    assert others == [plain, plain]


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
    assert_true_rate(snapshot, PAIRED | calibrated | {"where": cut})


def test_a_calibration_source_or_a_stray_value_refuses_nothing(db):
    events = drawn()
    events["module"] = np.where(events["event"] < 3, -1, events["event"] % 2)
    events["energy"][:3] = 0
    hot = np.arange(300_000)
    source = {name: np.zeros(len(hot), column.dtype) for name, column in events.items()}
    source |= {"time": EPOCH + 350 * SECOND + hot * 10 * US, "run": hot * 0 + 4, "event": 10**6 + hot}
    snapshot = db.load({name: np.r_[events[name], source[name]] for name in events})
    with pytest.warns(UserWarning, match="no live time, for module == -1"):
        rates = snapshot.rates(prompt="kind == 0 and r < 4.5 m and energy > 0.5", vetoes=[NEAR], by="module")
    assert [(row["module"], row["live"] > 0) for row in rates.to_pylist()] == [
        (-1, False),
        (0, True),
        (1, True),
    ] * 6
