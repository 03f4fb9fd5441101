"""Either release's gateway gives the right rate or refuses, whichever nodes hold the segments."""

import shutil

import corrow
import numpy as np
import pytest

from tests.search import drawn_detectors
from tests.search.drawn_detectors import PAIRS, WHOLE

from . import previous_release
from .machines import faulty_cluster
from .test_upgrade import NEW, restart
from .transitions import PATIENCE

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.
SEARCH = {
    "prompt": "kind == 1",
    "vetoes": [{"events": "kind == 3", "window": ["prompt - 0.1 s", "prompt"]}],
    "per": WHOLE,
}


def upgrade(machines, numbers):
    for number in numbers:
        restart(machines[number], shutil.which("corrowd"))
        machines.recover()


def rate_of(snapshot, **search):
    (rate,) = snapshot.rates(**search)["rate"].to_pylist()
    return rate


def test_rates_are_right_or_refused_at_each_stage_of_an_upgrade(tmp_path):
    old_program = previous_release.server(previous_release.checkout())
    steady = drawn_detectors.draw(np.random.default_rng(0), "module", 0)
    truth = pytest.approx(PAIRS * sum(steady.sizes.values()), rel=0.02)
    singles = SEARCH | {"quality": {"longest_gap": "2 s", "parts": {"module": list(steady.sizes)}}}
    pairs = singles | {"delayed": "kind == 2", "window": [0, "20 us"]}
    with (
        faulty_cluster(tmp_path / "cluster", 5, program=old_program, segment_rows=10_000) as machines,
        machines.cluster.connect("steady", timeout=PATIENCE) as db,
    ):
        db.load(steady.events)
        upgrade(machines, range(3))  # So that they have all copies of some segments.
        old, new = db.through(4), db.through(0)
        assert rate_of(old.snapshot(), **singles) == rate_of(new.snapshot(), **singles) == truth
        assert rate_of(old.snapshot(), **pairs) == truth
        with pytest.raises(corrow.ConflictError, match=f"corrow finalise {NEW}"):
            new.snapshot().rates(**pairs)

        upgrade(machines, (3, 4))
        new.action("finalise", release=NEW)
        assert rate_of(new.snapshot(), **pairs) == truth
