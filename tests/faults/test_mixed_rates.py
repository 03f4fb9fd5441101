"""Beside the release before, each gateway gives rates by its own rules, whichever nodes hold the segments."""

import shutil

import corrow
import numpy as np
import pytest

from tests.search import drawn_detectors
from tests.search.drawn_detectors import PAIRS, RUN, WHOLE, rows
from tests.search.random_events import EPOCH

from . import previous_release
from .machines import faulty_cluster
from .test_upgrade import restart

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.
SEARCH = {"prompt": "kind == 1", "vetoes": [{"events": "kind == 3", "window": ["-0.1 s", 0]}], "per": WHOLE}


def test_rates_are_right_or_refused_until_the_upgrade_is_finalised(tmp_path):
    old_program = previous_release.server(previous_release.checkout())
    steady, tripped = (
        drawn_detectors.draw(np.random.default_rng(0), "module", outages) for outages in (0, 1)
    )
    with (
        faulty_cluster(tmp_path / "cluster", 5, program=old_program, segment_rows=10_000) as machines,
        machines.cluster.connect("steady") as db,
        machines.cluster.connect("paused") as paused,
        machines.cluster.connect("tripped") as with_outage,
    ):
        for number in (0, 1):
            restart(machines[number], shutil.which("corrowd"))
            machines.recover()
        db.load(steady.events)
        paused.load(rows(steady.events, abs(steady.events["time"] - EPOCH - RUN // 2) > RUN // 10))
        with_outage.load(tripped.events)
        for gateway in (0, 4):
            with db.through(gateway) as one, paused.through(gateway) as other:
                (rate,) = one.snapshot().rates(**SEARCH)["rate"].to_pylist()
                assert rate == pytest.approx(PAIRS * sum(steady.sizes.values()), rel=0.02)
                with pytest.raises(corrow.InputError, match="no event for 40"):
                    other.snapshot().rates(**SEARCH)
        with with_outage.through(0) as one:
            (rate,) = (
                one.snapshot().rates(prompt="kind == 1", per=WHOLE, max_silence="2 s")["rate"].to_pylist()
            )
        assert rate == pytest.approx(PAIRS * sum(tripped.sizes.values()), rel=0.02)
