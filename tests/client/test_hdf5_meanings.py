"""What an HDF5 file says of its numbers is honoured, or the column is refused. No cluster is needed."""

import re
from itertools import permutations

import corrow
import h5py
import numpy as np
import pandas as pd
import pytest
import tables

from tests.client.test_sources import read, refused_columns


def write(folder, name, values, file_name="a.h5", **attributes):
    with h5py.File(folder / file_name, "w") as file:
        file.create_dataset(name, data=values).attrs.update(attributes)
    return folder / file_name


@pytest.mark.parametrize("attribute", ["_FillValue", "missing_value"])
@pytest.mark.parametrize(
    ("kind", "mark"), [("f4", 1e20), ("f4", -999.9), ("f8", np.float32(-999.9)), ("i2", -9.0)]
)
def test_a_fill_value_of_another_type_is_missing(tmp_path, attribute, kind, mark):
    values = np.array([1, float(str(mark)), 3]).astype(kind)
    assert read(write(tmp_path, "q", values, **{attribute: mark}))["q"].to_pylist() == [1, None, 3]


@pytest.mark.parametrize(
    ("name", "unit", "steps"),
    [
        ("energy", "keV", ["energy = energy * 1.02"]),
        ("energy", "meV", []),
        ("energy", "ADC", ["energy = energy - 3"]),
        ("z", "centimetres", ["z = z - 10 cm"]),
        ("edep", "keV", ["e = `edep` * gain", "energy = e"]),
        ("edep", "keV", ["energy = edep * exp(z / 1 m)"]),
        ("r", "m", ["x = r * cos(phi)"]),
        ("t", "s", ["time = 1767225600 s + t"]),
        ("e", "keV", ["energy = e / 1000"]),
        ("e", "keV", ["energy = e / 1000 * 1 keV"]),
        ("e", "keV", ["energy = 1 MeV / e * 1 keV"]),
        ("e", "keV", ["second = e * 1 GeV"]),
        ("e", "keV (calibrated)", ["energy = e"]),
        ("e", "MeV", ["energy = abs(e) * 1.02e-3"]),
        ("z", "cm", ["energy = where(z > 1 m, a, b)"]),
        ("t", "us", ["z = t * 1.5 mm / 1 us"]),
        ("c", "ns", ["time = time + c * 0.025 ns"]),
        ("c", "ns", ["time = time + 2 ns * c"]),
        ("c", "ns", ["time = time - c / 0.25 GHz"]),
    ],
)
def test_a_step_must_give_a_column_its_own_unit_first(tmp_path, name, unit, steps):
    with pytest.raises(corrow.InputError, match=re.escape(f"its unit as '{unit}'")):
        read(write(tmp_path, name, [1.0], units=unit), steps)


@pytest.mark.parametrize(
    ("name", "unit", "steps"),
    [
        ("energy", "MEV", ["energy = max(energy - 3, 0)"]),
        ("energy", "keV", ["energy = 1.02 * energy * 1 keV"]),
        ("energy", "ADC", ["energy = (energy - 3) * 0.005"]),
        ("energy", "keV", ["energy = 1"]),
        ("z", "cm", ["z = -(z - 10) * 1cm"]),
        ("edep", "keV", ["e = edep", "energy = 1 keV * e * gain"]),
        ("edep", "keV", ["energy = where(edep > 500, edep * 1 keV, 0)"]),
        ("depth", "cm", ["energy = q * exp(depth * 1 cm / 3 m)", "height = depth * 2"]),
        ("r", "cm", ["x = r * 10 mm * cos(phi)"]),
        ("t", "seconds", ["time = int(t) * 1 s"]),
        ("t", "ticks", ["time = 1767225600 s + t / 62.5 MHz"]),
        ("t", "25 ns", ["time = t / 40 MHz"]),
        ("c", "ns", ["time = time - 0.025 * (c * 1 ns)"]),
    ],
)
def test_a_step_that_converts_is_taken(tmp_path, name, unit, steps):
    assert read(write(tmp_path, name, [1.0], units=unit), steps)[name].to_pylist() == [1]


def test_an_arrays_unit_holds_for_its_elements(tmp_path):
    path = write(tmp_path, "pos", [[1.0, 2.0]], units="cm")
    assert refused_columns(path, steps="x = pos_0") == ["pos"]
    assert len(read(path, "x = pos_0 * 1 cm")) == 1


def view_of(folder, *attributes):
    layout = h5py.VirtualLayout((2 * len(attributes),), "f4")
    for index, own in enumerate(attributes):
        write(folder, "energy", np.float32([1, -9]), f"{index}.h5", **own)
        layout[2 * index : 2 * index + 2] = h5py.VirtualSource(f"{index}.h5", "energy", (2,))
    with h5py.File(folder / "view.h5", "w") as file:
        file.create_virtual_dataset("energy", layout)
    return folder / "view.h5"


def test_a_view_means_what_its_sources_do(tmp_path):
    assert read(view_of(tmp_path, {"_FillValue": -9}))["energy"].to_pylist() == [1, None]
    for attributes in [[{"scale_factor": 0.01}], [{"units": "keV"}], [{"units": "MeV"}, {"units": "keV"}]]:
        assert refused_columns(view_of(tmp_path, *attributes)) == ["energy"]


@pytest.mark.parametrize("chunks", [(4,), None])
def test_values_that_were_never_written_are_refused(tmp_path, chunks):
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        file.create_dataset("q", (8,), "f4", chunks=chunks, fillvalue=-999)[:6] = 5
    assert refused_columns(path) == ["q"]
    assert read(path, "q = q")["q"].to_pylist() == [5] * 6 + [-999] * 2
    with h5py.File(path, "a") as file:
        file["q"].attrs["_FillValue"] = -999
    assert read(path)["q"].to_pylist() == [5] * 6 + [None] * 2


@pytest.mark.parametrize(("bits", "kind"), [(8, h5py.h5t.STD_B8LE), (32, h5py.h5t.STD_B32LE)])
def test_a_mask_in_a_table_from_c_keeps_its_bits(tmp_path, bits, kind):
    masks = np.array([0, 2, 2**bits - 1], f"<u{bits // 8}")
    row = h5py.h5t.create(h5py.h5t.COMPOUND, masks.itemsize)
    row.insert(b"mask", 0, kind)
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        table = h5py.h5d.create(file.id, b"events", row, h5py.h5s.create_simple((3,)))
        table.write(h5py.h5s.ALL, h5py.h5s.ALL, masks, row)
        file["events"].attrs["CLASS"] = np.bytes_("TABLE")
    assert read(path)["mask"].to_pylist() == masks.tolist()


def test_a_frame_inside_a_frame_is_a_table_too(tmp_path):
    for run, key in enumerate(["day", "day/late"]):
        frame = pd.DataFrame({"run": [run], "kind": pd.Categorical([7])})
        frame.to_hdf(tmp_path / "a.h5", key=key, format="table", data_columns=True)
    assert sorted(read(f"{tmp_path / 'a.h5'}:*")["run"].to_pylist()) == [0, 1]
    assert read(f"{tmp_path / 'a.h5'}:day")["run"].to_pylist() == [0]


def test_attributes_and_types_that_mark_nothing_refuse_nothing(tmp_path):
    with h5py.File(write(tmp_path, "q", [1.5], missing_value="none"), "a") as file:
        file.create_dataset("dir", (1,), ("f4", (2,)))[0] = [3, 4]
    assert read(tmp_path / "a.h5").to_pydict() == {"dir_0": [3], "dir_1": [4], "q": [1.5]}


ROWS = np.array([(1, 700.0), (2, -999.0)], [("event", "u4"), ("energy", "f4")])


@pytest.mark.parametrize(
    "attributes",
    [{"units": ["", "keV"]}, {"units": np.array([b"", b"keV"])}, {"unit": "keV"}, {"energy_UNIT": "keV"}],
)
def test_a_tables_units_hold_for_its_members(tmp_path, attributes):
    path = write(tmp_path, "events", ROWS, **attributes)
    with pytest.raises(corrow.InputError, match=re.escape("--set 'energy = energy * 1 keV'")):
        read(path)
    assert read(path, ["energy = energy * 1 keV"])["energy"].to_pylist() == [700, -999]


def test_a_table_marks_and_packs_its_values_as_an_array_does(tmp_path):
    assert read(write(tmp_path, "events", ROWS, _FillValue=-999.0))["energy"].to_pylist() == [700, None]
    assert refused_columns(write(tmp_path, "events", ROWS, scale_factor=0.1)) == ["event", "energy"]


@pytest.mark.parametrize(
    "units",
    [np.array([(b"keV",)], [("energy", "S4")]), ",keV", ["ns", "mm", "keV"], "10 keV", "kiloelectronvolt"],
)
def test_a_tables_units_hold_in_any_form(tmp_path, units):
    with pytest.raises(corrow.InputError, match="--set 'energy = energy"):
        read(write(tmp_path, "events", ROWS, units=units))


@pytest.mark.parametrize("units", ["ns, MeV, mm", ["MeV"], "cm"])
def test_a_tables_units_refuse_no_member_that_they_leave_right(tmp_path, units):
    assert read(write(tmp_path, "events", ROWS, units=units))["energy"].to_pylist() == [700, -999]


def test_a_tables_fill_value_may_be_one_of_its_rows(tmp_path):
    path = write(tmp_path, "events", ROWS, _FillValue=np.array([(700, -999.0)], ROWS.dtype))
    assert read(path).to_pydict() == {"event": [1, 2], "energy": [700, None]}


@pytest.mark.parametrize("attribute", [{"Units": "keV"}, {"UNIT": [b"keV"]}, {"Scale_Factor": 0.1}])
def test_an_arrays_attributes_hold_in_any_case_and_form(tmp_path, attribute):
    assert refused_columns(write(tmp_path, "energy", [700.0], **attribute)) == ["energy"]


def test_a_list_of_one_right_unit_refuses_nothing(tmp_path):
    assert read(write(tmp_path, "energy", [0.5], units=[b"MeV"]))["energy"].to_pylist() == [0.5]


@pytest.mark.parametrize(
    "attributes",
    [
        {"units": "second", "offset": "2023-11-14T22:13:20Z"},
        {"units": "s", "start": "2023-11-14T23:13:20+01:00"},
        {"units": "seconds since 2023-11-14 22:13:20"},
        {"units": "Seconds Since 2023-11-14 22:13:20"},
        {"units": "s after 2023-11-14 22:13:20"},
        {"units": "seconds from 2023-11-14 22:13:20"},
    ],
)
def test_the_date_that_times_count_from_must_be_added(tmp_path, attributes):
    path, advice = write(tmp_path, "t", [3, 4], **attributes), "time = 1700000000 s + t * 1 s"
    with pytest.raises(corrow.InputError, match=re.escape(advice)):
        read(path, "time = t * 1 s")
    for added in "18 s", "1700000001 s":
        with pytest.raises(corrow.InputError, match=re.escape("`time = 1700000000 s + ...`")):
            read(path, f"time = t * 1 s + {added}")
    for steps in (
        advice,
        "time = 0 s + t * 1 s",
        {"t0": np.datetime64(1_700_000_000, "s"), "time": "t0 + t * 1 s"},
        (),
    ):
        assert len(read(path, steps)) == 2
    with pytest.raises(corrow.InputError, match="gives its unit"):
        read(path, "time = 1700000000 s + t")


def test_an_origin_that_is_no_date_is_asked_for_and_that_of_unix_is_not(tmp_path):
    path = write(tmp_path, "time", [3, 4], units="ns since the start of the run")
    with pytest.raises(corrow.InputError, match="the start of the run"):
        read(path, "time = time * 1 ns")
    assert len(read(path, "time = 1700000000 s + time * 1 ns")) == 2
    assert len(read(write(tmp_path, "time", [3, 4], units="ns since 1970-01-01"))) == 2


def test_nexus_packs_with_a_scaling_factor_and_a_factor_of_one_packs_nothing(tmp_path):
    assert refused_columns(write(tmp_path, "q", [7], scaling_factor=0.1)) == ["q"]
    assert read(write(tmp_path, "q", [7], scaling_factor=1.0))["q"].to_pylist() == [7]


def test_an_empty_unit_from_pytables_states_nothing(tmp_path):
    with tables.open_file(path := tmp_path / "a.h5", "w") as file:
        file.create_array("/columns", "energy", np.array([2.2]), createparents=True).attrs.units = ""
        file.create_table("/", "rows", ROWS).attrs.units = ""
    assert read(f"{path}:columns")["energy"].to_pylist() == [2.2]
    assert read(f"{path}:rows")["energy"].to_pylist() == [700, -999]


def test_an_unwritten_part_of_a_chunk_loads_as_the_library_reads_it(tmp_path):
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        file.create_dataset("q", (100,), "f4", chunks=(100,))[:60] = np.arange(60)
        expected = file["q"][:].tolist()
    assert read(path)["q"].to_pylist() == expected


def test_a_saved_time_adds_the_origin_as_the_time_does(tmp_path):
    path, time = write(tmp_path, "t", [3], units="s since 2023-11-14 22:13:20"), "1700000000 s + t * 1 s"
    assert len(read(path, ["time = new", f"saved_time = {time}"])) == 1
    with pytest.raises(corrow.InputError, match=re.escape(f"--set 'saved_time = {time}'")):
        read(path, [f"time = {time}", "saved_time = t * 1 s"])


def test_one_factor_does_not_serve_files_of_two_units(tmp_path):
    paths = [write(tmp_path, "q", [7], f"{unit}.h5", units=unit) for unit in ("ADC", "keV")]
    with pytest.raises(corrow.InputError, match="its unit as 'keV'"):
        read(paths, "energy = q * 0.5 keV")
    assert len(read(paths, "energy = q * where(source == 0, 0.5 keV, 1 keV)")) == 2


@pytest.mark.parametrize("value", ["a + 0.782", "a - pedestal", "a / 980", "a * gain / 1000"])
def test_a_step_that_does_more_than_convert_is_not_replaced(tmp_path, value):
    with pytest.raises(corrow.InputError, match=re.escape("write it as `a * 1 keV`")) as refusal:
        read(write(tmp_path, "a", [1], units="keV"), f"energy = {value}")
    assert "--set" not in str(refusal.value)


@pytest.mark.parametrize(
    ("starts", "shift"),
    [
        ([1_451_264_418], ""),
        ([1_767_229_200, 1_767_225_600], "+ where(source == 0, 0 s, 3600 s)"),
        (["run 1", "run 2"], ""),
    ],
)
def test_dates_that_are_not_the_files_are_refused_but_not_replaced(tmp_path, starts, shift):
    paths = [write(tmp_path, "t", [1], f"{each}.h5", offset=each) for each in starts]
    step = f"time = 1767225600 s {shift} + t * 1 ns"
    with pytest.raises(corrow.InputError, match=re.escape("0 s + ...")) as refusal:
        read(paths, step)
    assert "--set" not in str(refusal.value)
    assert len(read(paths, f"{step} + 0 s")) == len(starts)


def test_a_correction_to_a_time_takes_no_other_unit(tmp_path):
    for stated, unit in permutations(["ps", "ns", "us", "ms", "s"], 2):
        path = write(tmp_path, "c", [5], units=stated)
        assert refused_columns(path, steps=f"time = time - c * 1 {unit}") == ["c"]


def test_a_groups_start_holds_until_the_step_says_otherwise(tmp_path):
    with h5py.File(path := write(tmp_path, "events/t", [1_767_225_601]), "a") as file:
        file["events"].attrs["start_time"] = 1_767_225_600
    with pytest.raises(corrow.InputError, match=re.escape("as it stands: --set 'time = 0 s + t * 1 s'")):
        read(path, "time = t * 1 s")
    assert len(read(path, "time = 0 s + t * 1 s")) == 1
