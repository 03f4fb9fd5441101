"""Live time is refused if a cut of any form shuts out a time or place, and given if it only changes."""

import numpy as np
import pytest
from corrow import InputError

from .random_events import EPOCH, SECOND, US

PAIRS, SECONDS = 20_000, 400
SEARCH = {"prompt": "kind == 0", "delayed": "kind == 1", "window": [0, 2 * US]}
NEAR = {"events": "kind == 2", "window": ["prompt - 1 s", "prompt"], "where": "distance(prompt) < 3 m"}
IN_TIME = r"seem to let no (event|pair) pass in run 2\."


def drawn():
    """Pairs fill two runs and a cube evenly. Each follows an event of kind 3. A few have a vast energy."""
    rng = np.random.default_rng(1)
    first = rng.integers(US, SECONDS * SECOND - 2 * US, PAIRS)
    time = np.r_[first, first + US, first - US, rng.integers(SECONDS * SECOND, size=100)]
    place = rng.uniform(-5000, 5000, (3, PAIRS))
    events = dict(zip("xyz", np.hstack([place, place + 50, place, place[:, :100]]), strict=True))
    events |= {"time": EPOCH + time, "run": 1 + time // (200 * SECOND), "event": np.arange(len(time))}
    events["kind"] = np.repeat([0, 1, 3, 2], [PAIRS, PAIRS, PAIRS, 100])
    events["energy"] = np.r_[rng.uniform(3, 8, PAIRS), rng.normal(2.2, 0.03, PAIRS), np.ones(PAIRS + 100)]
    events["energy"][:4] = 500
    part = events["event"] % PAIRS % 10
    return events | {"spill": EPOCH + time - 100, "module": part, "tank": part}


def load(db, events):
    return db.load(events, live=[[EPOCH, EPOCH + SECONDS * SECOND]])


@pytest.fixture(scope="module")
def snapshot(cluster):
    return load(cluster.connect("shut-cuts"), drawn())


def by_run(usual, in_second):
    return {"by": "run", "values": {1: usual, 2: in_second}}


def by_time(usual, for_a_while, start=250, end=350):
    edges = [EPOCH + seconds * SECOND for seconds in (0, start, end, 2 * SECONDS)]
    return {"by": "time", "edges": edges, "values": [usual, for_a_while, usual]}


def by_z(below, above):
    return {"by": "z", "edges": ["-9 m", "2 m", "9 m"], "values": [below, above]}


def live_seconds(snapshot, **search):
    return sum(snapshot.live_time(**search)["live"].to_pylist()) / SECOND


SUM = {"where": "prompt.energy + delayed.energy > prompt.k"}
TAG = {"with": "kind == 3", "window": ["-2 us", "0 us"]}
CHANGING = {
    "on both members": SUM | {"tables": {"k": by_run(1, 999)}},
    "but for a few strays": SUM | {"tables": {"k": by_run(1, 99)}},
    "for two seconds": SUM | {"tables": {"k": by_time(1, 99, 301, 303)}},
    "under shifts": SUM | {"tables": {"k": by_time(1, 99)}, "shifts": ["1 s"], "window": [0, "5 ms"]},
    "two tables": {
        "delayed": "kind == 1 and lo <= energy <= hi",
        "tables": {"lo": by_time(1.9, 9), "hi": by_time(2.5, 0)},
    },
    "a formula": {"delayed": f"kind == 1 and abs(energy - 2.2) < 0.3 - (time - {EPOCH} ns) // 300 s"},
    "on dt": {"where": "dt < prompt.k * 1 ns", "tables": {"k": by_time(2000, 10)}},
    "on distance": {"where": "distance < delayed.k * 1 mm", "tables": {"k": by_run(200, 10)}},
    "with a plain cut": {
        "prompt": "kind <= 1 and energy < k",
        "where": "prompt.energy > delayed.energy + 0.5",
        "tables": {"k": by_run(9, 2.5)},
    },
    "on a near": {
        "near": {
            "mu": {
                "events": "kind == 3",
                "window": ["prompt - 2 us", "prompt"],
                "columns": {"gap": "dt(prompt)"},
            }
        },
        "where": "mu_gap < 5 us and (mu_gap < 10 ns or prompt.energy > prompt.k)",
        "tables": {"k": by_run(1, 999)},
    },
    "within a tag": {
        "classes": {"tagged": TAG | {"where": "other.energy > k"}},
        "prompt": "kind == 0 and tagged",
        "tables": {"k": by_run(0.5, 9)},
    },
}


@pytest.mark.filterwarnings("ignore:A pair needs another event")
@pytest.mark.parametrize("cuts", CHANGING.values(), ids=CHANGING)
def test_any_cut_that_shuts_for_a_while_is_noticed(snapshot, cuts):
    search = SEARCH | cuts
    with pytest.raises(InputError, match=IN_TIME) as plain:
        snapshot.rates(**search)
    with pytest.raises(InputError) as without_skims:
        snapshot.rates(**search, skims=False)
    assert str(without_skims.value) == str(plain.value)
    assert live_seconds(snapshot, **search, runs=[1], scope_of="prompt") == pytest.approx(200, abs=0.1)


def test_the_verdict_is_the_same_in_small_segments(snapshot, make_cluster):
    small = load(make_cluster(segment_rows=500).connect("shut-cuts"), drawn())
    by_module = SUM | {"tables": {"k": by_run_and("module", 1, 20)}}
    for cuts in [CHANGING["on both members"], CHANGING["under shifts"], CHANGING["within a tag"], by_module]:
        verdicts = set()
        for each in (snapshot, small):
            with pytest.raises(InputError, match="seem to let no") as refused:
                each.live_time(**SEARCH | cuts)
            verdicts.add(str(refused.value))
        assert len(verdicts) == 1


@pytest.mark.xfail(strict=True, reason="so few pairs may all lie in one run by chance")
def test_a_cut_that_shuts_for_a_while_is_noticed_however_few_its_pairs(snapshot):
    with pytest.raises(InputError):
        snapshot.live_time(
            **SEARCH | CHANGING["on both members"] | {"prompt": "kind == 0 and energy > 7.997"}
        )


def test_a_long_scope_is_judged_as_a_short_one_is(snapshot):
    times = [[EPOCH + k * 4 * SECOND, EPOCH + (k * 4 + 3) * SECOND] for k in range(100)]
    with pytest.raises(InputError, match=IN_TIME):
        snapshot.live_time(**SEARCH | CHANGING["on both members"], times=times)
    assert live_seconds(snapshot, **SEARCH | SUM, tables={"k": by_run(1, 2)}, times=times) == pytest.approx(
        300
    )


def test_each_search_of_a_sweep_is_judged_with_its_own_limits(snapshot):
    limits = [{"prompt": f"kind == 0 and energy > k and energy < {most}"} for most in (9, 7, 5)]
    options = {"output": "live_time", "tables": {"k": by_run(3, 6)}}
    assert len(snapshot.sweep(limits[:2], **options)) == 2
    with pytest.raises(InputError, match=r"sweep\[2\].*" + IN_TIME):
        snapshot.sweep(limits, **options)


def test_a_cut_that_only_changes_is_an_efficiency(db):
    """The gain drifts far, and the pairs of kind 0 truly stop before the end."""
    events = drawn()
    events["energy"] /= np.where(events["run"] == 2, 1.5, 1)
    events["kind"][(events["kind"] == 0) & (events["time"] > EPOCH + 300 * SECOND)] = 4
    snapshot = load(db, events)
    for cuts in [
        {"delayed": "kind == 1 and 2.1 < energy * k < 2.3", "tables": {"k": by_run(1, 1.5)}},
        SUM | {"tables": {"k": by_run(1, 6.6)}},
        {"prompt": "kind == 0 and abs(time - spill) < 1 us"},
        {"prompt": "kind == 0 and time - spill < 1 us"},
    ]:
        assert live_seconds(snapshot, **SEARCH | cuts) == pytest.approx(SECONDS)


def by_run_and(column, usual, in_one):
    values = {(run, part): in_one if (run, part) == (2, 7) else usual for run in (1, 2) for part in range(10)}
    return {"by": ["run", column], "values": values}


def by_run_and_z(usual, in_one):
    return by_z(0, 0) | {"by": ["run", "z"], "values": {1: [usual, usual], 2: [usual, in_one]}}


@pytest.mark.parametrize(
    ("cut", "table", "mild", "shut", "part"),
    [
        ("prompt.energy < prompt.k", lambda k: by_run_and("module", 9, k), 5, 1, "module == 7"),
        ("delayed.energy * delayed.k > 1", lambda k: by_run_and("tank", 1, k), 1.1, 0.1, "tank == 7"),
        (SUM["where"], lambda k: by_run_and("module", 1, k), 8, 20, "module == 7"),
        ("prompt.module < prompt.k", lambda k: by_run(10, k), 11, 9, "module == 9"),
        ("prompt.k < 2", lambda k: by_run_and_z(1, k), 1.5, 2, "z from"),
        ("prompt.r < prompt.k * 1 m", lambda k: by_run(5, k), 4.95, 4, "r from"),
    ],
)
def test_a_cut_that_shuts_a_part_out_of_one_run_is_noticed(snapshot, cut, table, mild, shut, part):
    search = SEARCH | {"where": cut}
    with pytest.raises(InputError, match=f"nothing with {part}.* pass in run 2"):
        snapshot.rates(**search, tables={"k": table(shut)})
    assert live_seconds(snapshot, **search, tables={"k": table(mild)}) == pytest.approx(SECONDS)


INSIDE = {"prompt": "kind == 0 and r < 4.9 m", "vetoes": [NEAR]}


@pytest.mark.parametrize(
    "cuts",
    [
        SUM | {"tables": {"k": by_z(1, 999)}},
        {"where": "dt < delayed.k * 1 ns", "tables": {"k": by_z(2000, 10)}},
        {"where": "prompt.energy + delayed.energy > 99 * (prompt.z + delayed.z > 4 m)"},
        {"delayed": "kind == 1 and lo <= energy <= hi", "tables": {"lo": by_z(1.9, 9), "hi": by_z(2.5, 1)}},
    ],
    ids=["on both members", "on dt", "a formula", "two tables"],
)
def test_any_cut_that_shuts_a_place_is_noticed(snapshot, cuts):
    search = SEARCH | INSIDE | cuts
    with pytest.raises(InputError, match="stands for a place"):
        snapshot.rates(**search)
    rates = snapshot.rates(**search | {"prompt": "kind == 0 and r < 4.9 m and z < 1.9 m"})
    assert len(rates) == 2


def test_a_mild_map_on_both_members_is_an_efficiency(snapshot):
    mapped = snapshot.live_time(**SEARCH | INSIDE | SUM, tables={"k": by_z(1, 8)})
    assert mapped == snapshot.live_time(**SEARCH | INSIDE)


TAG = {"with": "kind == 3", "window": ["-2 us", "0 us"], "where": "other.energy > k"}
BY_MODULE = {(run, module): 99 if run == 2 and module >= 5 else 0 for run in (1, 2) for module in range(10)}
SHUT_PARTS = {
    "half the volume, for most of the time": {
        "prompt": "kind == 0 and energy > k",
        "tables": {"k": {"by": ["run", "z"], "edges": ["-9 m", 0, "9 m"], "values": {1: [1, 1], 2: [1, 99]}}},
        "times": [[EPOCH + 180 * SECOND, EPOCH + SECONDS * SECOND]],
    },
    "a bin of tanks": {
        "prompt": "kind == 0 and energy > k",
        "tables": {"k": {"by": ["run", "tank"], "edges": [0, 5, 10], "values": {1: [1, 1], 2: [1, 99]}}},
    },
    "modules within a tag": {
        "prompt": "kind == 0 and tagged",
        "classes": {"tagged": TAG},
        "tables": {"k": {"by": ["run", "module"], "values": BY_MODULE}},
    },
}


@pytest.mark.xfail(strict=False, reason="parts are made of the pairs that passed, keys, and the pair's cuts")
@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("form", SHUT_PARTS)
def test_a_part_that_is_shut_in_these_ways_is_noticed(snapshot, form):
    with pytest.raises(InputError, match="live time"):
        snapshot.live_time(**SEARCH | SHUT_PARTS[form])
