"""A result names the search that made it, and options hold for every search that they are given with."""

import json
import os

import corrow
import numpy as np
import pyarrow.parquet as pq
import pytest

from tests.client.samples import MS, T0, events, load_declared, with_column
from tests.declarations import STEADY_TOML

HOUR = 3600 * 10**9


@pytest.fixture
def snapshot(db):
    return load_declared(db, *(events(run, pairs=run * 10) for run in (1, 2, 3)))


def scan(search):
    for length in ("1 ms", "15 ms"):
        search["vetoes"][0]["window"][0] = f"-{length}"
        yield search


def vetoing():
    return {"vetoes": [{"events": "energy > 3", "window": [None, "-1 ns"]}]}


def test_changing_a_search_afterwards_changes_no_answer(db, snapshot, tmp_path):
    counts = [snapshot.count(**search) for search in scan(vetoing())]
    assert counts[0] != counts[1]
    streams = [snapshot.stream(**search) for search in scan(vetoing())]
    assert [sum(map(len, stream)) for stream in streams] == snapshot.sweep(scan(vetoing())) == counts
    first, _ = [snapshot.search(**search) for search in scan(vetoing())]
    first.search["vetoes"].clear()
    first.save(tmp_path / "a.parquet")
    assert snapshot.count(**corrow.read_result(tmp_path / "a.parquet", db).search) == counts[0]


@pytest.mark.parametrize(
    ("entry", "options"),
    [
        ("runs = [1, 2]", ["--runs", "2-3"]),
        (f"times = [[{T0}, {T0 + 4 * HOUR}]]", ["--times", T0 + HOUR, T0 + 9 * HOUR]),
        ('good_runs = "early.txt"', ["--good-runs", "late.txt"]),
        ('define = { wanted = "1" }', ["--define", "wanted=2"]),
    ],
)
def test_options_hold_for_a_file_and_for_each_search_of_its_sweep(snapshot, cli, tmp_path, entry, options):
    (tmp_path / "early.txt").write_text("1\n2\n")
    (tmp_path / "late.txt").write_text("2\n3\n")
    prompt = 'prompt = "run == wanted"\n' if "define" in entry else 'prompt = "true"\n'
    (tmp_path / "one.toml").write_text(prompt + entry)
    (tmp_path / "many.toml").write_text(f"{prompt}[[sweep]]\n{entry}")
    assert cli("search", "one.toml", "--count", *options).stdout.split() == ["60"]
    assert cli("sweep", "many.toml", *options).stdout.split()[-1] == "60"


def test_vary_does_not_drop_a_files_sweep(snapshot, cli, tmp_path):
    (tmp_path / "a.toml").write_text('prompt = "energy > {low}"\n[[sweep]]\nruns = [1]')
    assert "[[sweep]]" in cli("sweep", "a.toml", "--vary", "low=1,2", status=2).stderr


def test_a_whole_run_stays_whole_on_a_later_snapshot(db, snapshot, cli, tmp_path):
    start = T0 + 10**13
    (tmp_path / "good.json").write_text(json.dumps({"1": None, "2": [[start, start + 5 * MS]]}))
    assert snapshot.save(tmp_path / "a.parquet", good_runs=tmp_path / "good.json") == 33
    (tmp_path / "good.json").unlink()
    db.reprocess(with_column(events(1), "time", events(1)["time"].to_numpy() + 50 * MS))
    assert cli("search", "a.parquet", "--snapshot", "latest", "--count").stdout.split() == ["33"]


@pytest.mark.parametrize(
    ("first", "own", "second", "column"),
    [
        ("--histogram prompt.energy 2 1 9", ["--weight", "0.5"], "--histogram prompt.energy 2 1 9", "sum"),
        ("--live-time", ["--per", "1 h"], "--rates", "live"),
        ("--rates", ["--per", "1 h"], "--live-time", "live"),
    ],
)
def test_a_saved_summary_keeps_its_options(snapshot, cli, tmp_path, first, own, second, column):
    (tmp_path / "a.toml").write_text(STEADY_TOML)
    cli("search", "a.toml", "-o", "a.parquet", *first.split(), *own)
    cli("search", "a.parquet", "-o", "b.parquet", *second.split())
    assert pq.read_table(tmp_path / "b.parquet")[column] == pq.read_table(tmp_path / "a.parquet")[column]


@pytest.mark.parametrize("renames", [0, 1])
def test_an_interrupted_csv_file_has_no_description_of_other_rows(
    db, snapshot, tmp_path, monkeypatch, renames
):
    snapshot.save(path := tmp_path / "a.csv", runs=[1])
    allowed, rename = iter(range(renames)), os.replace

    def interrupted(*paths):
        if next(allowed, None) is None:
            raise KeyboardInterrupt
        rename(*paths)

    monkeypatch.setattr(os, "replace", interrupted)
    with pytest.raises(KeyboardInterrupt):
        snapshot.save(path, runs=[2])
    with pytest.raises(corrow.InputError, match=r"needs a\.csv\.json"):
        corrow.read_result(path, db)


def test_a_full_mask_comes_back_from_root(db, tmp_path):
    snapshot = db.load(events().append_column("mask", [np.full(30, 2**64 - 1, np.uint64)]))
    near = {"mu": {"events": "true", "window": ["prompt - 1 s", "prompt"], "columns": {"mask": "mask"}}}
    snapshot.save(tmp_path / "a.root", prompt="event > 0", near=near, columns=["mu_mask"])
    assert corrow.read_result(tmp_path / "a.root", db).table["mu_mask"].to_pylist() == [2**64 - 1] * 29


def test_an_unquoted_time_with_nanoseconds_is_refused(tmp_path):
    (path := tmp_path / "a.toml").write_text(
        'times = [["2026-01-01T00:00:00.0000005Z", 2026-01-02T00:00:00.000Z]]'
    )
    assert corrow.read_search(path)["times"][0][0] == "2026-01-01T00:00:00.0000005Z"
    path.write_text(path.read_text().replace('"', ""))
    with pytest.raises(corrow.InputError, match="in quotes"):
        corrow.read_search(path)


def test_root_takes_nulls_that_come_late(db, tmp_path, monkeypatch):
    monkeypatch.setattr("corrow.saved._GROUP_BYTES", 1)
    db.load(events(1))
    result = db.load(events(2).drop_columns("flags")).search()
    result.table = result.table.from_batches(result.table.to_batches(10))
    result.save(tmp_path / "a.root")
    assert corrow.read_result(tmp_path / "a.root", db).table["prompt_flags"] == result.table["prompt_flags"]


def test_a_result_without_rows_is_an_awkward_array(snapshot):
    assert snapshot.search(prompt="energy > 99").to_awkward().prompt_energy.tolist() == []


def test_a_fetch_does_not_replace_the_file_of_its_tree(snapshot, cli, tmp_path):
    snapshot.save(tmp_path / "a.root")
    done = cli("fetch", "a.root:pairs", "--snapshot", snapshot.id, "-o", "a.root", status=2)
    assert "would replace" in done.stderr


def test_runs_lists_a_live_run_without_any_time(db, snapshot, cli):
    db.open_run(4)
    assert cli("runs").stdout.splitlines()[-1].split() == ["4", "1", "0", "0.000", "live"]


def test_no_repeated_option_is_dropped(snapshot, cli, tmp_path):
    for name, text in {"a.txt": "1\n2\n", "b.txt": "2\n3\n", "q.toml": 'prompt = "energy > 3"'}.items():
        (tmp_path / name).write_text(text)
    columns = ["--columns", "prompt_run", "--columns", "prompt_event"]
    cli("search", "q.toml", "--good-runs", "a.txt", "--good-runs", "b.txt", *columns, "-o", "out.parquet")
    found = pq.read_table(tmp_path / "out.parquet")
    assert found.column_names == ["prompt_run", "prompt_event"]
    assert found["prompt_run"].to_pylist() == [2] * 20
    twice = cli("search", "q.toml", "--rates", "--volume", "x < 1 m", "--volume", "y < 1 m", status=2)
    assert "only once" in twice.stderr
    assert "twice" in cli("sweep", "q.toml", "--vary", "a=1", "--vary", "a=2", status=2).stderr
