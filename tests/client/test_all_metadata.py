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
from tests.client.test_comment_units import table_in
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


def two_runs(path, tables, headers):
    with h5py.File(path := path / "runs.h5", "w") as file:
        for name in tables:
            file[name] = ROWS
        for day, (name, unit) in enumerate(zip(headers, ["MeV", "keV"], strict=True), 1):
            file.create_group(name).attrs.update(start_time=f"2026-01-0{day}", energy_unit=unit)
    return f"{path}:{tables[0]}"


def test_another_runs_header_says_nothing(tmp_path):
    events = two_runs(tmp_path, ["a/events", "b/events"], ["a/header", "b/header"])
    with pytest.raises(corrow.InputError, match="time = 1767225600 s"):
        read(events, "time = time * 1 ns")
    assert len(read(events, "time = 1767225600 s + time * 1 ns")) == 4
    with pytest.raises(corrow.InputError, match="2026-01-01"):
        read(events, "time = 1767312000 s + time * 1 ns")


def test_of_headers_that_could_be_any_runs_neither_is_advised(tmp_path):
    events = two_runs(tmp_path, ["events_a", "events_b"], ["header_a", "header_b"])
    with pytest.raises(corrow.InputError, match="1 UNIT"):
        read(events)
    with pytest.raises(corrow.InputError, match="UNIX_SECONDS"):
        read(events, "time = time * 1 ns", standard_units=True)
    assert len(read(events, "time = 1767225600 s + time * 1 ns", standard_units=True)) == 4


def test_a_text_beside_another_tree_is_not_this_ones_unit(tmp_path):
    with uproot.recreate(path := tmp_path / "events.root") as file:
        file["reco/t"], file["sim/t"], file["sim/energy_unit"] = EVENTS, EVENTS, "keV"
    assert len(read(f"{path}:reco/t")) == 4
    with pytest.raises(corrow.InputError, match="keV"):
        read(f"{path}:sim/t", standard_units=True)


def commented(path, comment, step="time = t * 1 s"):
    (path := path / "events.csv").write_text(f"# {comment}\nt,energy\n1136073600,1\n")
    return read(path, step)


@pytest.mark.parametrize(
    ("comment", "advice"),
    [
        ("reference_time = 1990-01-01", "631152000 s"),
        ("t0: 2026-01-01", "1767225600 s"),
        ("t: seconds after 1990-01-01", "631152000 s"),
        ("t is relative to 1990-01-01", "631152000 s"),
        ("seconds since midnight on 1 January 1990", "UNIX_SECONDS"),
        ("seconds since noon on 2026-01-01", "UNIX_SECONDS"),
        ("seconds since 2026-01-01 08:00:00 +08:00", "1767225600 s"),
        ("seconds since 2026-01-01 08:00 UTC+8", "1767225600 s"),
        ("seconds since 2026-01-01 08:00, Beijing time", "UNIX_SECONDS"),
        ("running since 2025-12-01; seconds since 2026-01-01", "UNIX_SECONDS"),
    ],
)
def test_an_origin_in_a_comment(tmp_path, comment, advice):
    with pytest.raises(corrow.InputError, match=f"time = {advice}"):
        commented(tmp_path, comment)
    origin = advice.replace("UNIX_SECONDS", "1767225600 s")
    assert len(commented(tmp_path, comment, f"time = {origin} + t * 1 s")) == 1


@pytest.mark.parametrize(
    "comment",
    [
        "since Unix epoch 1970",
        "since the epoch (1970-01-01)",
        "since 01/01/1970",
        "since 00:00:00 UTC on 1 January 1970",
        "since the epoch, written 2026-01-05",
        "start time: 2026-01-01, with data from 2026-01-01",
        "t0 = 1700",
    ],
)
def test_a_comment_without_a_foreign_origin(tmp_path, comment):
    assert len(commented(tmp_path, comment)) == 1


def test_a_lookup_table_in_local_time_is_refused(tmp_path):
    path, rows = tmp_path / "k.csv", "time_low,time_high,k\n2026-01-01T08:00,2026-01-02T08:00,2"
    with pytest.raises(corrow.InputError, match=r"UTC\+8.*offsets"):
        table_in(path, f"# times are UTC+8\n{rows}")
    assert table_in(path, f"# UTC+8\ntime_low,time_high,k\n{T0},{T0 + 1},2")["values"]


@pytest.mark.parametrize(("kind", "name"), [("(2,)i4", "q_0"), ([("a", "f4")], "q_a")], ids=str)
def test_the_advice_on_a_records_fill_works(tmp_path, kind, name):
    rows = np.ones(4, [("event", "i8"), ("q", kind)])
    rows["event"] = 5
    with h5py.File(path := tmp_path / "events.h5", "w") as file:
        file.create_dataset("events", data=rows, fillvalue=np.ones((), rows.dtype))
    with pytest.raises(corrow.InputError, match=f"--set '{name} = {name}'"):
        read(path)
    assert read(path, f"{name} = {name}")[name].to_pylist() == [1] * 4


def test_a_text_with_an_unknown_filter_does_not_block_the_events(tmp_path):
    with h5py.File(path := tmp_path / "events.h5", "w") as file:
        file["events"] = ROWS
        log = file.create_dataset("log", (2,), "S4", chunks=(2,), compression=305, allow_unknown_filter=True)
        log.id.write_direct_chunk((0,), b"packed")
    assert len(read(f"{path}:events")) == 4
