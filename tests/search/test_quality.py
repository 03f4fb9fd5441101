"""No member of a pair lies in `off` time, or outside a good-run list, whatever is asked for."""

import json
import pickle

import corrow
import numpy as np
import pyarrow.parquet as pq
import pytest
from corrow import InputError
from corrow.origin import Origin
from corrow.query import Query

from .harness import seeds
from .random_events import EPOCH, MS, SECOND

RUN = 10 * SECOND
PARTS = {"hall": [0, 1], "module": [1, 2, 3]}
PAIRS = {"prompt": "energy > 4", "delayed": "energy < 3", "window": [0, 20 * MS]}
MUONS = {"events": "energy > 9.9", "window": ["prompt - 5 ms", "prompt"]}
SEARCHES = [
    {"prompt": "energy > 4"},
    PAIRS,
    PAIRS | {"where": "prompt.module == delayed.module", "vetoes": [MUONS]},
    PAIRS | {"window": [0, 2 * MS], "shifts": ["0 s", "150 ms", "3 s", "11 s"]},
    PAIRS | {"classes": {"after": {"with": "energy > 9.9", "window": ["-9 ms", 0]}}, "delayed": "after"},
    PAIRS | {"where": "prompt.module == delayed.module and prompt.hall == delayed.hall"},
]


def load(db):
    """Runs 1 to 4 follow each other without a gap. Module 4 is no listed part."""
    rng, count = np.random.default_rng(0), 40_000
    time = np.sort(rng.integers(4 * RUN // 1000, size=count)) * 1000
    events = {"time": EPOCH + time, "run": 1 + time // RUN, "event": np.arange(count)}
    events |= {"module": rng.integers(1, 5, count), "hall": rng.random(count) < 0.5}
    return db.load(events | {"energy": rng.uniform(0, 10, count)}, live=[[EPOCH, EPOCH + 4 * RUN]])


@pytest.fixture(scope="module")
def snapshot(cluster):
    return load(cluster.connect("quality"))


def draw_entry(rng, times):
    """Each of its edges is an event's time, or just after one."""
    first = rng.integers(len(times) - 900, size=rng.choice([1, 3, 90]))
    edges = times[np.c_[first, first + rng.integers(2, 900 // len(first), len(first))]]
    keys = {
        "times": (edges + rng.integers(2, size=edges.shape)).tolist(),
        "runs": [[2], ["3-9"], [1, 77]][rng.integers(3)],
        "module": [2, [1, 3]][rng.integers(2)],
        "hall": int(rng.integers(2)),
    }
    chances = {"times": 0.8, "runs": 0.3, "module": 0.5, "hall": 0.3}
    entry = {key: value for key, value in keys.items() if rng.random() < chances[key]} or {"runs": [4]}
    if {"times", "runs"} <= entry.keys():  # Times that miss all its runs are refused.
        entry["runs"].append(int(1 + (edges[0, 0] - EPOCH) // RUN))
    return entry


def is_off(rows, member, off, margin, needs_all=False):
    time, found = rows[f"{member}_time"].to_numpy(), np.zeros(len(rows), bool)
    for entry in off:
        in_part = np.ones(len(rows), bool)
        if entry.keys() & PARTS.keys() and not needs_all:
            in_part &= np.logical_and.reduce(
                [np.isin(rows[f"{member}_{name}"], entry.get(name, PARTS[name])) for name in PARTS]
            )
        ranges = [[*map(int, str(each).split("-"))] for each in entry.get("runs", ["1-4"])]
        for run in (run for run in range(1, 5) if any(each[0] <= run <= each[-1] for each in ranges)):
            for start, end in entry.get("times", [[0, 2**62]]):
                start, end = max(start, EPOCH + (run - 1) * RUN), min(end, EPOCH + run * RUN)
                found |= in_part & (start < end) & (start <= time) & (time < end + margin)
    return found


def assert_every_output_has(snapshot, search, rows):
    for skims in True, False:
        assert snapshot.search(**search, skims=skims).table.equals(rows)
        assert snapshot.count(**search, skims=skims) == len(rows)
    assert list(snapshot.cut_flow(**search).values())[-1] == len(rows)
    energies = rows["prompt_energy"].to_numpy()
    axis, counts = {"of": "prompt.energy", "edges": [0, 7, 10]}, [sum(energies < 7), sum(energies >= 7)]
    assert snapshot.histogram(axis, **search).values().tolist() == counts
    assert snapshot.histogram(axis, **search, per="7 s").values().sum(axis=0).tolist() == counts
    cuts = [{"prompt": f"{search['prompt']} and energy >= {least}"} for least in (0, 7)]
    assert snapshot.sweep(cuts, **search) == [len(rows), counts[1]]
    asked = [[1 + event // 10_000, event] for event in range(500, 40_000, 1001)]
    why = snapshot.why(asked, **search).to_pydict()
    prompts = set(rows["prompt_event"].to_pylist())
    assert why["selected"] == [event in prompts for event in why["event"]]


@pytest.mark.parametrize("seed", seeds(3))
def test_no_member_lies_in_drawn_off_time(make_cluster, seed):
    rng, snapshot = np.random.default_rng(seed), load(make_cluster(segment_rows=3000).connect())
    times, dropped = snapshot.search().table["prompt_time"].to_numpy(), 0
    for search in SEARCHES * 2:
        off = [draw_entry(rng, times) for _ in range(rng.integers(1, 5))]
        search = search | {"gap_margin": int(rng.choice([0, 0, 40 * MS]))}
        search |= {"scope_of": "both"} if rng.random() < 0.3 else {}
        rows = snapshot.search(**search).table
        crosses = "window" in search and "hall" not in search.get("where", "")
        bad = is_off(rows, "prompt", off, search["gap_margin"], crosses)
        if "window" in search:
            bad |= is_off(rows, "delayed", off, search["gap_margin"] * ("scope_of" in search), crosses)
        others = {name: [draw_entry(rng, times)] for name in ("quiet", "undecided")}
        print(json.dumps(search | {"off": off}))
        assert_every_output_has(
            snapshot, search | {"quality": {"parts": PARTS, "off": off} | others}, rows.filter(~bad)
        )
        dropped += bad.sum()
    assert dropped > 1000


@pytest.mark.parametrize("ranges", [0, 1, 200])
def test_a_good_run_list_holds_for_the_delayed_event(make_cluster, ranges):
    snapshot = load(make_cluster(segment_rows=3000).connect())
    good = [[EPOCH + 2 * RUN + k * 50 * MS, EPOCH + 2 * RUN + (k * 50 + 30) * MS] for k in range(ranges)]
    listed = {"1": None, "3": good or None}
    for search in SEARCHES[1], SEARCHES[3], SEARCHES[3] | {"runs": [1]}:
        rows = snapshot.search(**search).table
        bad = [{"runs": [2, 4]}]
        kept = ~is_off(rows, "prompt", bad, 0) & ~is_off(rows, "delayed", bad, 0)
        for member in ("prompt", "delayed") if good else ():
            kept &= is_off(rows, member, [{"runs": [1]}, {"times": good}], 0)
        assert_every_output_has(snapshot, search | {"good_runs": listed}, rows.filter(kept))
        windows = [{"window": search["window"]}, {"window": [0, MS]}]
        assert snapshot.sweep(windows, **search | {"window": None}, good_runs=listed)[0] == kept.sum()


SHIFTED = PAIRS | {"shifts": ["11 s"]}


def test_runs_and_times_stay_the_prompts_own(snapshot, cli, tmp_path):
    (tmp_path / "a.json").write_text(json.dumps(SHIFTED))
    count = snapshot.count(**SHIFTED, runs=[1])
    assert count > snapshot.count(**SHIFTED, runs=[1], good_runs={"1-2": None}) > 0
    assert snapshot.count(**SHIFTED, runs=[1], good_runs={"1-3": None}) == count
    cli("search", "a.json", "--dataset", "quality", "--runs", 1, "-o", "a.parquet")
    assert cli("search", "a.parquet", "--dataset", "quality", "--count").stdout == f"{count}\n"


@pytest.mark.parametrize("listed", [{"1": None}, {"1": [[EPOCH, EPOCH + RUN]]}])
def test_a_saved_result_keeps_the_meaning_of_its_list(snapshot, tmp_path, listed):
    snapshot.save(tmp_path / "new.parquet", **SHIFTED, good_runs=listed)
    assert snapshot.count(**corrow.read_result(tmp_path / "new.parquet").search) == 0

    # As release 0.8.0 saved it.
    origin = {"format": 1, "dataset": "quality", "snapshot": snapshot.id, "watermark": snapshot.watermark}
    origin |= {"final_until": None, "search": SHIFTED | {"runs": [1], "good_runs": listed}}
    rows = snapshot.search(**SHIFTED, runs=[1]).table
    pq.write_table(rows.replace_schema_metadata({"corrow": json.dumps(origin)}), tmp_path / "old.parquet")
    snapshot.save(tmp_path / "again.parquet", **corrow.read_result(tmp_path / "old.parquet").search)
    assert snapshot.count(**corrow.read_result(tmp_path / "again.parquet").search) == len(rows) > 0


def test_so_does_a_pickled_one(snapshot, monkeypatch):
    origin = Origin("quality", snapshot.id, SHIFTED | {"good_runs": {"1": [[EPOCH, EPOCH + RUN]]}}, 0, None)
    assert pickle.loads(pickle.dumps(origin)) == origin
    monkeypatch.setattr(Origin, "__getstate__", lambda self: vars(self))  # As release 0.8.0 pickled it.
    old = pickle.loads(pickle.dumps(origin))
    assert snapshot.count(**old.search) == snapshot.count(**SHIFTED, runs=[1]) > 0


def test_why_names_the_quality_and_the_list(db):
    events = {"time": EPOCH + np.arange(8) * SECOND, "run": [1] * 7 + [2], "event": range(8)}
    snapshot = db.load(events | {"module": [1, 1, 1, 1, 2, 1, 1, 1]}, live=[[EPOCH - RUN, EPOCH + RUN]])
    off = [{"times": [EPOCH + SECOND, EPOCH + 2 * SECOND]}]
    off.append({"times": [EPOCH + 4 * SECOND, EPOCH + 4 * SECOND + 1], "module": 2})
    search = {"window": ["1 s", "1 s"], "good_runs": {"1": None}, "gap_margin": "1 ns"}
    why = snapshot.why(
        [[1, k] for k in range(7)], **search, quality={"parts": {"module": [1, 2]}, "off": off}
    )
    assert list(zip(*why.select(["step", "clause"]).to_pydict().values(), strict=True)) == [
        ("delayed", "quality"),
        ("prompt", "quality"),
        ("prompt", "gap_margin"),
        ("delayed", "quality"),
        ("prompt", "quality"),
        (None, None),
        ("delayed", "good_runs"),
    ]


def test_a_watch_gives_no_member_in_off_time(db):
    off = [{"times": [EPOCH + 2 * SECOND, EPOCH + 3 * SECOND]}]
    with db.open_run(1) as writer:
        events = {"time": EPOCH + np.arange(6) * SECOND, "run": [1] * 6, "event": range(6)}
        writer.append(events, until=EPOCH + RUN)
        result = next(db.watch(since=EPOCH, window=["1 s", "1 s"], quality={"off": off}))
    assert result.table["prompt_event"].to_pylist() == [0, 3, 4]


def test_a_run_that_is_off_needs_no_column_and_no_value_in_a_table(db):
    db.load({"time": [EPOCH], "run": [1], "event": [0]})
    snapshot = db.load({"time": [EPOCH + RUN], "run": [2], "event": [0], "psd": [1.0]})
    search = {"prompt": "psd * gain > 0", "tables": {"gain": {"by": "run", "values": {2: 1}}}}
    assert snapshot.count(**search, quality={"off": [{"runs": [1]}]}) == 1


def test_a_list_may_have_a_million_intervals(snapshot):
    starts = EPOCH + np.arange(1_000_000) * 40_000
    rows = snapshot.search(**PAIRS).table
    on = [(rows[f"{member}_time"].to_numpy() - EPOCH) % 40_000 >= 10_000 for member in ("prompt", "delayed")]
    off = {"times": np.c_[starts, starts + 10_000]}
    assert snapshot.count(**PAIRS, quality={"off": [off]}) == sum(on[0] & on[1])
    quality = {"parts": {"module": [1, 2]}, "off": [off | {"module": 2}]}
    assert snapshot.count(**PAIRS, quality=quality) == sum(on[0] & on[1])
    first, second = (rows[f"{member}_module"].to_numpy() for member in ("prompt", "delayed"))
    within = {"where": "prompt.module == delayed.module", "quality": quality}
    assert snapshot.count(**PAIRS | within) == sum((first == second) & ((first != 2) | (on[0] & on[1])))


def test_many_entries_give_what_few_do(snapshot):
    spans = [[EPOCH + k * 10 * MS, EPOCH + (k * 10 + 3) * MS] for k in range(3000)]
    many = [{"times": span, "module": 1 + k % 2, "why": f"trip {k}"} for k, span in enumerate(spans)]
    few = [{"times": spans[k::2], "module": 1 + k} for k in range(2)]
    counts = [
        snapshot.count(quality={"parts": PARTS, "off": off + [{"runs": [run]} for run in (4, 50)]})
        for off in (many, few)
    ]
    assert counts[0] == counts[1] < snapshot.count(runs="1-3")


@pytest.mark.parametrize(
    ("quality", "cause"),
    [
        ({"longest_gap": "2"}, "longest_gap"),
        ({"longest_gap": 0}, "above 0"),
        ({"parts": "module"}, r"parts = \{ module = "),
        ({"parts": {"module": []}}, "lists no value"),
        ({"parts": {"module": [1.5]}}, "whole number"),
        ({"parts": {"run": [1]}}, "can't name the parts"),
        ({"parts": {"a": range(200), "b": range(200)}}, "16384 parts"),
        ({"parts": {"modul": [1]}, "off": [{"modul": 1}]}, "(?s)quality.parts.*`module`"),
        ({"parts": {"energy": [1]}, "off": [{"energy": 1}]}, "(?s)quality.parts.*integer"),
        ({"off": [{"runs": [1]}, {"module": 2}]}, r"off\[1\].*parts = \{ module = "),
        ({"parts": PARTS, "off": [{"module": 7}]}, "7 is not among `parts`"),
        ({"parts": PARTS, "off": [{"module": None, "runs": [1]}]}, "no value"),
        ({"off": [{"run": 1}]}, r"unknown key `run`. Write .* runs = \[4107"),
        ({"off": [{"start": EPOCH, "end": EPOCH + 1}]}, r"Write times = \[START, END\]"),
        ({"off": [{"why": "unsure"}]}, "needs `times`, `runs` or a part"),
        ({"quiet": [{"runs": ["9-1"]}]}, "reversed"),
        ({"off": [{"times": [EPOCH + 1, EPOCH]}]}, "ends before it starts"),
        ({"off": [{"times": [1_767_225_600, 1_767_225_601]}]}, "Unix seconds"),
        ({"off": [{"times": [1_767_225_600.5, 1_767_225_601.5]}]}, "integer nanoseconds or an ISO"),
        ({"off": [{"times": [0, 2**64]}]}, "2261"),
        ({"off": [{"times": "2026-01-01"}]}, r"\[start, end\]"),
        ({"off": [{"times": None}]}, r"\[start, end\]"),
        ({"off": [[EPOCH, EPOCH + 1]]}, "a list of entries"),
        ({"of": []}, "unknown key 'of'"),
        ([], "a dict, or the path"),
    ],
)
def test_a_bad_quality_names_its_cause(snapshot, quality, cause):
    with pytest.raises(InputError, match=cause):
        snapshot.count(quality=quality)


def test_the_cluster_takes_the_form_of_a_file(snapshot):
    def count(times):
        query = Query(snapshot.db, snapshot.id, {}, "count")
        query._request["search"]["quality"] = {"off": [{"times": times, "why": "a test"}]}
        return query.finish()["count"]

    run_1 = ["2023-11-14", "2023-11-14T22:13:30"]
    assert count(run_1) == count([run_1]) == snapshot.count(runs="2-4")
    with pytest.raises(InputError, match=r"quality.off\[0\].times"):
        count("2026-01-01")
