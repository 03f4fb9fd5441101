"""Gateways of the release before give rates by its rules, whichever nodes hold the segments."""

import shutil
from contextlib import ExitStack

import corrow
import numpy as np
import pytest
from corrow.query import Query

from tests.search import drawn_detectors
from tests.search.drawn_detectors import PAIRS, RUN, WHOLE, rows
from tests.search.random_events import EPOCH

from . import previous_release
from .machines import faulty_cluster
from .test_upgrade import NEW, restart
from .transitions import PATIENCE

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.
SEARCH = {"prompt": "kind == 1", "vetoes": [{"events": "kind == 3", "window": ["-0.1 s", 0]}], "per": WHOLE}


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

        assert rate_of(db.through(4).snapshot(), **SEARCH) == truth
        with pytest.raises(corrow.InputError, match="no event for 40"):
            paused.through(4).snapshot().rates(**SEARCH)
        old = with_outage.through(4)
        options = {"per": WHOLE, "max_silence": "2 s"}  # As that release's client sends them.
        (row,) = Query(old, old.snapshot().id, {"prompt": "kind == 1"}, "rates", **options).finish()["rates"]
        assert row["rate"] == pytest.approx(PAIRS * sum(tripped.sizes.values()), rel=0.02)
        for keys in {}, {"quality": quality}:
            with pytest.raises(corrow.ConflictError, match=f"corrow finalise {NEW}"):
                db.through(0).snapshot().rates(**SEARCH, **keys)

        upgrade(machines, (2, 3, 4))
        new = db.through(0)
        new.action("finalise", release=NEW)
        assert rate_of(new.snapshot(), **SEARCH, quality=quality) == truth
        with pytest.raises(corrow.InputError, match="has no event for"):
            paused.through(0).snapshot().rates(**SEARCH, quality=quality)


def events(nans):
    rng, event = np.random.default_rng(1), np.arange(18_000)
    energy = np.where(nans & (abs(event % 3000 - 1500) < 750), np.nan, rng.uniform(0, 10, len(event)))
    columns = {"run": event // 3000, "event": event, "time": 1_700_000_000 * 10**9 + event * 10**6}
    return columns | {"energy": energy, "clean": rng.random(len(event)) < 0.9}


def test_the_release_before_judges_silences_as_it_would_alone(tmp_path):
    old_program = previous_release.server(previous_release.checkout())
    with (
        faulty_cluster(tmp_path / "cluster", 5, program=old_program) as machines,
        machines.cluster.connect("sound", timeout=PATIENCE) as sound,
        machines.cluster.connect("gaps", timeout=PATIENCE) as gaps,
    ):
        sound.load(events(nans=False))
        gaps.load(events(nans=True))
        upgrade(machines, range(3))  # So that they have all copies of some segments.
        for run in range(6):
            search = {"prompt": "clean and energy > 2", "runs": [run]}
            assert rate_of(sound.through(4).snapshot(), **search) == pytest.approx(720, rel=0.05)
            with pytest.raises(corrow.InputError, match="isnan"):
                gaps.through(4).snapshot().rates(**search)
