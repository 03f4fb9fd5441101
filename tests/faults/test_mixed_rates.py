"""Either release's gateway gives the right rate or refuses, whichever nodes hold the segments."""

import shutil
from contextlib import ExitStack

import corrow
import numpy as np
import pytest

from tests.search import drawn_detectors
from tests.search.drawn_detectors import PAIRS, RUN, WHOLE, rows
from tests.search.random_events import EPOCH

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
    steady, tripped = (
        drawn_detectors.draw(np.random.default_rng(0), "module", outages) for outages in (0, 1)
    )
    truth = pytest.approx(PAIRS * sum(steady.sizes.values()), rel=0.02)
    quality = {"longest_gap": "2 s", "parts": {"module": list(steady.sizes)}}
    with (
        faulty_cluster(tmp_path / "cluster", 5, program=old_program, segment_rows=10_000) as machines,
        ExitStack() as connections,
    ):
        db, paused, with_outage = (
            connections.enter_context(machines.cluster.connect(name, timeout=PATIENCE))
            for name in ("steady", "paused", "tripped")
        )
        upgrade(machines, (0, 1))
        db.load(steady.events)
        paused.load(rows(steady.events, abs(steady.events["time"] - EPOCH - RUN // 2) > RUN // 10))
        with_outage.load(tripped.events)

        def check(gateway):
            assert rate_of(db.through(gateway).snapshot(), **SEARCH, quality=quality) == truth
            for silent in paused, with_outage:
                with pytest.raises(corrow.InputError, match="has no event for"):
                    silent.through(gateway).snapshot().rates(**SEARCH, quality=quality)

        check(0)
        check(4)
        new = db.through(0)
        calibrated = SEARCH | {"prompt": "kind * gain == 1", "quality": quality}
        calibrated["tables"] = {"gain": {"by": "run", "values": dict.fromkeys(new.snapshot().runs, 1.0)}}
        pairs = SEARCH | {"delayed": "kind == 2", "window": [0, "20 us"], "quality": quality}
        assert rate_of(db.through(4).snapshot(), **pairs) == truth
        for search in calibrated, pairs:
            with pytest.raises(corrow.ConflictError, match=f"corrow finalise {NEW}"):
                new.snapshot().rates(**search)

        upgrade(machines, (2, 3, 4))
        new.action("finalise", release=NEW)
        check(4)
        assert rate_of(new.snapshot(), **calibrated) == truth
        assert rate_of(new.snapshot(), **pairs) == truth
