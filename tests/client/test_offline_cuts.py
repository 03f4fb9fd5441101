"""From a cut made elsewhere to raw records: filters, parts, and tables that other programs wrote."""

import pickle

import corrow
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
import uproot
from corrow import fetch, lookup, members

from tests import reference
from tests.client.samples import MS, SEARCH, SEARCH_TOML, T0, events, load_declared, record, with_column
from tests.declarations import STEADY_TOML
from tests.search import random_events

RECORDS = ["run", "event", "time", "raw"]
NUMBERS = ["prompt_run", "prompt_event", "delayed_run", "delayed_event"]
# Events share times and pairs, and one pair's members lie among many others'.
CROWDED = {"prompt": "energy > 10", "delayed": "energy == 4", "window": [0, 30]}
AROUNDS = [None, 0, 3, (-7, 0), (-1, 12), 10**18]
pytestmark = pytest.mark.filterwarnings("error::UserWarning")


@pytest.fixture(scope="module")
def stored():
    table = random_events.dense(np.random.default_rng(4), 1500, step=1).table
    raw = [record(*each) for each in zip(table["run"].to_pylist(), table["event"].to_pylist(), strict=True)]
    order = [(name, "ascending") for name in ["time", "run", "event"]]
    return table.append_column("raw", pa.array(raw)).sort_by(order)


def rows(batches):
    return [row for batch in batches for row in batch.to_pylist()]


def expected(stored, pairs, around):
    """By brute force, from the rows that were loaded."""
    named = {
        (row[f"{member}_run"], row[f"{member}_event"])
        for row in pairs.select(NUMBERS).to_pylist()
        for member in ["prompt", "delayed"]
    }
    every = stored.select(RECORDS).to_pylist()
    own = [row for row in every if (row["run"], row["event"]) in named]
    if around is None:
        return own
    start, end = around if isinstance(around, tuple) else (-around, around)
    return [row for row in every if any(start <= row["time"] - each["time"] <= end for each in own)]


def check_parts(stored, pairs, around, fetches):
    """Each part has what its rows need and no earlier part's did, so together they have each record once."""
    had, count = set(), len(fetches)
    for index, found in enumerate(fetches):
        needed = expected(
            stored, pairs[len(pairs) * index // count : len(pairs) * (index + 1) // count], around
        )
        assert found == [row for row in needed if (row["run"], row["event"]) not in had]
        had |= {(row["run"], row["event"]) for row in needed}
    assert sum(map(len, fetches)) == len(expected(stored, pairs, around)) > 20


@pytest.mark.parametrize("around", AROUNDS, ids=str)
def test_parts_hold_each_record_of_the_whole_fetch_once(db, stored, tmp_path, monkeypatch, around):
    monkeypatch.setattr(lookup, "_WINDOWS_PER_SEARCH", 7)
    monkeypatch.setattr(lookup, "_EVENTS_PER_SEARCH", 50)
    snapshot = db.load(stored)
    result, bare = snapshot.search(**CROWDED), snapshot.search(**CROWDED, columns=NUMBERS)
    assert rows(result.fetch(around)) == expected(stored, result.table, around)
    for whole, count in [(result, 1), (result, 7), (result, len(result) + 3), (bare, 7)]:
        parts = [whole.part(index, count) for index in range(count)]
        assert pa.concat_tables(part.table.select(NUMBERS) for part in parts).equals(bare.table)
        check_parts(stored, whole.table, around, [rows(part.fetch(around)) for part in parts])
        if count == 7:
            carried = pickle.loads(pickle.dumps(parts))
            check_parts(stored, whole.table, around, [rows(part.fetch(around)) for part in carried])

    shuffled = bare.table.take(np.random.default_rng(0).permutation(len(bare)))
    check_parts(
        stored, shuffled, around, [rows(snapshot.fetch(shuffled, around, part=(k, 5))) for k in range(5)]
    )


@pytest.mark.parametrize("suffix", [".parquet", ".arrow", ".csv", ".root"])
@pytest.mark.parametrize("columns", [None, NUMBERS], ids=["all", "numbers"])
def test_a_saved_part_stays_a_part(db, stored, tmp_path, suffix, columns):
    result = db.load(stored).search(**CROWDED, columns=columns)
    for index in range(6):
        result.part(index, 6).save(tmp_path / f"{index}{suffix}")
    parts = [corrow.read_result(tmp_path / f"{index}{suffix}", db) for index in range(6)]
    assert repr(parts[2]).endswith("(part 2/6)")
    for around in AROUNDS:
        check_parts(stored, result.table, around, [rows(part.fetch(around)) for part in parts])
    twelfths = [row for part in parts for half in (0, 1) for row in rows(part.part(half, 2).fetch(9))]
    assert sorted(twelfths, key=lambda row: (row["time"], row["run"], row["event"])) == rows(result.fetch(9))


def test_a_filtered_part_leaves_no_record_to_another(db, stored, tmp_path):
    part = db.load(stored).search(**CROWDED).part(1, 2)
    assert not rows(part.fetch(10**18))
    assert len(rows(part.filter(pc.field("dt") >= 0).fetch(10**18))) == len(stored)
    part.save(tmp_path / "part.parquet")
    pq.write_table(
        pq.read_table(tmp_path / "part.parquet")[1:].replace_schema_metadata(
            pq.read_metadata(tmp_path / "part.parquet").metadata
        ),
        tmp_path / "cut.parquet",
    )
    assert len(rows(corrow.read_result(tmp_path / "cut.parquet", db).fetch(10**18))) == len(stored)


def test_windows_cover_just_what_earlier_ones_leave():
    rng = np.random.default_rng(0)
    for _ in range(500):
        own, earlier = (rng.integers(60, size=rng.integers(8)) for _ in range(2))
        reach = (-int(rng.integers(6)), int(rng.integers(6)))
        wanted, taken = (
            {t + k for t in each for k in range(reach[0], reach[1] + 1)} for each in (own, earlier)
        )
        found = members.windows(own, earlier, reach)
        assert [time for start, end in found for time in range(start, end)] == sorted(wanted - taken)
        assert (np.diff(found.ravel()) > 0).all()
    ends = members.windows(np.array([-5, T0]), np.array([], np.int64), (-(10**30), 10**30))
    assert ends.tolist() == [[-(2**63), 2**63 - 1]]


def test_every_kind_of_mask_keeps_the_same_rows(db, stored, capfd):
    result = db.load(stored).search(**CROWDED)
    frame, keep = result.to_pandas(), result.table["dt"].to_numpy() > 10
    assert 0 < keep.sum() < len(result)
    for mask in [
        keep,
        keep.tolist(),
        frame["dt"] > 10,
        frame.sort_values("dt")["dt"] > 10,
        result.to_awkward()["dt"] > 10,
        pc.greater(result.table["dt"], 10),
        frame.set_index(NUMBERS)["dt"] > 10,
        pc.field("dt") > 10,
    ]:
        reference.assert_same(result.filter(mask).table, result.table.filter(keep))
    assert not capfd.readouterr().err
    assert rows(result.filter(keep).fetch(2)) == expected(stored, result.table.filter(keep), 2)
    nothing = result.filter(keep & ~keep)
    assert rows(nothing.fetch(2)) == rows(nothing.filter([]).part(1, 2).fetch()) == []
    for mask, cause in [
        (keep[1:], "values, but the result has"),
        (np.arange(len(keep)), "holds int64"),
        ("dt > 10 ns", "`where`"),
        (pc.field("psd") > 1, "psd"),
        (True, "can't filter"),
        (pa.array(keep, mask=~keep), "is null in"),
        (np.ma.array(keep, mask=~keep), "is null in"),
        (frame["dt"].astype("Int64").where(keep) > 10, "is null in"),
        (pc.if_else(pc.field("dt") > 10, True, pa.scalar(None, pa.bool_())), "is null in"),
        (frame.set_index("prompt_event").sort_values("dt")["dt"] > 10, "no sure order"),
        (frame.set_index("prompt_run").sort_values(["prompt_run", "dt"])["dt"] > 10, "no sure order"),
    ]:
        with pytest.raises(corrow.InputError, match=cause):
            result.filter(mask)
    for part, cause in [
        ((3, 3), "last is 2"),
        ((-1, 3), "from 0"),
        ((0, 0), "one at least"),
        ((0.5, 2), "whole"),
    ]:
        with pytest.raises(corrow.InputError, match=cause):
            result.part(*part)


def write_root(frame, path):
    with uproot.recreate(path) as file:
        file.mktree("mine", {name: frame[name].dtype for name in NUMBERS}).extend(
            {name: frame[name].to_numpy() for name in NUMBERS}
        )


def write_ntuple(frame, path):
    with uproot.recreate(path) as file:
        file.mkrntuple("mine", {name: frame[name].to_numpy() for name in NUMBERS})


def write_stream(frame, path):
    table = pa.table(frame)
    with pa.ipc.new_stream(path, table.schema) as writer:
        writer.write_table(table)


WRITERS = {
    "stream.arrow": write_stream,
    "cut.parquet": pd.DataFrame.to_parquet,
    "cut.feather": lambda frame, path: frame.reset_index().to_feather(path),
    "cut.csv": pd.DataFrame.to_csv,
    "cut.csv.gz": lambda frame, path: frame[NUMBERS].astype(float).to_csv(path, sep=";", index=False),
    "cut.h5": lambda frame, path: frame[NUMBERS].to_hdf(
        path, key="pairs", format="table", data_columns=True, index=False
    ),
    "tree.root": write_root,
    "ntuple.root": write_ntuple,
}


@pytest.mark.parametrize("name", WRITERS)
def test_a_file_from_another_program_gives_what_the_result_gives(db, cli, tmp_path, name):
    snapshot = db.load([events(1), events(2)])
    result = snapshot.search(**SEARCH)
    frame = result.to_pandas().assign(remark="looks, to me, fine")
    keep = frame["prompt_event"] % 2 == 0
    WRITERS[name](frame[keep].iloc[::-1], tmp_path / name)
    assert len(rows(snapshot.fetch(tmp_path / name))) == 20
    for around in [None, "2 ms"]:
        assert list(snapshot.fetch(tmp_path / name, around)) == list(result.filter(keep).fetch(around))
    assert "--snapshot" in cli("fetch", name, "-o", "raw.parquet", status=2).stderr
    cli("fetch", name, "--snapshot", snapshot.id, "--around", "2 ms", "-o", "raw.parquet")
    assert pq.read_table(tmp_path / "raw.parquet").to_pylist() == rows(result.filter(keep).fetch("2 ms"))


def test_any_table_of_runs_and_events_will_do(db):
    snapshot = db.load([events(1), events(2)])
    wanted = pa.concat_tables([events(1).take([7]), events(2).take([0, 29])]).select(RECORDS).to_pylist()
    numbers = {"run": [2, 1, 2, 1], "event": [29, 7, 0, 7]}
    frame = pd.DataFrame(numbers)
    for table in [
        numbers,
        pa.table(numbers),
        frame.set_index(["run", "event"]),
        frame.astype("float32"),
        frame.astype("category"),
        frame.to_records(),
        frame.assign(time="late"),
        [frame[:1], frame[1:]],
        frame.add_prefix("delayed_").assign(run=9),
        snapshot.stream(events=frame.to_numpy()),
        snapshot.search(events=frame.to_numpy()),
    ]:
        assert rows(snapshot.fetch(table)) == wanted
    assert rows(snapshot.fetch(frame[:0])) == rows(snapshot.fetch({"run": [], "event": []}, "1 s")) == []


def test_the_snapshot_named_gives_the_times_and_records(db, cli, tmp_path):
    result = db.load(events()).search(**SEARCH)
    result.save(tmp_path / "pairs.parquet")
    later = with_column(events(raw_bytes=30), "time", events()["time"].to_numpy() + 5)
    wanted = later.filter(pc.field("energy") > 1).select(RECORDS).to_pylist()
    snapshot = db.reprocess(later)
    db.vouch(1, since=1)  # Neither its times nor its records are the saved ones.
    assert rows(snapshot.fetch(result.table)) == wanted
    cli("fetch", "pairs.parquet", "--snapshot", "latest", "-o", "raw.parquet")
    assert pq.read_table(tmp_path / "raw.parquet").to_pylist() == wanted
    assert "names no search" in cli("search", "raw.parquet", status=2).stderr


def test_parts_ask_for_no_record_twice(db, stored, monkeypatch):
    monkeypatch.setattr(fetch, "_LEAST_PATIENCE_SECONDS", 60)
    monkeypatch.setattr(fetch, "_FIRST_PATIENCE_SECONDS", 60)
    snapshot, asked, download = db.load(stored), [], fetch._download
    pairs = snapshot.search(**CROWDED).table

    def counted(request, wanted, call):
        asked.extend(wanted.addresses.to_pylist())
        return download(request, wanted, call)

    monkeypatch.setattr(fetch, "_download", counted)
    for index in range(9):
        list(snapshot.fetch(pairs.to_pandas(), 5, part=(index, 9)))
    assert len(set(asked)) == len(asked) == len(expected(stored, pairs, 5)) > 20


def test_a_table_that_names_no_events_says_why(db):
    snapshot = db.load(events())
    for table, cause in [
        ({"event": [1], "energy": [2.0]}, "has `event` but no `run`"),
        ({"Run": [1], "Evt": [1]}, "needs the columns `run` and `event`.* only Run, Evt"),
        ({"run": [1], "prompt_event": [1]}, "no `prompt_run`"),
        ({"prompt_run": [1], "prompt_event": [1], "delayed_run": [1]}, "no `delayed_event`"),
        (
            {"run": [1, 1, 1], "event": [1, 30, 31]},
            f"{snapshot.id}.* lacks 2 of the 3 events: run 1, event 30; run",
        ),
        ({"run": [1, 7], "event": [1, 1]}, r"\b7\b"),
        ({"run": [1, 1], "event": [1, None]}, "`event` has no value in row 1"),
        ({"run": [np.nan, 1], "event": [1, 2]}, "`run` has no value in row 0"),
        ({"run": [1], "event": [-1]}, "`event` must be whole numbers from 0"),
        ({"run": [1], "event": [1.5]}, "`event` must be whole numbers"),
        ({"run": [2**32], "event": [1]}, "`run` must be whole numbers"),
        ({"run": [True], "event": [1]}, "holds bool"),
        ({"run": ["1"], "event": [1]}, "holds text"),
        ([{"run": [1], "event": [1]}, {"prompt_run": [1], "prompt_event": [1]}], "same members"),
    ]:
        for around in [None, "1 ms"]:
            with pytest.raises(corrow.InputError, match=cause):
                snapshot.fetch(table, around)


def test_numbers_that_lost_digits_are_refused_though_they_name_other_events(db, tmp_path):
    def numbered(run, first, step=1):
        return with_column(
            events(run, pairs=400), "event", step * np.arange(1200, dtype=np.uint64) + np.uint64(first)
        )

    snapshot = db.load(
        [numbered(1, 2**26), numbered(2, 2**55), numbered(3, 1_234_000), numbered(4, 2**28, 32)]
    )
    first, second, third, round_by_design = (
        snapshot.search(prompt="energy > 3", runs=run).to_pandas()[NUMBERS[:2]][5:-5] for run in (1, 2, 3, 4)
    )
    first.astype("float32").to_csv(tmp_path / "float32.csv")
    third.astype(float).to_csv(tmp_path / "short.csv", float_format="%g")
    for table, cause in [
        (first.astype("float32"), r"float32, which is exact only up to 2\*\*24"),
        (first.astype("float32").astype("float64"), "lost digits.* float32"),
        (tmp_path / "float32.csv", "lost digits.* printing a float32"),
        (second.astype("float64"), r"float64, which is exact only up to 2\*\*53"),
        (first.astype("float32").astype("int64"), "lost digits.* float32 gives, and the snapshot has others"),
        (second.astype("float64").astype("int64"), "lost digits.* the snapshot has others"),
        (tmp_path / "short.csv", "lost digits.* 6 digits"),
        ({"run": [1], "event": [2**26 + 2048]}, "lacks 1 of .* lost digits as float32"),
    ]:
        with pytest.raises(corrow.InputError, match=cause):
            snapshot.fetch(table)
    for table in [first.astype("float64"), second, third.astype("float32"), round_by_design]:
        assert [row["event"] for row in rows(snapshot.fetch(table))] == table["prompt_event"].tolist()


def test_a_result_whose_types_were_changed_is_looked_up_again(db, tmp_path):
    result = db.load(with_column(events(), "event", np.arange(30, dtype=np.uint64) + 2**30)).search(**SEARCH)

    def retyped(name, kind):
        index = result.table.schema.get_field_index(name)
        table = result.table.set_column(index, name, result.table[name].cast(kind, safe=False))
        pq.write_table(table, tmp_path / "pairs.parquet")
        return corrow.read_result(tmp_path / "pairs.parquet", db)

    for name, kind in [("prompt_time", "float64"), ("delayed_event", "float64"), ("prompt_run", "int64")]:
        assert rows(retyped(name, kind).part(1, 2).fetch("2 ms")) == rows(result.part(1, 2).fetch("2 ms"))
    with pytest.raises(corrow.InputError, match="`delayed_event` is float32"):
        retyped("delayed_event", "float32").fetch()


def test_batch_jobs_from_the_command_line(db, cli, stored, tmp_path):
    result = db.load(stored).search(**CROWDED)
    result.save(tmp_path / "pairs.parquet")
    result.to_pandas().to_csv(tmp_path / "mine.csv")
    for source in [["pairs.parquet"], ["mine.csv", "--snapshot", "latest"]]:
        for index in range(3):
            cli(
                "fetch",
                "--part",
                f"{index}/3",
                "-o",
                f"{index}.parquet",
                "--around",
                "-1 ns",
                "12 ns",
                *source,
            )
        fetches = [pq.read_table(tmp_path / f"{index}.parquet").to_pylist() for index in range(3)]
        check_parts(stored, result.table, (-1, 12), fetches)
    cli("fetch", "--around", "3 ns", "pairs.parquet", "-o", "raw.parquet")
    assert pq.read_table(tmp_path / "raw.parquet").to_pylist() == expected(stored, result.table, 3)
    for arguments, cause in [
        (["pairs.parquet", "--part", "3/3"], "the last is 2"),
        (["pairs.parquet", "--part", "3"], "as 3/200"),
        (["pairs.parquet", "--around", "1 ms", "5 ms"], '"-1 ms" and "5 ms"'),
        (["pairs.parquet", "--around", "-1 ms"], "not negative"),
        (["--around", "-1 ms", "5 ms"], "name the FILE"),
        (["absent.csv"], "no file absent.csv"),
    ]:
        assert cause in cli("fetch", *arguments, "-o", "refused.parquet", status=2).stderr
    assert not (tmp_path / "refused.parquet").exists()


def test_runs_and_times_on_the_command_line_narrow_the_search(db, cli, tmp_path):
    db.load([events(run) for run in range(1, 6)])
    (tmp_path / "all.toml").write_text(SEARCH_TOML)
    (tmp_path / "some.toml").write_text(
        SEARCH_TOML + f'runs = ["1-3"]\ntimes = [[{T0 + 5 * MS}, "2027-01-01"]]'
    )

    def count(*arguments):
        return int(cli("search", *arguments, "--count").stdout)

    assert count("all.toml", "--runs", "1,3-4", "--runs", "4-9") == 40
    assert count("some.toml", "--runs", "3-5") == 10
    times = ["--times", "2026-01-01", T0 + 30 * MS, "--times", T0 + 90 * MS, "2026-01-01T01:00"]
    assert (count("all.toml", *times), count("some.toml", *times)) == (4, 3)
    cli("search", "all.toml", "--runs", 2, "-o", "pairs.parquet")
    assert count("pairs.parquet") == 10
    assert "neither a run" in cli("search", "all.toml", "--runs", "x", status=2).stderr
    assert "ends before" in cli("search", "all.toml", "--times", 9, 1, status=2).stderr


@pytest.mark.parametrize("suffix", [".parquet", ".arrow", ".csv", ".root"])
def test_cut_flows_and_live_time_are_saved_with_their_search(db, cli, tmp_path, suffix):
    def read(name):
        path = tmp_path / f"{name}{suffix}"
        if suffix == ".root":
            with uproot.open(path) as file:
                return file[name].arrays().tolist()
        reader = {".parquet": pd.read_parquet, ".arrow": pd.read_feather, ".csv": pd.read_csv}[suffix]
        return reader(path).to_dict("records")

    snapshot = load_declared(db, events(1), events(2))
    veto = '[[vetoes]]\nname = \'low, "late"\'\nevents = "event == 2"\nwindow = ["prompt", "prompt + 3 ms"]'
    (tmp_path / "search.toml").write_text(STEADY_TOML + SEARCH_TOML + veto)
    search = corrow.read_search(tmp_path / "search.toml")
    cli("search", "search.toml", "--cut-flow", "-o", f"cut_flow{suffix}")
    cli("search", "search.toml", "--live-time", "--volume", "r < 1 m", "-o", f"live_time{suffix}")
    assert {row["step"]: row["count"] for row in read("cut_flow")} == snapshot.cut_flow(**search)
    assert read("cut_flow")[-1] == {"step": 'low, "late"', "count": 18}
    assert read("live_time") == snapshot.live_time(**search).to_pylist()
    db.load(events(3))
    assert cli("search", f"live_time{suffix}", "--count").stdout == "18\n"
    assert "holds a cut flow, not pairs" in cli("plot", f"cut_flow{suffix}", status=2).stderr
