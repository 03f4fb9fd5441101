"""A unit, an origin or a time zone that a file states anywhere is honoured or refused."""

import json
import re

import awkward as ak
import corrow
import h5py
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tables
import uproot
from corrow import quality

from tests.client.samples import T0
from tests.client.test_sources import read

EVENTS = {"time": T0 + np.arange(4), "energy": np.arange(1.0, 5), "x": np.arange(1.0, 5)}
ROWS = np.rec.fromarrays([*EVENTS.values()], names=[*EVENTS]).view(np.ndarray)


def in_polars_footer(path, column, key, value):
    pl.DataFrame(EVENTS).write_parquet(
        path := path.with_suffix(".parquet"), metadata={f"{column}_{key}": value}
    )
    return path


def in_arrow_field(_, column, key, value):
    table = pa.table(EVENTS)
    return table.cast(
        pa.schema(f.with_metadata({key: value} if f.name == column else {}) for f in table.schema)
    )


def in_spark_schema(path, column, key, value):
    fields = [
        {"name": name, "type": "long", "metadata": {key: value} if name == column else {}} for name in EVENTS
    ]
    notes = {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"type": "struct", "fields": fields})}
    pq.write_table(pa.table(EVENTS, metadata=notes), path := path.with_suffix(".parquet"))
    return path


def in_nested_json(_, column, key, value):
    return pa.table(EVENTS, metadata={"daq": json.dumps({"columns": {column: {key: value}}})})


def in_awkward_parameter(_, column, key, value):
    return ak.zip(EVENTS | {column: ak.with_parameter(EVENTS[column], key, value)}, depth_limit=1)


def in_awkwards_parquet(path, *said):
    ak.to_parquet(in_awkward_parameter(path, *said), path := path.with_suffix(".parquet"))
    return path


def in_arrow_footer(path, column, key, value):
    table, path = pa.table(EVENTS), path.with_suffix(".arrow")
    with pa.ipc.new_file(path, table.schema, metadata={f"{column}_{key}": value}) as file:
        file.write_table(table)
    return path


def in_series(_, column, key, value):
    series = pd.Series(EVENTS[column])
    series.attrs[key] = value
    return EVENTS | {column: series}


def in_pytables_dict(path, column, key, value):
    with tables.open_file(path, "w") as file:
        attrs = file.create_table("/", "events", ROWS).attrs
        attrs["units" if key == "unit" else key] = {column: value} if key == "unit" else value
    return path


def in_group_of_notes(path, column, key, value):
    with h5py.File(path, "w") as file:
        file["events"] = ROWS
        file.create_group("meta").attrs[f"{column}_{key}"] = value
        file["meta/gains"] = np.ones(5)
    return f"{path}:events"


def in_open_group(path, column, key, value):
    file = h5py.File(path, "w")
    file.update(EVENTS)
    file.attrs[f"{column}_{key}"] = value
    return file


def in_open_arrays(path, column, key, value):
    file = h5py.File(path, "w")
    file.update(EVENTS)
    file[column].attrs[key] = np.bytes_(value.encode())
    return dict(file)


def in_root_text(path, column, key, value):
    with uproot.recreate(path := path.with_suffix(".root")) as file:
        file["events"], file[f"notes/{column}_{key}"] = EVENTS, value
    return path


def in_csv_comment(path, column, key, value):
    rows = pd.DataFrame(EVENTS).to_csv(index=False)
    (path := path.with_suffix(".csv")).write_text(f"# {column} {key}: {value}\n{rows}")
    return path


PLACES = [place for name, place in globals().items() if name.startswith("in_")]


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize(("column", "standard", "unit"), [("energy", "MeV", "eV"), ("x", "mm", "cm")])
def test_a_unit_is_seen_and_the_advice_works(tmp_path, place, column, standard, unit):
    assert len(read(place(tmp_path / "a.h5", column, "unit", standard))) == 4
    events, step = place(tmp_path / "b.h5", column, "unit", unit), f"{column} = {column} * 1 {unit}"
    with pytest.raises(corrow.InputError, match=re.escape(step)):
        read(events)
    assert len(read(events, step)) == 4
    with pytest.raises(corrow.InputError):
        read(place(tmp_path / "c.h5", column, "unit", standard), step)


@pytest.mark.parametrize("place", PLACES)
def test_an_origin_is_seen_and_the_advice_works(tmp_path, place):
    assert len(read(place(tmp_path / "a.h5", "time", "epoch", "1970-01-01"))) == 4
    events = place(tmp_path / "b.h5", "time", "epoch", "1990-01-01")
    with pytest.raises(corrow.InputError, match="1990"):
        read(events)
    assert len(read(events, "time = 631152000 s + time * 1 ns")) == 4


def test_astropys_description_gives_each_column_its_unit(tmp_path):
    lines = ["datatype:", "- {name: time, unit: ns}", "- {name: energy, unit: keV}", "- {name: x, unit: m}"]
    with h5py.File(path := tmp_path / "events.h5", "w") as file:
        file["events"], file["events.__table_column_meta__"] = ROWS, np.array(lines, "S")
    with pytest.raises(corrow.InputError, match=r"(?s)energy \* 1 keV.*x \* 1 m"):
        read(path)
    assert len(read(path, ["energy = energy * 1 keV", "x = x * 1 m"])) == 4


def test_a_table_of_units_is_seen(tmp_path):
    with h5py.File(path := tmp_path / "events.h5", "w") as file:
        file["events"], file["units"] = ROWS, np.array([("energy", "keV")], [("of", "S9"), ("unit", "S9")])
    with pytest.raises(corrow.InputError, match="keV"):
        read(f"{path}:events")


def test_the_start_of_a_frames_index_is_no_origin(tmp_path):
    pd.DataFrame(EVENTS, index=pd.RangeIndex(1700, 1704)).to_parquet(path := tmp_path / "events.parquet")
    assert len(read(path)) == len(read(path, "time = time * 1 ns")) == 4


def test_a_quantity_keeps_its_unit():
    class Quantity(np.ndarray):
        unit = "keV"

    with pytest.raises(corrow.InputError, match="keV"):
        read(EVENTS | {"energy": EVENTS["energy"].view(Quantity)})


@pytest.mark.parametrize(
    ("text", "name"),
    [
        ("time (UTC+8)\n", "time_UTC_8"),
        ("# time zone: Asia/Shanghai\nt\n", "t"),
        ("# in Asia/Shanghai\nt\n", "t"),
        ("# local time\nt\n", "t"),
    ],
)
def test_dates_in_a_time_zone_need_its_offset(tmp_path, text, name):
    (path := tmp_path / "events.csv").write_text(f"{text[:-1]},energy\n2026-01-01 08:00:00,1\n")
    with pytest.raises(corrow.InputError, match=f"time = {name} - 8 h"):
        read(path, f"time = {name}")
    with pytest.raises(corrow.InputError, match="time zone"):
        read(path, f"time = {name} - 40 ns")
    assert len(read(path, f"time = {name} - 8 h")) == len(read(path, f"time = 0 s + {name}")) == 1


def test_a_time_zone_says_nothing_of_unix_time_or_of_dates_that_have_their_own():
    for time in [T0], pa.array([T0], pa.timestamp("ns", "Asia/Shanghai")):
        assert len(read(pa.table({"time": time}, metadata={"timezone": "Asia/Shanghai"}))) == 1


def test_a_records_place_counts_bytes():
    columns = {"raw_file": ["site/a"], "raw_offset": [1], "raw_length": [1], "raw_crc32": [0]}
    with pytest.raises(corrow.InputError, match="must count bytes"):
        read(pa.table(columns, metadata={"raw_offset_unit": "words"}), roots=object())


@pytest.mark.parametrize("kind", ["f8", "(2,)i4", [("a", "f4"), ("b", "f4")]], ids=str)
def test_a_tables_unwritten_field_is_refused(tmp_path, kind):
    rows, fill = (np.zeros(shape, [("event", "i8"), ("q", kind)]) for shape in (4, ()))
    fill["q"], rows["q"][2:] = -999, -999
    with h5py.File(path := tmp_path / "events.h5", "w") as file:
        file.create_dataset("events", data=rows, fillvalue=fill)
    with pytest.raises(corrow.InputError, match="row 2 has the array's fill value"):
        read(path)
    assert len(read(path, skip=["q"])) == 4


@pytest.mark.parametrize("end", ["", "0x1F"])
def test_a_file_without_its_last_line_end_gets_a_warning(tmp_path, db, end):
    (path := tmp_path / "events.csv").write_text(f"run,event,time,q\n1,0,{T0},{end or 1.5}\n1,1,{T0},{end}")
    with pytest.warns(match="cut short"):
        db.load(path)


def test_so_does_a_quality_that_ends_in_a_number(tmp_path):
    (path := tmp_path / "quality.toml").write_text("longest_gap = 2000")
    with pytest.warns(match="cut short"):
        quality.prepared(path)
