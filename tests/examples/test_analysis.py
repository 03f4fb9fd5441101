"""The example analysis."""

import pytest

from bench.harness.detector import Detector
from examples.reactor_rate import OFF_TIME, SELECTION, analyse


def test_the_analysis_recovers_the_reactor_rate_and_the_capture_time(cluster, db):
    detector = Detector(
        seed=1, run_seconds=1000, gap_seconds=100, low_energy_hz=0, dirt=25, reactor_per_day=40_000
    )
    detector.load(cluster.config, range(1, 5), db.dataset)
    found = analyse(db.snapshot(), {"longest_gap": "20 s"})
    rate, capture = found.reactor_per_day, found.capture_microseconds
    assert found.accidentals > 0.05 * found.pairs, "the subtraction matters"
    by_width_alone = db.snapshot().count(window=OFF_TIME, **SELECTION) / 2000
    # Off time a second 3 ms follows each of 3.9 muons a second; on time, only 0.5 ms more does.
    # Off time, the last 3 s of each run are lost too.
    assert found.accidentals / by_width_alone == pytest.approx(1 + 3.9 * 0.0025 + 3 / 1000, abs=0.003)
    assert abs(rate.value - 40_000) < 2.5 * rate.error < 4000
    assert abs(capture.value - 200) < 2.5 * capture.error < 25


def test_the_analysis_gives_the_true_rate_though_a_module_tripped(db):
    detector = Detector(seed=1, run_seconds=1000, low_energy_hz=0, reactor_per_day=200_000)
    events = detector.events(range(1, 2))
    start = detector.start(1)
    trip = [start + 200 * 10**9, start + 700 * 10**9]
    time, module = events["time"].to_numpy(), (events["x"].to_numpy() > 0).astype("int8")
    is_lost = (module == 1) & (trip[0] <= time) & (time < trip[1])
    snapshot = db.load(events.append_column("module", [module]).filter(~is_lost))
    quality = {"longest_gap": "5 s", "parts": {"module": [0, 1]}, "off": [{"times": trip, "module": 1}]}
    rate = analyse(snapshot, quality).reactor_per_day
    assert abs(rate.value - 200_000) < 2.5 * rate.error < 20_000
