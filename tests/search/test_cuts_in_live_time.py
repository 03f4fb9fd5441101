"""Cuts that cost live time, though they are no vetoes."""

import numpy as np
import pyarrow as pa
import pytest
from corrow import InputError

from tests.declarations import Declared

from .random_events import EPOCH, MS, SECOND

LENGTH = 3000
MUON = "(flags & 1) != 0"
AFTER = {"with": MUON, "window": [-40, -3]}
LAST = {
    "events": MUON,
    "window": ["prompt - 90 ns", "prompt"],
    "columns": {"gap": "dt(prompt)", "e": "energy"},
}


def at(offset):
    return f"{EPOCH + offset} ns"


@pytest.fixture
def planted(make_cluster):
    """Three runs with an ordinary event at every nanosecond, and some muons. So pairs can count live time."""
    rng = np.random.default_rng(0)
    time = np.concatenate([np.arange(LENGTH), rng.integers(LENGTH, size=30)])
    muon = np.arange(len(time)) >= LENGTH
    columns = {"time": EPOCH + time, "run": np.array([7, 3, 4])[time // 1000], "event": range(len(time))}
    columns |= {"flags": muon.astype(int), "energy": np.where(muon, rng.choice([50, 500], len(time)), 2.0)}
    columns["module"] = np.where(muon, rng.integers(3, size=len(time)), 1)
    return Declared(make_cluster(segment_rows=300).connect().load(pa.table(columns)))


def search(prompt="true", delayed="true", **more):
    ordinary = "energy == 2 and "
    whole = {"window": [25, 25], "times": [[EPOCH, EPOCH + LENGTH - 25]]}
    return whole | {"prompt": f"{ordinary}({prompt})", "delayed": f"{ordinary}({delayed})"} | more


def test_live_time_is_the_nanoseconds_in_which_a_pair_is_found(planted):
    def after(**changes):
        return {
            "classes": {"after": AFTER | changes, "before": AFTER | {"window": [1, 9]}, "ok": "not after"}
        }

    def near(**changes):
        return {"near": {"mu": LAST | changes}}

    own_module = {"events": MUON, "around": "either", "window": [-60, 0], "where": "module == member.module"}
    for spec in [
        search("run <= 4"),
        search("run % 2 == 0 or run == 7"),
        search("not (run == 3 or flags > 9)"),
        search("time % 1 us < 500 ns"),
        search("not 30 ns <= (time + 7 ns) % 100 ns < 41 ns or run == 3"),
        search(delayed="time // 10 ns % 24 >= 6 and (time // 64 ns & 1) == 0"),
        search(f"sin((time - {at(0)}) / 70 ns) > 0.3"),
        search(f"sqrt(((time - {at(900)}) / 1 ns)**2) < 20 * run"),
        search(where="mu_gap > 30 ns", **near()),
        search(where="mu_gap > 30 ns", **near(where="energy > 100")),
        search("early", classes={"early": f"time < {at(1234)}"}),
        search(f"{at(17)} < time <= {at(2001)} and time != {at(500)}"),
        search(f"(time - {at(0)}) / 1 us >= 1.5 or run == 7"),
        search(f"abs({at(1000)} - time) < 70 ns"),
        search(delayed=f"run != 3 and time < {at(2500)}"),
        search(where="prompt.run == delayed.run"),
        search(where=f"delayed.time >= {at(700)} and prompt.run != 4 and dt < 1 ms"),
        search("not after", **after()),
        search("after == false", **after(events="energy > 1")),
        search(delayed="ok", **after(where="other.energy > 100")),
        search("not (after or before) and run != 3", **after()),
        search(where="not prompt.after and not delayed.before", **after()),
        search(where="mu_count == 0", **near()),
        search(where="not mu_count", **near(around="either", window=[-30, 2])),
        search(where="isnan(mu_gap)", **near(where="energy > 100")),
        search(where="not mu_gap <= 30 ns", **near()),
        search(where="mu_count < 1 or mu_gap >= 30 ns", **near()),
        search("module == 1", "module == 1", vetoes=[own_module]),
        search("module == 1", where="prompt.module == delayed.module", vetoes=[own_module]),
    ]:
        runs = planted.live_time(**spec).to_pydict()
        assert sum(runs["live"]) == planted.count(**spec) < LENGTH - 25, spec
        assert not any(runs["error"]), spec


def test_a_snapshot_without_events_has_no_types_to_hold_against_a_cut(db):
    db.open_run(1)
    assert not any(Declared(db.snapshot()).live_time(prompt="~good and run == 1")["live"].to_pylist())


def test_a_cut_on_run_is_a_scope(planted):
    assert planted.live_time(prompt="run <= 4").equals(planted.live_time(runs=[3, 4]))


def test_efficiencies_cost_no_time(planted):
    whole = planted.live_time(**search())
    for spec in [
        search("event % 10 == 0"),
        search("energy * (1 + run / 1000) > 1", efficiency="run"),
        search("not high", classes={"high": AFTER | {"events": "energy > 20"}}, efficiency="high"),
        search(where="delayed.time - prompt.time < 1 ms and delayed.event > prompt.event"),
    ]:
        assert planted.live_time(**spec).equals(whole), spec
    for tag in [
        search("after or energy > 9", classes={"after": AFTER}),
        search(where="mu_count > 1 and mu_gap < 50 ns", near={"mu": LAST}),
        search(where="mu_count > 0 and not mu_gap >= 50 ns", near={"mu": LAST}),
    ]:
        with pytest.warns(UserWarning, match="needs another event"):
            assert planted.live_time(**tag).equals(whole), tag


def test_what_has_no_one_live_time_is_refused_with_the_way_to_write_it(planted):
    by_module = {"window": ["prompt - 5 ns", "prompt"], "where": "module == prompt.module"}
    for spec, way in [
        (search("event < 100"), "`runs` or `times`"),
        ({"prompt": "not after", "classes": {"after": AFTER | {"events": "energy > 1"}}}, "`vetoes`"),
        (search(where="not (prompt.after and delayed.after)", classes={"after": AFTER}), "`vetoes`"),
        (search(where="mu_count < 2", near={"mu": LAST}), "`vetoes`"),
        (search(where="not mu_e > 100", near={"mu": LAST}), "`vetoes`"),
        (search(where="not mu_gap <= 30 ns", near={"mu": LAST | {"pick": "first"}}), "`vetoes`"),
        (search(where="not mu_gap >= 30 ns", near={"mu": LAST | {"pick": "first"}}), "`vetoes`"),
        (search(where="mu_count != 1", near={"mu": LAST}), "`vetoes`"),
        (search("module < 2", vetoes=[by_module]), "by a cut or by `by`"),
    ]:
        with pytest.raises(InputError, match=way):
            planted.live_time(**spec)


def test_a_column_that_stands_for_a_place_needs_its_place_spelled_out(make_cluster):
    """Two cubes side by side. Every other second a muon blinds the right one for a second."""
    rng = np.random.default_rng(1)
    event = np.arange(100_000)
    muon = event % 2000 == 0
    x = np.where(muon, 500, rng.uniform(-1000, 1000, len(event)))
    columns = {
        "time": EPOCH + event * MS,
        "run": 1 + event // 1000,
        "event": event,
        "flags": muon.astype(int),
    }
    columns |= {"x": x, "y": rng.uniform(0, 1000, len(x)), "z": rng.uniform(0, 1000, len(x))}
    columns |= {"module": (x > 0).astype(int), "psd": rng.random(len(x))}
    snapshot = Declared(make_cluster(segment_rows=700).connect().load(pa.table(columns)))
    spec = {"vetoes": [{"events": MUON, "window": ["-1 s", "0 ns"], "where": "prompt.x > 0"}]}
    both = "abs(x) < 1 m and 0 < y < 1 m and 0 < z < 1 m and not flags & 1"

    def live_share(**more):
        runs = snapshot.live_time(**spec, **more).to_pydict()
        return sum(runs["live"]) / sum(runs["recorded"])

    assert live_share(prompt=f"{both} and module == 1", volume="x > 0") == pytest.approx(0.5, abs=0.01)
    assert live_share(prompt=both, where="prompt.x < 0") == 1
    assert live_share(prompt=f"{both} and psd < 0.3") == pytest.approx(0.75, abs=0.01)
    after = {"with": MUON, "window": [-SECOND, 0], "where": "x > 0"}
    runs = snapshot.live_time(prompt=f"{both} and not after", classes={"after": after})
    assert runs.equals(snapshot.live_time(prompt=both, **spec))
