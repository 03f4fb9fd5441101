"""What an HDF5 file says of its numbers is honoured, or the column is refused. No cluster is needed."""

import re
from contextlib import nullcontext
from itertools import permutations

import corrow
import h5py
import numpy as np
import pandas as pd
import pytest
import tables
from corrow.sources import ReadOptions, open_events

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
    ],
)
def test_a_step_that_converts_nothing_leaves_the_unit_refused(tmp_path, name, unit, steps):
    with pytest.raises(corrow.InputError, match=f"its unit as '{unit}'"):
        read(write(tmp_path, name, [1.0], units=unit), steps)


@pytest.mark.parametrize(
    ("name", "unit", "steps"),
    [
        ("energy", "MEV", ["energy = energy * 1.02"]),
        ("energy", "keV", ["energy = energy * 1.02 * 1 keV"]),
        ("energy", "keV", ["energy = energy / 1000"]),
        ("energy", "ADC", ["energy = (energy - 3) * 0.005"]),
        ("energy", "keV", ["energy = 1"]),
        ("z", "cm", ["z = -(z - 10) * 1cm"]),
        ("edep", "keV", ["e = edep * gain", "energy = e * 1 keV"]),
        ("depth", "cm", ["energy = q * exp(depth / 300)", "height = depth"]),
        ("r", "cm", ["x = r * 10 * cos(phi)"]),
        ("e", "keV", ["energy = e * 1.02 / 1000"]),
        ("t", "seconds", ["time = t * 10**9"]),
        ("t", "ticks", ["time = 1767225600 s + t / 62.5 MHz"]),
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
    assert refused_columns(path) == ["energy"]
    assert read(path, ["energy = energy * 1 keV"])["energy"].to_pylist() == [700, -999]


def test_a_table_marks_and_packs_its_values_as_an_array_does(tmp_path):
    assert read(write(tmp_path, "events", ROWS, _FillValue=-999.0))["energy"].to_pylist() == [700, None]
    assert refused_columns(write(tmp_path, "events", ROWS, scale_factor=0.1)) == ["event", "energy"]


@pytest.mark.parametrize(
    "units",
    [np.array([(b"keV",)], [("energy", "S4")]), ",keV", ["ns", "mm", "keV"], "10 keV", "kiloelectronvolt"],
)
def test_a_tables_units_hold_in_any_form(tmp_path, units):
    assert refused_columns(write(tmp_path, "events", ROWS, units=units)) == ["energy"]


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
    for step in ("time = t", "time = t * 1 s", "time = t * 1 s + 18 s"):
        with pytest.raises(corrow.InputError, match=re.escape(advice)):
            read(path, step)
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


@pytest.mark.parametrize("chunks", [(100,), None])
def test_zeros_that_stand_only_at_the_end_count_as_unwritten(tmp_path, chunks):
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        for name, values in {"q": np.arange(60), "often_0": np.arange(60) % 3, "setting": 5}.items():
            file.create_dataset(name, (100,), "f4", chunks=chunks)[:60] = values
    assert refused_columns(path) == ["q"]
    assert read(path, "q = q")["q"].to_pylist() == [*range(60)] + [0] * 40


@pytest.mark.xfail(strict=True, reason="HDF5 gives an unwritten value the bytes of a written 0")
def test_an_unwritten_value_among_real_zeros_is_refused(tmp_path):
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        file.create_dataset("q", (100,), "f4", chunks=(100,))[:99] = np.arange(99) % 3
    assert refused_columns(path) == ["q"]


def test_a_saved_time_adds_the_origin_as_the_time_does(tmp_path):
    path, time = write(tmp_path, "t", [3], units="s since 2023-11-14 22:13:20"), "1700000000 s + t * 1 s"
    assert len(read(path, ["time = new", f"saved_time = {time}"])) == 1
    assert refused_columns(path, steps=[f"time = {time}", "saved_time = t * 1 s"]) == ["t"]


@pytest.mark.parametrize(
    ("unit", "step", "is_right"),
    [
        ("MeV", "energy = a - 0.01 * b + 1e-3 * a**2", True),
        ("MeV", "energy = a * 50 * 1 MeV", True),
        ("keV", "energy = a * 2.223 MeV / 2200", True),
        ("keV", "energy = a / (1 + 1e-5 * a) * 1 keV", True),
        ("cm", "x = (a + b) / 2 * 1 cm", True),
        ("cm", "depth = a * 2 + b", True),
        ("us", "time = a * 1.000001 us", True),
        ("ns", "time = (a + b) / 2", True),
        ("25 ns", "time = a / 40 MHz", True),
        ("MeV", "energy = a * 1.02e-3", False),
        ("keV", "energy = a / 1000 * 1 keV", False),
        ("keV", "energy = a / 1000 / 1000", False),
        ("keV", "energy = 5000 * tanh(a / 5000)", False),
        ("keV", "second = a * 1 GeV", False),
        ("ns", "time = a * 4 ns", False),
        ("us", "time = a * 1 us + (b & 0xffff) * 1 ns", False),
        ("us", "z = a * 1.5 mm / 1 us", False),
    ],
)
def test_a_calibration_is_told_from_another_unit(tmp_path, unit, step, is_right):
    path = write(tmp_path, "events", np.ones(1, [("a", "i8"), ("b", "i8")]), units=[unit, unit])
    with nullcontext() if is_right else pytest.raises(corrow.InputError, match=f"its unit as '{unit}'"):
        assert len(read(path, step)) == 1


def test_one_factor_does_not_serve_files_of_two_units(tmp_path):
    paths = [write(tmp_path, "q", [7], f"{unit}.h5", units=unit) for unit in ("ADC", "keV")]
    with pytest.raises(corrow.InputError, match=r"'keV', and \S+ has 'ADC'"):
        read(paths, "energy = q * 0.5 keV")
    assert len(read(paths, "energy = q * where(source == 0, 0.5 keV, 1 keV)")) == 2


@pytest.mark.parametrize(
    ("unit", "step"),
    [
        *(
            ("keV", f"energy = {value}")
            for value in ["a + 0.782", "a - pedestal", "a / 980", "a + 1e-5 * a**2"]
        ),
        ("keVee", "energy = where(a > cut, a, 0)"),
        ("ms", "time = (1767225600 + a) * 1 s"),
        ("us", "time = a * 4"),
    ],
)
def test_no_step_is_advised_if_that_needs_a_guess(tmp_path, unit, step):
    with pytest.raises(corrow.InputError, match=f"its unit as '{unit}'") as refusal:
        read(write(tmp_path, "a", [1], units=unit), step)
    assert "--set" not in str(refusal.value)


@pytest.mark.parametrize(
    ("unit", "step"),
    [("MeV", "energy = a * gain / 1000"), ("MeV", "energy = a * 1000 / gain")],
)
def test_no_advice_drops_a_number_that_may_be_a_weight(tmp_path, unit, step):
    test_no_step_is_advised_if_that_needs_a_guess(tmp_path, unit, step)


@pytest.mark.parametrize(
    "value", ["t - a * 0.5 ns", "t - a / 2", "(a + b) * 0.5 ns", "t - a * 2 ns", "t + 2 * a"]
)
def test_a_share_of_a_time_is_no_tick(tmp_path, value):
    path = write(tmp_path, "events", np.ones(1, [("a", "i8"), ("b", "i8")]), units=["ns", "ns"])
    assert len(read(path, f"time = {value}")) == 1


@pytest.mark.parametrize(
    ("starts", "shift"),
    [
        ([-315_961_182], ""),
        ([3600, 0], "+ where(source == 0, 0 s, 3600 s)"),
        ([0, 3600], "+ source * 1800 s"),
    ],
)
def test_dates_that_are_not_the_files_are_refused_but_not_replaced(tmp_path, starts, shift):
    paths = [write(tmp_path, "t", [1], f"{each}.h5", offset=1_767_225_600 + each) for each in starts]
    step = f"time = 1767225600 s {shift} + t * 1 ns"
    with pytest.raises(corrow.InputError, match="add `0 s`") as refusal:
        read(paths, step)
    assert "--set" not in str(refusal.value)
    assert len(read(paths, f"{step} + 0 s")) == len(starts)


@pytest.mark.parametrize("start", [1_451_260_818, 1_451_260_800 * 10**9, 61041.0, 2461041.5, 3_850_070_400])
def test_a_start_may_count_from_another_epoch(tmp_path, start):
    path = write(tmp_path, "t", [1], offset=start)
    assert len(read(path, "time = 1767225600 s + t * 1 ns")) == 1
    assert refused_columns(path, steps="time = 1767229200 s + t * 1 ns") == ["t"]


@pytest.mark.parametrize(
    ("unit", "value", "right", "wrong"),
    [
        ("MeV", "e * gain / 1000", 1250, 1.25),
        ("MeV", "e * 1000 / gain", 800, 0.8),
        ("keV", "e * gain / 1000 / 1000", 1250, 1.25),
    ],
)
def test_a_gains_values_tell_its_divisor_from_a_conversion(tmp_path, unit, value, right, wrong):
    def file(gain):
        return write(tmp_path, "events", np.array([(2, gain)], [("e", "f8"), ("gain", "f8")]), e_unit=unit)

    assert len(read(file(right), f"energy = {value}")) == 1
    assert refused_columns(file(wrong), steps=f"energy = {value}") == ["e"]
    assert refused_columns(file(right), steps="energy = e * gain * 1 eV") == ["e"]


def test_a_factor_far_from_any_conversion_is_a_calibration(tmp_path):
    for unit, value in ("MeV", "e * 50"), ("keV", "e / 1000 / 0.02"):
        assert len(read(write(tmp_path, "e", [1.0], units=unit), f"energy = {value}")) == 1


@pytest.mark.parametrize("form", ["c * 1 {unit}", "c * {size} * 1 ns", "c * {size} / {own} * 1 {stated}"])
def test_a_correction_to_a_time_takes_no_other_unit(tmp_path, form):
    sizes = {"ps": 1e-3, "ns": 1, "us": 10**3, "ms": 10**6, "s": 10**9}
    for stated, unit in permutations(sizes, 2):
        path = write(tmp_path, "c", [5], units=stated)
        value = form.format(unit=unit, size=sizes[unit], own=sizes[stated], stated=stated)
        assert refused_columns(path, steps=f"time = time - {value}") == ["c"], value


@pytest.mark.parametrize("last", [1, 40])
def test_a_column_that_ends_in_zeros_beside_written_ones_is_only_pointed_out(tmp_path, last):
    rows = np.rec.fromarrays([np.arange(20_000), np.arange(20_000) % 7 + 1.5], names=["event", "to_next"])
    rows["to_next"][-last:] = 0
    [source] = open_events(write(tmp_path, "events", rows), ReadOptions.of(()))
    assert f"0 from row {20_000 - last:,} on" in source.remark
    assert len(read(write(tmp_path, "sorted", np.sort(rows["to_next"])[::-1]))) == 20_000


@pytest.mark.parametrize("key", ["units", "energy_unit"])
@pytest.mark.parametrize("name", ["energy", "edep"])
def test_a_groups_unit_holds_for_its_arrays(tmp_path, key, name):
    with h5py.File(path := write(tmp_path, f"events/{name}", [1.0]), "a") as file:
        file["events"].attrs[key] = "keV"
    assert refused_columns(path, steps=f"energy = {name}") == [name]
    assert len(read(path, f"energy = {name} * 1 keV")) == 1


def test_a_groups_unit_may_be_another_arrays(tmp_path):
    with h5py.File(path := write(tmp_path, "events/ticks", [1]), "a") as file:
        file["events/rise_time"] = [3.5]
        file["events"].attrs["time_unit"] = "ns"
    assert len(read(path, "time = ticks * 16 ns")) == 1


@pytest.mark.parametrize("epoch", ["GPS epoch", "1980-01-06"])
def test_gps_time_may_leave_out_its_leap_seconds_and_is_not_told_to_add_its_epoch_twice(tmp_path, epoch):
    path = write(tmp_path, "t", [1], units=f"seconds since {epoch}")
    for offset in "315964800 s - 16 s", "315964784 s":
        assert len(read(path, f"time = t * 1 s + {offset}")) == 1
    with pytest.raises(corrow.InputError, match="add `0 s`") as refusal:
        read(path, "time = t * 1 s + 315532800 s")
    assert "--set" not in str(refusal.value)


def test_a_speed_is_not_advised_to_multiply_by_its_time(tmp_path):
    with pytest.raises(corrow.InputError) as refusal:
        read(write(tmp_path, "a", [1], units="us"), "z = a * 1.6 mm / 1 us")
    assert "mm * 1 us" not in str(refusal.value)


def test_a_groups_start_is_not_asked_of_times_that_are_dates(tmp_path):
    with h5py.File(path := write(tmp_path, "events/t", [1_767_225_601]), "a") as file:
        file["events"].attrs["start_time"] = 1_767_225_600
    assert len(read(path, "time = t * 1 s")) == 1


@pytest.mark.parametrize("value", ["time + c * 4 ns", "sec * 1 s + 4 ns * c", "time - c / 0.25 GHz"])
def test_a_correction_takes_no_tick_that_is_not_its_unit(tmp_path, value):
    path = write(tmp_path, "c", [5], units="ns")
    with pytest.raises(corrow.InputError, match=re.escape("write `4 * c * 1 ns`")) as refusal:
        read(path, f"time = {value}")
    assert "--set" not in str(refusal.value)
    for right in "4 * c * 1 ns", "c * 0.3 ns", "c * 5 ns / 10":
        assert len(read(path, f"time = time - {right}")) == 1


@pytest.mark.xfail(strict=True, reason="a right weight is written the same way")
@pytest.mark.parametrize("tick", ["0.025 ns", "2 ns"])
def test_a_correction_takes_no_short_tick_either(tmp_path, tick):
    assert refused_columns(write(tmp_path, "c", [5], units="ns"), steps=f"time = time + c * {tick}") == ["c"]


@pytest.mark.parametrize(("unit", "value"), [("4 ns", "2 * c * 4 ns"), ("us", "1.05 * c * 1000 ns")])
def test_a_weight_may_stand_beside_the_files_own_tick(tmp_path, unit, value):
    assert len(read(write(tmp_path, "c", [5], units=unit), f"time = time - {value}")) == 1
