"""Units that a whole table or group states, in each layout. No cluster is needed."""

import re

import corrow
import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from tests.client.test_sources import read, refused_columns

CONVERTED = ["x = x * 1 cm", "y = y * 1 cm"]


def saved(folder, layout, names, **notes):
    columns = {name: [1.0] for name in names.split()}
    if layout == "arrow":
        return pa.table(columns, metadata=notes)
    if layout == "csv":
        lines = [f"# {notes['units']}", ",".join(columns), ",".join("1" * len(columns)), ""]
        (folder / "a.csv").write_text("\n".join(lines))
        return folder / "a.csv"
    with h5py.File(folder / "a.h5", "w") as file:
        if layout == "group":
            file.create_group("events").update(columns)
        else:
            file["events"] = np.ones(1, [(name, "f8") for name in columns])
        file["events"].attrs.update(notes)
    return folder / "a.h5"


@pytest.fixture(params=["group", "table", "arrow"])
def in_cm(request, tmp_path):
    return saved(tmp_path, request.param, "x y depth other depth_mm", length_unit="cm")


@pytest.mark.parametrize(
    "value", ["depth", "-depth", "depth - 150", "depth * 1.02", "depth * cos(other)", "(depth + other) / 2"]
)
def test_a_unit_of_length_holds_beside_a_standard_position(in_cm, value):
    assert "depth" in refused_columns(in_cm, steps=[*CONVERTED, f"z = {value}"])


def test_and_its_step_is_advised(in_cm):
    with pytest.raises(corrow.InputError, match=re.escape("'z = depth * 1 cm'")):
        read(in_cm, [*CONVERTED, "z = depth"])


@pytest.mark.parametrize(
    "value",
    [
        *["depth * 1 cm", "depth * 10", "depth * 1 mm", "depth_mm", "other * 1.6", "other * depth"],
        *["depth * 1 cm * cos(other)", "x * other", "(depth + other) / 2 * 10"],
    ],
)
def test_it_leaves_alone_what_is_converted_or_no_length(in_cm, value):
    assert len(read(in_cm, [*CONVERTED, f"z = {value}"])) == 1


@pytest.mark.parametrize("layout", ["table", "arrow", "csv"])
@pytest.mark.parametrize(
    ("names", "units"), [("run event time energy", "{}, ns, mm, rad"), ("energy time x y", "ns, {}, mm, mm")]
)
def test_a_list_in_another_order_goes_by_kind(tmp_path, layout, names, units):
    assert len(read(saved(tmp_path, layout, names, units=units.format("MeV")))) == 1
    in_kev = saved(tmp_path, layout, names, units=units.format("keV"))
    with pytest.raises(corrow.InputError, match=re.escape("--set 'energy = energy * 1 keV'")):
        read(in_kev)
    assert len(read(in_kev, "energy = energy * 1 keV")) == 1


@pytest.mark.parametrize("layout", ["table", "arrow", "csv"])
def test_a_list_that_fits_in_no_order_goes_by_place(tmp_path, layout):
    assert refused_columns(saved(tmp_path, layout, "time energy x z", units="ns, MeV, mm, ns")) == ["z"]
    assert refused_columns(saved(tmp_path, layout, "x y z r", units="mm, mm, us, mm")) == ["z"]
    in_ticks = saved(tmp_path, layout, "time x y z r", units="ticks, mm, mm, ns, mm")
    assert refused_columns(in_ticks, steps="time = time * 16 ns") == ["z"]
    with pytest.raises(corrow.InputError, match="cm"):
        read(saved(tmp_path, layout, "run time x y z", units="ns, cm, m"))


def test_a_list_holds_though_a_column_is_skipped_or_has_no_place_in_it(tmp_path):
    table = saved(tmp_path, "arrow", "time energy noise", units="ns, keV, MeV")
    assert refused_columns(table, skip=["noise"]) == ["energy"]
    assert len(read(saved(tmp_path, "arrow", "time energy noise", units="ns, MeV, keV"), skip=["noise"])) == 1
    assert refused_columns(saved(tmp_path, "arrow", "run time energy", units="ns, keV")) == ["energy"]
    assert len(read(saved(tmp_path, "arrow", "run time energy noise", units="ns, MeV, keV"))) == 1


def test_units_of_three_kinds_are_not_those_of_a_vectors_elements():
    notes = {"time_unit": "ns", "energy_unit": "MeV", "length_unit": "mm"}
    table = pa.table({"pos": pa.array([[1.0, 2, 3]], pa.list_(pa.float64(), 3))}, metadata=notes)
    assert len(read(table, ["x = pos_0", "y = pos_1", "z = pos_2"])) == 1


def test_a_frames_index_has_no_place_in_a_list(tmp_path):
    frame = pd.DataFrame({"t": [1, 2, 3], "width": 5}, index=[0, 1, 7])
    frame.attrs["units"] = ["us", "ns"]
    frame.to_parquet(tmp_path / "a.parquet")
    assert refused_columns(tmp_path / "a.parquet", steps="time = t * 1 ns") == ["t"]
