"""Friends keep to their events across an upgrade, and on the way back."""

import shutil

import numpy as np
import pyarrow as pa
import pytest
from corrow import InputError

from tests.friends.events import RENUMBER, START, events, scores, values
from tests.friends.test_following import TIMES, copy_energy, each_its_own, followed, in_order
from tests.waiting import eventually

from .machines import faulty_cluster
from .previous_release import checkout, server
from .test_upgrade import restart

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.

ROWS, ALL = np.arange(2000), np.arange(2001)
RNG = np.random.default_rng(0)
SPLIT = RNG.random(len(ROWS))
RANDOM, PULSED = np.cumsum(RNG.integers(10, 10**7, len(ALL))), ALL * 10**7
NEARLY_PULSED = PULSED + RNG.integers(0, 1000, len(ALL))
IN_PAIRS = RANDOM[ALL // 2]
TICK = 2 * 10**7
SLIPPED = np.delete(ALL, 500)
# The times before and after, and which events the second version has.
SLIPS = {
    "random": (RANDOM, RANDOM, SLIPPED),
    "shifted": (RANDOM, RANDOM + 18 * 10**9, SLIPPED),
    "short": (RANDOM, RANDOM, np.delete(ALL, len(ROWS) - 12)),
    "in_pairs": (IN_PAIRS, IN_PAIRS, SLIPPED),
    "nearly_pulsed": (NEARLY_PULSED, NEARLY_PULSED, SLIPPED),
    "traded": (IN_PAIRS, IN_PAIRS, np.where(ROWS < 20, ROWS, ROWS ^ 1)),
}
CORRECTIONS = {
    "ties": (IN_PAIRS, IN_PAIRS, ROWS),
    "jump": (RANDOM, RANDOM + (ALL > 1000) * 10**9, ROWS),
    "whole_periods": (PULSED, PULSED + (ALL > 1000) * 10**7, ROWS),
    "walk": (RANDOM, RANDOM + RNG.integers(0, 10**6, len(ALL)), ROWS),
    "coarse": (RANDOM // TICK * TICK, (RANDOM + TICK // 3) // TICK * TICK, ROWS),
    "merged": (RANDOM, np.where(ALL == 700, RANDOM[699], RANDOM), ROWS),
    "stamps_swapped": (RANDOM, RANDOM[np.r_[:700, 701, 700, 702 : len(ALL)]], ROWS),
}
HISTORIES = SLIPS | CORRECTIONS | {"calibrated": (RANDOM, RANDOM, ROWS)}


@pytest.fixture
def machines(tmp_path):
    with faulty_cluster(tmp_path / "cluster", 5, program=server(checkout())) as own:
        yield own


def swap(machines, numbers, program):
    for number in numbers:
        restart(machines[number], program)
        machines.recover()


def version(times, who, fit):
    """Numbered by row, with few records. `split` comes from the row too, and so vouches for any event."""
    raw = pa.array([b"%d" % each if each < 20 else None for each in who], pa.binary())
    columns = {"run": 0 * ROWS + 1, "event": ROWS, "time": START + times[who], "energy": 1.0 * who}
    return columns | {"split": SPLIT, "raw": raw, "fit": np.random.default_rng(fit).random(len(ROWS))}


def reprocess_each(cluster, histories, gateway):
    for name, (before, after, who) in histories.items():
        with cluster.connect(name) as db, db.through(gateway) as one, cluster.connect(f"{name}.mine") as mine:
            copy_energy(mine, one.load(version(before, ROWS, 0)))
            snapshot = one.reprocess(version(after, who, 1))
            if name == "mended":
                copy_energy(mine, snapshot, replace=True)


def found(cluster, name, gateway=0):
    with cluster.connect(name) as db, db.through(gateway) as one:
        return followed(one.snapshot(), f"{name}.mine")


def test_it_follows_what_the_release_before_reprocessed_only_by_the_rule_or_the_owners_word(machines):
    cluster, connect = machines.cluster, machines.cluster.connect
    reprocess_each(cluster, HISTORIES | dict.fromkeys(["expired", "added_to", "mended"], SLIPS["random"]), 0)
    swap(machines, range(5), shutil.which("corrowd"))

    assert [name for name in HISTORIES if found(cluster, name) is None] == [*SLIPS, *CORRECTIONS]
    for name in CORRECTIONS:
        with connect(name) as db, db.through(0) as one:
            one.vouch(1, since=1)
        assert found(cluster, name) == set(ROWS)
    assert found(cluster, "mended") == set(SLIPPED)
    with connect("expired") as db:
        db.expire(0, yes=True)
        eventually(lambda: db.usage()["to_free"] == 0)
    assert found(cluster, "expired") is None
    with connect("added_to") as db, connect("added_to.mine") as mine:
        with pytest.raises(InputError, match="renumbered"):
            mine.add_columns({"run": [1], "event": [0], "other": [1]}, of=db.snapshot())
        copy_energy(mine, db.snapshot(), replace=True)
    assert found(cluster, "added_to") == set(SLIPPED)


def test_the_release_before_follows_just_the_numberings_that_this_one_has_kept(machines):
    cluster = machines.cluster
    swap(machines, [0], shutil.which("corrowd"))
    reprocess_each(cluster, HISTORIES, 0)
    with cluster.connect() as db, db.through(0) as new, db.through(4) as old:
        copy_energy(cluster.connect("main.mine"), old.load(in_order(TIMES, each_its_own)))
        new.reprocess(in_order(TIMES[:30], each_its_own))
        new.reprocess(in_order([*TIMES[:30], 55], each_its_own))  # A number is used again.
    with cluster.connect("keyed") as db, db.through(0) as new:
        copy_energy(cluster.connect("keyed.mine"), new.load(version(IN_PAIRS, ROWS, 0)))
        new.reprocess(version(IN_PAIRS, ROWS, 1), key=["energy"])

    def followed_through(gateway):
        return [name for name in [*HISTORIES, "main", "keyed"] if found(cluster, name, gateway) is not None]

    assert followed_through(0) == followed_through(4) == ["calibrated", "keyed"]
    swap(machines, [0], machines[4].program)
    assert followed_through(4) == ["calibrated", "keyed"]

    # The key outlasts that release's writes.
    with cluster.connect("keyed") as db, db.through(0) as one:
        one.reprocess(version(IN_PAIRS, ROWS, 2))
        swap(machines, [0], shutil.which("corrowd"))
        assert followed(one.reprocess(version(IN_PAIRS, ROWS, 3)), "keyed.mine") == set(ROWS)


def test_a_friend_whose_type_is_settled_by_a_later_run_is_searched_at_each_stage(machines):
    with machines.cluster.connect() as db, machines.cluster.connect("mine") as mine:
        for run in range(1, 7):
            label = pa.nulls(100, pa.float64()) if run == 1 else pa.array(range(100))
            given = scores(run, range(100), psd=np.arange(100.0)).append_column("label", label)
            mine.add_columns(given, of=db.load(events(run)))
        for number in range(3):
            swap(machines, [number], shutil.which("corrowd"))
            for gateway in 0, 4:
                with db.through(gateway) as one:
                    pairs = one.snapshot().search(prompt="psd == 50", friends=["mine"])
                    assert pairs.table["prompt_label"].to_pylist() == [None] + [50] * 5


@pytest.mark.filterwarnings("ignore:Run 1 may have been renumbered")
def test_the_release_before_neither_misreads_nor_frees_a_run_that_is_added_again_in_part(machines):
    swap(machines, [0], shutil.which("corrowd"))
    with machines.cluster.connect() as db, machines.cluster.connect("mine") as mine:
        first = db.load(events(1))
        mine.through(4).add_columns(scores(1, [0, 10], psd=1.0), of=first)
        second = db.through(0).reprocess(events(1), **RENUMBER)
        mine.through(0).add_columns(scores(1, [0, 20], psd=0.5), of=second, replace=True)
        mine.through(4).expire(0, yes=True)
        for gateway in 0, 4:
            with pytest.raises(InputError, match="renumbered"):
                values(db.through(gateway).snapshot(second), "mine")
            assert values(db.through(gateway).snapshot(first), "mine") == {(1, 0): 1.0, (1, 10): 1.0}
