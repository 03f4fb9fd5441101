"""With a pair at every nanosecond, a count equals its live time, however the cuts on tables are spelled."""

import json

import numpy as np
import pytest
from corrow import InputError

from tests.declarations import STEADY, always, settled

from .harness import seeds
from .random_events import EPOCH

pytestmark = pytest.mark.filterwarnings("ignore:In some rows")

RUNS = {5: (0, 1000), 3: (1000, 2000), 7: (2200, 3000), 8: (3000, 4000)}
MODULES, END = [1, 2, 3], 4000
ENERGIES = {"prompt": 4, "delayed": 2}
# Each gives `{e}` where the table `{k}` is 1. The first six are simple enough for a proof in every cell.
CALIBRATIONS = [
    "{e} * {k}",
    "{e} / {k}",
    "{e} * (1 / {k})",
    "{k} * {e} * {k} * {k}",
    "sqrt({k}) * {e}",
    "({e} - 0.1) * {k} + 0.1",
    "{e} * {k} ** -1",
    "floor({e} / {k})",
    "{e} * where(isnan({k}), 1, {k})",
    "where({k} > 0, {e} * {k}, {e})",
]
LIMITS = ["{k} > 0.5", "{k} != 0", "not {k} <= 0", "not isnan({k})", "{k} == 1", "not {e} * {k} <= 1"]


def load(db, noise):
    """Each module has a prompt and a delayed event at each nanosecond, and some muons."""
    rng, times = np.random.default_rng(0), np.concatenate([np.arange(*each) for each in RUNS.values()])
    kinds = [(times, 4.0), (times, 2.0), (rng.choice(times, 20), noise)]
    groups = [
        np.broadcast_arrays(time, module, kind, energy)
        for module in MODULES
        for kind, (time, energy) in enumerate([*kinds, (rng.choice(times, 30), 100.0)])
    ]
    time, module, kind, energy = np.hstack(groups)
    order = np.lexsort((kind, time))
    run = np.select([time < end for _, end in RUNS.values()], list(RUNS))
    events = {"time": time, "run": run, "module": module, "kind": kind}
    events = {name: values[order].astype(int) for name, values in events.items()}
    events |= {"time": EPOCH + events["time"], "event": np.arange(len(time)), "energy": energy[order]}
    events |= {"charge": events["energy"], "x": np.full(len(time), 100.0), "y": 0 * time, "z": 0 * time}
    return db.load(events, live=(EPOCH + np.array(list(RUNS.values()))).tolist())


@pytest.fixture(scope="module")
def snapshots(cluster):
    """Only the second has negative energies."""
    return [load(cluster.connect(f"drawn-tables-{index}"), noise) for index, noise in enumerate([0.1, -0.1])]


def draw_table(rng):
    def cell():
        return rng.choice([1.0, *odd], p=[0.7, 0.15, 0.15])

    def cells():
        return [cell() for _ in edges[1:]]

    odd = rng.choice([np.nan, 0.0, -1.0], 2)
    edges = (EPOCH + np.sort(rng.choice(np.arange(-300, END + 300), 5, replace=False))).tolist()
    rings = ["0 m", "0.5 m", "1 m"]
    tables = [
        {"by": "run", "values": {run: cell() for run in RUNS}},
        {"by": ["run", "module"], "values": {(run, part): cell() for run in RUNS for part in MODULES}},
        {"by": ["run", "r"], "edges": [rings], "values": {run: [cell()] * 2 for run in RUNS}},
        {"by": "time", "edges": edges, "values": cells()},
        {"by": ["module", "time"], "edges": [edges], "values": {part: cells() for part in MODULES}},
        {"by": ["run", "time"], "edges": [edges], "values": {run: cells() for run in RUNS}},
        {"by": ["time", "r"], "edges": [edges, rings], "values": [[each] * 2 for each in cells()]},
    ]
    return tables[rng.integers(len(tables))]


def spelled(rng, base, cuts):
    """The search with each of `cuts` in a drawn form and place."""
    clauses = {"prompt": ["kind == 0"], "delayed": ["kind == 1"], "where": [base["where"]]}
    define = {}
    for member, column, table, calibration, limit in cuts:
        value, low, high = calibration, ENERGIES[member] - 0.5, ENERGIES[member] + 0.5
        if rng.random() < 0.5:
            define[f"e_{table}"], value = value.format(e=column, k=table), "{q}"
        forms = [
            [f"{low} < {value} < {high}"],
            [f"{value} > {low}", f"{high} > {value}"],
            [f"not (not {value} > {low} or not {value} < {high})"],
            [f"abs({value} - {ENERGIES[member]}) < 0.5"],
        ]
        for clause in forms[rng.integers(len(forms))] + limit:
            owner = f"{member}." if "shifts" not in base and rng.random() < 0.4 else ""
            text = clause.format(e=owner + column, k=owner + table, q=f"{owner}e_{table}")
            clauses["where" if owner else member].append(text)
    return base | {key: " and ".join(each) for key, each in clauses.items()} | {"define": define}


def draw_base(rng):
    dt = int(rng.choice([0, 7, 120]))
    base = {"window": [dt, dt], "where": "prompt.module == delayed.module", "efficiency": []}
    starts = EPOCH + rng.integers(END, size=rng.integers(3))
    off = [{"times": [int(start), int(start) + 150], "module": int(rng.choice(MODULES))} for start in starts]
    base["quality"] = STEADY | {"parts": {"module": MODULES}, "off": off}
    look = {"events": "kind == 3", "window": ["prompt - 9 ns", "prompt"]}
    look["where"] = rng.choice(["true", "module == prompt.module", "module != prompt.module", "module == 1"])
    form = rng.integers(4)
    if form == 0:
        base["shifts"] = [100, 450, 1100]
    if form < 2:
        base["vetoes"] = [look]
    if form == 2:
        base["near"] = {"mu": look | {"where": "module == 2"}, "mu_fast": look}
        base["where"] += " and mu_fast_count == 0" + rng.choice(["", " and mu_count < 99"])
        base["efficiency"] = ["mu"]
    return base


@pytest.mark.parametrize("seed", seeds(3))
def test_every_spelling_counts_just_the_pairs_in_its_live_time(snapshots, seed):
    rng, shut = np.random.default_rng(seed), 0
    for _ in range(15):
        snapshot, base, cuts = snapshots[rng.integers(2)], draw_base(rng), []
        base["tables"] = {}
        for name in ["a", "b"][: rng.integers(1, 3)]:
            base["tables"][name] = draw_table(rng)
            limit = [rng.choice(LIMITS)] if rng.random() < 0.4 else []
            choices = [list(ENERGIES), ["energy", "charge"], [name], CALIBRATIONS]
            cuts.append((*(str(rng.choice(each)) for each in choices), limit))
            base["efficiency"] += [name] * (rng.random() < 0.5)
        answers = []
        is_provable = snapshot is snapshots[0] and all(
            column == "energy" and calibration in CALIBRATIONS[:6] for _, column, _, calibration, _ in cuts
        )
        for _ in range(3):
            search = spelled(rng, base, cuts)
            print(json.dumps(search, default=str, skipkeys=True))
            rates, search = settled(snapshot.rates, search | {"by": "module"}, always)
            assert rates["count"].to_pylist() == rates["live"].to_pylist()
            plain = {key: value for key, value in search.items() if key not in ("by", "efficiency")}
            assert snapshot.count(**plain) == sum(rates["count"].to_pylist())
            assert search["quality"] == base["quality"] or not is_provable
            answers.append(rates["live"].to_pylist())
        assert answers[0] == answers[1] == answers[2]
        shut += sum(answers[0]) < 0.8 * len(MODULES) * END
    assert shut > 3


def test_a_count_needs_the_parts_that_its_live_time_does(snapshots):
    snapshot = snapshots[0]
    off = [{"times": [EPOCH + 100 * part, EPOCH + 100 * part + 30], "module": part} for part in MODULES]
    base = {"window": [7, 7], "quality": STEADY | {"parts": {"module": MODULES}, "off": off}}
    look = {"events": "kind == 3 and module == 3", "window": ["prompt - 9 ns", "prompt"]}
    base |= {"prompt": "kind == 0 and module == 1", "delayed": "kind == 1 and module == 2"}
    searches = [
        {},
        {"vetoes": [look]},
        {"vetoes": [look | {"events": "kind == 3", "where": "module == delayed.module"}]},
        {"vetoes": [look | {"events": "kind == 3"}], "gap_margin": 5, "scope_of": "both"},
        {"vetoes": [look | {"events": "kind == 3 and module == 2"}]},
    ]
    live = [sum(snapshot.live_time(**base | each)["live"].to_pylist()) for each in searches]
    assert [snapshot.count(**base | each) for each in searches] == live == snapshot.sweep(searches, **base)
    assert [len(snapshot.search(**base | each).table) for each in searches] == live
    axis = {"of": "prompt.energy", "edges": [0, 9]}
    assert [snapshot.histogram(axis, **base | each).values()[0] for each in searches] == live
    assert live[0] == 3800 - 2 * 7 - 2 * 30


def test_a_sweep_keeps_apart_the_limits_that_shut_a_run(snapshots):
    least = {"by": "run", "values": dict.fromkeys(RUNS, 3) | {7: 20}}
    base = {"tables": {"least": least}, "quality": STEADY, "efficiency": ["least"]}
    searches = [{"prompt": f"least < energy and energy < {most}"} for most in (12, 200)]
    swept = snapshots[0].sweep(searches, output="live_time", **base)
    assert [sum(each["live"].to_pylist()) for each in swept] == [3000, 3800]


def test_a_negative_gain_that_no_proof_shuts_is_refused_until_it_is_declared(snapshots):
    gain = {"by": "run", "values": dict.fromkeys(RUNS, 1) | {7: -1}}
    search = {"prompt": "3 < energy * gain < 5 and module == 1", "tables": {"gain": gain}, "quality": STEADY}
    assert sum(snapshots[0].rates(**search)["live"].to_pylist()) == 3000
    with pytest.raises(InputError, match="`gain` is NaN, 0 or negative"):
        snapshots[1].rates(**search, efficiency=["prompt"])
    for was_off, live in (True, 3000), (False, 3800):
        rates, _ = settled(snapshots[1].rates, search, lambda *_, was_off=was_off: was_off)
        assert sum(rates["live"].to_pylist()) == live


def test_a_gap_before_a_shut_run_needs_no_declaration(snapshots):
    values = {(run, part): 0 if (run, part) == (7, 2) else 1 for run in RUNS for part in MODULES}
    search = {"prompt": "kind == 0", "delayed": "1.5 < energy * gain < 2.5", "window": [7, 7]}
    search |= {"tables": {"gain": {"by": ["run", "module"], "values": values}}, "by": "module"}
    search |= {"where": "prompt.module == delayed.module", "quality": STEADY | {"parts": {"module": MODULES}}}
    assert snapshots[0].rates(**search, runs=[7])["live"].to_pylist() == [800, 7, 800]


@pytest.mark.filterwarnings("ignore:A pair needs another event")
@pytest.mark.parametrize("form", ["veto", "tag"])
def test_a_run_whose_table_hides_the_other_events_is_refused(snapshots, form):
    search = {"tables": {"gain": {"by": "run", "values": dict.fromkeys(RUNS, 1) | {7: np.nan}}}}
    look = {"events": "energy * gain > 50", "window": ["prompt - 9 ns", "prompt"]}
    search |= {"vetoes": [look]} if form == "veto" else {"near": {"mu": look}, "where": "mu_count > 0"}
    with pytest.raises(InputError, match="`gain` is NaN, 0 or negative"):
        snapshots[0].rates(**search, quality=STEADY)
    rates, _ = settled(snapshots[0].rates, search | {"quality": STEADY}, always)
    assert [row["run"] for row in rates.to_pylist() if row["live"] == 0] == [7]
