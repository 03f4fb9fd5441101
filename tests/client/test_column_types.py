"""Every column of a Parquet or Arrow file, or a table in Python, loads rightly, is skipped, or is refused."""

import datetime
from decimal import Decimal

import awkward as ak
import corrow
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest

from tests.client.test_sources import read, refused_columns


@pytest.fixture(params=["memory", "a.parquet", "a.arrow"])
def saved(request, tmp_path):
    """Turns columns into something to load."""

    def save(columns):
        table = pa.table(columns)
        if request.param == "memory":
            return table
        write = pq.write_table if request.param.endswith("parquet") else pyarrow.feather.write_feather
        write(table, tmp_path / request.param)
        return tmp_path / request.param

    return save


def test_decimals_dates_and_categories(saved):
    columns = {
        "charge": pa.array([Decimal("-1.25")], pa.decimal32(3, 2)),
        "event": pa.array([Decimal(2**62 + 1)], pa.decimal128(38, 0)),
        "day": [datetime.date(2026, 1, 2)],
        "clock": pa.array([datetime.time(0, 0, 2)], pa.time32("s")),
        "drift": pa.array([3], pa.duration("us")),
        "run": pa.DictionaryArray.from_arrays([1], [6, 7]),
    }
    found = read(saved(columns))
    assert found.schema.types[:2] == [pa.decimal128(3, 2), pa.int64()]
    assert list(found.to_pylist()[0].values()) == [
        Decimal("-1.25"),
        2**62 + 1,
        datetime.datetime(2026, 1, 2),
        2 * 10**9,
        3000,
        7,
    ]
    assert refused_columns(saved({"id": pa.array([Decimal(2**63)], pa.decimal128(20, 0))})) == ["id"]


def test_a_member_is_skipped_by_its_own_name(saved):
    events = saved({"hit": [{"t": 1, "volume": "tank"}, None], "Edep (keV)": ["a", "b"]})
    assert refused_columns(events) == ["hit_volume", "Edep_keV"]
    assert read(events, skip=["hit_volume", "Edep_keV"]).to_pydict() == {"hit_t": [1, None]}


def test_columns_that_come_to_one_name_are_refused(saved):
    with pytest.raises(corrow.InputError, match="two columns called 'pos_x'"):
        read(saved({"pos": [{"x": 1}], "pos_x": [2]}))


def test_an_extension_types_codes_are_not_its_values(saved):
    coded = pa.field("day", pa.int64(), metadata={"ARROW:extension:name": "somebody.period"})
    assert refused_columns(saved(pa.table([[1]], pa.schema([coded])))) == ["day"]
    assert refused_columns(saved(pd.DataFrame({"day": pd.period_range("2026", periods=1)}))) == ["day"]
    tensors = pa.FixedShapeTensorArray.from_numpy_ndarray(np.array([[1, 2]]))
    assert read(saved({"pos": tensors})).to_pydict() == {"pos_0": [1], "pos_1": [2]}


def test_a_named_pandas_index_is_a_column_though_parquet_only_notes_it(tmp_path, monkeypatch):
    monkeypatch.setattr("corrow.sources.source.BATCH_BYTES", 1)
    frame = pd.DataFrame({"x": [1, 2, 3]}, pd.RangeIndex(10, 40, 10, name="trigger"))
    frame.to_parquet(tmp_path / "a.parquet")
    for events in (frame, tmp_path / "a.parquet"):
        assert read(events).to_pydict() == {"x": [1, 2, 3], "trigger": [10, 20, 30]}
        assert read(events, skip="x").to_pydict() == {"trigger": [10, 20, 30]}
        assert read(events, skip="trigger").column_names == ["x"]
    frame.rename_axis(None).to_parquet(tmp_path / "a.parquet")
    assert read(tmp_path / "a.parquet").column_names == ["x"]


def test_parquet_from_awkward(tmp_path):
    events = ak.Array({"time": [1, 2], "pos": ak.zip({"x": [3, 4]}), "raw": [[1], []]})
    ak.to_parquet(events, tmp_path / "a.parquet")
    assert read(tmp_path / "a.parquet").to_pydict() == {
        "time": [1, 2],
        "pos_x": [3, 4],
        "raw": [b"\1" + bytes(7), b""],
    }


def test_any_column_of_bytes_or_lists_can_be_the_record(saved):
    short = pa.array([[1, 2], [3, 4]], pa.list_(pa.uint8(), 2))
    events = saved({"short": short, "pulse": [{"wave form": b"a"}, None], "n": [5, 6]})
    assert read(events, "raw = short", skip="pulse").to_pydict() == {"n": [5, 6], "raw": [b"\1\2", b"\3\4"]}
    assert read(events, "raw = `pulse.wave form`")["raw"].to_pylist() == [b"a", None]
    for steps, cause in [
        ("raw = n", "'n': it holds int64"),
        ("raw = shrot", "one of its columns"),
        (["raw = short", "raw = n"], "both"),
    ]:
        with pytest.raises(corrow.InputError, match=cause):
            read(events, steps, skip="pulse")
    events = saved({"raw": [b"a"], "trace": [b"b"]})
    with pytest.raises(corrow.InputError, match="--skip raw"):
        read(events, "raw = trace")
    assert read(events, "raw = trace", skip="raw").to_pydict() == {"raw": [b"b"]}
    assert refused_columns(saved({"raw": [[[1], [2, 3]]]})) == ["raw"]


def test_a_damaged_parquet_page_names_its_column(tmp_path):
    path = tmp_path / "a.parquet"
    pq.write_table(pa.table({"time": range(1000), "charge": range(1000)}), path, write_page_checksum=True)
    place = pq.read_metadata(path).row_group(0).column(1).dictionary_page_offset + 100
    content = path.read_bytes()
    path.write_bytes(content[:place] + bytes(50) + content[place + 50 :])
    assert refused_columns(path) == ["charge"]
    assert read(path, skip="charge").num_rows == 1000


def test_polars_records_arrays_and_wide_integers(tmp_path):
    frame = pl.DataFrame(
        [
            pl.Series("raw", [b"a\0", None, b"long enough to lie outside its view"]),
            pl.Series("pos", [[1, 2]] * 3, pl.Array(pl.Int8, 2)),
            pl.Series("wide", [1, 2, 3], pl.Int128),
            pl.Series("kind", ["a", "b", "a"], pl.Categorical),
        ]
    )
    assert refused_columns(frame) == ["wide", "kind"]
    found = read(frame, skip=["wide", "kind"]).to_pydict()
    assert found == {"raw": frame["raw"].to_list(), "pos_0": [1] * 3, "pos_1": [2] * 3}
    frame.drop("wide").write_ipc(tmp_path / "a.arrow")
    assert refused_columns(tmp_path / "a.arrow") == ["kind"]
    assert read(tmp_path / "a.arrow", skip="kind").to_pydict() == found
    assert read(pl.DataFrame({"raw": [[1], [2, 3]]}, {"raw": pl.List(pl.UInt8)}))["raw"].to_pylist() == [
        b"\1",
        b"\2\3",
    ]
    assert refused_columns(pl.DataFrame([pl.Series("raw", [object()], pl.Object)])) == ["raw"]


@pytest.mark.parametrize("make", [dict, pd.DataFrame])
def test_a_column_that_arrow_refuses_can_be_skipped(make):
    events = make({"time": [1, 2], "note": [1, "two"], "phase": np.complex64([1, 2])})
    assert refused_columns(events) == ["note", "phase"]
    assert read(events, skip=["note", "phase"]).to_pydict() == {"time": [1, 2]}


def test_numpy_columns_in_a_dict():
    packets = np.array([b"a\0b\0", b"\0cde"])
    for raw in (packets, packets.view("V4"), packets.view("u1").reshape(2, 4)):
        found = read({"time": np.array([1, 2], ">i8"), "raw": raw})
        assert found.to_pydict() == {"time": [1, 2], "raw": [b"a\0b\0", b"\0cde"]}
    assert refused_columns({"time": [1, 2], "run": 7, "raw": b"ab"}) == ["run", "raw"]
    with pytest.raises(corrow.InputError, match="charge"):
        read({"time": [1, 2], "charge": [1]})


def test_two_pandas_columns_of_one_name_are_refused():
    with pytest.raises(corrow.InputError, match="two columns called 'x'"):
        read(pd.DataFrame([[1, 2]], columns=["x", "x"]))
