"""Drawn searches on drawn detectors: the C++ loop against the brute-force reference, and the benchmark."""

import json
import re
import subprocess
import sys
from random import Random

import numpy as np
import pyarrow.parquet as pq
import pytest

from bench.harness.answers import times_of
from bench.harness.detector import Detector
from bench.harness.drawn import KINDS, Analyst
from bench.harness.event_loop import WAYS, GeneralLoop, columns_of
from bench.harness.searches import CHECKOUT
from bench.harness.yardsticks import Yardsticks
from tests import reference

pytestmark = pytest.mark.early
RUNS = range(1, 2)


@pytest.mark.parametrize("name", ["harsh", "8", "4", "18"])  # Modules; a pulse shape; small, with hits.
def test_corrow_and_the_loop_find_the_pairs_of_the_reference(name, cluster):
    detector = Detector(name, run_seconds=12, reactor_per_day=3e6, shower=6, burst_seconds=1, burst_hz=4000)
    events = detector.events(RUNS)
    described, random = detector.describe(RUNS), Random(name)
    selections = list(filter(None, (draw(Analyst(described, random)) for draw in KINDS.values())))
    detector.load(cluster.config, RUNS, f"drawn-{name}")
    snapshot = cluster.connect(f"drawn-{name}").snapshot()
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
        assert snapshot.count(**selection.search()) == len(expected), selection
        for peer in [loop, GeneralLoop(loop.columns), *[skim] * yardsticks.skim_serves(selection)]:
            for way in WAYS:
                assert np.array_equal(peer.times(selection, way), expected), selection
                assert peer.count(selection, way) == len(expected), selection


def test_analysts_differ_in_their_limits_and_forms():
    described, random = Detector("4").describe(RUNS), Random(1)
    searches = [json.dumps(Analyst(described, random).standard().search()) for _ in range(100)]
    assert len({re.sub(r"[\d.]+", "", search) for search in searches}) == 100
    for form in (" or ", "not ", "**2", "rho", '"near"', '"with"', "line_distance", '"around": "delayed"'):
        assert sum(form in search for search in searches) > 0, form


def bench(options):
    command = [sys.executable, "-m", "bench", *options.split(), "--seed=8"]
    return subprocess.check_output(command, cwd=CHECKOUT, text=True)


@pytest.mark.xdist_group("benchmarks")
@pytest.mark.timeout(1800)  # Its dearest picks may each take the whole 120 s.
def test_the_benchmark_measures_every_target_that_needs_no_baseline(tmp_path):
    output = bench(
        f"detectors --detectors 8 --entries 4e6 --searches 1 --nodes 5 --give-up 120 --keep {tmp_path}"
    )
    table = output.partition("Of 1 detectors")[2].splitlines()
    judged = [line.split(":")[0] for line in table if " met " in line or " MISSED " in line]
    assert judged[:3] == ["Standard search", "Every other kind", "Rows in place of a count"]
    assert len(judged) == 11 and "0 refused" in output
    assert float(table[-1].split()[-1]) > 0
    kept = [json.loads(line) for line in (tmp_path / "8" / "searches.jsonl").read_text().splitlines()]
    assert {line["kind"] for line in kept} == {
        kind for kind in KINDS if not kind.startswith(("burst", "hours"))
    }
    assert pq.read_metadata(tmp_path / "8" / "events.parquet").num_rows > 3.9e6


@pytest.mark.xdist_group("benchmarks")
def test_the_audit_checks_counts_of_drawn_searches():
    options = (
        "--entries 1e6 --run-seconds 500 --nodes 5 --rate 5 --seconds 16 --users 4 --processes 1 --phases 1"
    )
    output = bench(f"traffic --detector 1 --standard-alone --output counts --no-ingest {options}")
    assert re.search(r"\d+ right \([1-9][\d,]* rows compared .* 0 refused", output)
