"""If a CSV file's comment names a foreign unit, the columns of that kind need theirs stated."""

import re

import corrow
import pytest

from tests.client.samples import T0
from tests.client.test_sources import read
from tests.client.test_table_headings import table_in

ROWS = "time,run,energy,x,y,z,drift\n100,1,1.5,1,2,3,4\n"
COMMENTS = {
    "# energy [keV]": ["energy"],
    "Deposited energy (KEV)": ["energy"],
    "# pulse heights in keV": ["energy"],
    "# energy: 1 [keV] per count": ["energy"],
    "# Energy (in keV) of the source: 662": ["energy"],
    "# - {name: energy, unit: 'keV'}": ["energy"],
    "# edep_keV above 20keV": ["energy"],
    "# in kilo-electron-volts": ["energy"],
    "# charge in ADC counts": ["energy"],
    "# ns,-,a.u.,mm,mm,mm,-": ["energy"],
    "# drift time in µs": ["time"],
    "# Milliseconds since the start": ["time"],
    "# source position (cm): (0, 0, 100)": ["x", "y", "z"],
    "# UNITS: TIME NS, LENGTH M": ["x", "y", "z"],
    "# XYZ M": ["x", "y", "z"],
    "# units: s, GeV": ["time", "energy"],
}


@pytest.fixture
def path(tmp_path):
    return tmp_path / "a.csv"


@pytest.mark.parametrize("comment", COMMENTS)
def test_either_option_that_the_message_names_settles_it(path, comment):
    path.write_text(f"{comment}\n{ROWS}")
    with pytest.raises(corrow.InputError) as refusal:
        read(path)
    steps = re.findall(r"--set '([^']+)'", str(refusal.value))
    assert [step.split()[0] for step in steps] == COMMENTS[comment]
    assert len(read(path, steps)) == len(read(path, standard_units=True)) == 1
    with pytest.raises(corrow.InputError):
        read(path, steps[1:])


def test_of_two_units_neither_is_advised(path):
    path.write_text(f"# x in mm\n# x in metres\n{ROWS}")
    steps = [f"{name} = {name} * 1 m" for name in "xyz"]
    for given in range(3):
        with pytest.raises(corrow.InputError, match=f"the unit of `{'xyz'[given]}`.*: multiply by it"):
            read(path, steps[:given])
    assert len(read(path, steps)) == len(read(path, standard_units=True)) == 1


@pytest.mark.parametrize("rows_before", [0, 1, 400_000])
def test_a_comment_counts_wherever_it_stands(path, rows_before):
    path.write_text("time,energy\n" + "1000000,1500.25\n" * rows_before + "# all in keV\n2,3\n")
    with pytest.raises(corrow.InputError, match="'# all in keV' names the unit keV"):
        read(path)


@pytest.mark.parametrize(
    ("step", "is_stated"),
    [
        ("energy = drift * 1 MeV", True),
        ("energy = energy / 1000", True),
        ("energy = energy * 1.02", False),
        ("energy = drift", False),
        ("energy = energy * 1 keV + drift", False),
    ],
)
def test_a_unit_is_stated_by_its_name_or_its_exact_factor(path, step, is_stated):
    path.write_text(f"# keV, from the ADC\n{ROWS}")
    if is_stated:
        assert len(read(path, step)) == 1
    else:
        with pytest.raises(corrow.InputError, match="state the unit"):
            read(path, step)


@pytest.mark.parametrize(
    "text",
    [
        f"# Alice's run, in ns, MeV and mm\n{ROWS}",
        f"# Hall D run\n{ROWS}",
        "# lengths in cm\ntime,energy\n1,2\n",
        "# time in s\ntime,energy\n2026-01-01T00:00:00,2\n",
        "# time energy adc\n1 2 3\n# time energy adc\n",
    ],
)
def test_nothing_is_asked_if_no_bare_number_is_of_a_foreign_units_kind(path, text):
    path.write_text(text)
    assert len(read(path)) == 1


def test_every_write_takes_the_option(db, cli, path):
    path.write_text(f"# Cs-137 at 662 keV\ntime,event,energy\n{T0},0,1.5\n")
    assert "--standard-units" in cli("load", path, "--set", "run = 1", status=2).stderr
    cli("load", path, "--set", "run = 1", "--standard-units", "--dry-run")
    with db.open_run(1) as live:
        with pytest.raises(corrow.InputError, match="standard_units=True"):
            live.append(path, T0 + 1)
        snapshot = live.submit(path, T0 + 1, standard_units=True).result()
    path.write_text("# from the line at 662 keV\nrun,k\n1,2\n")
    assert snapshot.count(prompt="energy * k == 3", tables={"k": {"file": path, "standard_units": True}}) == 1


@pytest.mark.parametrize("rows", ["run,k\n1,70", "run z\n1 70", "r_low (cm),r_high (cm),k\n0,20,70"])
@pytest.mark.parametrize("form", ["# values in cm\n{}", "Heights [cm] of the fill\n{}", "{}\n# (cm)"])
def test_a_tables_values_may_be_of_any_kind(path, form, rows):
    with pytest.raises(corrow.InputError, match=r"names the unit cm.*`unit`.*`standard_units = true`"):
        table_in(path, form.format(rows))
    for option in ({"unit": "cm"}, {"standard_units": True}):
        assert table_in(path, form.format(rows), **option)["values"] in ({1: 70}, [70])


def test_a_tables_edges_need_their_unit_if_it_is_of_their_kind(path):
    bare = "energy_low,energy_high,k\n0,3000,2"
    with pytest.raises(corrow.InputError, match="`energy_low` and `energy_high` in their headings"):
        table_in(path, f"# bins of 3000 keV\n{bare}", unit="mm")
    assert table_in(path, f"# bins of 3000 keV\n{bare}", standard_units=True)["edges"] == [[0, 3000]]
    assert table_in(path, f"# in cm\n{bare}", unit="cm")["edges"] == [[0, 3000]]
    headed = table_in(path, "# in keV\nenergy_low (keV),energy_high (keV),k (mm)\n0,3000,2")
    assert headed["edges"] == [["0 keV", "3000 keV"]]


@pytest.mark.parametrize(
    ("words", "factor"),
    [
        ("EdepKeV", "1 keV"),
        ("kilo-eV", "1 keV"),
        ("kiloelectron volts", "1 keV"),
        ("millielectronvolts", "1e-3 eV"),
        ("micro-seconds", "1 us"),
    ],
)
def test_the_advice_has_the_unit_however_it_is_spelt(path, words, factor):
    path.write_text(f"# {words}\n{ROWS}")
    with pytest.raises(corrow.InputError, match=re.escape(f"* {factor}'")):
        read(path)


@pytest.mark.parametrize(
    "comment", ["keV", "units: ns, keV", "energy: keV", "The energies are in keV.", "all in keV"]
)
def test_a_unit_that_is_plainly_given_takes_no_other(path, comment):
    path.write_text(f"# {comment}\n{ROWS}")
    with pytest.raises(corrow.InputError, match=re.escape("'energy = energy * 1 keV'")):
        read(path, "energy = energy * 1 GeV")


def test_a_quantity_in_a_comment_is_no_unit(path):
    path.write_text(f"# AmBe, energy (4.4 MeV)\n{ROWS}")
    assert read(path)["energy"].to_pylist() == [1.5]


def test_one_stated_unit_serves_files_whose_remarks_differ(tmp_path):
    paths = [tmp_path / "a.csv", tmp_path / "b.csv"]
    for path, remark in zip(paths, ["Co-60, 1.3 MeV", "Cs-137, 662 keV"], strict=True):
        path.write_text(f"# {remark}\n{ROWS}")
    assert len(read(paths, "energy = energy * 1 MeV")) == 2


@pytest.mark.parametrize("rows", [",time,edep\n0,100,700\n", "time,edep,\n100,700,\n"])
def test_a_list_of_units_may_leave_out_columns_without_a_heading(tmp_path, rows):
    (path := tmp_path / "a.csv").write_text(f"# units: ns,keV\n{rows}")
    assert read(path, "energy = edep * 1 keV")["edep"].to_pylist() == [700]
    with pytest.raises(corrow.InputError, match="keV"):
        read(path, "energy = edep * 1 MeV")


@pytest.mark.parametrize(
    "text",
    [
        *(
            f"{units}\n,sec,sub,nhits\n0,100,500,7"
            for units in ["#,s,ns", "# units: -,s,ns", "# units: index,s,ns"]
        ),
        "# s,,ns\nsec,,sub,nhits\n100,,500,7",
    ],
)
def test_a_short_list_of_units_does_not_move_to_other_columns(tmp_path, text):
    (path := tmp_path / "a.csv").write_text(f"{text}\n")
    assert read(path, "time = sec * 1 s + sub * 1 ns + nhits * 1 us")["sub"].to_pylist() == [500]


@pytest.mark.parametrize("title", ["# Energy, keV", "# time, ns\n# edep, keV"])
def test_a_title_beside_row_numbers_is_no_list_of_units(tmp_path, title):
    (path := tmp_path / "a.csv").write_text(f"{title}\n,time,edep\n0,1767225600000000000,700\n")
    assert read(path, "energy = edep * 1 keV")["edep"].to_pylist() == [700]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the dash may be for the row numbers")
def test_a_list_of_units_beside_row_numbers_may_start_with_none(tmp_path):
    (path := tmp_path / "a.csv").write_text("# units: -,ns,keV\n,channel,time,edep\n0,3,100,700\n")
    with pytest.raises(corrow.InputError, match="keV"):
        read(path, "energy = edep * 1 MeV")
