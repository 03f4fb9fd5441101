"""Neither a source nor a background hides a dead tagger."""

import numpy as np
import pandas as pd
import pytest
from corrow import InputError


def events(dead, source=0, background=0, reactor=0, fakes=True):
    rng = np.random.default_rng(1)

    def draw(hertz, start=0, end=1199.9):
        return rng.uniform(start, end, rng.poisson(hertz * (end - start)))

    muons, junk = draw(3), draw(background)
    tagged = muons[(muons // 200 != 2) | (not dead)]
    false_pairs = muons[::3] + 3e-4 if fakes else []
    pairs, more = np.r_[draw(1), false_pairs, draw(source, 800, 999.9)], draw(reactor)
    pairs = np.r_[pairs, more[more // 200 != 2]]
    kinds = [
        (draw(30), 1, 1),
        (tagged, 200, 1),
        (pairs, 4, 1),
        (pairs + 3e-6, 8, 1),
        (junk, 4, 0),
        (junk + 3e-6, 8, 0),
    ]
    all_ = pd.concat(
        pd.DataFrame({"t": t, "energy": 1.0 * e, "score": 1.0 * s}) for t, e, s in kinds
    ).sort_values("t")
    time = 1_700_000_000 * 10**9 + (all_.t * 1e9).astype("int64")
    return all_.assign(
        time=time, run=1 + (all_.t // 200).astype("int64"), event=np.arange(len(time))
    ).reset_index(drop=True)


def check(db, all_, may_refuse=True, friend=None, **more):
    snapshot = db.load(all_.drop(columns=["t", "score"]))
    search = {"prompt": "3 < energy < 5", "delayed": "7 < energy < 9", "window": ["1 us", "10 us"]}
    search["vetoes"] = [{"events": "energy > 100", "window": ["prompt - 1 ms", "prompt"]}]
    if friend:
        search["friends"] = [
            friend.add_columns(all_.query("run == 3")[["run", "event", "score"]], of=snapshot)
        ]
        search["prompt"] += " and score > 0.5"
    try:
        rows = snapshot.rates(**search, **more).to_pylist()
    except InputError:
        if may_refuse:
            return
        raise
    assert next(row["rate"] for row in rows if row["run"] == 3) == pytest.approx(1, abs=0.3)


@pytest.mark.parametrize(("source", "scope"), [(20, {"runs": [3]}), (5, {"runs": [3]}), (5, {})])
def test_a_calibration_run_hides_no_dead_tagger(db, source, scope):
    check(db, events(True, source), **scope)


@pytest.mark.parametrize("reactor", [2, 10])
@pytest.mark.parametrize("has_friend", [False, True])
def test_nor_does_a_reactor_that_is_off(cluster, db, dataset, reactor, has_friend):
    friend = cluster.connect(f"{dataset}.mine") if has_friend else None
    check(db, events(True, reactor=reactor), friend=friend, runs=[3])


@pytest.mark.parametrize(("dead", "fakes"), [(False, True), (True, False)])
def test_a_reactor_that_is_off_refuses_nothing_else(db, dead, fakes):
    check(db, events(dead, reactor=10, fakes=fakes), may_refuse=False, runs=[3])


def test_nor_does_the_background_that_a_friend_cuts(cluster, db, dataset):
    check(db, events(True, background=300), friend=cluster.connect(f"{dataset}.mine"), runs=[3])


@pytest.mark.parametrize("scope", [{"runs": [3]}, {}])
@pytest.mark.parametrize(("dead", "source"), [(True, 0), (False, 20)])
def test_control(db, dead, source, scope):
    check(db, events(dead, source), may_refuse=dead, **scope)


@pytest.mark.parametrize(("dead", "background"), [(True, 0), (False, 300)])
def test_control_with_a_friend(cluster, db, dataset, dead, background):
    check(db, events(dead, 0, background), dead, cluster.connect(f"{dataset}.mine"), runs=[3])
