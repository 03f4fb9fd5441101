"""Units in a table's metadata. No cluster is needed."""

import corrow
import pandas as pd
import pyarrow as pa
import pytest

from tests.client.samples import T0
from tests.client.test_sources import read

ROW = {"time": [T0], "energy": [2200.0], "x": [1.0]}


@pytest.mark.parametrize("form", ["{}", '"{}"'])
def test_a_tables_one_unit_holds_for_the_standard_columns_of_its_kind(form):
    assert read(pa.table(ROW, metadata={"units": form.format("MeV")})).to_pydict() == ROW
    with pytest.raises(corrow.InputError, match=r"energy = energy \* 1 keV"):
        read(pa.table(ROW, metadata={"units": form.format("keV")}))


@pytest.mark.parametrize("epoch", ["1970", "1 Jan 1970", "January 1, 1970 00:00 UTC", "Unix epoch (UTC)"])
def test_unix_time_needs_no_origin_however_it_is_spelt(epoch):
    assert read(pa.table(ROW, metadata={"time_unit": f"ns since {epoch}"})).to_pydict() == ROW


def test_a_frames_attrs_state_its_units():
    frame = pd.DataFrame(ROW)
    frame.attrs["units"] = {"energy": "keV"}
    with pytest.raises(corrow.InputError, match="keV"):
        read(frame)
    with pytest.raises(corrow.InputError, match="keV"):
        read(iter([frame]))
    frame.attrs |= {"units": pd.Series({"energy": "MeV"}), "model": object(), 3: "x"}
    assert read(frame).to_pydict() == ROW


def test_a_tables_one_unit_holds_for_a_column_that_makes_the_energy():
    with pytest.raises(corrow.InputError, match="keV"):
        read(pa.table({"edep": [2200.0]}, metadata={"units": "keV"}), "energy = edep")


@pytest.mark.parametrize("key", ["length_unit", "position_units", "Distance.unit", "units"])
def test_a_unit_of_length_holds_for_positions(key):
    notes = {key: '{"length": "cm"}' if key == "units" else "cm"}
    for table, step in (ROW, ()), ({"vx": [1.0]}, "x = vx"):
        with pytest.raises(corrow.InputError, match=r"x \* 1 cm"):
            read(pa.table(table, metadata=notes), step)
    assert len(read(pa.table(ROW, metadata=notes), "x = x * 1 cm")) == 1


@pytest.mark.parametrize(
    ("names", "notes", "step"),
    [
        ("energy charge", {"units": "MeV"}, "energy = charge * 0.002"),
        ("edep gain", {"units": "keV"}, "energy = edep * gain * 1 keV"),
        ("edep ticks", {"units": "keV"}, "time = ticks * 16 ns"),
        ("ticks rise_time", {"time_unit": "us"}, "time = ticks * 16 ns"),
        ("npe e_true", {"energy_unit": "MeV"}, "energy = npe / 1000"),
        ("sec nsec", {"time_unit": "s"}, "time = sec * 1 s + nsec * 1 ns"),
    ],
)
def test_a_tables_unit_leaves_other_columns_alone(names, notes, step):
    assert len(read(pa.table({name: [1] for name in names.split()}, metadata=notes), step)) == 1


def test_attrs_hold_in_arrows_form_of_a_frame():
    frame = pd.DataFrame(ROW)
    frame.attrs["units"] = {"energy": "keV"}
    with pytest.raises(corrow.InputError, match="keV"):
        read(pa.Table.from_pandas(frame))


@pytest.mark.parametrize("units", ["{'energy': 'keV'}", "ns,keV,mm", "x=mm; energy=keV", "keV (calibrated)"])
def test_units_need_not_be_json(units):
    with pytest.raises(corrow.InputError, match="keV"):
        read(pa.table(ROW, metadata={"units": units}), "energy = energy * 1.02")


@pytest.mark.parametrize("unit", ["ns (gps)", "ns (since gps epoch)"])
def test_a_remark_may_change_what_a_unit_means(unit):
    with pytest.raises(corrow.InputError, match="gps"):
        read(pa.table(ROW, metadata={"time_unit": unit}))


@pytest.mark.parametrize("units", ["time=ns energy={}", "{{0: 'ns', 1: '{}'}}"])
def test_units_may_be_parted_by_spaces_or_go_by_place(units):
    assert read(pa.table(ROW, metadata={"units": units.format("MeV")})).to_pydict() == ROW
    with pytest.raises(corrow.InputError, match="keV"):
        read(pa.table(ROW, metadata={"units": units.format("keV")}))
