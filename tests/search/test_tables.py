"""Tables and defined quantities: their files, their refusals, their live time, and what serves them."""

import json
import math

import corrow
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corrow import InputError

from tests.counters import total
from tests.declarations import Declared, settled

from . import random_events
from .harness import check_search
from .random_events import EPOCH, MS, SECOND
from .test_cuts_in_live_time import AFTER, LAST, LENGTH, MUON, planted, search  # noqa: F401

SCALE = {"by": "run", "values": {1: 2.0, 2: 0.5, 3: 1.0}}
SHAPE = {"by": ["r", "z"], "edges": [[0, 1000, 3000], [-3000, 0, 3000]], "values": [[1, 2], [None, 4]]}
SHAPE_ROWS = {"r_low": [1000, 0, 0, 1000], "r_high": [3000, 1000, 1000, 3000], "z_low": [0, 0, -3000, -3000]}
SHAPE_ROWS |= {"z_high": [3000, 3000, 0, 0], "factor": [4, 2, 1, None]}
CALIBRATED = {"tables": {"scale": SCALE, "shape": SHAPE}, "define": {"e": "energy * scale * shape"}}


@pytest.fixture
def snapshot(db):
    """Runs 1 and 2 adjoin, and run 3 is an hour later."""
    time = EPOCH + np.array([0, 1, 2, 3, 3600 * SECOND, 3600 * SECOND + 1])
    columns = {
        "time": time,
        "run": [1, 1, 2, 2, 3, 3],
        "event": range(6),
        "energy": [3.0] * 6,
        "psd": [0.5] * 6,
    }
    columns |= {"x": [0.0] * 6, "y": [0.0] * 6, "z": [0, -1, 1000, -1000, 3000, math.nan]}
    return db.load(pa.table(columns))


def energies(snapshot, **spec):
    return np.nan_to_num(snapshot.search(**spec).table["prompt_e"].to_pylist(), nan=-1).tolist()


EXPECTED = [12, 6, 6, -1, -1, -1]


def test_a_table_is_the_same_from_any_source(snapshot, tmp_path):
    pd.DataFrame({"run": [3, 1, 2], "scale": [1, 2, 0.5], "error": 0.1}).to_csv(tmp_path / "scale.csv")
    pq.write_table(pa.table(SHAPE_ROWS), tmp_path / "shape.parquet")
    arrays = {"edges": [*map(np.array, SHAPE["edges"])], "values": np.array(SHAPE["values"], dtype=float)}
    for scale, shape in [
        (SCALE, SHAPE),
        (tmp_path / "scale.csv", str(tmp_path / "shape.parquet")),
        (
            {"by": "run", "file": tmp_path / "scale.csv"},
            {"by": ["z", "r"], "file": tmp_path / "shape.parquet"},
        ),
        ({"by": "run", "values": pd.Series(SCALE["values"])}, SHAPE | arrays),
        ({"by": "run", "runs": np.array([2, 1, 3]), "values": [0.5, 2, 1]}, SHAPE),
    ]:
        assert energies(snapshot, **CALIBRATED | {"tables": {"scale": scale, "shape": shape}}) == EXPECTED


def test_the_wire_takes_plain_lists_too(snapshot, monkeypatch):
    monkeypatch.setattr("corrow.tables.prepared", lambda tables, _: (tables, tables))
    listed = {"by": "run", "runs": [2, 1, 3], "values": [0.5, 2, 1]}
    for scale in [SCALE, listed]:
        assert energies(snapshot, **CALIBRATED | {"tables": {"scale": scale, "shape": SHAPE}}) == EXPECTED


def test_the_largest_tables(snapshot):
    edges = np.arange(-500, 501) * 10
    tables = {"scale": {"by": "run", "values": {run: run / 4 for run in range(100_000)}}}
    tables["shape"] = {
        "by": ["x", "z"],
        "edges": [edges, edges],
        "values": np.arange(1e6).reshape(1000, 1000),
    }
    cells = [500_500, 500_499, 500_600, 500_400, 500_800]
    expected = [3 * run / 4 * cell for run, cell in zip([1, 1, 2, 2, 3], cells, strict=True)]
    assert energies(snapshot, **CALIBRATED | {"tables": tables}) == [*expected, -1]


@pytest.mark.parametrize("suffix", ["parquet", "root", "csv", "arrow"])
def test_a_saved_result_holds_its_tables(snapshot, cli, tmp_path, suffix):
    folder = tmp_path / "analysis"
    folder.mkdir()
    (folder / "scale.csv").write_text("run,value\n1,2\n2,0.5\n3,1\n")
    pd.DataFrame(SHAPE_ROWS).to_csv(folder / "shape.csv", index=False, na_rep="NaN")
    (folder / "search.toml").write_text(
        'prompt = "Ecal > 7"\n[define]\nEcal = "energy * scale * Shape"\n'
        '[tables]\nscale = "scale.csv"\nShape = { by = ["r", "z"], file = "shape.csv" }\n'
    )
    assert cli("search", folder / "search.toml", "--count").stdout == "1\n"
    cli("search", folder / "search.toml", "-o", f"saved.{suffix}")
    (folder / "scale.csv").write_text("run,value\n1,9\n2,9\n3,9\n")
    (folder / "shape.csv").unlink()
    saved = corrow.read_result(tmp_path / f"saved.{suffix}")
    assert saved.table["prompt_Ecal"].to_pylist() == [12]
    assert saved.search["tables"]["Shape"]["values"] == SHAPE["values"]
    for options, count in [
        ([], 1),
        (["--table", "scale=analysis/scale.csv"], 3),
        (["--define", "Ecal=9 MeV"], 6),
    ]:
        assert int(cli("search", f"saved.{suffix}", "--count", *options).stdout) == count


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_a_saved_table_reads_a_new_file_as_it_did_the_first(snapshot, cli, tmp_path, suffix):
    (tmp_path / "both.csv").write_text("run;scale;late\n1;0,000;9,000\n2;0,000;9,000\n3;0,000;9,000\n")
    table = {"file": "both.csv", "column": "late", "decimal": ","}
    (tmp_path / "search.json").write_text(json.dumps({"prompt": "scale > 1", "tables": {"scale": table}}))
    cli("search", "search.json", "-o", f"saved.{suffix}")
    for options in [], ["--table", "scale=both.csv"]:
        assert cli("search", f"saved.{suffix}", "--count", *options).stdout == "6\n"


def test_a_weighted_histogram_over_dates_by_the_command(snapshot, cli, tmp_path):
    (tmp_path / "search.json").write_text(json.dumps(CALIBRATED))
    options = ["--histogram", "prompt.time", 2, "2023-11-14T22:00", "2023-11-15", "--weight", "prompt.scale"]
    assert "variance" in cli("search", "search.json", *options).stdout
    cli("search", "search.json", *options, "-o", "bins.parquet")
    bins = pq.read_table(tmp_path / "bins.parquet").to_pydict()
    assert (bins["count"], bins["sum"], bins["variance"]) == ([0, 4, 2, 0], [0, 5, 2, 0], [0, 8.5, 2, 0])
    assert bins["x_low"][2] == np.datetime64("2023-11-14T23:00", "ns").astype(int)


def test_a_table_needs_just_the_runs_in_reach(snapshot):
    def only(*runs):
        return {"tables": {"scale": {"by": "run", "values": dict.fromkeys(runs, 1)}}, "prompt": "scale > 0"}

    assert snapshot.count(**only(1), runs=[1]) == 2
    assert snapshot.count(**only(1, 2), runs=[1], window=[0, MS]) == 5
    with pytest.raises(InputError, match=r"tables.scale: there is no value for run 2, nor for 1 more"):
        snapshot.count(**only(1))
    pairs = only(1) | {"runs": [1], "window": [0, MS]}
    assert snapshot.count(**pairs, where="prompt.scale > 0", define={"e": "scale"}) == 5
    look = {"window": ["prompt", "prompt + 1 ms"]}
    for use in [
        {"delayed": "scale > 0"},
        {"where": "delayed.scale > 0"},
        {"define": {"e": "scale"}},
        {"vetoes": [look | {"events": "scale > 5"}]},
        {"vetoes": [look | {"where": "scale > 5"}]},
        {"near": {"n": look | {"columns": {"k": "scale"}}}},
        {"classes": {"c": {"with": "scale > 0", "window": [0, MS]}}, "prompt": "c"},
    ]:
        with pytest.raises(InputError, match=r"run 2\. It is out of scope, but so close"):
            snapshot.search(**pairs | use)
    with pytest.raises(InputError, match=r"run 2\. It is out of scope, but so close"):
        snapshot.histogram({"of": "delayed.scale", "edges": [0, 2]}, **pairs)


def test_bad_definitions_name_their_cause(snapshot):
    def shape(**changes):
        return {"tables": {"shape": SHAPE | changes}}

    near = {"window": [-5, 0], "columns": {"id": "event"}}
    for spec, cause in [
        ({"define": {"a": "b + 1", "b": "2 * a"}}, "cycle: a -> b -> a"),
        ({"define": {"a": "shape"}} | shape(by=["a", "z"]), "cycle: a -> shape -> a"),
        ({"define": {"a": "c"}, "classes": {"c": "a > 1"}}, "cycle: c -> a -> c"),
        ({"define": {"energy": "2 * x"}}, "`energy` can't name a quantity"),
        ({"define": {"psd": "2 * `psd`"}}, "already have a column `psd`"),
        ({"define": {"shape": "1"}} | shape(), "define.shape has this name too"),
        ({"define": {"e": "enrgy * 2"}}, r"define.e, column 1: .*no column `enrgy`.*`energy`"),
        ({"define": {"far": "2 * r"}, "prompt": "far < 17"}, "`far` is a length"),
        (CALIBRATED | {"prompt": "e < 2 m"}, "`e` is an energy"),
        (shape(edges=[[0, 3000, 1000], [-1, 0, 1]]), r"tables.shape.edges\[0\]: .*1000 follows 3000"),
        (shape(edges=[[0, 1, "2 ms"], [-1, 0, 1]]), "must be a length"),
        (shape(edges=[0, 1, 2]), "2 lists of edges"),
        (shape(values=[[1, 2], [3]]), r"values\[1\]: this must be a list of 2, one for each bin"),
        (shape(values=[[1, 2], [3, "4"]]), r"values\[1\]\[1\]: this must be a number"),
        (shape(values=[[1, 2], [3, math.inf]]), "infinite"),
        (shape(unit="furlong"), "no unit"),
        ({"tables": {"gain": {"by": "psd", "values": {1: 1}}}}, "edges"),
        ({"tables": {"scale": {"by": "run", "values": {}}}}, "lists no run"),
        (
            {"tables": {"scale": {"by": "run", "values": {"one": 1}}}},
            "tables.scale: a key has a whole number",
        ),
        ({"tables": {"scale": {"by": "run", "runs": [1, 1], "values": [1, 2]}}}, "run 1 is listed twice"),
        (
            {"tables": {"scale": {"by": "run", "runs": [1, 2], "values": [1]}}},
            "has 1 values, and must have 2",
        ),
        ({"classes": {"many": {"events": "true", "at_least": 2}}}, "at_least: this needs `with`"),
        ({"classes": {"many": AFTER | {"with": "true", "at_least": 0}}}, "from 1"),
        ({"near": {"n": near | {"by": "energy"}}}, 'needs pick = "closest"'),
        ({"near": {"n": near | {"sums": {"id": "energy"}}}}, "already has a column `n_id`"),
    ]:
        with pytest.raises(InputError, match=cause):
            snapshot.count(**spec)


def test_bad_files_name_their_cause(snapshot, tmp_path):
    for text, cause in [
        ("number,scale\n1,1\n", "no column `run`, only number, scale"),
        ("run,a,b\n1,1,1\n", "name the column of values"),
        ("run,a\n1.5,1\n", "not whole numbers"),
        ("run,a\n1,1\n,2\n", "`run`: it has no value in row 1"),
        ("run,a\n1,high\n", "`a`: it holds text"),
        ("run,a\n", "must have rows"),
        ("run,a\n1,2,3\n", "have 3 cells, and the row above them has 2"),
        ("z_low,z_high,a\n0,2,1\n1,3,1\n", "from 0 to 2 is reversed, or overlaps"),
        ("z_low,z_high,a\n0,1,1\n2,3,1\n", "0 rows for the cell from z = 1"),
    ]:
        (tmp_path / "bad.csv").write_text(text)
        with pytest.raises(InputError, match=f"tables.t: .*bad.csv: .*{cause}"):
            snapshot.count(tables={"t": tmp_path / "bad.csv"})


def test_a_new_calibration_is_served_by_the_plain_searchs_skim(make_cluster):
    rng = np.random.default_rng(0)
    table = random_events.sparse(rng, 100_000).table
    pairs = {"window": ["0 ns", "1 ms"], "where": "distance <= 1.5 m"}
    pairs["vetoes"] = [{"events": MUON, "around": "either", "window": ["-50 ms", "0 ns"]}]

    def calibrated():
        scale = {"by": "run", "values": {run: rng.uniform(0.99, 1.01) for run in range(100, 103)}}
        shape = {
            "by": "z",
            "edges": np.linspace(-9000, 9000, 7).tolist(),
            "values": rng.uniform(0.99, 1.01, 6).tolist(),
        }
        cuts = {"prompt": "0.7 <= e <= 12", "delayed": "1.9 <= e <= 2.5"}
        return pairs | CALIBRATED | cuts | {"tables": {"scale": scale, "shape": shape}}

    with make_cluster().connect() as db:
        snapshot = db.load(table)
        assert snapshot.explain(**calibrated())["rows"] < len(table) / 2, "it tests skims"
        assert snapshot.count(**calibrated()) > 0
        assert total(db, "sketch_rows_searched") == 0
        check_search(snapshot, table, calibrated())


def test_live_time_is_where_a_table_has_numbers(planted):  # noqa: F811
    by_run = {"by": "run", "values": {3: 1, 4: None, 7: 2}}
    by_time = {"by": "time", "edges": [EPOCH + 7, EPOCH + 900, EPOCH + 2001], "values": [1, 2]}
    crowd = {"events": MUON, "with": MUON, "window": [-150, 150], "at_least": 3}
    total = {"mu": LAST | {"sums": {"total": "energy"}, "pick": "closest", "by": "energy"}}
    for spec in [
        search("energy * k > 1", tables={"k": by_run}),
        search("k == 2", tables={"k": by_run}),
        search(delayed="not isnan(energy * k)", tables={"k": by_run}),
        search("energy * k > 1", tables={"k": by_time}),
        search(
            tables={"k": by_run},
            vetoes=[{"events": "energy * k > 90", "around": "either", "window": [-30, 0]}],
        ),
        search(
            classes={"crowd": crowd}, vetoes=[{"events": "crowd", "around": "either", "window": [-30, 0]}]
        ),
        search(where="mu_count == 0 and mu_total < 1", near=total),
    ]:
        assert (
            sum(settled(planted.live_time, spec)[0]["live"].to_pylist())
            == planted.count(**spec)
            < LENGTH - 25
        ), spec
    for spec, cause in [
        (search("not many", classes={"many": AFTER | {"at_least": 2}}), "by `many`"),
        (search(where="mu_total < 100", near=total), "by `mu`"),
        (search(where="not mu_gap <= 30 ns", near=total), "by `mu`"),
        (search("k > 1", tables={"k": by_time}), rf"times=\[\[{EPOCH + 900},{EPOCH + 2001}\]\]"),
        (search("k * 1 ns > time % 2 ns", tables={"k": by_time}), "efficiency="),
        (search(where="delayed.energy * delayed.k > 1", tables={"k": by_time}, shifts=[90]), "with `shifts`"),
    ]:
        with pytest.raises(InputError, match=cause):
            planted.live_time(**spec)


def test_a_map_narrows_the_volume_of_live_time(db):
    """Each second a muon at z = 1 m blinds all within 2 m of it for half a second."""
    seconds = np.arange(200)
    columns = {"time": EPOCH + seconds * SECOND, "run": [1] * 200, "event": seconds, "energy": [500.0] * 200}
    snapshot = db.load(pa.table(columns | {"x": [0.0] * 200, "y": [0.0] * 200, "z": [1000.0] * 200}))
    vetoes = [{"events": "energy > 100", "window": ["-0.5 s", 0], "where": "distance(prompt) < 2 m"}]
    tables = {"shape": {"by": "z", "edges": [-9000, -500, 0, 500], "values": [None, 1, 1]}}
    tables["scale"] = {"by": "run", "values": {1: 1.01}}

    def share(prompt, **options):
        row = (
            Declared(snapshot)
            .live_time(prompt=f"energy < 100 and {prompt}", vetoes=vetoes, tables=tables, **options)
            .to_pylist()[0]
        )
        return row["live"] / row["recorded"]

    assert share("shape > 0 and r < 3 m") == pytest.approx(share("abs(z) < 0.5 m and r < 3 m"), abs=0.005)
    assert share("shape > 0 and r < 3 m") < share("r < 3 m") - 0.01
    with pytest.raises(InputError, match="`volume`"):
        share("energy * shape > 1 and r < 3 m")
    assert share("r * scale < 3 m", volume="r * 1.01 < 3 m", efficiency="scale") == share("r * 1.01 < 3 m")
