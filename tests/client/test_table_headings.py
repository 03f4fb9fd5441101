"""The numbers in a lookup table's file mean what the file says."""

from decimal import Decimal

import corrow
import h5py
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.client.samples import events, with_column


@pytest.mark.parametrize("heading", ["limit (keV)", "limit [KEV]", "limit_keV", "E/keV", "limit_kev"])
def test_a_unit_in_the_heading_of_the_values_is_not_ignored(db, tmp_path, heading):
    (path := tmp_path / "a.csv").write_text(f"run,{heading}\n1,700\n")
    snapshot = db.load(events())
    for unit in ({}, {"unit": "MeV"}):
        with pytest.raises(corrow.InputError, match="its values are headed"):
            snapshot.count(prompt="energy > limit", tables={"limit": {"file": path, **unit}})
    assert snapshot.count(prompt="energy > limit", tables={"limit": {"file": path, "unit": "keV"}}) == 20


@pytest.mark.parametrize("heading", ["limit (MeV)", "e_min", "limit_s", "counts/s", "n_ev", "limit (fitted)"])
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
    with pytest.raises(corrow.InputError, match="the unit of `limit` as 'keV'"):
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
    "run,energy_low,energy_high,limit\n# -,keV,keV,MeV\n1,0,3000,0.7": "put that in the heading",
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
