"""Every search file in examples/, on generated data, against the brute-force reference, DuckDB and Polars."""

import corrow
import numpy as np
import pyarrow as pa
import pytest

from bench.harness.answers import check_against_truth, times_of
from bench.harness.detector import Detector
from bench.harness.event_loop import EventLoop, columns_of
from bench.harness.peers import DuckDb, Polars, PolarsByHand, frame_of
from bench.harness.searches import CHECKOUT, EXAMPLES, LOOSE, OFF_TIME, STANDARD, VETOED
from tests import reference
from tests.declarations import STEADY, settled

# Bright reactors and dirt give every selection pairs to find and to veto. A faint shower gives Daya Bay its
# 6 MeV captures and a showering muon.
DETECTOR = Detector(
    seed=5,
    run_seconds=20,
    low_energy_hz=20,
    dirt=15,
    reactor_per_day=4e6,
    shower=39,
    burst_seconds=3,
    burst_hz=4000,
    user_columns=True,
)
RUNS = range(1, 4)


@pytest.fixture(scope="module")
def events():
    return DETECTOR.events(RUNS)


@pytest.fixture(scope="module")
def peers(events):
    frame = frame_of(events.to_batches())
    return DuckDb(frame), Polars(frame)


@pytest.fixture(scope="module")
def snapshot(cluster):
    DETECTOR.load(cluster.config, RUNS, "examples")
    with cluster.connect("examples") as db:
        yield db.snapshot()


@pytest.mark.parametrize("name", EXAMPLES)
def test_agrees_with_the_reference_and_the_peers(name, snapshot, events, peers):
    search = corrow.read_search(CHECKOUT / "examples" / f"{name}.toml")
    table = snapshot.search(**search).table
    assert 0 < len(table) < snapshot.count(**search | {"vetoes": []}), "some pairs pass and some are vetoed"
    reference.assert_same(table, reference.search(events, search))
    for peer in peers:
        assert np.array_equal(times_of(table), peer.times(search)), peer.name


@pytest.mark.parametrize("name", EXAMPLES)
def test_gives_the_live_time_of_its_vetoes(name, snapshot):
    search = corrow.read_search(CHECKOUT / "examples" / f"{name}.toml")
    search["quality"] = STEADY
    if dt := {"accidentals": "3 s", "juno-isolated": "200 us"}.get(name):
        loose, exact = (snapshot.live_time(**search, dt=each).to_pandas() for each in (None, dt))
        assert (abs(loose.live - exact.live) <= loose.error).all()
        search["dt"] = dt
    runs, search = settled(snapshot.live_time, search)  # A minute may have no event for a rare veto.
    runs = runs.to_pydict()
    assert 0 < sum(runs["live"]) < sum(runs["recorded"])
    # Half of these pairs lie along one shower's track, which outlasts its veto.
    loose, _ = settled(snapshot.live_time, search | {"where": "true"})
    assert runs["live"] == loose["live"].to_pylist()


@pytest.mark.parametrize("cuts", [STANDARD, LOOSE, OFF_TIME])
def test_every_rival_of_the_benchmarks_counts_the_same(cuts, snapshot, events, peers):
    counts = {peer.answer(cuts.search(), True, way) for peer in peers for way in range(peer.formulations)}
    counts.add(PolarsByHand(frame_of(events.to_batches())).count(cuts))
    counts |= {EventLoop(columns_of(events.to_batches())).count(cuts.selection(), way) for way in (0, 1)}
    assert counts == {snapshot.count(**cuts.search())}


def test_the_rivals_count_a_tie_once():
    events = {"time": [5, 5, 5, 6], **{name: pa.array([2] * 4, pa.float32()) for name in ("energy", *"xyz")}}
    frame = frame_of([pa.record_batch(events)])
    loop = EventLoop(columns_of([pa.record_batch(events)]))
    assert {
        PolarsByHand(frame).count(STANDARD),
        *(loop.count(STANDARD.selection(), way) for way in (0, 1)),
    } == {6}
    assert {rival(frame).answer(STANDARD.search(), count=True) for rival in (DuckDb, Polars)} == {6}


def test_the_truth_judges_an_answer(snapshot):
    truth = DETECTOR.truth(RUNS)
    truth = truth.filter(pa.compute.less(truth["delayed_time"], snapshot.watermark))
    found = times_of(snapshot.search(**VETOED.search()).table)
    assert check_against_truth(found, truth, VETOED) > 1000
    with pytest.raises(Exception, match="every planted pair"):
        check_against_truth(found[20:], truth, VETOED)
    with pytest.raises(Exception, match="no planted pair"):
        check_against_truth(times_of(snapshot.search(**STANDARD.search()).table), truth, VETOED)
