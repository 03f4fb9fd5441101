"""Every row and value of a CSV file is read rightly, or the file is refused, wherever its blocks are cut."""

import csv
import io
import random
from fractions import Fraction

import corrow
import pyarrow as pa
import pytest
from corrow.sources import ReadOptions, WidenedError, open_events

from tests.client.test_sources import read, refused_columns

ROWS = 60


@pytest.fixture
def path(tmp_path):
    return tmp_path / "a.csv"


def cut_at_random(monkeypatch, rng):
    monkeypatch.setattr("corrow.sources.csv._BLOCK_BYTES", rng.choice([150, 200, 333, 1 << 20]))


def read_widening(path):
    options = ReadOptions.of(())
    while True:
        try:
            return pa.Table.from_batches(open_events(path, options)[0].batches())
        except WidenedError:
            continue


def with_notes(rng, note):
    """A header and rows, with the notes in any column."""
    place = rng.randrange(4)
    rows = [["time", "run", "event"], *([str(100 + row), "1", str(row)] for row in range(ROWS))]
    return [[*row[:place], note() if index else "note", *row[place:]] for index, row in enumerate(rows)]


@pytest.mark.parametrize("seed", range(200))
def test_stray_quotes_and_signs_lose_no_row(path, monkeypatch, seed):
    rng = random.Random(seed)
    cut_at_random(monkeypatch, rng)
    odd = rng.sample(['"', '"off', 'off"', '8"pmt', '""', '"a""', '"a"b', "#3", "#N/A", "\0"], 2)
    rows = with_notes(rng, lambda: rng.choice(odd) if rng.random() < 0.04 else "ok")
    separator, ending = rng.choice(",;\t "), rng.choice(["\n", "\r\n", "\r"])
    path.write_bytes(ending.join(map(separator.join, rows)).encode())
    try:
        found = read(path, skip="note")
    except corrow.InputError as error:
        assert any(cause in str(error) for cause in ("quote", "comment", "zero bytes", "UTF-8"))
        assert set(odd) - {'off"', '8"pmt', '""', '"a"b', "#N/A"}
    else:
        assert found["event"].to_pylist() == list(range(ROWS))


@pytest.mark.parametrize("seed", range(100))
def test_cells_that_are_rightly_quoted_load_even_over_several_lines(path, monkeypatch, seed):
    rng = random.Random(seed)
    cut_at_random(monkeypatch, rng)
    notes = ["ok", "", 'an 8" tube', "off, then on", "off\nthen on", "a\n\n# b\n", '"\n"']
    rows, text = with_notes(rng, lambda: rng.choice(notes)), io.StringIO()
    quoting = rng.choice([csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
    csv.writer(text, quoting=quoting, lineterminator=rng.choice(["\n", "\r\n"])).writerows(rows)
    path.write_bytes(text.getvalue().encode())
    assert read(path, skip="note")["event"].to_pylist() == list(range(ROWS))


@pytest.mark.parametrize("seed", range(200))
def test_numbers_are_exact_or_refused_wherever_they_stand(path, monkeypatch, seed):
    rng = random.Random(seed)
    cut_at_random(monkeypatch, rng)
    whole = [-1, 2**53 + 1, -(2**53) - 1, 2**60, 2**63 + 1, 2**64 + 1]
    values = {str(value): value for value in whole} | {"0.5": 0.5, "1e30": 1e30, "NA": None}
    values |= {"0x1F": 31, "0x8000000000000001": 2**63 + 1, "0XFFFFFFFFFFFFFFFF": 2**64 - 1, "0": 0}
    cells = [rng.choice(["0", "0", "NA", "0.5"])] * ROWS
    for cell in rng.sample(sorted(values), rng.choice([1, 2])):
        cells[rng.randrange(ROWS)] = cell
    path.write_text("time,q\n" + "".join(f"{10**9 + row},{cell}\n" for row, cell in enumerate(cells)))
    expected = [values[cell] for cell in cells]
    try:
        found = read_widening(path)["q"].to_pylist()
    except corrow.InputError as error:
        assert "'q'" in str(error)
        inexact = any(value and Fraction(float(value)) != value for value in expected)
        assert inexact or "0x1F" in cells
    else:
        assert found == expected


def test_a_row_that_is_commented_out_is_never_loaded(path):
    for header, rest in [(",time,q", ""), ("label,time,q", "label"), ("event,time,q", "")]:
        path.write_text(f"{header}\n0,5,1\n#1,6,1\n2,7,1\n")
        with pytest.raises(corrow.InputError, match="'#1,6,1' may be a comment"):
            read(path, skip=[rest])
    path.write_text('label,time,q\na,5,1\n# beam off,"again,sadly\n# 3 rows\nb,7,1\n')
    assert read(path, skip="label")["time"].to_pylist() == [5, 7]


def test_a_row_with_values_only_in_skipped_columns_is_a_row(path):
    path.write_text('time,q\n5,1.5\n6,\n,\n"",NA\n7,2.5\n')
    assert read(path, columns=["q"])["q"].to_pylist() == [1.5, None, 2.5]


def test_the_rows_of_a_first_table_are_no_titles(path):
    path.write_text("time,run,q\n1,1,5\ntime,run,q,r\n2,1,5,6\n3,1,5,6\n")
    with pytest.raises(corrow.InputError, match="two tables"):
        read(path)


@pytest.mark.parametrize(
    ("name", "codec"), [("A.CSV.GZ", "gzip"), ("a.Tsv.Bz2", "bz2"), ("A.TXT.ZST", "zstd")]
)
def test_compressed_files_in_any_case_load_whole_or_not_at_all(tmp_path, name, codec):
    def packed(text):
        with pa.CompressedOutputStream(sink := pa.BufferOutputStream(), codec) as stream:
            stream.write(text.encode())
        return sink.getvalue().to_pybytes()

    joined = packed("time,q\n1,2\n") + packed("3,4\n")
    (tmp_path / name).write_bytes(joined)
    assert read(tmp_path / name)["q"].to_pylist() == [2, 4]
    (tmp_path / name).write_bytes(joined[:-6])
    with pytest.raises(corrow.InputError, match="can't read"):
        read(tmp_path / name)


def test_another_format_that_is_compressed_is_named(tmp_path):
    (tmp_path / "a.root.gz").touch()
    with pytest.raises(corrow.InputError, match=r"compressed \.root file"):
        read(tmp_path / "a.root.gz")


def test_all_bad_cells_of_a_block_are_named(path):
    path.write_text("time,q,r\n1,2,3\n2,x,3\n3,2,?\n4,2,3\n")
    assert refused_columns(path) == ["q", "r"]


def test_a_load_names_all_bad_columns_of_all_its_files(db, tmp_path, monkeypatch):
    monkeypatch.setattr("corrow.sources.csv._BLOCK_BYTES", 200)
    faults = {"note": (range(ROWS), "ok"), "early": ([1], "?"), "late": ([50], "?"), "hole": ([30], "")}
    rows = [[cell if row in where else "1" for where, cell in faults.values()] for row in range(ROWS)]
    text = "".join(f"{row},{','.join(cells)}\n" for row, cells in enumerate([list(faults), *rows]))
    (tmp_path / "a.csv").write_text("t" + text[1:])
    (tmp_path / "b.csv").write_text("t,who\n100,me\n")
    files, steps = sorted(tmp_path.glob("*.csv")), ["time = t * 1 s", "run = 1 + source", "event = row"]
    with pytest.raises(corrow.InputError, match=r"'who'.*b\.csv") as refusal:
        db.load(files, set=steps)
    skip = str(refusal.value).partition("--skip ")[2].split()[0].split(",")
    assert sorted(skip) == sorted([*faults, "who"])
    assert db.load(files[0], set=steps, skip=skip).count() == ROWS
