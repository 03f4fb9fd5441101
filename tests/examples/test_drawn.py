"""Drawn searches on drawn detectors: the C++ loop against the brute-force reference, and the benchmark."""

import subprocess
import sys
from random import Random

import numpy as np
import pytest

from bench.harness.answers import times_of
from bench.harness.detector import Detector
from bench.harness.drawn import KINDS, Analyst
from bench.harness.event_loop import WAYS, columns_of
from bench.harness.searches import CHECKOUT
from bench.harness.yardsticks import Yardsticks
from tests import reference

RUNS = range(1, 2)


@pytest.mark.parametrize("name", ["harsh", "8", "4", "18"])  # Modules; a pulse shape; small, with hits.
def test_the_loop_finds_the_pairs_of_the_reference(name):
    detector = Detector(name, run_seconds=12, reactor_per_day=3e6, shower=6, burst_seconds=1, burst_hz=4000)
    events = detector.events(RUNS)
    described, random = detector.describe(RUNS), Random(name)
    selections = [draw(Analyst(described, random)) for draw in KINDS.values()]
    standard = selections[0]
    yardsticks = Yardsticks(columns_of(events.to_batches()), described)
    loop, skim = yardsticks.all_events, yardsticks.skim
    loop.compile(selections)
    for axis in set("xyz") - set(events.column_names):  # The reference works out every distance.
        events = events.append_column(axis, [np.full(len(events), np.nan, np.float32)])
    assert any(map(yardsticks.skim_serves, selections)) and len(skim.columns["time"]) < len(events)
    assert 0 < loop.count(standard) < len(reference.search(events, standard.search() | {"vetoes": []}))
    for selection in selections:
        expected = times_of(reference.search(events, selection.search()))
        for peer in [loop, skim] if yardsticks.skim_serves(selection) else [loop]:
            for way in WAYS:
                assert np.array_equal(peer.times(selection, way), expected), selection
                assert peer.count(selection, way) == len(expected), selection


def test_the_benchmark_measures_every_target_that_needs_no_baseline_or_shower():
    options = "detectors --detectors 8 --entries 4e6 --searches 1 --nodes 5"
    output = subprocess.check_output(
        [sys.executable, "-m", "bench", *options.split()], cwd=CHECKOUT, text=True
    )
    table = output.partition("Of 1 detectors")[2].splitlines()
    judged = [line.split(":")[0] for line in table if " met " in line or " MISSED " in line]
    assert judged[:2] == ["Standard search", "Every other kind"]
    assert len(judged) == 3
