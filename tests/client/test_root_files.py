"""Every branch or field of a ROOT file is loaded rightly, skipped by request, or refused by name."""

import awkward as ak
import corrow
import numpy as np
import pytest
import uproot

from tests.client.test_sources import FILES, read, refused_columns

CLASSES, TREES = FILES / "classes.root", FILES / "trees.root"


def test_members_of_one_name_go_by_their_paths():
    found = read(f"{TREES}:stamps").to_pydict()
    assert (found["readout_fSec"], found["trigger_fSec"]) == ([1700000005] * 3, [1700000000] * 3)
    assert found["trigger_fNanoSec"] == [0, 1000, 2000] and "fSec" not in found
    found = read(f"{CLASSES}:nested").to_pydict()
    assert [found[name] for name in ("n", "ev_n", "a_n", "b_n")] == [[0, 1, 2], [7] * 3, [3] * 3, [6] * 3]
    assert found["time"] == [100, 101, 102]
    found = read(f"{CLASSES}:objects", skip=["h", "cl"]).to_pydict()
    assert (found["v_fX"], found["w_fX"]) == ([0, 1, 2], [10, 11, 12])


@pytest.mark.parametrize(
    "options",
    [
        {"columns": "trigger"},
        {"columns": "trigger/*"},
        {"columns": ["trigger_fSec", "trigger/fNanoSec"]},
        {"skip": ["run", "event", "readout"]},
    ],
)
def test_a_name_is_the_same_whichever_others_are_chosen(options):
    assert read(f"{TREES}:stamps", **options).column_names == ["trigger_fSec", "trigger_fNanoSec"]


@pytest.mark.parametrize(("tree", "prefix"), [("nested", ""), ("dotted", "ev_"), ("ntuple", "ev_")])
def test_arrays_in_a_class(tree, prefix):
    found = read(f"{CLASSES}:{tree}", columns="ev").to_pydict()
    assert (found[f"{prefix}m_1_2"], found[f"{prefix}arr_1"]) == ([5, 15, 25], [9, 9, 9])


def test_an_index_in_a_branchs_name_stays():
    found = read(f"{CLASSES}:extra").to_pydict()
    assert (found["q_0"], found["q_1"], found["E_keV"]) == ([1] * 3, [2] * 3, [0.5, 1.5, 2.5])


@pytest.mark.parametrize(
    ("tree", "refused", "kept"),
    [
        (f"{TREES}:pointer", ["extra"], {"nhit": [10, 11, 12]}),
        (f"{TREES}:half", ["axis"], {"event": [0, 1, 2]}),
        (f"{TREES}:short", ["charge"], {"event": [0, 1, 2]}),
        (f"{CLASSES}:unsplit", ["ev"], {"ts_fNanoSec": [0, 1, 2]}),
        (
            f"{CLASSES}:mixed",
            ["s", "ps_x", "ps_y", "ps_n", "wave", "mp_first", "mp_second", "var", "c", "w2"],
            {"ll_i": [40, 41, 42], "u": [2**64 - 1] * 3},
        ),
        (f"{CLASSES}:ntuple", ["var", "wave", "s", "by"], {"opt": [None, 2.5, None], "p_x": [1, 2, 3]}),
    ],
    ids=lambda value: str(value).rpartition(":")[2][:20],
)
def test_one_refusal_names_all_that_must_be_skipped(tree, refused, kept):
    assert refused_columns(tree) == refused
    assert read(tree, skip=refused).select(kept).to_pydict() == kept


def test_two_branches_of_one_name_are_refused():
    with pytest.raises(corrow.InputError, match="two columns called 'n'"):
        read(f"{CLASSES}:twice")
    assert read(f"{CLASSES}:twice", skip="n").column_names == ["u"]


def test_a_tree_without_entries():
    assert read(f"{CLASSES}:empty", "raw = wave").num_rows == 0


@pytest.mark.parametrize("batch_bytes", [1, 1000, 1 << 22])
def test_geant4s_branches_stay_in_step(monkeypatch, batch_bytes):
    monkeypatch.setattr("corrow.sources.source.BATCH_BYTES", batch_bytes)
    with uproot.open(FILES / "geant4.root") as file:
        expected = {branch.name: branch.array().tolist() for branch in file["Singles"].branches}
    assert len(expected["EventID"]) == 200
    assert read(FILES / "geant4.root").to_pydict() == expected


@pytest.mark.parametrize("batch_bytes", [1, 50, 333, 1 << 22])
def test_steps_need_not_end_with_baskets(tmp_path, monkeypatch, batch_bytes):
    monkeypatch.setattr("corrow.sources.source.BATCH_BYTES", batch_bytes)
    waves = [list(range(row % 4)) for row in range(60)]
    with uproot.recreate(tmp_path / "a.root") as file:
        tree = file.mktree("events", {"time": "int64", "wave": "var * uint8"})
        for start, stop in [(0, 1), (1, 2), (2, 31), (31, 36), (36, 60)]:
            tree.extend({"time": np.arange(start, stop), "wave": ak.Array(waves)[start:stop]})
    found = read(tmp_path / "a.root", "raw = wave", skip="nwave").to_pydict()
    assert found == {"time": list(range(60)), "raw": list(map(bytes, waves))}


@pytest.mark.parametrize("tree", ["mixed", "ntuple"])
def test_a_vector_is_the_record(tree):
    found = read(f"{CLASSES}:{tree}", "raw = wave", columns="wave")
    assert found["raw"].to_pylist() == [np.arange(size, dtype="<i2").tobytes() for size in (1, 2, 3)]


def test_a_waveform_of_several_channels_is_one_record():
    waves = np.zeros((3, 2, 50), "<i2")
    waves[:, 1, 0] = [0, 1, 2]
    found = read(f"{CLASSES}:mixed", "raw = w2", columns="w2")
    assert found.to_pydict() == {"raw": [wave.tobytes() for wave in waves]}


def test_a_damaged_basket_names_its_branch(tmp_path):
    path = tmp_path / "a.root"
    with uproot.recreate(path) as file:
        tree = file.mktree("events", {"time": "int64", "charge": "int64"})
        for _ in range(2):
            tree.extend({"time": np.arange(1000), "charge": np.arange(1000)})
    with uproot.open(path) as file:
        place = int(file["events/charge"].member("fBasketSeek")[1]) + 200
    content = path.read_bytes()
    path.write_bytes(content[:place] + bytes(50) + content[place + 50 :])
    assert refused_columns(path) == ["charge"]


@pytest.mark.parametrize("extra", [[1.0, {"a": 1}], [[1.0], [{"a": [1]}]], [{"b": 1.0}, {"b": {"time": 1}}]])
def test_a_variant_field_of_an_rntuple_is_refused_alone(tmp_path, extra):
    with uproot.recreate(tmp_path / "a.root") as file:
        file.mkrntuple("events", ak.Array({"time": [5, 6], "extra": extra, "pos": [{"x": 1}, {"x": 2}]}))
    assert [name[:5] for name in refused_columns(tmp_path / "a.root")] == ["extra"]
    assert read(tmp_path / "a.root", skip="extra").to_pydict() == {"time": [5, 6], "pos_x": [1, 2]}
