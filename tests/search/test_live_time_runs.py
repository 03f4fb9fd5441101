"""Live time follows what tables and cuts say of runs and times, for every `dt`, or it is refused."""

import numpy as np
import pytest
from corrow import InputError

from tests.declarations import Declared, always, efficiency_in, settled

from .random_events import EPOCH, SECOND

RUN, EVENTS = 100 * SECOND, 600_000
EDGES = [EPOCH + run * RUN for run in range(5)]


def four_runs():
    """`psd` is NaN in run 3, and a pulser fires each second."""
    rng = np.random.default_rng(3)
    time = np.r_[np.arange(400) * SECOND, rng.integers(4 * RUN, size=EVENTS - 400)]
    events = {"time": EPOCH + time, "run": time // RUN + 1, "event": np.arange(EVENTS)}
    events |= {"energy": rng.exponential(0.6, EVENTS), "z": rng.uniform(-5000, 5000, EVENTS)}
    events |= {"module": rng.integers(0, 4, EVENTS), "pulser": events["event"] < 400}
    events["psd"] = np.where(events["run"] == 3, np.nan, rng.random(EVENTS))
    events["module"][:400] = 0
    return events


def load(db, events, kept=slice(None)):
    snapshot = db.load({name: column[kept] for name, column in events.items()}, live=[[EDGES[0], EDGES[-1]]])
    return Declared(snapshot, longest_gap="2 s")


@pytest.fixture(scope="module")
def snapshot(cluster):
    return load(cluster.connect("live-time-runs"), four_runs())


@pytest.fixture(scope="module")
def module_off(cluster):
    """Module 1 is off in run 2."""
    events = four_runs()
    snapshot = load(cluster.connect("module-off"), events, (events["run"] != 2) | (events["module"] != 1))
    return Declared(snapshot, longest_gap="2 s", parts={"module": range(4)})


def live_seconds(snapshot, **search):
    return sum(snapshot.live_time(**search)["live"].to_pylist()) / SECOND


def assert_shuts_the_last_run(snapshot, cut, by, bad):
    """By the table alone, or else by the `off` that a refusal gives."""
    search = {
        "prompt": cut,
        "tables": {"gain": by | {"values": [1, 1.1, 1, bad]}},
        "quality": snapshot.quality,
    }
    live = settled(snapshot.live_time, search, always)[0]["live"]
    assert sum(live.to_pylist()) / SECOND == pytest.approx(300, abs=2)


def test_a_barren_run_is_noticed_however_rare_the_selection(snapshot):
    with pytest.raises(InputError, match="fall silent") as refusal:
        snapshot.live_time(prompt="psd > 0.998")
    assert live_seconds(snapshot, prompt="psd > 0.998", runs=[1, 4]) == 200
    assert live_seconds(snapshot, prompt="psd > 0.998", efficiency=efficiency_in(refusal.value)) == 400


@pytest.mark.parametrize("bad", [0, float("nan")])
@pytest.mark.parametrize("cut", ["energy * gain > 4", "sqrt(energy * gain / 1 MeV)**2.04 > 4"])
@pytest.mark.parametrize("by", [{"by": "run", "runs": [1, 2, 3, 4]}, {"by": "time", "edges": EDGES}])
def test_a_table_leaves_out_its_bad_runs_or_times(snapshot, bad, cut, by):
    assert_shuts_the_last_run(snapshot, cut, by, bad)


@pytest.mark.parametrize(
    ("cut", "bad"),
    [
        ("4 < energy / gain < 8", 0),
        ("not energy * gain < 4", 0),
        ("4 < energy * gain < 8", -1),
        ("energy > 4 and abs(energy - 5 * gain) < 3", 0),
    ],
)
@pytest.mark.parametrize("by", [{"by": "run", "runs": [1, 2, 3, 4]}, {"by": "time", "edges": EDGES}])
def test_a_table_shuts_however_the_cut_uses_it(snapshot, cut, bad, by):
    assert_shuts_the_last_run(snapshot, cut, by, bad)


@pytest.mark.parametrize("member", ["prompt", "delayed"])
@pytest.mark.parametrize(
    "cut",
    [
        "0.9 * peak <= energy <= 1.1 * peak",
        "abs(energy - peak) <= 0.1 * peak",
        "energy * (peak + 1e-6) > 1",
        "0.9 <= energy <= 1.1 and (run != 2 or energy > 3)",
        "0.9 <= energy <= 1.1 and energy > 3 * (run == 2)",
        f"0.9 <= energy <= 1.1 and (time < {EPOCH + 350 * SECOND} ns or energy > 3)",
    ],
)
def test_a_cut_that_lets_nothing_pass_for_a_while_is_noticed(snapshot, member, cut):
    edges = [EPOCH + seconds * SECOND for seconds in (0, 130, 170, 400)]
    search = {
        member: cut,
        "window": [0, "1 us"],
        "tables": {"peak": {"by": "time", "edges": edges, "values": [1, 0, 1]}},
    }
    with pytest.raises(InputError, match="efficiency="):
        snapshot.live_time(**search)
    live = settled(snapshot.live_time, search | {"times": [[EDGES[0], EDGES[1]]]})[0]["live"]
    assert live.to_pylist() == [RUN]


def test_a_calibrated_selection_may_truly_come_and_go(db):
    events = four_runs()
    events["energy"] += 20 * ((events["time"] - EPOCH) % RUN < RUN / 2)
    scale = {"by": "run", "values": {"1-2": 0.98, "3-4": 1.02}}
    live, _ = settled(
        load(db, events).live_time, {"prompt": "energy * scale > 15", "tables": {"scale": scale}}
    )
    assert live["live"].to_pylist() == [RUN] * 4


def assert_error_covers(snapshot, search, dt):
    loose, exact = (snapshot.live_time(**search, dt=each).to_pandas() for each in (None, dt))
    assert (abs(loose.live - exact.live) > 0).any() and (abs(loose.live - exact.live) <= loose.error).all()


GOOD = {"tables": {"good": {"by": "run", "values": {1: 1, 2: 0, 3: 1, 4: 0}}}}


@pytest.mark.parametrize(
    ("search", "seconds"),
    [
        ({"where": "prompt.run == delayed.run"}, 4 * 96),
        ({"where": "prompt.run != delayed.run"}, 3 * 4),
        (GOOD | {"prompt": "good == 1", "delayed": "good == 1"}, 2 * 96),
    ],
)
def test_a_cut_on_the_delayed_events_run_makes_it_depend_on_dt(snapshot, search, seconds):
    assert_error_covers(snapshot, search | {"window": ["0 s", "7 s"]}, "7 s")
    assert live_seconds(snapshot, **search, window=["0 s", "7 s"], dt="4 s") == seconds
    assert (
        live_seconds(snapshot, **search | {"where": "prompt.run == delayed.run"}, window=[0, "1 ms"]) >= 200
    )


def test_a_window_of_whole_periods_does_not_hide_its_dependence_on_dt(snapshot):
    veto = {"events": "pulser", "around": "either", "window": ["-100 ms", "0 s"]}
    assert_error_covers(snapshot, {"window": ["2 s", "4 s"], "vetoes": [veto], "runs": [1, 2]}, "2.5 s")


def test_one_rows_dependence_on_dt_does_not_hide_in_the_sum(snapshot):
    assert_error_covers(snapshot, {"window": ["0 s", "5 s"]}, "5 s")


def test_rates_go_by_run_and_interval(snapshot):
    rows = snapshot.rates(prompt="energy > 3", by="run", per=[EDGES[0:3:2], EDGES[2::2]]).to_pylist()
    assert [(row["run"], row["live"]) for row in rows if row["count"]] == [(run, RUN) for run in (1, 2, 3, 4)]
    rows = snapshot.rates(prompt="energy > 3", by="run", per="200 s").to_pylist()
    assert [sum(row["live"] for row in rows if row["run"] == run) for run in (1, 2, 3, 4)] == [RUN] * 4


def test_rates_go_by_a_quantity_and_have_every_value_that_the_cut_allows(snapshot):
    search = {"define": {"hall": "module // 2"}, "runs": [1]}
    rates = snapshot.rates(**search, prompt="energy > 99", by="hall").to_pydict()
    assert (rates["hall"], rates["count"], rates["live"]) == ([0, 1], [0, 0], [RUN, RUN])
    assert snapshot.rates(**search, prompt="energy > 99 and hall > 0", by="module")["module"].to_pylist() == [
        2,
        3,
    ]


def test_rates_go_by_no_null_and_by_no_class(snapshot):
    with pytest.raises(InputError, match="null for some events"):
        snapshot.rates(define={"q": "4 // module"}, by="q")
    hidden = snapshot.rates(classes={"module": "energy > 1"}, by="module", runs=[1])
    assert hidden == snapshot.rates(by="module", runs=[1])


def test_a_table_of_whole_numbers_may_be_a_key(snapshot):
    tables = {
        "hall": {"by": "module", "values": {"0-1": 0, "2-3": 1}},
        "gain": {"by": "hall", "values": {0: 1, 1: 0}},
    }
    counts = [snapshot.count(prompt=cut, runs=[1]) for cut in ("module < 2", "module >= 2")]
    assert snapshot.count(prompt="gain == 1", tables=tables, runs=[1]) == counts[0]
    assert snapshot.rates(tables=tables, by="hall", runs=[1])["count"].to_pylist() == counts


def test_the_error_allows_for_the_rows_that_one_pair_has(snapshot):
    near = {
        "third": {"window": ["prompt - 20 ms", "prompt"], "pick": "all", "columns": {"gap": "dt(prompt)"}}
    }
    for where in ["true", "third_gap < 10 ms"]:
        with pytest.warns(UserWarning, match="efficiency"):
            rates = snapshot.rates(prompt="energy > 4", near=near, where=where, runs=[3, 4], per="1 s")
        inner = rates.slice(1, len(rates) - 2)
        error = np.mean(np.square(inner["error"])) ** 0.5
        assert np.std(inner["rate"]) == pytest.approx(error, rel=0.2)


def test_a_module_that_is_off_is_noticed_in_a_search_of_all(module_off):
    same = {"window": [0, "1 ms"], "where": "prompt.module == delayed.module"}
    for search in [{"prompt": "energy > 1"}, {"prompt": "energy > 5", "per": "1 s", "skims": False}, same]:
        for call in [module_off.rates, module_off.live_time]:
            with pytest.raises(InputError, match=r"(?s)has no event for.*module = 1"):
                call(**search)
    with pytest.raises(InputError, match=r"(?s)has no event for.*module = 1"):
        module_off.sweep([{"prompt": "energy > 1"}, {"prompt": "energy > 2"}], output="live_time")
    assert live_seconds(module_off, runs=[1, 3, 4]) == 300
    quality = module_off.quality | {"off": [{"runs": [2], "module": 1}]}
    assert live_seconds(module_off, prompt="module == 1", quality=quality) == 300
    for search in [
        {"prompt": "module != 1"},
        {"prompt": "module // 2 == 1"},
        same | {"delayed": "module > 1"},
    ]:
        assert live_seconds(module_off, **search, quality=quality) == pytest.approx(400, abs=0.01)


@pytest.mark.parametrize(("start", "end"), [(170, 200), (0, 300)])
@pytest.mark.parametrize("names", [[1, 128, 2, 3], [0, 1_270_000, 254, -127]])
def test_a_module_is_missed_in_part_of_a_run_or_in_most_runs(db, start, end, names):
    events = four_runs()
    seconds = (events["time"] - EPOCH) / SECOND
    kept = (events["module"] != 1) | (seconds < start) | (seconds >= end)
    snapshot = load(db, events | {"module": np.array(names)[events["module"]]}, kept)
    search = {"prompt": f"module == {names[1]}", "quality": snapshot.quality | {"parts": {"module": names}}}
    with pytest.raises(InputError, match=f"(?s)has no event for.*module = {names[1]}"):
        snapshot.rates(**search)
    assert live_seconds(snapshot, **search, times=[[EPOCH + end * SECOND, EDGES[-1]]]) == 400 - end
    live = settled(snapshot.live_time, search, always)[0]["live"]
    assert sum(live.to_pylist()) / SECOND == pytest.approx(400 - end + start, abs=0.05)


def test_two_ranges_of_runs_skip_the_one_that_they_share(snapshot, cli, tmp_path):
    (tmp_path / "good.txt").write_text("1-2\n5-9\n")
    assert snapshot.count(runs="1-5", good_runs=tmp_path / "good.txt") == snapshot.count(runs=[1, 2])
    with pytest.raises(InputError, match="run 5"):
        snapshot.count(runs=[1, 5], good_runs=tmp_path / "good.txt")


def test_the_command_takes_bare_limits_of_a_histogram(snapshot, cli, tmp_path):
    (tmp_path / "a.toml").write_text("runs = [1]")
    options = ["--dataset", snapshot.db.dataset, "--histogram", "prompt.time", 1, EDGES[0], EDGES[1]]
    assert cli("search", "a.toml", *options).stdout.splitlines()[2].split()[-1] == str(
        snapshot.count(runs=[1])
    )
