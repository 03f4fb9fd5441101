"""No value of an HDF5 file is made up: where HDF5 would fill one in, the column is refused."""

import os
import random
from pathlib import Path

import corrow
import h5py
import numpy as np
import pytest

from tests.client.test_sources import read, refused_columns

FILL = -1


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("data").mkdir()


def write(name, **datasets):
    with h5py.File(name, "w") as file:
        file.update(datasets)


def view(name, shape, *mappings):
    layout = h5py.VirtualLayout(shape, "i8")
    for where, source in mappings:
        layout[where] = source
    with h5py.File(name, "a") as file:
        file.create_virtual_dataset("q", layout, fillvalue=FILL)
    return name


def random_source(rng, name, shape):
    """Mostly sound. All values that it stores are positive."""
    fault = rng.choice([None] * 8 + ["absent", "renamed", "short", "unwritten", "half written", "nested"])
    spare = rng.choice([0, 2])
    whole = (shape[0] + spare, *shape[1:])
    values = 1 + np.arange(np.prod(whole)).reshape(whole)
    if fault == "nested":
        inner = random_source(rng, f"in-{name}", whole)
        view(f"data/{name}", whole, (slice(None), inner))
    elif fault != "absent":
        with h5py.File(f"data/{name}", "w") as file:
            if fault in ("unwritten", "half written"):
                chunks = (1, *shape[1:]) if fault == "half written" else None
                dataset = file.create_dataset("q", whole, "i8", chunks=chunks, fillvalue=FILL)
                if chunks:
                    dataset[:-1] = values[:-1]
            else:
                file["other" if fault == "renamed" else "q"] = values[:-1] if fault == "short" else values
    source = h5py.VirtualSource(rng.choice([name, f"/moved/{name}"]), "q", whole)
    return source[: shape[0]] if spare else source


@pytest.mark.parametrize("seed", range(150))
def test_a_view_loads_just_if_hdf5_would_fill_nothing_in(seed):
    rng = random.Random(seed)
    inner = rng.choice([(), (2,)])
    parts = rng.choice([[np.s_[:4], np.s_[4:]], [np.s_[::2], np.s_[1::2]], [[0, 1, 5, 7], [2, 3, 4, 6]]])
    parts = rng.choice([parts] * 6 + [parts[:1], [parts[0], parts[0]]])
    sources = [(part, random_source(rng, f"{index}.h5", (4, *inner))) for index, part in enumerate(parts)]
    path = view("data/view.h5", (8, *inner), *sources)
    try:
        with h5py.File(path) as file:
            expected = file["q"][:]
    except OSError:
        expected = np.array([FILL])
    if (expected > 0).all():
        assert np.column_stack(read(path).columns).reshape(expected.shape).tolist() == expected.tolist()
    else:
        assert refused_columns(path) == ["q"]


@pytest.mark.parametrize("lengths", [(3, 3), (3, 1)])
def test_a_view_that_grows_with_its_sources(lengths):
    layout = h5py.VirtualLayout((2, 2), "i8", maxshape=(None, 2))
    for index, length in enumerate(lengths):
        with h5py.File(f"{index}.h5", "w") as file:
            file.create_dataset("q", data=np.arange(length), maxshape=(None,))
        source = h5py.VirtualSource(f"{index}.h5", "q", (2,), maxshape=(None,))
        layout[: h5py.h5s.UNLIMITED, index] = source[: h5py.h5s.UNLIMITED]
    with h5py.File("view.h5", "w") as file:
        file.create_virtual_dataset("q", layout)
    if len(set(lengths)) == 1:
        assert read("view.h5").to_pydict() == {"q_0": [0, 1, 2], "q_1": [0, 1, 2]}
    else:
        with pytest.raises(corrow.InputError, match="only 1 of the 3 values"):
            read("view.h5")


def test_a_view_of_its_own_file_or_of_a_path_from_the_current_folder():
    write("data/a.h5", q=[1, 2])
    write("data/view.h5", time=[5, 6, 7, 8])
    own, other = h5py.VirtualSource(".", "time", (4,)), h5py.VirtualSource("data/a.h5", "q", (2,))
    view("data/view.h5", (4,), (np.s_[:2], own[2:]), (np.s_[2:], other))
    assert read("data/view.h5")["q"].to_pylist() == [7, 8, 1, 2]


def test_arrays_that_were_not_written_to_their_end():
    with h5py.File("a.h5", "w") as file:
        file["time"] = np.arange(8)
        file.create_dataset("never", (8,), "f8")
        file.create_dataset("half", (8,), "f8", chunks=(2,))[:4] = 1
        file.create_dataset("outside", data=np.arange(8), external="values.bin")
        file.create_dataset("cut", data=np.arange(8), external="cut.bin")
    os.truncate("cut.bin", 56)
    assert refused_columns("a.h5") == ["cut", "half", "never"]
    assert read("a.h5", columns=["outside"])["outside"].to_pylist() == list(range(8))


def test_a_value_that_netcdf_marks_as_missing_is_null():
    with h5py.File("a.h5", "w") as file:
        file.create_dataset("q", data=[1.0, -999.0]).attrs["_FillValue"] = [-999.0]
    assert read("a.h5")["q"].to_pylist() == [1.0, None]
