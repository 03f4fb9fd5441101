"""Pairs come at exactly 10 Hz. No table, name of a near or friend's null makes that another rate."""

import json

import numpy as np
import pyarrow as pa
import pytest
from corrow import InputError

from tests.declarations import always, settled

from .random_events import EPOCH, SECOND, US

NAN = float("nan")
LIVE = [[EPOCH, EPOCH + 100 * SECOND], [EPOCH + 100 * SECOND, EPOCH + 200 * SECOND]]
PLAIN = {"prompt": "3 < energy < 12", "delayed": "2 < energy < 2.5", "window": [0, "1 ms"]}
PLAIN["quality"] = {"longest_gap": "2 s"}
SCALED = PLAIN | {"prompt": "3 < e < 12", "delayed": "2 < e < 2.5", "define": {"e": "energy * k"}}
MUON = {"events": "energy > 50", "window": ["prompt - 50 ms", "prompt"]}


def drawn():
    """Beside the pairs, noise comes at 200 Hz and muons at 10 Hz."""
    rng = np.random.default_rng(0)
    prompts = SECOND // 20 + np.arange(2000) * (SECOND // 10)
    time = np.r_[prompts, prompts + 50 * US, rng.integers(200 * SECOND, size=42_000)]
    events = {"time": EPOCH + time, "run": 1 + time // (100 * SECOND), "event": np.arange(len(time))}
    events |= {"energy": np.repeat([4, 2.2, 0.2, 100], [2000, 2000, 40_000, 2000]), "module": 0 * time + 1}
    return events | {axis: rng.uniform(-500, 500, len(time)) for axis in "xyz"}


@pytest.fixture(scope="module")
def snapshot(cluster):
    return cluster.connect("calibrated-rates").load(drawn(), live=LIVE)


def by_run(first, second):
    return {"tables": {"k": {"by": "run", "values": {1: first, 2: second}}}}


def by_time(*values):
    edges = [EPOCH + 50 * SECOND * index for index in range(len(values) + 1)]
    return {"tables": {"k": {"by": "time", "edges": edges, "values": list(values)}}}


def by_time_and_radius(early):
    edges = [[EPOCH, EPOCH + 50 * SECOND, EPOCH + 200 * SECOND], ["0 m", "0.3 m", "1 m"]]
    return {"tables": {"k": {"by": ["time", "r"], "edges": edges, "values": [early, [1, 1]]}}}


DIVIDED = {"define": {"e": "energy / k"}, "delayed": PLAIN["delayed"]} | by_run(1, 0)
LIVE_SECONDS = {
    "an ordinary scale": (by_run(1, 1.01), 200),
    "an offset": (by_run(0, -0.1) | {"define": {"e": "energy + k"}}, 200),
    "a fallback": (by_run(1, NAN) | {"define": {"e": "energy * where(isnan(k), 1, k)"}}, 200),
    "a run that reads no table": (
        by_run(1, NAN) | {"define": {"e": "where(run == 2, energy, energy * k)"}, "efficiency": ["k"]},
        200,
    ),
    "NaN that passes": (PLAIN | by_time(1, 0) | {"prompt": "3 < energy < 12 and k != 0"}, 150),
    "a named limit by run": (
        by_run(1, 0.95) | {"prompt": "3 < e < 12 and k > 0.97", "efficiency": ["k"]},
        100,
    ),
    "a named limit by time": (
        by_time(1, 0.95, 1, 1) | {"prompt": "3 < e < 12 and k > 0.97", "efficiency": ["k"]},
        150,
    ),
    "a map of NaN": (by_time_and_radius([NAN, NAN]) | {"efficiency": ["k"]}, 150),
    "a map of 0": (by_time_and_radius([0, 0]) | {"efficiency": ["k"]}, 150),
    "a sum of both members": (
        PLAIN
        | by_run(1, 0)
        | {"where": "prompt.e + delayed.e > 5", "window": ["1 us", "1 ms"], "efficiency": ["k"]},
        100,
    ),
    "two clauses": (DIVIDED | {"prompt": "e > 3 and e < 12"}, 100),
    "two cuts": (DIVIDED | {"prompt": "e > 3", "where": "prompt.e < 12"}, 100),
}


@pytest.mark.parametrize(("changes", "seconds"), LIVE_SECONDS.values(), ids=LIVE_SECONDS)
def test_time_is_live_just_where_a_pair_can_pass(snapshot, changes, seconds):
    [row] = snapshot.rates(**SCALED | changes, per="1 d").to_pylist()
    assert (row["live"] / SECOND, row["rate"]) == pytest.approx((seconds, 10))


def test_a_map_is_judged_by_the_cells_within_the_cuts(snapshot):
    search = SCALED | by_time_and_radius([NAN, 1]) | {"prompt": "3 < e < 12 and r < 0.29 m"}
    assert snapshot.live_time(**search, efficiency=["k"])["live"][0].as_py() == 50 * SECOND


def test_a_negative_gain_on_negative_energies_is_live(db):
    events = drawn()
    events["energy"] *= 3 - 2 * events["run"]
    rates = db.load(events, live=LIVE).rates(**SCALED | by_run(1, -1))
    assert rates["rate"].to_pylist() == pytest.approx([10, 10])


@pytest.mark.parametrize("named", [[], ["k"], ["e"], ["energy"]])
def test_the_alarm_hears_calibrated_members_and_vetoes(cluster, named):
    for above, vetoes in (1, []), (50, [MUON | {"events": "e > 50"}]):
        events = drawn()
        kept = (events["energy"] < above) | (abs(events["time"] - EPOCH - 45 * SECOND) > 25 * SECOND)
        db = cluster.connect(f"calibrated-outage-{above}-{''.join(named)}")
        snapshot = db.load({name: values[kept] for name, values in events.items()}, live=LIVE)
        search = SCALED | by_run(1, 1.01) | {"vetoes": vetoes, "efficiency": named}
        with pytest.raises(InputError, match="fall silent"):
            snapshot.rates(**search)
        rates, _ = settled(snapshot.rates, search, always)
        assert rates["rate"].to_pylist() == pytest.approx([10, 10], rel=0.1)


def test_under_shifts_the_delayed_events_gate_belongs_in_delayed(snapshot):
    good = {"by": ["run", "module"], "values": {(1, 1): NAN, (2, 1): 1}}
    search = PLAIN | {"tables": {"good": good}, "shifts": ["50 s"], "per": "1 d"}
    search["quality"] = {"longest_gap": "2 s", "parts": {"module": [1]}}
    same = "prompt.module == delayed.module"
    with pytest.raises(InputError, match="with `shifts`, `where` can't use"):
        snapshot.rates(**search, where=f"{same} and not isnan(delayed.good)")
    search["delayed"] += " and not isnan(good)"
    assert snapshot.rates(**search, where=same)["rate"].to_pylist() == pytest.approx([10])


def test_the_name_of_a_near_stands_for_no_other(snapshot):
    def live(name, where, **more):
        near = {"mu": {"events": "module == 2", "window": ["prompt - 1 s", "prompt"]}, name: MUON}
        return snapshot.live_time(**PLAIN | more, near=near, where=f"{name}_count == 0{where}")["live"]

    usual = live("fast", "")
    assert live("mu_fast", " and mu_count < 30", efficiency=["mu"]) == usual
    quality = {"longest_gap": "2 s", "parts": {"module": [1, 2]}, "off": [{"module": 2}]}
    own = {key: f"{PLAIN[key]} and module == 1" for key in ("prompt", "delayed")}
    of_one = MUON | {"events": "energy > 50 and module == 1"}
    near = {"mu": {"events": "module == 2", "window": ["prompt - 1 s", "prompt"]}, "mu_fast": of_one}
    search = PLAIN | own | {"quality": quality, "near": near, "where": "mu_fast_count == 0"}
    assert snapshot.live_time(**search)["live"] == usual


@pytest.mark.filterwarnings("ignore:A pair needs another event")
@pytest.mark.parametrize("name", ["mu", "mu_tagged"])
def test_a_tag_beside_a_veto_of_a_like_name_is_an_efficiency(snapshot, name):
    tag = {"events": PLAIN["prompt"], "with": "energy > 50", "window": ["-100 ms", 0]}
    search = {"prompt": name, "classes": {name: tag}, "vetoes": [MUON | {"name": "mu"}]}
    clauses = json.loads(snapshot.live_time(**search, quality=PLAIN["quality"]).schema.metadata[b"clauses"])
    assert {each["taken_as"] for each in clauses} == {"efficiency"}


@pytest.mark.parametrize("cut", ["psd > 0.5", "not psd < 0.5"])
def test_a_run_whose_scores_are_all_null_is_refused(db, snapshot, cut):
    found = snapshot.search(prompt=PLAIN["prompt"]).table
    runs, late = found["prompt_run"].to_numpy(), found["prompt_time"].to_numpy() > EPOCH + SECOND
    psd = pa.array(np.ones(len(runs)), mask=(runs == 2) | ~late)
    friend = db.add_columns(pa.table({"run": runs, "event": found["prompt_event"], "psd": psd}), of=snapshot)
    search = PLAIN | {"prompt": f"{PLAIN['prompt']} and {cut}", "friends": [friend]}
    for options in {"runs": [2]}, {"efficiency": ["psd", "prompt"]}:
        with pytest.raises(InputError, match="no friend has 'psd' for any event of run 2,"):
            snapshot.rates(**search, **options)
    assert snapshot.rates(**search, runs=[1])["rate"].to_pylist() == pytest.approx([10], rel=0.02)


def test_a_calibration_that_takes_time_out_is_also_reported_as_a_gate(snapshot):
    for second, taken_as in (1.01, {"efficiency"}), (NAN, {"efficiency", "gate"}):
        clauses = json.loads(snapshot.live_time(**SCALED | by_run(1, second)).schema.metadata[b"clauses"])
        assert {each["taken_as"] for each in clauses} == taken_as


@pytest.mark.parametrize("cell", [NAN, 0, -1])
def test_a_table_shuts_out_no_module_unnoticed(db, cell):
    events = drawn()
    events["module"] = 1 + events["event"] % 2
    snapshot = db.load(events, live=LIVE)

    def search(last):
        values = {(1, 1): 1, (1, 2): 1, (2, 1): 1, (2, 2): last}
        own = {
            "tables": {"k": {"by": ["run", "module"], "values": values}},
            "efficiency": ["k"],
            "per": "1 d",
        }
        return SCALED | own | {"where": "prompt.module == delayed.module"}

    assert snapshot.rates(**search(1.01))["rate"].to_pylist() == pytest.approx([10])
    with pytest.raises(InputError, match=r"some values of `module`.*`quality.parts`"):
        snapshot.rates(**search(cell))
    listed = search(cell) | {"quality": {"longest_gap": "2 s", "parts": {"module": [1, 2]}}}
    assert snapshot.rates(**listed)["rate"].to_pylist() == pytest.approx([10])


@pytest.fixture(scope="module")
def modules(cluster):
    events = drawn()
    events["module"] = 1 + events["event"] % 2
    return cluster.connect("calibrated-modules").load(events, live=LIVE)


IN_MODULES = PLAIN | {"where": "prompt.module == delayed.module", "per": "1 d"}
IN_MODULES["quality"] = {"longest_gap": "2 s", "parts": {"module": [1, 2]}}


@pytest.mark.parametrize(
    "where",
    [
        "delayed.module - prompt.module == 0",
        "abs(prompt.module - delayed.module) < 1",
        "not (prompt.module != delayed.module or dt > 1 ms)",
    ],
)
def test_pairs_lie_in_one_part_however_that_is_spelled(modules, where):
    quality = IN_MODULES["quality"] | {"off": [{"runs": [2], "module": 2}]}
    assert modules.count(**PLAIN | {"where": where, "quality": quality}) == 1500
    assert modules.rates(**IN_MODULES | {"where": where, "quality": quality})["rate"][
        0
    ].as_py() == pytest.approx(10)


def test_a_label_of_0_is_no_fault_of_a_table(modules):
    halls = {
        "where": "prompt.hall == delayed.hall",
        "tables": {"hall": {"by": "module", "values": {1: 0, 2: 1}}},
    }
    assert modules.rates(**IN_MODULES | halls)["rate"][0].as_py() == pytest.approx(10)


@pytest.mark.parametrize(
    ("energy", "odd"), [("energy + k", NAN), ("energy * (1 + k)", NAN), ("energy * (1 + k)", -999)]
)
def test_a_table_within_a_sum_blinds_no_veto_unnoticed(snapshot, energy, odd):
    search = PLAIN | {"vetoes": [MUON | {"events": f"{energy} > 50"}], "per": "1 d"}

    def table(odd):
        edges = [EPOCH + SECOND * second for second in range(201)]
        return {"k": {"by": "time", "edges": edges, "values": [0, odd] * 100}}

    assert snapshot.rates(**search, tables=table(0))["rate"][0].as_py() == pytest.approx(10, rel=0.1)
    with pytest.raises(InputError, match="the table `k`"):
        snapshot.rates(**search, tables=table(odd))


def test_a_table_that_changes_too_often_to_follow_is_refused_if_it_has_an_odd_cell(snapshot):
    phase = {"by": "time & 1023", "edges": [0, 512, 1024], "values": [1, NAN]}
    with pytest.raises(InputError, match="too many to follow"):
        snapshot.rates(**SCALED, tables={"k": phase})


def test_a_calibration_run_makes_no_outages_of_another_runs_gaps(db):
    rng = np.random.default_rng(0)
    time = np.r_[rng.integers(200 * SECOND, size=10_000), rng.integers(100 * SECOND, 200 * SECOND, 100_000)]
    events = {"time": EPOCH + time, "run": 1 + time // (100 * SECOND), "event": np.arange(len(time))}
    events["module"] = np.where(events["event"] < 5000, 1, 2)
    rates = db.load(events, live=LIVE).rates(runs=[1], by="module", quality=IN_MODULES["quality"])
    assert rates["rate"].to_pylist() == pytest.approx([25, 25], rel=0.1)


@pytest.mark.parametrize("source_seconds", [35, 80])
def test_a_source_in_a_part_of_a_run_makes_no_outages_of_the_rest(db, source_seconds):
    rng = np.random.default_rng(0)
    time = np.r_[rng.integers(100 * SECOND, size=4000), rng.integers(source_seconds * SECOND, size=100_000)]
    events = {"time": EPOCH + time, "run": 0 * time + 1, "event": np.arange(len(time))}
    events["module"] = np.where(events["event"] < 2000, 1, 2)
    assert len(db.load(events, live=LIVE[:1]).silences(quality=IN_MODULES["quality"])) == 0


def test_a_gain_that_is_dead_in_one_module_is_noticed_in_its_run_alone(db):
    events = drawn()
    events["module"] = np.where(events["event"] < 4000, events["event"] % 2, events["event"] // 7 % 2) + 1
    gain = {"by": ["run", "module"], "values": {(1, 1): 1, (1, 2): 1, (2, 1): 1, (2, 2): NAN}}
    search = SCALED | {"tables": {"k": gain}, "quality": IN_MODULES["quality"]}
    snapshot = db.load(events, live=LIVE)
    assert snapshot.rates(**search, runs=[1])["rate"].to_pylist() == pytest.approx([10], rel=0.01)
    with pytest.raises(InputError, match="is NaN, 0 or negative in module 2"):
        snapshot.rates(**search, runs=[2])
