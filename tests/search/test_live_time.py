"""Live time on a running cluster, against the share of real events that survive the same vetoes."""

import numpy as np
import pyarrow as pa
import pytest

SECOND = 10**9
START = 1_700_000_000 * SECOND
MUON = "flags == 1"


@pytest.fixture
def snapshot(db):
    """Two runs of 100 s, 1 s apart: 2 Hz of muons and 200 Hz of other events, uniform in a sphere."""
    rng = np.random.default_rng(0)
    for run, start in [(1, START), (2, START + 101 * SECOND)]:
        size = 20_200
        direction = rng.normal(size=(3, size))
        x, y, z = direction / np.linalg.norm(direction, axis=0) * 5000 * rng.random(size) ** (1 / 3)
        columns = {"time": start + rng.integers(0, 100 * SECOND, size), "x": x, "y": y, "z": z}
        columns |= {"run": np.full(size, run), "event": np.arange(size), "flags": (np.arange(size) < 200) * 1}
        db.load(pa.table(columns), live=[[start, start + 100 * SECOND]])
    return db.snapshot()


def test_whole_detector_vetoes_are_exact_across_runs(snapshot):
    vetoes = [{"events": MUON, "window": ["prompt - 1.2 s", "prompt - 1 ns"]}]
    muons = snapshot.search(prompt=MUON).table["prompt_time"].to_numpy()
    expected = []
    for run, end in [(1, START + 100 * SECOND), (2, START + 201 * SECOND)]:
        start = end - 100 * SECOND + 50
        # Each muon is followed by live time from the end of its veto to the next muon.
        opens = np.clip([start, *(muons + 1_200_000_001)], start, end)
        closes = np.clip([*(muons + 1), end], start, end)
        live = int(np.maximum(closes - opens, 0).sum())
        expected.append({"run": run, "recorded": end - start, "live": live, "error": 0})
    assert snapshot.live_time(vetoes=vetoes, gap_margin="50 ns").to_pylist() == expected


def test_probes_agree_with_events_spread_like_them(snapshot):
    search = {"prompt": f"r < 5 m and not {MUON}", "runs": [2]}
    vetoes = [{"events": MUON, "window": ["prompt - 1.2 s", "prompt"], "where": "distance(prompt) < 3 m"}]
    events = snapshot.count(**search)
    share = snapshot.count(**search, vetoes=vetoes) / events
    (run,) = snapshot.live_time(**search, vetoes=vetoes).to_pylist()
    error = np.hypot(run["error"] / run["recorded"], np.sqrt(share * (1 - share) / events))
    assert 0.5 < share < 0.9
    assert run["live"] / run["recorded"] == pytest.approx(share, abs=3 * error)
    assert snapshot.live_time(**search, vetoes=vetoes, skims=False).to_pylist() == [run]
