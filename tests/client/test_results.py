"""What an analyst does with a search and its result."""

import json
import pickle
import sys
from datetime import date, timedelta

import corrow
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import uproot
from corrow import fetch, progress, times, wire

from tests.client.samples import (
    MS,
    SEARCH,
    SEARCH_TOML,
    T0,
    events,
    expected_pairs,
    load_declared,
    pairs_of,
    record,
)
from tests.declarations import STEADY, Declared

NEAR = {"last": {"events": "energy < 1", "window": ["prompt - 10 ms", "prompt"], "pick": "last"}}
NEAR["last"]["columns"] = {"gap": "dt(prompt)"}


@pytest.fixture
def snapshot(db, tmp_path):
    (tmp_path / "search.toml").write_text(SEARCH_TOML)
    return load_declared(db, events())


def test_a_root_file_of_records_is_not_taken_for_a_result(snapshot, tmp_path):
    snapshot.search(**SEARCH).save_records(tmp_path / "raw.root")
    with pytest.raises(corrow.InputError, match="fetched records, not pairs"):
        corrow.read_result(tmp_path / "raw.root")


def test_the_main_job_from_the_command_line(cli, tmp_path):
    pq.write_table(events(), tmp_path / "run.parquet")
    (tmp_path / "search.toml").write_text(SEARCH_TOML)
    cli("load", "run.parquet")
    snapshot_id = cli("snapshot", "--tag", "paper").stdout.strip()
    assert snapshot_id in cli("tags").stdout
    assert cli("search", "search.toml", "--snapshot", "paper", "--count").stdout == "10\n"
    assert "2026-01-01T00:00:00.000000123Z" in cli("search", "search.toml").stdout
    cli("search", "search.toml", "-o", "pairs.parquet")
    cli("fetch", "pairs.parquet", "-o", "raw.parquet")
    members = [event for pair in expected_pairs() for event in pair]
    assert pq.read_table(tmp_path / "raw.parquet")["raw"].to_pylist() == [
        record(1, event) for event in members
    ]
    cli("plot", "pairs.parquet")
    assert (tmp_path / "pairs.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.parametrize("suffix", [".parquet", ".arrow", ".csv", ".root"])
@pytest.mark.parametrize("where", ["dt > 0", "dt < 0"])
def test_a_saved_result_reads_back_and_can_be_searched_again(db, snapshot, tmp_path, suffix, where):
    result = snapshot.search(**SEARCH, where=where)
    path = tmp_path / f"pairs{suffix}"
    assert snapshot.save(path, **SEARCH, where=where) == len(result)
    db.load(events(2))
    saved = corrow.read_result(path, db)
    assert saved.table.equals(result.table)
    assert saved.snapshot.search(**saved.search).table.equals(result.table)
    assert list(saved.fetch()) == list(result.fetch())


def test_the_command_repeats_a_saved_search_on_its_own_snapshot(db, snapshot, cli, tmp_path):
    pq.write_table(snapshot.search(**SEARCH).table, tmp_path / "pairs.parquet")
    db.load(events(2))
    assert cli("search", "pairs.parquet", "--count").stdout == "10\n"
    assert cli("search", "pairs.parquet", "--count", "--snapshot", "latest").stdout == "20\n"


def test_other_libraries_get_exact_times_and_nulls(db, tmp_path):
    result = db.load(events(raw_bytes=0)).search(**SEARCH, near=NEAR)
    times, gaps = result.table["prompt_time"].to_pylist(), result.table["last_gap"].to_pylist()
    assert gaps[:2] == [None, 7_800_000]
    frame = result.to_pandas()
    assert (frame["prompt_time"].tolist(), frame["last_gap"].tolist()[1:]) == (times, gaps[1:])
    assert result.to_awkward()["last_gap"].tolist() == gaps
    result.save(tmp_path / "a.csv")
    assert pd.read_csv(tmp_path / "a.csv")["prompt_time"].tolist() == times
    assert corrow.read_result(tmp_path / "a.csv").table.equals(result.table)
    result.save(tmp_path / "a.root")
    with uproot.open(tmp_path / "a.root") as file:
        assert file.classname_of("pairs") == "TTree"
        assert file["pairs"]["prompt_time"].array().tolist() == times
        np.testing.assert_array_equal(file["pairs"]["last_gap"].array(library="np"), np.array(gaps, float))
    assert corrow.read_result(tmp_path / "a.root").table.equals(result.table)
    assert pa.Table.from_batches(result.fetch())["raw"].null_count == 20


def test_no_number_stands_for_a_null_in_a_tree(db, tmp_path):
    def near(**columns):
        return {"near": {"last": NEAR["last"] | {"columns": columns}}}

    snapshot = db.load([events(1).append_column("hits", pa.array([3] * 30)), events(2)])
    result = snapshot.search(**SEARCH, **near(low="energy < 1", number="event"))
    result.save(tmp_path / "a.root")
    assert corrow.read_result(tmp_path / "a.root").table.equals(result.table)
    with uproot.open(tmp_path / "a.root") as file:
        for name in ["last_low", "last_number", "prompt_hits"]:
            nulls = result.table[name].is_null().to_numpy()
            assert nulls.any() and (np.isnan(file["pairs"][name].array(library="np")) == nulls).all()
    with pytest.raises(corrow.InputError, match="can't hold `last_when`"):
        snapshot.save(tmp_path / "b.root", **SEARCH, **near(when="time"))
    assert not (tmp_path / "b.root").exists()


@pytest.mark.parametrize(("around", "offsets"), [(None, [0, 1]), ("2 ms", [0, 1, 2]), (2 * MS - 1, [0, 1])])
def test_fetch_gives_each_event_once_in_order(snapshot, around, offsets):
    result = snapshot.search(**SEARCH | {"window": ["0 ns", "25 ms"]})  # Each event is in several pairs.
    wanted = [3 * pair + offset for pair in range(10) for offset in offsets]
    found = pa.Table.from_batches(result.fetch(around=around))
    assert found.equals(events().select(["run", "event", "time", "raw"]).take(wanted))


def test_fetch_keeps_the_order_asked_over_many_requests(db, monkeypatch):
    monkeypatch.setattr(fetch, "_CHUNK_BYTES", 100)
    addresses = db.load(events(pairs=100)).search().table["prompt_address"]
    order = [*range(299, 0, -2), None, 5, 5, None]
    found = pa.Table.from_batches(db.fetch(addresses.take(order)))
    assert found["raw"].to_pylist() == [event and record(1, event) for event in order]
    assert found["address"].equals(addresses.take(order))


def test_a_fetch_through_many_gateways_asks_for_each_record_once(db, monkeypatch):
    monkeypatch.setattr(fetch, "_LEAST_PATIENCE_SECONDS", 60)
    monkeypatch.setattr(fetch, "_CHUNK_BYTES", 100)
    addresses = db.load(events(pairs=100)).search().table["prompt_address"]
    asked, download = [], fetch._download

    def counted(request, wanted, call):
        asked.extend(wanted.addresses.to_pylist())
        return download(request, wanted, call)

    monkeypatch.setattr(fetch, "_download", counted)
    assert sum(batch.num_rows for batch in db.fetch(addresses)) == 300
    assert sorted(asked) == sorted(addresses.to_pylist())


def test_records_go_to_a_ttree(snapshot, cli, tmp_path):
    cli("search", "search.toml", "-o", "pairs.root")
    cli("fetch", "pairs.root", "--around", "2 ms", "-o", "raw.root")
    with uproot.open(tmp_path / "raw.root") as file:
        tree = file["records"]
        assert [bytes(raw) for raw in tree["raw"].array(library="np")] == events()["raw"].to_pylist()
        assert tree["time"].array().tolist() == events()["time"].to_pylist()


def test_max_rows_is_an_error_and_stream_has_no_limit(snapshot, cli, tmp_path):
    assert len(snapshot.search(**SEARCH, max_rows=10)) == 10
    with pytest.raises(corrow.InputError, match="max_rows"):
        snapshot.search(**SEARCH, max_rows=9)
    assert pairs_of(pa.Table.from_batches(snapshot.stream(**SEARCH))) == expected_pairs()
    cli("search", "search.toml", "--max-rows", 9, "-o", "pairs.csv", status=2)
    assert [path.name for path in tmp_path.iterdir()] == ["search.toml"]


def test_save_has_no_limit_of_its_own(snapshot, tmp_path, monkeypatch):
    monkeypatch.setattr("corrow.query.DEFAULT_MAX_ROWS", 9)
    assert snapshot.save(tmp_path / "pairs.parquet", **SEARCH) == 10
    assert sum(map(len, snapshot.stream(**SEARCH, max_rows=None))) == 10


def test_pickled_parts_share_records_beside_a_nears_column_named_time(db):
    times = T0 + np.array([100, 200, 300, 400, 401, 250, 310, 420]) * MS
    rows = {"run": [1] * 8, "event": np.arange(8), "time": times, "tag": [0, 1, 2, 3] * 2}
    near = {"events": "event >= 4", "window": ["0 s", "1 s"], "where": "tag == prompt.tag", "pick": "all"}
    near["columns"] = {"time": "dt(prompt)"}
    result = db.load(rows | {"raw": [b"record"] * 8}).search(prompt="event < 4", near={"mu": near})
    parts = [pickle.loads(pickle.dumps(result.part(index, 4))) for index in range(4)]
    fetched = pa.concat_tables(pa.table(part.fetch("2 ms")) for part in parts)
    assert sorted(fetched["event"].to_pylist()) == [*range(8)]


def test_events_are_picked_by_run_and_number(snapshot):
    assert snapshot.search(events=[(1, 7), (1, 2)]).table["prompt_event"].to_pylist() == [2, 7]


def test_summaries(snapshot, cli, tmp_path):
    veto = {"name": "first", "events": "event == 2", "window": ["prompt", "prompt + 3 ms"]}
    assert snapshot.cut_flow(**SEARCH, vetoes=[veto])["first"] == 9
    axes = [{"of": "dt", "bins": 4, "range": ["0 ns", "1 ms"]}, {"of": "prompt.energy", "edges": [0, 1, 4]}]
    histogram = snapshot.histogram(axes, **SEARCH)
    assert (histogram.view(flow=True)[1, 3], histogram.sum(flow=True)) == (10, 10)
    assert histogram.axes[0].label == "dt [ns]"
    (run,) = snapshot.live_time(**SEARCH, quality=STEADY).to_pylist()
    assert run["live"] + MS // 2 == run["recorded"] == 92_200_001  # The delayed event must lie in the run.
    assert snapshot.explain(**SEARCH)["roles"]
    (tmp_path / "dq.toml").write_text('longest_gap = "1 s"')
    for option, heading in [("--cut-flow", "step"), ("--live-time", "run"), ("--explain", "role")]:
        assert cli("search", "search.toml", "--quality", "dq.toml", option).stdout.split()[0] == heading


def test_good_run_lists(db, tmp_path):
    snapshot = db.load([events(run) for run in range(1, 6)])
    path = tmp_path / "good"

    def count(text, **scope):
        path.write_text(text if isinstance(text, str) else json.dumps(text))
        return snapshot.count(**SEARCH, good_runs=path, **scope)

    assert count("Run\n1\n\n3 - 4,5\n") == 40
    assert count("1 2 3\n4-5\n") == count("5, 1-4") == count("3\n1\n2\n1-5\n") == 50
    assert count([1, 3, 4], runs=["2-3"]) == 10
    assert count([1], runs=[2]) == 0
    assert count('"run"\n"2"\n', runs=2) == count("1-5", runs="4-12") - 10 == 10
    assert count({"1": [[T0 + 70 * MS, "2027-01-01"]], "2": [], "3": None}) == 13
    assert count({"1": [[T0 + 70 * MS, "2027-01-01"]]}, times=[[0, T0 + 80 * MS]]) == 1
    for text, cause in [
        ("1\nx\n", "line 2: 'x'"),
        ({"1": [[1, 50]]}, "outside run 1"),
        ("9", "9"),
        ("1\n#N/A\n", "#N/A"),
        ('{"1": null, "1": []}', "twice"),
        ("# none", "no runs"),
        ("# run inner outer\n1 1 1\n2 0 0\n3 1 1\n", "other columns"),
        ("# run good\n2 1\n", "other columns"),
        ("2,1,1", "other columns"),
        ("1 2", "other columns"),
        ("4 1 5", "other columns"),
        ("3-5 1", "other columns"),
        ('<?xml version="1.0"?>\n<LumiRangeCollection/>', "is XML"),
        ("1 3 5\n2 4 5\n", "other columns"),
        ("1-2 1\n3-5 0\n", "other columns"),
        ("1 1\n2\n3 1\n", "other columns"),
        ("run,quality\n1,good\n", "further column"),
        ({"1": [[1, 2]]}, "luminosity blocks"),
        ({"1": ""}, "null or a list"),
        ("# first last\n1 2\n3 3\n", "other columns"),
    ]:
        with pytest.raises(corrow.InputError, match=cause):
            count(text)
    assert count("1 \N{EN DASH} 2") == count("1-2")
    with pytest.raises(corrow.InputError, match="use `runs`"):
        db.snapshot().count(**SEARCH, good_runs=[1])


def test_long_work_shows_a_bar_only_to_a_terminal(snapshot, monkeypatch, capsys):
    monkeypatch.setattr(progress, "_DELAY_SECONDS", 0)
    list(snapshot.search(**SEARCH).fetch())
    assert capsys.readouterr().err == ""
    monkeypatch.setattr(sys.stderr, "isatty", lambda: True)
    list(snapshot.search(**SEARCH).fetch())
    assert "fetching: 100%" in capsys.readouterr().err


def test_numpy_and_datetime_values_are_exact(snapshot):
    scope = {"runs": np.array([1]), "times": [[date(2026, 1, 1), np.datetime64(T0 + 10 * MS + 1, "ns")]]}
    assert snapshot.count(**SEARCH | {"window": [np.int64(0), timedelta(microseconds=200)]}, **scope) == 2
    assert snapshot.count(**SEARCH, times=np.array([[T0, T0 + 10 * MS + 1]], "datetime64[ns]")) == 2
    result = snapshot.search(**SEARCH)
    assert list(result.fetch(np.timedelta64(2, "ms"))) == list(result.fetch("2 ms"))
    assert times.duration("1 d", "around") == 86_400 * 10**9
    assert times.instant(np.datetime64("2026-01"), "until") == 1_767_225_600 * 10**9
    for wrong in ["NaT", "3000-01-01"]:
        with pytest.raises(corrow.InputError, match=wrong):
            times.instant(np.datetime64(wrong), "until")
        with pytest.raises(corrow.InputError, match=wrong):
            snapshot.count(**SEARCH, times=np.array([[wrong, "2027-01-01"]], "datetime64[D]"))


@pytest.mark.parametrize(
    "wrong",
    [("NaT", "ns"), (600, "Y"), (1, "M"), (1500, "ps"), (2**64 // 10**9 + 1, "s"), timedelta(days=10**6)],
    ids=str,
)
def test_a_duration_without_an_exact_length_is_refused(snapshot, wrong):
    wrong = np.timedelta64(*wrong) if isinstance(wrong, tuple) else wrong
    with pytest.raises(corrow.InputError, match="timedelta"):
        times.duration(wrong, "around")
    for window in ([0, wrong], np.array([wrong, wrong])):
        with pytest.raises(corrow.InputError, match="timedelta"):
            snapshot.count(**SEARCH | {"window": window})


@pytest.mark.parametrize("suffix", ["csv", "parquet", "arrow"])
def test_a_result_of_one_column_keeps_its_null_rows(snapshot, tmp_path, suffix):
    result = snapshot.search(**SEARCH, near=NEAR, columns=["last_gap"])
    assert result.table["last_gap"].null_count
    result.save(tmp_path / f"pairs.{suffix}")
    assert corrow.read_result(tmp_path / f"pairs.{suffix}", snapshot.db).table.equals(result.table)


def test_every_kind_of_duration_keeps_its_nanoseconds():
    given = [
        np.timedelta64(3000, "ps"),
        np.timedelta64(2, "25us"),
        np.timedelta64(1, "W"),
        pd.Timedelta(1001),
    ]
    assert [times.duration(each, "around") for each in given] == [3, 50_000, 604_800 * 10**9, 1001]
    given = [np.array([[-2, 1]], "m8[m]"), pd.to_timedelta([-1001, 1]), pd.Timedelta(-1001)]
    assert json.loads(wire.encode({"of": given}))["of"] == [[[-120 * 10**9, 60 * 10**9]], [-1001, 1], -1001]


def test_display_and_plot(snapshot, tmp_path):
    result = snapshot.search(**SEARCH)
    assert repr(result).endswith(f"10 pairs in snapshot {snapshot.id}")
    assert result._repr_html_().count("<tr>") == 11
    labels = [axes.get_xlabel() for axes in result.plot(tmp_path / "a.svg").axes]
    assert [label.split()[-1] for label in labels] == ["[MeV]", "[MeV]", "[µs]", "[mm]"]
    assert len(snapshot.search(prompt="energy < 0").plot(tmp_path / "none.pdf").axes) == 1


def test_a_few_muons_do_not_squeeze_the_spectrum_into_one_bin(db, tmp_path):
    energy = np.r_[np.linspace(1, 2, 200), 4.95, 7000, 9000, np.nan]
    rows = np.arange(len(energy))
    result = db.load({"time": T0 + rows, "event": rows, "energy": energy}, set="run = 1").search()
    (axes,) = result.plot(tmp_path / "a.png").axes
    assert 4.95 < axes.get_xlim()[1] < 6
    assert axes.get_title(loc="right") == "2 above 38.3 MeV and 1 NaN not shown"


def test_a_range_without_any_run_is_pointed_out(snapshot):
    with pytest.warns(UserWarning, match="no event is in scope; a range in `runs`"):
        assert snapshot.count(**SEARCH, runs="100-200") == 0


def test_times_in_seconds_are_pointed_out(snapshot):
    for call in snapshot.count, Declared(snapshot).live_time:
        with pytest.raises(corrow.InputError, match="Unix seconds"):
            call(times=[[T0 // 10**9, T0 // 10**9 + 60]])
        with pytest.warns(UserWarning, match="nanoseconds since 1970"):
            call(times=[[0, 60]])


@pytest.mark.filterwarnings("error:no event is in scope")
def test_live_time_within_good_times_draws_no_warning(snapshot):
    assert Declared(snapshot).live_time(times=[[T0, T0 + 60 * 10**9]])["recorded"][0].as_py() > 0


def test_saving_records_points_out_events_without_one(db, tmp_path):
    result = db.load(events(raw_bytes=0)).search(**SEARCH)
    with pytest.warns(UserWarning, match="30 of the events have no raw record"):
        result.save_records(tmp_path / "raw.parquet", around=timedelta(milliseconds=2))


@pytest.mark.parametrize("suffix", [".parquet", ".arrow", ".csv", ".root"])
def test_a_result_has_just_the_columns_asked_for(db, snapshot, tmp_path, suffix):
    columns = ["last_gap", "dt", "delayed_x", "prompt_address"]
    whole = snapshot.search(**SEARCH, near=NEAR).table
    for names in [columns, *([name] for name in columns)]:
        result = snapshot.search(**SEARCH, near=NEAR, columns=names)
        assert result.table.equals(whole.select(names))
        assert "10 pairs" in repr(result)
    for names in [columns, columns[1:]]:
        path = tmp_path / f"{len(names)}{suffix}"
        snapshot.save(path, **SEARCH, near=NEAR, columns=names)
        saved = corrow.read_result(path, db)
        assert saved.table.equals(whole.select(names))
        assert saved.snapshot.search(**saved.search).table.equals(saved.table)


def test_what_needs_a_column_says_which(snapshot, cli):
    def of_both(*fields):
        return [f"{member}_{field}" for member in ["prompt", "delayed"] for field in fields]

    few = snapshot.search(**SEARCH, columns=["prompt_run", "prompt_event", "prompt_time", "prompt_address"])
    with pytest.raises(corrow.InputError, match="a fetch needs delayed_run, "):
        few.fetch()
    with pytest.raises(corrow.InputError, match="a comparison needs delayed_run, delayed_event"):
        snapshot.compare(snapshot, **few.search)
    with pytest.raises(corrow.InputError, match="prompt_energy"):
        few.plot()
    assert snapshot.compare(snapshot, **SEARCH, columns=of_both("run", "event")).unchanged == 10
    enough = snapshot.search(**SEARCH, columns=of_both("run", "event", "time", "address"))
    assert list(enough.fetch("1 ms")) == list(snapshot.search(**SEARCH).fetch("1 ms"))
    assert snapshot.count(**SEARCH, columns=["dt"]) == 10
    assert cli("search", "search.toml", "--columns", "dt, prompt_x").stdout.split()[:2] == ["dt", "prompt_x"]
    for columns, message in [
        (["dt", "energy"], r"columns\[1\]: .* no column `energy`. Did you mean `prompt_energy`"),
        (["dt", "dt"], "named twice"),
        ([], "one or more"),
        ("dt", "a list"),
        ([3], r"columns\[0\]"),
    ]:
        with pytest.raises(corrow.InputError, match=message):
            snapshot.search(**SEARCH, columns=columns)


def test_a_count_from_the_command_line_starts_without_numpy(snapshot, cli, monkeypatch):
    monkeypatch.setenv("PYTHONPROFILEIMPORTTIME", "1")
    done = cli("search", "search.toml", "--count")
    assert done.stdout == "10\n"
    assert "pyarrow.lib" in done.stderr
    assert "numpy._core" not in done.stderr


def test_a_parts_awkward_array_has_its_nulls_in_their_rows(db):
    near = {
        "mu": {"events": "event == 12", "window": ["prompt - 25 ms", "prompt"], "columns": {"n": "event"}}
    }
    result = db.load(events()).search(near=near)
    assert 0 < result.table["mu_n"].null_count < len(result)
    for index in range(3):
        part = result.part(index, 3)
        assert part.to_awkward().tolist() == part.table.to_pylist()
