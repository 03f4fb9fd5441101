"""A dead tagger and a veto whose events have truly ceased can pass for each other."""

from contextlib import suppress

import pytest
from corrow import InputError

from .test_advised_rates import END, Detector, with_beam


@pytest.mark.xfail(reason="no run shows that there are muons", raises=AssertionError, strict=True)
def test_a_tagger_that_is_dead_everywhere_and_throughout_gives_no_wrong_rate(db):
    detector = Detector(untagged={part: [(0, END)] for part in range(4)})
    snapshot = detector.load(db, without=["flags"])
    with suppress(InputError):
        rates = snapshot.rates(**detector.search("charge > 50"), runs=[2])
        assert rates["rate"].to_pylist() == pytest.approx([20], rel=0.1)


@pytest.mark.xfail(reason="a dead tagger gives the same events", raises=InputError, strict=True)
def test_the_rate_may_truly_change_while_a_vetos_events_are_gone(db):
    detector = Detector()
    snapshot, search = db.load(with_beam(detector, fakes=1, source=10)), detector.search("energy > 100")
    search["vetoes"].append({"events": "energy < 0", "window": ["prompt - 1 ms", "prompt"]})
    assert snapshot.rates(**search, runs=[2])["rate"].to_pylist() == pytest.approx([30], rel=0.1)
