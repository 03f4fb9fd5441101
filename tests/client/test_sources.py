"""Every format gives the same events. No cluster is needed."""

import gzip
import os
import re
from pathlib import Path

import awkward as ak
import corrow
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest
import tables
import uproot
from corrow.sources import ReadOptions, open_events
from corrow.sources.source import BATCH_BYTES

from tests.client.samples import T0, events

FILES = Path(__file__).with_name("files")


def read(what, steps=(), **options):
    sources = open_events(what, ReadOptions.of(steps, **options))
    return pa.concat_tables(pa.Table.from_batches(source.batches(), source.schema) for source in sources)


def refused_columns(what, **options):
    """Those that the refusal says to skip."""
    with pytest.raises(corrow.InputError) as refusal:
        read(what, **options)
    assert not isinstance(what, str | Path) or str(what).partition(":")[0] in str(refusal.value)
    return re.search(r"--skip (\S+)", str(refusal.value))[1].split(",")


def columns_of(table):
    return {name: table[name].to_numpy() for name in table.column_names}


def write_ttree(table, path):
    with uproot.recreate(path) as file:
        file.mktree("events", columns_of(table))


def write_rntuple(table, path):
    with uproot.recreate(path) as file:
        file.mkrntuple("events", columns_of(table.slice(0, 7))).extend(columns_of(table.slice(7)))


def write_hdf5_table(table, path):
    with tables.open_file(path, "w") as file:
        file.create_table("/daq", "events", table.to_pandas().to_records(index=False), createparents=True)


def write_hdf5_arrays(table, path):
    with tables.open_file(path, "w") as file:
        for name, values in columns_of(table).items():
            file.create_array("/", name, values)


def write_stream(table, path):
    with pa.ipc.new_stream(str(path), table.schema) as writer:
        writer.write_table(table, 4)


WRITERS = [
    ("a.parquet", pq.write_table),
    ("a.arrow", pyarrow.feather.write_feather),
    ("a.arrows", write_stream),
    ("ttree.root", write_ttree),
    ("rntuple.root", write_rntuple),
    ("table.h5", write_hdf5_table),
    ("arrays.h5", write_hdf5_arrays),
]


@pytest.mark.parametrize(("name", "write"), WRITERS)
def test_a_file_keeps_its_values_and_types(tmp_path, name, write):
    table = events(raw_bytes=0)
    write(table, tmp_path / name)
    found = read(tmp_path / name).select(table.column_names)
    assert (found.to_pydict(), found.schema.types) == (table.to_pydict(), table.schema.types)
    assert read(tmp_path / name, skip=["[xyz]", "flags"]).num_columns == 4
    assert read(tmp_path / name, columns=["time"]).column_names == ["time"]


@pytest.mark.parametrize(("name", "write"), WRITERS)
def test_a_big_file_comes_in_bounded_batches(tmp_path, name, write):
    table = events(pairs=250_000, raw_bytes=0) if write is not write_stream else events(raw_bytes=0)
    write(table, tmp_path / name)
    (source,) = open_events(tmp_path / name, ReadOptions.of(()))
    sizes = [(batch.num_rows, batch.nbytes) for batch in source.batches()]
    assert sum(rows for rows, _ in sizes) == table.num_rows
    assert max(size for _, size in sizes) <= 2 * BATCH_BYTES


@pytest.mark.parametrize(("name", "write"), WRITERS)
def test_a_damaged_file_is_bad_input(tmp_path, name, write):
    path = tmp_path / name
    write(events(raw_bytes=0), path)
    path.write_bytes(path.read_bytes()[:700])
    with pytest.raises(corrow.InputError, match=name):
        read(path)


@pytest.mark.parametrize(
    "convert",
    [
        pa.Table.to_pandas,
        lambda table: table.to_pandas().iloc[::-1].iloc[::-1],
        lambda table: table.to_pandas().set_index("time"),
        lambda table: table.to_pandas().to_records(index=False),
        lambda table: ak.Array(columns_of(table)),
        lambda table: table.to_batches(4),
        pl.from_arrow,
        columns_of,
    ],
)
def test_python_tables(convert):
    table = events(raw_bytes=0)
    assert read(convert(table)).to_pydict() == table.to_pydict()


def test_trees_are_chosen_by_name_or_pattern(tmp_path):
    path = tmp_path / "two.root"
    with uproot.recreate(path) as file:
        file.mktree("hall/a", {"time": np.array([1, 2])})
        file.mktree("hall/b", {"time": np.array([3])})
    assert read(f"{path}:hall/b")["time"].to_pylist() == [3]
    assert read(f"{path}:hall/*", "hall = source")["source"].to_pylist() == [0, 0, 1]
    for name in (path, f"{path}:c"):
        with pytest.raises(corrow.InputError, match="hall/a, hall/b"):
            read(name)


@pytest.mark.parametrize("make", ["mktree", "mkrntuple"])
def test_arrays_become_columns_and_waveforms_become_records(tmp_path, make):
    waveforms = ak.values_astype(ak.Array([[1, 258], []]), np.int16)
    with uproot.recreate(tmp_path / "a.root") as file:
        data = {"pos": np.array([[1.0, 2], [3, 4]]), "raw": waveforms, "hits": waveforms}
        getattr(file, make)("t", data)
    with pytest.raises(corrow.InputError, match="--skip hits"):
        read(tmp_path / "a.root")
    found = read(tmp_path / "a.root", skip="hits").select(["pos_0", "pos_1", "raw"])
    assert found.to_pydict() == {"pos_0": [1, 3], "pos_1": [2, 4], "raw": [b"\1\0\2\1", b""]}


def test_iso_times_keep_every_nanosecond():
    texts = [
        "2026-01-01T00:00:00.000000123Z",
        "2026-01-01 00:00:00.000000123",
        "2026-01-01T08:00:00.000000123+08:00",
        "2026-01-01",
    ]
    assert read(pd.DataFrame({"time": texts}))["time"].cast(pa.int64()).to_pylist() == [T0, T0, T0, T0 - 123]
    with pytest.raises(corrow.InputError, match="'01/02/2026', which is no ISO"):
        read({"time": ["01/02/2026"]})


CLEAN = f"time,run,event,energy,flags\n{T0},1,0,4.5,18446744073709551615\n{T0 + 1},1,1,2,1\n"
VARIANTS = {
    "semicolons": CLEAN.replace(",", ";"),
    "decimal commas": CLEAN.replace(",", ";").replace(".", ","),
    "tabs": CLEAN.replace(",", "\t"),
    "spaces": CLEAN.replace(",", " "),
    "aligned": "".join(
        "".join(f"{cell:>22}" for cell in line.split(",")) + "\n" for line in CLEAN.splitlines()
    ),
    "numpy.savetxt": "# run 1 of 2\n# " + CLEAN.replace(",", " "),
    "padded": CLEAN.replace(",", " , "),
    "windows": "\ufeff" + CLEAN.replace("\n", "\r\n"),
    "capitals": CLEAN.upper(),
    "title case": CLEAN.title(),
    "title": "Run 1, hall A\n\n" + CLEAN,
    "padded title": "Run 1,,,,\nExported,2026-01-01,,,\n,,,,\n" + CLEAN,
    "comments": "# made by the digitiser\n# " + CLEAN + "# end\n",
    "empty rows": CLEAN.replace("\n", "\n\n,,,,\n  \n"),
    "trailing separator": CLEAN.replace("\n", ",\n"),
    "quoted": "".join('"' + line.replace(",", '","') + '"\n' for line in CLEAN.splitlines()),
    "whole numbers with a point": CLEAN.replace(",1,0,", ",1.0,0.0,").replace(",2,1", ",2,1.0"),
    "hexadecimal": CLEAN.replace("18446744073709551615", "0xFFFFFFFFFFFFFFFF"),
}


@pytest.mark.parametrize("variant", VARIANTS)
def test_csv_as_people_save_it(tmp_path, variant):
    (tmp_path / "a.csv").write_bytes(VARIANTS[variant].encode())
    found = read(tmp_path / "a.csv")
    assert found.schema.types == [pa.int64(), pa.int64(), pa.int64(), pa.float64(), pa.uint64()]
    assert found.to_pydict() == {
        "time": [T0, T0 + 1],
        "run": [1, 1],
        "event": [0, 1],
        "energy": [4.5, 2.0],
        "flags": [2**64 - 1, 1],
    }


@pytest.mark.parametrize(
    ("flags", "kind"),
    [(10**15 - 1, pa.int64()), (0.5, pa.float64()), (1.5, pa.float64()), (2**60, pa.float64())],
)
def test_savetxt_gives_integers_only_where_they_are_exact(tmp_path, flags, kind):
    np.savetxt(tmp_path / "a.txt", [[7, 0, 0], [7, 123456, flags]], header="run event flags")
    found = read(tmp_path / "a.txt")
    assert found.schema.types == [pa.int64(), pa.int64(), kind]
    assert found.to_pydict() == {"run": [7, 7], "event": [0, 123456], "flags": [0, flags]}


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (CLEAN.replace("4.5", "4.5x"), "energy holds '4.5x'"),
        (CLEAN.replace(",1,0,", ",one,0,"), "run holds 'one'"),
        (CLEAN.replace(",", ";").replace("4.5", "4,500"), "decimals or thousands"),
        (CLEAN + "1,2\n", "the row '1,2' has 2 cells"),
        (CLEAN.partition("\n")[2], "no header"),
        (CLEAN.replace("flags", "energy"), "two columns called 'energy'"),
        (CLEAN.encode("utf-16"), "UTF-8"),
        (CLEAN.replace("flags\n", "flags\nns,-,-,keV,-\n"), "keV, -. If those are units"),
        ("", "no header"),
        ("time;samples\n1;5;6;7\n2;5;6;7\n", "a name for every column.* 4 cells.* 2"),
        ("time,energy\n1,2.5,\n2,3.5,\n", "3 cells.* 2"),
        (CLEAN + f"{T0},1,2,1,-1\n", "'flags': its whole numbers"),
        (CLEAN + f"{T0},1,2,1,nan\n", "'flags': its whole numbers"),
        ("time,x,\n" + "1,2,\n" * 20_000 + "1,2,3\n", "'column_3'.* holds '3'"),
    ],
    ids=lambda value: value[:40],
)
def test_a_doubtful_csv_names_the_cause(tmp_path, content, cause):
    (tmp_path / "a.csv").write_bytes(content if isinstance(content, bytes) else content.encode())
    with pytest.raises(corrow.InputError, match=cause):
        read(tmp_path / "a.csv")


def test_csv_values_without_a_heading_load_unless_they_are_pandas_index(tmp_path):
    (tmp_path / "a.csv").write_text(",time,,x,y,z,\n0,5,6,7,8,9,\n")
    assert read(tmp_path / "a.csv").to_pydict() == {
        "time": [5],
        "column_3": [6],
        "x": [7],
        "y": [8],
        "z": [9],
    }
    assert read(tmp_path / "a.csv", skip="column_*").column_names == ["time", "x", "y", "z"]


@pytest.mark.parametrize(
    ("first", "loads"),
    [
        ([0.5, 2.5, 1.5], True),
        ([-3, 1, 2], True),
        ([7, 7, 2], True),
        ([0, 1, 2], False),
        ([9, 2, 40], False),
        ([0, 1, 0], False),
    ],
)
def test_a_first_column_without_a_heading_loads_unless_it_holds_row_numbers(tmp_path, first, loads):
    (tmp_path / "a.csv").write_text(",time,x\n" + "".join(f"{value},5,6\n" for value in first))
    others = {"time": [5] * 3, "x": [6] * 3}
    assert read(tmp_path / "a.csv").to_pydict() == ({"column_1": first} if loads else {}) | others
    assert read(tmp_path / "a.csv", skip="column_*").to_pydict() == others


def test_only_what_a_step_reads_is_read_as_decimals(tmp_path):
    (tmp_path / "a.csv").write_text("t,drift,shift,q,w\n1.5,1e-300,0.25,0.5,0.5\n2,0,0,nan,1\n")
    found = read(tmp_path / "a.csv", ["t = t + shift + drift", "time = t * 1 s", "energy = q * 1 keV"])
    assert [*map(pa.types.is_decimal, found.schema.types)] == [True, False, True, True, False]
    assert found.to_pylist()[0] == {"t": 1.5, "drift": 1e-300, "shift": 0.25, "q": 0.5, "w": 0.5}


@pytest.mark.parametrize("ending", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz"])
def test_no_row_is_lost_between_blocks(tmp_path, monkeypatch, ending, name):
    with pa.output_stream(tmp_path / name) as file:
        file.write(ending.join(["time,event", *(f"{row},{row}" for row in range(200))]).encode())
    for size in range(10, 24):
        monkeypatch.setattr("corrow.sources.csv._BLOCK_BYTES", size)
        assert read(tmp_path / name)["event"].to_pylist() == list(range(200))


def test_csv_names_of_the_users_own_keep_their_case(tmp_path):
    (tmp_path / "a.csv.gz").write_bytes(gzip.compress(b"SEC,nHits,Q,Edep (keV)\n1,2,3,4\n"))
    assert read(tmp_path / "a.csv.gz", "time = sec * 1 s").column_names == ["sec", "nHits", "Q", "Edep_keV"]


def test_search_files_as_people_save_them(tmp_path):
    path = tmp_path / "a.toml"
    path.write_bytes(b'\xef\xbb\xbfPrompt = "Muon"\r\n[Classes.Muon]\r\nEVENTS = "energy > 9"\r\n')
    assert corrow.read_search(path) == {"prompt": "Muon", "classes": {"Muon": {"events": "energy > 9"}}}
    for text, cause in [
        ("prompt = \u201cx\u201d", "double quotation mark: use straight quotes"),
        ("\nprompt = x", "line 2"),
        ("", "no search"),
    ]:
        path.write_text(text)
        with pytest.raises(corrow.InputError, match=cause):
            corrow.read_search(path)


class MakesAFolder:
    """Unpickling it makes the folder."""

    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return os.mkdir, (str(self.path),)


def test_a_typographic_minus_is_a_minus(tmp_path):
    (tmp_path / "a.csv").write_text("x,shift\n\N{MINUS SIGN}1.5,\N{MINUS SIGN}2\n")
    assert read(tmp_path / "a.csv").to_pydict() == {"x": [-1.5], "shift": [-2]}


def test_hdf5_from_pandas_loads_by_name_or_says_how_to_save_it(tmp_path):
    frame = pd.DataFrame({"time": [1, 2], "energy": [1.5, 2.5]})
    for kind in ("fixed", "table"):
        frame.to_hdf(tmp_path / "a.h5", key="events", mode="w", format=kind)
        with pytest.raises(corrow.InputError, match="data_columns=True"):
            read(tmp_path / "a.h5")
    frame.to_hdf(tmp_path / "a.h5", key="events", mode="w", format="table", data_columns=True)
    assert read(tmp_path / "a.h5").select(["time", "energy"]).to_pandas().equals(frame)


def test_an_rntuples_clusters_come_in_order(tmp_path):
    with uproot.recreate(tmp_path / "a.root") as file:
        ntuple = file.mkrntuple("events", {"time": np.arange(100)})
        for start in range(100, 1100, 100):
            ntuple.extend({"time": np.arange(start, start + 100)})
    assert read(tmp_path / "a.root")["time"].to_pylist() == list(range(1100))


def test_an_hdf5_files_attributes_are_not_unpickled(tmp_path):
    path, folder = tmp_path / "events.h5", tmp_path / "unpickled"
    with tables.open_file(path, "w") as file:
        table = file.create_table("/", "events", np.zeros(3, [("time", "i8"), ("energy", "f4")]))
        file.root._v_attrs.note = table.attrs.note = MakesAFolder(folder)
        table.attrs.runs = [1, 2]
    assert len(read(path)) == 3 and not folder.exists()
    with tables.open_file(path) as file:  # The user's own PyTables works as before.
        assert file.root.events.attrs.runs == [1, 2] and folder.exists()


@pytest.mark.parametrize("span_bytes", [1, 20_000, 1 << 30])
@pytest.mark.parametrize("rows", [0, 1, 1003])
def test_parquet_row_groups_that_are_read_side_by_side_stay_in_order(tmp_path, monkeypatch, span_bytes, rows):
    monkeypatch.setattr("corrow.sources.arrow._SPAN_BYTES", span_bytes)
    table = pa.table({"time": T0 + np.arange(rows), "unwanted": np.ones(rows), "event": np.arange(rows)})
    pq.write_table(table, tmp_path / "a.parquet", row_group_size=100)
    assert read(tmp_path / "a.parquet", skip="unwanted") == table.drop_columns("unwanted")


def test_masked_values_are_nulls():
    rows = np.ma.array([(1, (2.0, 3.0)), (4, (5.0, 6.0))], dtype=[("flags", ">i4"), ("pos", "f8", 2)])
    rows["flags"][0] = rows["pos"][1, 0] = np.ma.masked
    assert read(rows).to_pydict() == {"flags": [None, 4], "pos_0": [2.0, None], "pos_1": [3.0, 6.0]}
