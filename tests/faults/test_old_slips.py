"""Release 0.7.0 took a reprocessing for the same events if its few records were the same."""

import shutil

import numpy as np
import pytest
from corrow import InputError

from tests.friends.test_drift import ALL, CLOCKS, ROWS, version
from tests.friends.test_following import copy_energy, followed
from tests.waiting import eventually

from .machines import faulty_cluster
from .previous_release import SAME_LEVEL, checkout, server
from .test_mixed_friends import swap

pytestmark = [pytest.mark.timeout(900, func_only=True)]  # The build has no limit.

RNG = np.random.default_rng(0)
RANDOM, PULSED = CLOCKS["random"], CLOCKS["pulsed"]
IN_PAIRS = RANDOM[ALL // 2]
TICK = 2 * 10**7
SLIPPED = np.delete(ALL, 500)
# The times before and after, and which events the second version has.
SLIPS = {
    "random": (RANDOM, RANDOM, SLIPPED),
    "shifted": (RANDOM, RANDOM + 18 * 10**9, SLIPPED),
    "short": (RANDOM, RANDOM, np.delete(ALL, len(ROWS) - 12)),
    "in_pairs": (IN_PAIRS, IN_PAIRS, SLIPPED),
    "nearly_pulsed": (CLOCKS["nearly pulsed"], CLOCKS["nearly pulsed"], SLIPPED),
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


def test_a_friend_is_refused_just_where_the_rows_prove_other_events(tmp_path):
    with faulty_cluster(tmp_path / "cluster", 5, program=server(checkout(SAME_LEVEL))) as machines:
        connect = machines.cluster.connect
        later = dict.fromkeys(["expired", "added_to", "mended"], SLIPS["random"])
        for name, (before, after, who) in (SLIPS | CORRECTIONS | later).items():
            with connect(name) as db, connect(f"{name}.mine") as mine:
                copy_energy(mine, db.load(version(before) | {"fit": RNG.random(len(ROWS))}))
                snapshot = db.reprocess(version(after, who) | {"fit": RNG.random(len(ROWS))})
                if name == "mended":
                    copy_energy(mine, snapshot, replace=True)
        swap(machines, range(5), shutil.which("corrowd"))

        def found(name):
            with connect(name) as db:
                return followed(db.snapshot(), f"{name}.mine")

        assert [name for name in SLIPS | CORRECTIONS if found(name) is None] == list(SLIPS)
        assert found("mended") == set(SLIPPED)
        with connect("expired") as db:
            db.expire(0, yes=True)
            eventually(lambda: db.usage()["to_free"] == 0)
        assert found("expired") is None
        with connect("added_to") as db, connect("added_to.mine") as mine:
            with pytest.raises(InputError, match="renumbered"):
                mine.add_columns({"run": [1], "event": [0], "other": [1]}, of=db.snapshot())
            copy_energy(mine, db.snapshot(), replace=True)
        assert found("added_to") == set(SLIPPED)
