"""Results, streams, histograms and records, as Polars, DuckDB and ROOT take them."""

import corrow
import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import uproot
from corrow import fetch, saved

from tests.friends.events import PAIRS, events

DT = {"of": "dt", "bins": 4, "range": ["0 ns", "2 us"]}
ENERGY = {"of": "prompt.energy", "edges": [1, 2, 4]}


@pytest.fixture
def snapshot(db):
    db.load(events(3))
    return db.load([events(run, raw=True) for run in (1, 2)])


def test_polars_and_duckdb_take_results_and_streams(db, snapshot):
    result = snapshot.search(**PAIRS)
    addresses = result.table["prompt_address"]
    for rows, expected in [
        (result, result.table),
        (snapshot.stream(**PAIRS), result.table),
        (snapshot.stream(**PAIRS, where="dt > 1 s"), result.table[:0]),
        (result.fetch(), pa.Table.from_batches(result.fetch())),
        (result.fetch(with_pairs=True), pa.Table.from_batches(result.fetch(with_pairs=True))),
        (db.fetch(addresses), pa.Table.from_batches(db.fetch(addresses))),
    ]:
        assert pa.table(rows) == expected
        assert pl.DataFrame(rows).equals(pl.DataFrame(expected))
        twice = "select (select count(*) from rows), (select count(*) from rows where true)"
        assert duckdb.sql(twice).fetchall() == [(len(expected),) * 2]


def test_a_stream_that_fails_is_no_shorter_table(snapshot):
    with pytest.raises(Exception, match="more than max_rows"):
        pa.table(snapshot.stream(**PAIRS, max_rows=5))
    with pytest.raises(corrow.InputError, match="no column `nothing`"):
        pa.table(snapshot.stream(prompt="nothing > 1"))


@pytest.mark.parametrize("columns", [None, ["prompt_run", "prompt_event", "delayed_run", "delayed_event"]])
def test_each_pair_comes_with_its_records(snapshot, monkeypatch, columns):
    monkeypatch.setattr(fetch, "_CHUNK_RECORDS", 7)  # So that batches end within a row.
    wide = snapshot.search(prompt="energy > 3", window=["0 ns", "1 s"], columns=columns)
    for result in wide, wide.part(1, 7), wide.filter([False] * len(wide)):
        rows = pa.table(result.fetch(with_pairs=True))
        assert rows.drop_columns(["prompt_raw", "delayed_raw"]) == result.table
        for row in rows.to_pylist():
            for member in "prompt", "delayed":
                record = b"record %d" % row[f"{member}_event"] if row[f"{member}_run"] < 3 else None
                assert row[f"{member}_raw"] == record
    assert pa.table(snapshot.search(runs=[1]).fetch(with_pairs=True))["prompt_raw"][5].as_py() == b"record 5"
    with pytest.raises(corrow.InputError, match="belong to no row"):
        wide.fetch("1 ms", with_pairs=True)


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        ("TH1D", {"axes": [DT]}),
        ("TH2D", {"axes": [DT, ENERGY], "weight": "delayed.energy"}),
        ("TH3D", {"axes": [DT, ENERGY, DT]}),
        ("TH2D", {"axes": [ENERGY], "per": "run"}),
        ("TH2D", {"axes": [DT], "per": "1000 s", "weight": "2"}),
        ("TTree", {"axes": [DT, ENERGY, DT], "per": "run"}),
    ],
)
def test_a_histogram_in_a_root_file_is_one_of_roots(snapshot, tmp_path, kind, options):
    snapshot.save(path := tmp_path / "bins.root", "histogram", **options, **PAIRS)
    search = PAIRS | options
    axes = search.pop("axes")
    assert saved.read_table(path) == snapshot.histogram_table(axes, **search)
    with uproot.open(path) as file:
        assert file["histogram"].classname == kind
        if kind == "TTree":
            return
        stored, expected = file["histogram"], snapshot.histogram(axes, **search)
        inner = np.s_[1:-1] if "per" in options else np.s_[:]  # Categories have no flows.
        assert expected.values(flow=True).sum() >= 30
        assert np.array_equal(stored.values(flow=True)[inner], expected.values(flow=True))
        assert np.array_equal(stored.variances(flow=True)[inner], expected.variances(flow=True))
        assert options.get("per") != "run" or stored.axes[0].labels() == ["1", "2", "3"]
        assert np.array_equal(stored.axes[-1].edges(), expected.axes[-1].edges)


def test_the_command_fetches_by_event(cli, snapshot, tmp_path):
    def fetched(*words):
        cli("fetch", "-o", "raw.parquet", *words)
        return [(row["run"], row["raw"]) for row in pq.read_table(tmp_path / "raw.parquet").to_pylist()]

    assert fetched("2:17", "1:3") == [(1, b"record 3"), (2, b"record 17")]
    assert fetched("--around", "1 ms", "1:10", "2:5") == [
        (1, b"record 10"),
        (1, b"record 11"),
        (2, b"record 5"),
    ]
    for wrong, cause in ("1:1000", "1000"), ("99999999999:1", "run"), ("raw.parquet", "RUN:EVENT"):
        assert cause in cli("fetch", "1:3", wrong, "-o", "other.parquet", status=2).stderr
