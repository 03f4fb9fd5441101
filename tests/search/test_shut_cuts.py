"""Live time is refused if a cut of any form may shut out a time or place, and given if it changes little."""

import numpy as np
import pytest
from corrow import InputError

from .random_events import EPOCH, SECOND, US

PAIRS, SECONDS = 20_000, 400
SEARCH = {"prompt": "kind == 0", "delayed": "kind == 1", "window": [0, 2 * US]}
NEAR = {"events": "kind == 2", "window": ["prompt - 1 s", "prompt"], "where": "distance(prompt) < 3 m"}
CHANGES = "changes with the run"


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
    with pytest.raises(InputError, match=CHANGES) as plain:
        snapshot.rates(**search)
    with pytest.raises(InputError) as without_skims:
        snapshot.rates(**search, skims=False)
    assert str(without_skims.value) == str(plain.value)
    assert live_seconds(snapshot, **search, runs=[1], scope_of="prompt") == pytest.approx(200, abs=0.1)


def test_the_verdict_is_the_same_in_small_segments(snapshot, make_cluster):
    small = load(make_cluster(segment_rows=500).connect("shut-cuts"), drawn())
    by_module = SUM | {"tables": {"k": by_run_and("module", 1, 20)}}
    by_part = [
        cuts | {"tables": {"k": table(20)}}
        for cuts, table in (SHUT_PARTS["an octant"], SHUT_PARTS["a place of the tagging event"])
    ]
    for cuts in [
        CHANGING["on both members"],
        CHANGING["under shifts"],
        CHANGING["within a tag"],
        by_module,
        *by_part,
    ]:
        verdicts = set()
        for each in (snapshot, small):
            with pytest.raises(InputError, match=CHANGES) as refused:
                each.live_time(**SEARCH | cuts)
            verdicts.add(str(refused.value))
        assert len(verdicts) == 1


def test_a_cut_that_shuts_for_a_while_is_noticed_however_few_its_pairs(snapshot):
    with pytest.raises(InputError, match=CHANGES):
        snapshot.live_time(
            **SEARCH | CHANGING["on both members"] | {"prompt": "kind == 0 and energy > 7.997"}
        )


def test_a_long_scope_is_judged_as_a_short_one_is(snapshot):
    times = [[EPOCH + k * 4 * SECOND, EPOCH + (k * 4 + 3) * SECOND] for k in range(100)]
    with pytest.raises(InputError, match=CHANGES):
        snapshot.live_time(**SEARCH | CHANGING["on both members"], times=times)
    assert live_seconds(snapshot, **SEARCH | SUM, tables={"k": by_run(1, 2)}, times=times) == pytest.approx(
        300
    )


def test_each_search_of_a_sweep_is_judged_with_its_own_limits(snapshot):
    limits = [{"prompt": f"kind == 0 and energy > k and energy < {most}"} for most in (9, 7, 5)]
    options = {"output": "live_time", "tables": {"k": by_run(3, 5)}}
    assert len(snapshot.sweep(limits[:2], **options)) == 2
    with pytest.raises(InputError, match=r"sweep\[2\].*" + CHANGES):
        snapshot.sweep(limits, **options)


def test_a_cut_that_changes_much_is_an_efficiency_once_it_is_named(db):
    """The gain drifts far, and the pairs of kind 0 truly stop before the end."""
    events = drawn()
    events["energy"] /= np.where(events["run"] == 2, 1.5, 1)
    events["kind"][(events["kind"] == 0) & (events["time"] > EPOCH + 300 * SECOND)] = 4
    snapshot = load(db, events)
    for cuts in [
        {"delayed": "kind == 1 and 2.1 < energy * k < 2.3", "tables": {"k": by_time(1, 1.5, 200, 400)}},
        SUM | {"tables": {"k": by_run(1, 9)}},
        {"prompt": "kind == 0 and abs(time - spill) < 1 us"},
        {"prompt": "kind == 0 and time - spill < 1 us"},
    ]:
        name = "k" if "tables" in cuts else "time"
        with pytest.raises(InputError, match=rf'efficiency=\[.*"{name}"'):
            snapshot.live_time(**SEARCH | cuts, efficiency="kind")
        assert live_seconds(snapshot, **SEARCH | cuts, efficiency=["kind", name]) == pytest.approx(SECONDS)


def by_run_and(column, usual, in_one):
    values = {(run, part): in_one if (run, part) == (2, 7) else usual for run in (1, 2) for part in range(10)}
    return {"by": ["run", column], "values": values}


def by_run_and_z(usual, in_one):
    return by_z(0, 0) | {"by": ["run", "z"], "values": {1: [usual, usual], 2: [usual, in_one]}}


@pytest.mark.parametrize(
    ("cut", "table", "mild", "shut"),
    [
        ("prompt.energy < prompt.k", lambda k: by_run_and("module", 9, k), 6, 1),
        ("delayed.energy * delayed.k > 1", lambda k: by_run_and("tank", 1, k), 1.1, 0.1),
        (SUM["where"], lambda k: by_run_and("module", 1, k), 7, 20),
        ("prompt.module < prompt.k", lambda k: by_run(10, k), 10, 9),
        ("prompt.k < 2", lambda k: by_run_and_z(1, k), 1.5, 2),
        ("prompt.r < prompt.k * 1 m", lambda k: by_run(5, k), 4.95, 3),
    ],
)
def test_a_cut_that_shuts_a_part_out_of_one_run_is_noticed(snapshot, cut, table, mild, shut):
    search = SEARCH | {"where": cut}
    with pytest.raises(InputError, match=CHANGES):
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
    with pytest.raises(InputError, match=CHANGES):
        snapshot.rates(**search)
    rates = snapshot.rates(**search | {"prompt": "kind == 0 and r < 4.9 m and z < 1.9 m"})
    assert len(rates) == 2


def test_a_mild_map_on_both_members_is_an_efficiency(snapshot):
    mapped = snapshot.live_time(**SEARCH | INSIDE | SUM, tables={"k": by_z(1, 7)})
    assert mapped == snapshot.live_time(**SEARCH | INSIDE)


LATE = {"times": [[EPOCH + 190 * SECOND, EPOCH + SECONDS * SECOND]]}  # Little of run 1 is left.
ABOVE = {"prompt": "kind == 0 and energy > k"}
TAGGED = {"prompt": "kind == 0 and tagged"}
INNER = {"with": "kind == 1", "window": [0, "3 us"], "where": "other.energy * 2 > k"}
BEFORE = {"events": "kind == 3", "window": ["prompt - 2 us", "prompt"]}


def in_second_run(by, *edges, where):
    """Gives a table that is 0.5 in run 1, and in run 2 has another value in some cells."""

    def table(value):
        usual = np.full([len(each) - 1 for each in edges], 0.5)
        other = usual.copy()
        other[where] = value
        return {"by": ["run", *by], "edges": list(edges), "values": {1: usual.tolist(), 2: other.tolist()}}

    return table


def metres(*edges):
    return [f"{edge} m" for edge in edges]


HALVES = metres(-9, 0, 9)
SHUT_PARTS = {
    "half the volume, mostly": (ABOVE | LATE, in_second_run("z", HALVES, where=1)),
    "a slab across two eighths": (ABOVE, in_second_run("z", metres(-9, -0.65, 0.65, 9), where=1)),
    "an octant": (ABOVE, in_second_run("xyz", HALVES, HALVES, HALVES, where=(1, 0, 1))),
    "every other thin layer": (
        SUM,
        in_second_run("z", metres(*np.arange(-600, 601) / 100), where=np.s_[::2]),
    ),
    "a formula": (
        {"where": "prompt.energy > prompt.k * (delayed.x * delayed.y > 0)"},
        lambda k: by_run(1, k),
    ),
    "a bin of tanks": (ABOVE, in_second_run(["tank"], [0, 5, 10], where=1)),
    "one tank of ten, as a bin": (ABOVE, in_second_run(["tank"], [0, 9, 10], where=1)),
    "a module within a tag": (
        TAGGED | {"classes": {"tagged": TAG | {"where": "other.energy * 4 > k"}}},
        lambda k: by_run_and("module", 0, k),
    ),
    "a place of the tagging event": (
        TAGGED | {"classes": {"tagged": TAG | {"with": "kind == 3 and energy * 4 > k"}}},
        in_second_run("z", HALVES, where=1),
    ),
    "a module within a tag of a tag": (
        TAGGED | {"classes": {"inner": INNER, "tagged": TAG | {"with": "kind == 3 and inner"}}},
        lambda k: by_run_and("module", 0, k),
    ),
    "a tank within a near": (
        {"near": {"mu": BEFORE | {"where": "energy * 4 > delayed.k"}}, "where": "mu_count > 0"},
        lambda k: by_run_and("tank", 0, k),
    ),
}


@pytest.mark.filterwarnings("ignore:A pair needs another event")
@pytest.mark.parametrize(("cuts", "table"), SHUT_PARTS.values(), ids=SHUT_PARTS)
def test_a_part_that_is_shut_in_these_ways_is_noticed(snapshot, cuts, table):
    with pytest.raises(InputError, match=CHANGES):
        snapshot.live_time(**SEARCH | cuts, tables={"k": table(20)})
    assert live_seconds(snapshot, **SEARCH | cuts, tables={"k": table(3.9)}) > 200


def test_a_threshold_on_a_column_by_which_a_gain_goes_is_refused_if_it_shuts_a_part(snapshot):
    gain = in_second_run(["tank"], [0, 5, 10], where=np.s_[:])(0.4)
    assert live_seconds(snapshot, prompt="tank * k > 0.3", tables={"k": gain}) == SECONDS
    with pytest.raises(InputError, match="no event of run 2 in module"):
        live_seconds(snapshot, prompt="tank * k > 1.9", tables={"k": gain})


def test_a_threshold_by_bins_of_hits_is_an_efficiency(db):
    events = drawn()
    snapshot = load(db, events | {"hits": (events["energy"] * 10).astype(int)})
    least = in_second_run(["hits"], [0, 40, 9999], where=np.s_[:])(5)
    assert live_seconds(snapshot, **ABOVE, tables={"k": least}) == SECONDS


@pytest.fixture(scope="module")
def dense(cluster):
    """About 80 of its events lie in each `STEP`."""
    rng = np.random.default_rng(4)
    events = {
        "time": EPOCH + rng.integers(1024 * SECOND // 10, size=400_000),
        "energy": rng.uniform(3, 8, 400_000),
    }
    events |= {"run": np.ones(400_000, int), "event": np.arange(400_000)}
    return cluster.connect("shut-briefly").load(events, live=[[EPOCH, EPOCH + 1024 * SECOND // 10]])


BRIEFLY = 50_020_000_000
STEP = 20_000_000
STEPS = np.arange(5121) * STEP


def brief_cuts(k):
    values = np.where(STEPS[:-1] == BRIEFLY, k, 1 + np.arange(5120) % 7 / 7).tolist()
    tables = [
        {
            "by": "time",
            "edges": [EPOCH + at for at in (0, BRIEFLY, BRIEFLY + STEP, 10**12)],
            "values": [1, k, 1],
        },
        {"by": "time", "edges": (EPOCH + STEPS).tolist(), "values": values},
        {"by": f"time - {EPOCH} ns", "edges": [f"{at} ns" for at in STEPS], "values": values},
    ]
    formula = f"energy > {k} or abs(time - {EPOCH + BRIEFLY + STEP} ns) > 20 ms"
    return [{"prompt": formula}] + [{"prompt": "energy > k", "tables": {"k": table}} for table in tables]


@pytest.mark.parametrize("form", range(4))
def test_a_stretch_that_is_shut_between_two_samples_is_noticed(dense, form):
    with pytest.raises(InputError, match=CHANGES):
        dense.live_time(**brief_cuts(9)[form])
    assert live_seconds(dense, **brief_cuts(4)[form], efficiency=None if form else "time") == pytest.approx(
        102.4
    )


def test_such_a_stretch_is_noticed_in_a_long_scope(dense):
    times = [[EPOCH + k * SECOND, EPOCH + k * SECOND + 900_000_000] for k in range(100)]
    with pytest.raises(InputError, match=CHANGES):
        dense.live_time(**brief_cuts(9)[2], times=times)


def test_a_formula_that_shuts_between_samples_is_noticed(dense):
    with pytest.raises(InputError, match=CHANGES):
        dense.live_time(prompt=f"energy > 9 * ((time - {EPOCH} ns) % 100 ms > 50 ms)")


@pytest.mark.filterwarnings("ignore:A pair needs another event")
@pytest.mark.parametrize("form", ["a thin slab", "three tags deep"])
def test_any_part_that_is_shut_is_noticed(snapshot, form):
    middle = {"with": "kind == 0 and inner", "window": [0, "2 us"]}
    cuts = {
        "a thin slab": ABOVE | {"tables": {"k": in_second_run("z", metres(-9, 4.5, 9), where=1)(20)}},
        "three tags deep": TAGGED
        | {
            "classes": {"inner": INNER, "middle": middle, "tagged": TAG | {"with": "kind == 3 and middle"}},
            "tables": {"k": by_run_and("module", 0, 20)},
        },
    }
    with pytest.raises(InputError, match=CHANGES):
        snapshot.live_time(**SEARCH | cuts[form])
