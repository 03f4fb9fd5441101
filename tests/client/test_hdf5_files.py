"""Every dataset or member of an HDF5 table is loaded rightly, skipped by request, or refused by name."""

import corrow
import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import tables

from tests.client.samples import T0
from tests.client.test_sources import FILES, MakesAFolder, read, refused_columns

ROWS = np.array([(1, 1.5), (2, 2.5), (3, 3.5)], [("time", "i8"), ("energy", "f8")])


@pytest.fixture
def path(tmp_path):
    return tmp_path / "a.lh5"


def with_times(path):
    file = tables.open_file(path, "w")
    file.create_array("/daq", "time", np.array([1, 2, 3]), createparents=True)
    return file


@pytest.mark.parametrize(
    ("atom", "rows", "order"),
    [
        (tables.Int16Atom(), [[1, -2], [], [3]], "little"),
        (tables.Int16Atom(shape=2), [[[1, -2]], [[3, 4], [5, 6]], [[7, 8]]], "little"),
        (tables.VLStringAtom(), [b"a\0b\0", b"", b"c"], None),
    ],
)
def test_records_of_varying_length(path, monkeypatch, atom, rows, order):
    monkeypatch.setattr("corrow.sources.hdf5._MOST_RAGGED_ROWS", 2)
    with with_times(path) as file:
        ragged = file.create_vlarray("/daq", "trace", atom, byteorder=order)
        for row in rows:
            ragged.append(row)
    assert refused_columns(path) == ["trace"]
    expected = [row if order is None else np.array(row, "<i2").tobytes() for row in rows]
    assert read(path, "raw = trace")["raw"].to_pylist() == expected


def test_pickled_rows_are_refused_unread(path, tmp_path):
    with with_times(path) as file:
        ragged = file.create_vlarray("/daq", "raw", tables.ObjectAtom())
        for _ in range(3):
            ragged.append(MakesAFolder(tmp_path / "unpickled"))
    assert refused_columns(path) == ["raw"] and not (tmp_path / "unpickled").exists()


def test_subgroups_links_and_records_are_columns(path, tmp_path):
    with tables.open_file(tmp_path / "calibrated.h5", "w") as file:
        file.create_array("/", "energy", [0.5, 1.5, 2.5])
    with with_times(path) as file:
        file.create_array("/daq/pulse/fit", "t0", np.array([4, 5, 6], ">u2"), createparents=True)
        file.create_array("/shared", "x", np.array([7, 8, 9]), createparents=True)
        file.create_table("/daq", "veto", ROWS)
        file.create_array("/daq", "gain", 2.0)
        file.create_soft_link("/daq", "x", "/shared/x")
        file.create_soft_link("/daq", "vertex", "/shared")
        file.create_soft_link("/daq/pulse", "event", "/daq")
        file.create_external_link("/daq", "energy", "calibrated.h5:/energy")
    assert read(f"{path}:daq").to_pydict() == {
        "time": [1, 2, 3],
        "energy": [0.5, 1.5, 2.5],
        "pulse_fit_t0": [4, 5, 6],
        "veto_time": [1, 2, 3],
        "veto_energy": [1.5, 2.5, 3.5],
        "vertex_x": [7, 8, 9],
        "x": [7, 8, 9],
    }
    assert read(f"{path}:daq", skip=["pulse", "v*", "x"]).column_names == ["energy", "time"]
    assert read(f"{path}:daq/pulse/fit").column_names == ["t0"]


def test_what_is_no_column_of_the_events_is_refused_by_name(path):
    with with_times(path) as file:
        for name in "abc":
            file.create_array("/daq/config", name, np.arange(5), createparents=True)
        file.create_soft_link("/daq", "gone", "/nowhere")
        file.create_soft_link("/daq", "loop", "/daq/loop")
        file.create_external_link("/daq", "moved", "missing.h5:/energy")
        file.create_array("/daq", "packed", np.int16([1, 2, 3])).attrs.scale_factor = 0.1
        file.create_array("/daq", "phase", np.complex64([1, 2, 3]))
        file.create_earray("/daq", "sideways", tables.Int8Atom(), (2, 0)).append(np.ones((2, 3)))
    refused = ["config_a", "config_b", "config_c", "gone", "loop", "moved", "packed", "phase", "sideways"]
    assert refused_columns(path) == refused
    assert read(path, skip=refused).to_pydict() == {"time": [1, 2, 3]}


def test_a_pattern_takes_each_table_once_and_misses_none(path):
    with tables.open_file(path, "w") as file:
        file.create_table("/", "station_1", ROWS)
        file.create_table("/", "other", ROWS[:1])
        file.create_soft_link("/", "station_2", "/other")
        file.create_soft_link("/", "station_latest", "/station_1")
    assert read(f"{path}:station_*")["time"].to_pylist() == [1, 2, 3, 1]
    with tables.open_file(path, "a") as file:
        file.create_external_link("/", "station_3", "missing.h5:/events")
    with pytest.raises(corrow.InputError, match=r"station_3.*missing\.h5"):
        read(f"{path}:station_*")
    with with_times(path) as file:
        file.create_array("/daq/pulse", "time", np.array([4, 5, 6]), createparents=True)
    assert read(f"{path}:d*").to_pydict() == {"pulse_time": [4, 5, 6], "time": [1, 2, 3]}


@pytest.mark.filterwarnings("ignore::tables.NaturalNameWarning")
def test_only_indexes_stay_hidden(path):
    with with_times(path) as file:
        file.create_array("/daq", "_p_x", np.array([4, 5, 6]))
        file.create_table("/daq", "hit", ROWS).cols.time.create_index()
    assert read(f"{path}:daq").column_names == ["_p_x", "hit_time", "hit_energy", "time"]


def test_text_of_a_fixed_width(path):
    rows = np.array([("2026-01-01T00:00:00.000000123", b"a\0b")], [("time", "S40"), ("raw", "S4")])
    with tables.open_file(path, "w") as file:
        file.create_table("/", "events", rows)
    found = read(path)
    assert (found["time"][0].value, found["raw"][0].as_py()) == (T0, b"a\0b\0")


@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns"])
def test_pandas_categories_and_times_are_their_values(path, unit):
    instants = pd.to_datetime(["2026-01-01T00:00:01Z", "2026-01-01T00:00:02Z", None]).as_unit(unit)
    frame = pd.DataFrame(
        {
            "time": instants.tz_convert("Asia/Tokyo"),
            "drift": pd.to_timedelta([1, None, 3], unit="s").as_unit(unit),
            "run": pd.Categorical([9, 7, None], categories=[9, 8, 7]),
            "fill": pd.Categorical(instants.tz_localize(None)),
            "kind": pd.Categorical(["muon", "muon", "neutron"]),
        },
        index=instants[[0, 0, 1]],
    )
    frame.to_hdf(path, key="events", format="table", data_columns=True)
    assert refused_columns(path) == ["kind"]
    first, second = T0 - 123 + 10**9, T0 - 123 + 2 * 10**9
    for name in (path, f"{path}:events", f"{path}:events/table", f"{path}:*"):
        found = read(name, skip="kind")
        for column in ("time", "fill"):
            assert found[column].cast(pa.timestamp("ns")).cast(pa.int64()).to_pylist() == [
                first,
                second,
                None,
            ]
        assert found["index"][2].as_py() == instants[1].tz_localize(None)
        assert found["drift"].to_pylist() == [10**9, None, 3 * 10**9]
        assert found["run"].to_pylist() == [9, 7, None]


def test_pandas_blocks_and_periods_are_refused_whatever_else_is_skipped(path):
    frame = pd.DataFrame(ROWS, index=pd.period_range("2026", periods=3, freq="D")).assign(spare=0)
    frame.to_hdf(path, key="events", format="table", data_columns=["time", "spare"])
    assert refused_columns(path, skip="spare") == ["index", "values_block_0"]


def test_zstd_and_text_of_varying_length():
    times = [1_700_000_000 * 10**9 + 1000 * row for row in range(300)]
    assert read(FILES / "zstd.h5")["time"].to_pylist() == times
    assert refused_columns(FILES / "text.h5") == ["name"]
    assert read(FILES / "text.h5", skip="name")["time"].to_pylist() == times[:3]


@pytest.mark.parametrize("library", ["zlib", "bzip2", "blosc:lz4", "blosc2:zstd"])
def test_the_types_and_filters_of_pytables(path, library):
    columns = {"sec": tables.Time32Col(), "t": tables.Time64Col(), "ok": tables.BoolCol(shape=2)}
    with tables.open_file(path, "w") as file:
        table = file.create_table("/", "events", {"hit": columns}, filters=tables.Filters(5, library))
        table.append([(((True, False), 1_700_000_000, 1_700_000_000.25),)] * 1000)
        table.cols.hit.sec.create_index()
    found = read(path)
    assert found.schema.types == [pa.bool_(), pa.bool_(), pa.int32(), pa.float64()]
    assert list(found.to_pylist()[-1].values()) == [True, False, 1_700_000_000, 1_700_000_000.25]


def test_a_table_from_h5py_with_members_of_varying_length(path):
    kinds = {"time": h5py.string_dtype(), "raw": h5py.vlen_dtype("u1"), "ok": "?", "run": ">u4"}
    with h5py.File(path, "w") as file:
        table = file.create_dataset("events", (1,), np.dtype([*kinds.items(), ("origin", h5py.ref_dtype)]))
        table[0] = ("2026-01-01T00:00:00.000000123", np.uint8([1, 0]), True, 7, table.ref)
    assert refused_columns(path) == ["origin"]
    found = read(path, skip="origin")
    assert found["time"][0].value == T0
    assert found.drop_columns("time").to_pydict() == {"raw": [b"\1\0"], "ok": [True], "run": [7]}


def test_what_h5py_would_misread_is_refused(path, tmp_path):
    with h5py.File(tmp_path / "part.h5", "w") as file:
        file["energy"] = [4, 5, 6]
    with with_times(path) as file:
        ragged = file.create_vlarray("/daq", "raw", tables.Int16Atom(), byteorder="big")
        for _ in range(3):
            ragged.append([1])
    with h5py.File(path, "a") as file:
        view = h5py.VirtualLayout((3,), "i8")
        view[:] = h5py.VirtualSource("part.h5", "energy", (3,))
        file.create_virtual_dataset("daq/energy", view)
    assert read(path, skip="raw")["energy"].to_pylist() == [4, 5, 6]
    (tmp_path / "part.h5").unlink()
    assert refused_columns(path) == ["energy", "raw"]


def test_a_unit_that_the_file_states_is_not_passed_over(path):
    with h5py.File(path, "w") as file:
        for name, unit in {"time": "ns", "energy": "keV", "x": "cm", "y": "mm", "q": "adc"}.items():
            file.create_dataset(name, data=[1, 2]).attrs["units"] = unit
    assert refused_columns(path) == ["energy", "x"]
    assert read(path, ["energy = energy * 1 keV", "x = x * 1 cm"]).num_columns == 5


def test_a_time_that_pandas_saved_without_its_unit_needs_one(db, path):
    frame = pd.DataFrame({"time": pd.to_datetime(["2026-01-01"]).as_unit("s"), "run": 1, "event": 0})
    frame.to_hdf(path, key="events", format="table", data_columns=True)
    with h5py.File(path, "a") as file:  # As pandas 2.0 does.
        file["events/table"].attrs["time_dtype"] = np.bytes_("datetime64")
    with pytest.raises(corrow.InputError, match="looks like Unix seconds"):
        db.load(path)
    assert db.load(path, set="time = time * 1 s").watermark == T0 - 123 + 1
