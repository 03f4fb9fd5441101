"""The numbers in a lookup table's file mean what the file says."""

from decimal import Decimal

import corrow
import h5py
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corrow.table_files import read_table

from tests.client.samples import events, with_column


@pytest.mark.parametrize("heading", ["limit (keV)", "limit [KEV]", "limit_keV", "E/keV", "limit_kev"])
def test_a_unit_in_the_heading_of_the_values_is_not_ignored(db, tmp_path, heading):
    (path := tmp_path / "a.csv").write_text(f"run,{heading}\n1,700\n")
    snapshot = db.load(events())
    for unit in ({}, {"unit": "MeV"}):
        with pytest.raises(corrow.InputError, match=r"(?i)the unit .*(kev|[µμm]s|seconds)"):
            snapshot.count(prompt="energy > limit", tables={"limit": {"file": path, **unit}})
    assert snapshot.count(prompt="energy > limit", tables={"limit": {"file": path, "unit": "keV"}}) == 20


@pytest.mark.parametrize("heading", ["limit (MeV)", "e_min", "n_events", "m", "pe_per_MeV", "limit (fitted)"])
def test_other_headings_need_no_unit(db, tmp_path, heading):
    (path := tmp_path / "a.csv").write_text(f"run,{heading}\n1,0.7\n")
    assert db.load(events()).count(prompt="energy > limit", tables={"limit": path}) == 20


def test_a_decimal_edge_is_the_float_that_a_load_makes_of_it(db, tmp_path):
    edges = [*map(Decimal, ["0.0", "0.3", "0.7", "2.0"])]
    table = pa.table({"energy_low": edges[:-1], "energy_high": edges[1:], "value": [1, 2, 3]})
    pq.write_table(table, tmp_path / "a.parquet")
    snapshot = db.load(with_column(events(pairs=1), "energy", edges[:-1]))
    result = snapshot.search(define={"w": "weight"}, tables={"weight": tmp_path / "a.parquet"})
    assert result.table["prompt_w"].to_pylist() == [1, 2, 3]


def hdf5_table(path, units, **columns):
    with h5py.File(path, "w") as file:
        file.update(columns)
        file["limit"].attrs["units"] = units
    return path


def test_an_hdf5_group_is_a_table(db, tmp_path):
    path = hdf5_table(tmp_path / "a.h5", "MeV", run=[1], limit=[0.7])
    assert db.load(events()).count(prompt="energy > limit", tables={"limit": path}) == 20


@pytest.mark.parametrize("text", ["run,limit\n# -,keV\n1,700\n", "# units: -,keV\nrun,limit\n1,700\n", None])
def test_a_unit_that_is_stated_apart_is_not_ignored(db, tmp_path, text):
    if text:
        (path := tmp_path / "a.csv").write_text(text)
    else:
        path = hdf5_table(tmp_path / "a.h5", "keV", run=[1], limit=[700])
    snapshot = db.load(events())
    with pytest.raises(corrow.InputError, match='`unit = "keV"`'):
        snapshot.count(prompt="energy > limit", tables={"limit": path})
    assert snapshot.count(prompt="energy > limit", tables={"limit": {"file": path, "unit": "keV"}}) == 20


SOON = "1970-01-01T00:00:00,2026-01-01T00:00:00.015"
BINS = {
    f"Run,Time_Low,Time_High,limit\n1,{SOON},0.7": 4,
    f"run,time_low (UTC),time_high (UTC),limit\n1,{SOON},0.7": 4,
    "run,energy_low (kev),energy_high (kev),limit\n1,0,3000,0.7": 10,
    "run,energy_low,energy_high,energy_low_error,energy_high_error,limit\n1,0,3,5,6,0.7": 10,
    "run,Flags,limit\n1,0,0.7\n1,1,9": 10,
    "run,event,limit\n" + "".join(f"1,{event},{0.7 if event < 3 else 9}\n" for event in range(30)): 2,
    "run,energy_low (ADC),energy_high (ADC),limit\n1,0,3000,0.7": "a unit that is not known",
    "run,energy_low,energy_high,limit\n# -,keV,keV,MeV\n1,0,3000,0.7": "in their headings",
}


@pytest.mark.parametrize("text", BINS, ids=lambda text: text.partition("\n")[0])
def test_a_column_that_says_what_a_row_is_for_counts_or_is_refused(db, tmp_path, text):
    (path := tmp_path / "a.csv").write_text(text + "\n")
    search = {"prompt": "energy > limit", "tables": {"limit": path}}
    if isinstance(BINS[text], str):
        with pytest.raises(corrow.InputError, match=BINS[text]):
            db.load(events()).count(**search)
    else:
        assert db.load(events()).count(**search) == BINS[text]


@pytest.mark.parametrize(
    "others",
    [
        "energy_low_cut,energy_high_cut",
        "time_first_event,time_last_event",
        "run_first_calib,run_last_calib",
        "E_Low,E_High",
    ],
)
def test_a_longer_name_is_no_edge(db, tmp_path, others):
    row = np.arange(1000)
    events = {"time": 1_700_000_000 * 10**9 + row, "run": 1 + row // 500, "event": row, "z": row * 1.0}
    (tmp_path / "k.csv").write_text(f"run,k,{others}\n1,300,2,2\n2,900,1,1\n")
    snapshot = db.load(events | {"energy": row / 100})
    assert snapshot.count(prompt="z < k * 1 mm", tables={"k": {"file": tmp_path / "k.csv"}}) == 700


def table_in(path, text, **unit):
    """The table, as a search would send it."""
    path.write_text(text + "\n")
    return read_table("k", {"file": path, **unit}, list)


@pytest.mark.parametrize("heading", ["ZMAX_CM", "Zmax_Cm", "zmaxCm", "zmax_m", "ZMAX_M", "zmax in metres"])
def test_a_unit_in_any_spelling_counts_against_another_of_its_kind(tmp_path, heading):
    with pytest.raises(corrow.InputError, match=r"`unit`.* is 'mm'"):
        table_in(tmp_path / "k.csv", f"run,{heading}\n1,70", unit="mm")


@pytest.mark.parametrize(("heading", "unit"), [("E_CM", "GeV"), ("dt_min", "us"), ("ZMAX_CM", "cm")])
def test_a_name_that_ends_like_another_unit_passes(tmp_path, heading, unit):
    assert table_in(tmp_path / "k.csv", f"run,{heading}\n1,70", unit=unit)["values"] == {1: 70}


@pytest.mark.parametrize(
    "ends", ["run_first (calib),run_last (calib)", "run_first,run_last", "run_low,run_high"]
)
def test_a_range_does_not_displace_the_rows_own_run(tmp_path, ends):
    with pytest.raises(corrow.InputError, match="has 1 in `run`, but 3 to 4"):
        table_in(tmp_path / "k.csv", f"run,k,{ends}\n1,300,3,4\n4,900,1,3")
    assert table_in(tmp_path / "k.csv", f"run,k,{ends}\n1,300,1,3")["by"] == ["run"]


def test_edges_that_are_dates_have_no_unit(tmp_path):
    table = table_in(
        tmp_path / "k.csv", "# time in s\ntime_low,time_high,k\n2026-01-01,2026-01-02,7", unit="mm"
    )
    assert table["edges"][0][0] == 1767225600 * 10**9


def test_a_table_that_may_end_inside_a_number_is_pointed_out_each_time(tmp_path):
    (path := tmp_path / "k.csv").write_text("run,k\n1,1.0")
    for _ in range(2):
        with pytest.warns(match="k.csv: its last number has no line end"):
            assert read_table("k", {"file": path}, list)["values"] == {1: 1}


@pytest.mark.parametrize(
    ("rows", "cause"), [("1,1.5\n2,", "empty cell"), ("1,1\n2, ", "empty cell"), ("1,NA\n2,NA", "in any row")]
)
def test_a_value_that_was_left_out_is_refused(tmp_path, rows, cause):
    with pytest.raises(corrow.InputError, match=cause):
        table_in(tmp_path / "k.csv", f"run,k\n{rows}")


def test_a_value_may_be_marked_as_missing_and_other_cells_left_empty(tmp_path):
    values = table_in(tmp_path / "k.csv", "run,k,error\n1,1.5,\n,,\n2,NaN,1\n3,NA,")["values"]
    assert str(values) == "{1: 1.5, 2: nan, 3: None}"


def test_a_key_counts_however_it_was_saved(tmp_path):
    def table(text):
        (tmp_path / "k.csv").write_text(text + "\n")
        return read_table("k", {"file": tmp_path / "k.csv"}, lambda: ["module", "psd"])

    assert table("run,module,psd,k\n1.0,2.0,0.5,7")["values"] == {(1, 2): 7}
    for text, cause in [
        ("run,module,k\n1,2,7\n2,#REF!,7", "`module`"),
        ("run,module\n1,2", "name the column of values"),
    ]:
        with pytest.raises(corrow.InputError, match=cause):
            table(text)


@pytest.mark.parametrize("heading", ["k/µs", "k/\N{GREEK SMALL LETTER MU}s", "k in seconds", "k / ms"])
def test_a_unit_after_a_slash_or_a_word_is_not_ignored(tmp_path, heading):
    with pytest.raises(corrow.InputError, match=r"(?i)the unit .*(kev|[µμm]s|seconds)"):
        table_in(tmp_path / "k.csv", f"run,{heading}\n1,5")


def test_a_spreadsheets_failed_lookup_is_no_value(tmp_path):
    with pytest.raises(corrow.InputError, match="#N/A"):
        table_in(tmp_path / "k.csv", "run,k\n1,1.5\n2,#N/A")


def test_a_files_start_refuses_only_a_table_whose_times_count_from_it(tmp_path):
    def table(columns, **keys):
        with h5py.File(path := tmp_path / "k.h5", "w") as file:
            file.attrs["start_time"] = "2026-01-01T00:00:00"
            file.update(columns | {"k": [5]})
        return read_table("k", {"file": path, **keys}, list)["values"]

    assert table({"run": [1]}, unit="ns") == {1: 5}
    assert table({"time_low": [2 * 10**18], "time_high": [3 * 10**18]}) == [5]
    with pytest.raises(corrow.InputError, match="counts `time_low` from '2026"):
        table({"time_low": [0], "time_high": [10**12]})
