"""Live time is refused if a cut of any form may shut out a time or place, until it is declared not to."""

import numpy as np
import pytest
from corrow import InputError

from tests.declarations import Declared, settled

from .random_events import EPOCH, SECOND, US

PAIRS, SECONDS = 20_000, 400
SEARCH = {"prompt": "kind == 0", "delayed": "kind == 1", "window": [0, 2 * US]}
NEAR = {"events": "kind == 2", "window": ["prompt - 1 s", "prompt"], "where": "distance(prompt) < 3 m"}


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
    return Declared(db.load(events, live=[[EPOCH, EPOCH + SECONDS * SECOND]]))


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


def assert_needs_efficiency(snapshot, search):
    with pytest.raises(InputError, match="efficiency="):
        snapshot.rates(**search)
    live = settled(snapshot.live_time, search)[0]["live"]
    assert sum(live.to_pylist()) / SECOND == pytest.approx(SECONDS, abs=1.1)


SUM = {"where": "prompt.energy + delayed.energy > prompt.k"}
TAG = {"with": "kind == 3", "window": ["-2 us", "0 us"]}
CHANGING = {
    "on both members": SUM | {"tables": {"k": by_run(1, 999)}},
    "but for a few strays": SUM | {"tables": {"k": by_run(1, 99)}},
    "for two seconds": SUM | {"tables": {"k": by_time(1, 99, 301, 303)}},
    "under shifts": SUM | {"tables": {"k": by_time(1, 99)}, "shifts": ["1 s"], "window": [0, "5 ms"]},
    "two tables": {
        "delayed": "kind == 1 and lo <= energy <= hi",
        "tables": {"lo": by_time(1.9, 9), "hi": by_time(2.5, 1)},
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
    assert_needs_efficiency(snapshot, SEARCH | cuts)


def test_so_is_one_that_a_table_of_zeros_may_shut(snapshot):
    cuts = CHANGING["two tables"] | {"tables": {"lo": by_time(1.9, 9), "hi": by_time(2.5, 0)}}
    with pytest.raises(InputError, match=r"efficiency=|the table `hi`"):
        snapshot.rates(**SEARCH | cuts)


def by_run_and(column, usual, in_one):
    values = {(run, part): in_one if (run, part) == (2, 7) else usual for run in (1, 2) for part in range(10)}
    return {"by": ["run", column], "values": values}


def by_run_and_z(usual, in_one):
    return by_z(0, 0) | {"by": ["run", "z"], "values": {1: [usual, usual], 2: [usual, in_one]}}


@pytest.mark.parametrize(
    ("cut", "table"),
    [
        ("prompt.energy < prompt.k", by_run_and("module", 9, 1)),
        ("delayed.energy * delayed.k > 1", by_run_and("tank", 1, 0.1)),
        (SUM["where"], by_run_and("module", 1, 20)),
        ("prompt.module < prompt.k", by_run(10, 9)),
        ("prompt.k < 2", by_run_and_z(1, 2)),
        ("prompt.r < prompt.k * 1 m", by_run(5, 3)),
    ],
)
def test_a_cut_that_shuts_a_part_out_of_one_run_is_noticed(snapshot, cut, table):
    with pytest.raises(InputError, match=r"efficiency=|parts = "):
        snapshot.rates(**SEARCH, where=cut, tables={"k": table})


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
    with pytest.raises(InputError, match="`volume`"):
        snapshot.rates(**search)
    assert len(snapshot.rates(**search, volume="z < 2 m")) == 2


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
    with pytest.raises(InputError, match="efficiency="):
        snapshot.live_time(**SEARCH | cuts, tables={"k": table(20)})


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
    with pytest.raises(InputError, match="efficiency="):
        snapshot.live_time(**SEARCH | cuts[form])
