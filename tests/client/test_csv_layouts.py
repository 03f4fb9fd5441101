"""A CSV file's values load under their own headings, and all of its rows do, or it is refused."""

import random

import corrow
import numpy as np
import pandas as pd
import pytest
from corrow.sources import ReadOptions, common_schema, fit, open_events

from tests.client.test_sources import read

COLUMNS = {"t": [100, 200, 300], "channel": [3, 4, 5], "energy": [5.25, 6.25, 17.25]}
ROWS = list(zip(*COLUMNS.values(), strict=True))


@pytest.fixture
def path(tmp_path):
    return tmp_path / "a.txt"


def write(path, header, row):
    path.write_text(header + "\n" + "".join(row.format(*each) + "\n" for each in ROWS))
    return path


@pytest.mark.parametrize(
    ("header", "row"),
    [
        ("# t channel energy", "{} {} {} "),
        ("# t channel energy", "{} {} {:5.2f}"),
        ("# t channel energy", " {} {} {}"),
        ("t  channel energy", "{} {}  {}"),
        ("#\tt\tchannel\tenergy", "{}\t{}\t{}\t"),
        ("Made by our program\nt channel energy", "{} {} {} "),
    ],
)
def test_spare_spaces_shift_no_column(path, header, row):
    assert read(write(path, header, row)).to_pydict() == COLUMNS


@pytest.mark.parametrize("seed", range(100))
def test_any_padding_is_read_rightly_or_refused(path, seed):
    rng = random.Random(seed)
    gap = rng.choice(" \t")

    def padded(cells):
        ends = [gap * rng.choice([0, 0, 1]) for _ in "ab"]
        return ends[0] + "".join(cell + gap * rng.choice([1, 1, 2]) for cell in cells).rstrip() + ends[1]

    write(path, padded([*rng.choice([["#"], []]), *COLUMNS]), padded(["{}"] * 3))
    try:
        assert read(path).to_pydict() == COLUMNS
    except corrow.InputError as error:
        assert "padding" in str(error)


@pytest.mark.parametrize("gap", " \t")
def test_empty_cells_stay_in_their_columns(path, gap):
    frame = pd.DataFrame(COLUMNS | {"energy": [5.25, None, 1.0], "z": [1.0, 2.0, 3.0]})
    frame.to_csv(path, sep=gap)
    assert read(path).to_pandas().equals(frame)
    frame.assign(energy=None).to_csv(path, sep=gap)
    with pytest.raises(corrow.InputError, match="padding"):
        read(path)


@pytest.mark.parametrize(("gap", "remark"), [(",", "a;b;c"), (",", "a\tb"), (";", "a\tb\tc"), (" ", "a,b,c")])
def test_a_text_cell_does_not_decide_the_separator(path, gap, remark):
    write(path, gap.join([*COLUMNS, "remark"]), gap.join(["{}", "{}", "{}", remark]))
    assert read(path, skip="remark").to_pydict() == COLUMNS


@pytest.mark.parametrize("gap", " ,")
@pytest.mark.parametrize("second", ["t channel psd", "t energy channel", "a b c"])
def test_numpy_appends_another_table(path, gap, second):
    def append(header):
        with path.open("a") as file:
            np.savetxt(file, ROWS, "%g", gap, header=header.replace(" ", gap))

    for header in ("t channel energy", "t channel energy", "after a restart of the crate"):
        append(header)
    assert read(path)["energy"].to_pylist() == 3 * COLUMNS["energy"]
    append(second)
    with pytest.raises(corrow.InputError, match="may be a comment, or the header"):
        read(path)


@pytest.mark.parametrize(
    "first",
    [
        "t;channel;energy\n1;2;3\n",
        "T,Channel\n1,2\n",
        "t,channel\n# started at noon\n1,2\n",
        "t,channel,note,energy\n1,2,ok,3\n",
        "other names\n1 2\n",
    ],
)
def test_a_first_table_is_no_title(path, first):
    with pytest.raises(corrow.InputError, match="two tables"):
        read(write(path, first + "t,channel,energy", "{},{},{}"))


def test_titles_may_hold_numbers(path):
    titles = "Run 5 of 2026\n2026-01-01 12:00:00\nVoltage,1500\n# 1 2\n"
    assert read(write(path, titles + "t,channel,energy", "{},{},{}")).to_pydict() == COLUMNS


def test_a_row_of_dates_is_no_comment(path):
    path.write_text("label,time,flags\na,2026-01-01T00:00:00,0x1F\n#b,2026-01-01T00:00:01,0x1F\n")
    with pytest.raises(corrow.InputError, match="may be a comment"):
        read(path, skip="label")


@pytest.mark.parametrize("name", ["X", "x"])
def test_a_column_is_chosen_by_either_spelling(path, name):
    path.write_text("TIME,X\n1,1.5\n")
    assert (read(path, skip=name).column_names, read(path, columns=name).column_names) == (["time"], ["x"])


@pytest.mark.parametrize("form", ["# {0}\n# {1}", "{1}\n{0}", "{0}\n#{1}", "{0}\n# units: {1}"])
def test_units_beside_the_header_must_be_converted(path, form):
    write(path, form.format("t,channel,energy", "ns,-,(keV)"), "{},{},{}")
    with pytest.raises(corrow.InputError, match="names the unit keV"):
        read(path)
    assert len(read(path, "energy = energy * 1 keV")) == 3
    assert read(write(path, form.format("t,channel,energy", "ns,-,MeV"), "{},{},{}")).to_pydict() == COLUMNS


@pytest.mark.parametrize(
    ("header", "end"),
    [("# t channel energy\n# written by DAQ", ""), ("# exposure in s\nt channel energy", "# end of t\n")],
)
def test_prose_is_neither_a_header_nor_units(path, header, end):
    path.write_text(write(path, header, "{} {} {}").read_text() + end)
    assert read(path).to_pydict() == COLUMNS


def test_what_a_step_reads_keeps_its_value_beside_floats(tmp_path):
    for name, cells in {"a": "0.5", "b": "inf", "c": "-0.000"}.items():
        (tmp_path / f"{name}.csv").write_text(f"t,q\n1,{cells}\n")
    sources = open_events(sorted(tmp_path.iterdir()), ReadOptions.of("energy = q * 1 keV"))
    fitted = [fit(batch, common_schema(sources)) for source in sources for batch in source.batches()]
    assert [repr(value) for batch in fitted for value in batch["q"].to_pylist()] == ["0.5", "inf", "-0.0"]


@pytest.mark.parametrize("digits", ["1", "9.99", "-3.4", "1." + "0" * 70 + "1", "7" * 90 + ".5"])
def test_what_a_step_reads_keeps_its_value_at_any_size(path, digits):
    for power in [*range(-420, 210, 5), 37, 38, 43, 56, 68, -38, -39, -294]:
        path.write_text(f"t,q\n1,0.5\n2,{digits}e{power}\n")
        (source,) = open_events(path, ReadOptions.of("half = q / 2"))
        (batch,) = source.batches()
        assert float(batch["q"][1].as_py()) == float(f"{digits}e{power}")


@pytest.mark.parametrize(
    "title", ["# DAQ dump, hall B, by Alice", "# run, time, and all", "Dump, hall B, May"]
)
def test_a_title_with_as_many_cells_is_no_header(path, title):
    write(path, f"{title}\nt,channel,edep", "{},{},{}")
    assert read(path, "energy = edep").column_names == ["t", "channel", "edep"]


@pytest.mark.parametrize("text", [",time\n0,100\n1,200\n", "Events;;\ntime;;\n100;;\n200;;\n"])
def test_half_of_the_columns_may_lack_a_heading(path, text):
    path.write_text(text)
    assert read(path).to_pydict() == {"time": [100, 200]}
