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


@pytest.mark.xfail(strict=True, reason="A DataFrame's attrs are read only from its Parquet file")
def test_a_frames_attrs_state_its_units():
    frame = pd.DataFrame(ROW)
    frame.attrs["units"] = {"energy": "keV"}
    with pytest.raises(corrow.InputError, match="keV"):
        read(frame)


@pytest.mark.xfail(strict=True, reason="A table's one unit is held only to its standard columns")
def test_a_tables_one_unit_holds_for_a_column_that_makes_the_energy():
    with pytest.raises(corrow.InputError, match="keV"):
        read(pa.table({"edep": [2200.0]}, metadata={"units": "keV"}), "energy = edep")
