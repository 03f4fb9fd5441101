"""A reader accounts for the whole of one file, or refuses it. No cluster is needed."""

import gzip
import os

import corrow
import h5py
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest
from corrow.sources import ReadOptions, open_events
from corrow.sources.survey import open_loadable

from tests.client.samples import T0, events
from tests.client.test_sources import WRITERS, columns_of, read, write_stream

TABLE = events(raw_bytes=0)


def write_csv(table, path):
    table.to_pandas().to_csv(path, index=False)


@pytest.mark.parametrize(("name", "write"), [*WRITERS, ("a.csv", write_csv)])
@pytest.mark.parametrize("is_reading", [False, True])
def test_a_file_that_is_replaced_is_refused(tmp_path, name, write, is_reading):
    write(TABLE, tmp_path / name)
    write(events(pairs=50, raw_bytes=0).select(TABLE.column_names[::-1]), tmp_path / f"new-{name}")
    batches = open_events(tmp_path / name, ReadOptions.of(()))[0].batches()
    if is_reading:
        next(batches)
    os.replace(tmp_path / f"new-{name}", tmp_path / name)
    with pytest.raises(corrow.InputError, match=f"{name}.* changed during the load"):
        list(batches)


def test_a_linked_file_that_is_replaced_is_refused(tmp_path):
    def write_data(table):
        with h5py.File(tmp_path / "data.h5", "w") as file:
            file.update(columns_of(table))

    write_data(TABLE)
    with h5py.File(tmp_path / "links.h5", "w") as file:
        file["time"] = h5py.ExternalLink("data.h5", "time")
    [source] = open_events(tmp_path / "links.h5", ReadOptions.of(()))
    write_data(events(pairs=50, raw_bytes=0))
    with pytest.raises(corrow.InputError, match="changed during the load"):
        list(source.batches())


def write_polars(table, path):
    pl.from_arrow(table).write_ipc(path)


@pytest.mark.parametrize(("name", "write"), [*WRITERS[:5], ("polars.arrow", write_polars)])
def test_files_that_were_joined_are_refused(tmp_path, name, write):
    write(TABLE, path := tmp_path / name)
    assert len(read(path)) == len(TABLE)
    path.write_bytes(2 * path.read_bytes())
    with pytest.raises(corrow.InputError, match=r"joined end to end|another was appended"):
        read(path)


@pytest.mark.parametrize("user_block", [0, 1024])
@pytest.mark.parametrize("version", ["earliest", "latest"])
def test_so_are_hdf5_files_though_a_record_may_be_one(tmp_path, version, user_block):
    def write(record):
        with h5py.File(path, "w", libver=version, userblock_size=user_block) as file:
            file["time"], file["raw"] = [T0], np.frombuffer(record, "u1")[None]
        return path.read_bytes()

    path = tmp_path / "a.h5"
    record = write(b"waveform")
    whole = write(record)
    path.write_bytes(whole + bytes(4096))
    assert read(path)["raw"].to_pylist() == [record]
    path.write_bytes(whole + record)
    with pytest.raises(corrow.InputError, match="joined end to end"):
        read(path)


def test_so_is_a_link_into_joined_files(tmp_path):
    with h5py.File(joined := tmp_path / "all.h5", "w") as file:
        file["time"] = [T0]
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        file["time"] = h5py.ExternalLink("all.h5", "time")
    assert read(path)["time"].to_pylist() == [T0]
    joined.write_bytes(joined.read_bytes() * 2)
    with pytest.raises(corrow.InputError, match="joined end to end"):
        read(path)


def test_raw_records_may_be_files_themselves(tmp_path):
    table = pa.table({"raw": [b"PAR1PAR1", b"ARROW1ARROW1"]})
    pq.write_table(table, tmp_path / "a.parquet", compression="none")
    pyarrow.feather.write_feather(table, tmp_path / "a.arrow", "uncompressed")
    assert read(tmp_path / "a.parquet") == read(tmp_path / "a.arrow") == table


def test_a_stream_needs_its_end(tmp_path):
    write_stream(TABLE, path := tmp_path / "a.arrows")
    unfinished = path.read_bytes()[:-8]
    for tail, cause in [(b"", "no end mark"), (bytes(400), "a crash left zeros")]:
        path.write_bytes(unfinished + tail)
        with pytest.raises(corrow.InputError, match=cause):
            read(path)
    path.write_bytes(unfinished)
    assert len(read(pa.ipc.open_stream(path))) == len(TABLE)


CUT_SHORT = "time,energy\n1,12.75\n2,12.75\n3,1"


def test_a_csv_file_that_may_end_inside_a_number_loads_as_it_stands_and_is_pointed_out(tmp_path):
    (path := tmp_path / "a.csv").write_text(CUT_SHORT)
    with pytest.warns(match="a.csv: its last number has no line end"):
        (source,) = open_loadable([path], ReadOptions.of(()))
    assert pa.Table.from_batches(source.batches())["energy"].to_pylist() == [12.75, 12.75, 1]


def test_a_compressed_csv_file_is_refused_wherever_it_was_cut(tmp_path):
    whole, path = gzip.compress(CUT_SHORT.encode()), tmp_path / "a.csv.gz"
    for length in range(len(whole)):
        path.write_bytes(whole[:length])
        with pytest.raises(corrow.InputError):
            read(path)


def test_a_date_beyond_2262_does_not_wrap_round(tmp_path):
    (path := tmp_path / "a.csv").write_text("time,energy\n2600-01-01T00:00:00,1\n")
    with pytest.raises(corrow.InputError, match="2600"):
        read(path)


@pytest.mark.parametrize("write", [pd.DataFrame.to_feather, pd.DataFrame.to_parquet])
def test_a_named_range_of_pandas_is_a_column(tmp_path, write):
    path = tmp_path / f"a.{write.__name__.removeprefix('to_')}"
    write(pd.DataFrame({"a": np.arange(3)}, index=pd.RangeIndex(500, 506, 2, name="trigger")), path)
    assert read(path).to_pydict() == {"a": [0, 1, 2], "trigger": [500, 502, 504]}


@pytest.mark.parametrize("is_file", [False, True])
def test_bare_times_of_1970_need_a_unit_in_every_format(db, tmp_path, is_file):
    ticks = pa.table({"time": 5_000_000_000 + 625_000 * np.arange(8), "run": [1] * 8, "event": np.arange(8)})
    pq.write_table(ticks, tmp_path / "a.parquet")
    source = tmp_path / "a.parquet" if is_file else ticks
    with pytest.raises(corrow.InputError, match="may count clock ticks"):
        db.load(source)
    assert db.load(source, set="time = time * 1 ns").count() == 8


def test_far_dates_in_sparks_timestamps_do_not_wrap_round(tmp_path):
    def read_back(times):
        pq.write_table(pa.table({"end": times}), tmp_path / "a.parquet", use_deprecated_int96_timestamps=True)
        return read(tmp_path / "a.parquet")["end"]

    assert read_back(pa.array([T0], pa.timestamp("ns"))).cast(pa.int64()).to_pylist() == [T0]
    with pytest.raises(corrow.InputError, match="--skip end"):
        read_back(np.array(["9999-12-31"], "datetime64[s]"))


def test_a_name_that_the_file_has_is_no_pattern():
    columns = {"q[1]": [1], "q1": [2], "q2": [3]}
    assert read(columns, skip="q[1]").column_names == ["q1", "q2"]
    assert read(columns, columns="q[1]").column_names == ["q_1"]
    assert read(columns, skip="q[12]").column_names == ["q_1"]
