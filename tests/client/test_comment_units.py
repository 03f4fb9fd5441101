"""If a title, comment or attribute names a foreign unit, the columns of that kind need theirs stated."""

import random
import re
import string

import corrow
import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import uproot

from tests.client.samples import T0
from tests.client.test_sources import read
from tests.client.test_table_headings import table_in

COLUMNS = {"time": [100], "run": [1], "energy": [1.5], "x": [1.0], "y": [2.0], "z": [3.0], "drift": [4]}
ROWS = "time,run,energy,x,y,z,drift\n100,1,1.5,1,2,3,4\n"
REMARKS = {
    "energy [keV]": "energy",
    "Deposited energy (KEV)": "energy",
    "edep_keV above 20keV": "energy",
    "EdepKeV": "energy",
    "in kilo-electron-volts": "energy",
    "charge in ADC counts": "energy",
    "12 p.e. and more": "energy",
    "drift time in µs": "time",
    "Milliseconds since the start": "time",
    "source position (cm): (0, 0, 100)": "x y z",
    "UNITS: TIME NS, LENGTH M": "x y z",
    "lengths are m": "x y z",
    "LENGTHS IN M. Energies in MeV": "x y z",
    "位置单位cm": "x y z",
    "units: ps, GeV": "time energy",
}
ORDINARY = [
    "Alice's run, in ns, MeV and mm",
    "Hall D, second pass, day 3: contact us",
    "24 hours of min bias, taken at 3 p.m. by C. S. Wu",
    "I'm a title with dates as %Y-%m-%d",
    "Export of the GPSD log from Taiwan",
]
PLACES = ["title", "comment", "metadata", "field", "attrs", "tree", "branch"]
PLACES += ["root", "group", "array", "table", "single value"]


@pytest.fixture
def path(tmp_path):
    return tmp_path / "a.csv"


@pytest.fixture(params=PLACES)
def remarked(request, tmp_path):
    """Events with this text in one of the places that formats have for it."""

    def write(text):
        match request.param:
            case "title" | "comment":
                content = f"{text}\n{ROWS}" if request.param == "title" else f"{ROWS}# {text}\n"
                (path := tmp_path / "a.csv").write_text(content)
            case "metadata":
                return pa.table(COLUMNS, metadata={"about": text})
            case "field":
                table = pa.table(COLUMNS)
                return table.cast(table.schema.set(6, table.field(6).with_metadata({"doc": text})))
            case "attrs":
                (frame := pd.DataFrame(COLUMNS)).attrs["notes"] = [text]
                return frame
            case "tree" | "branch":
                with uproot.recreate(path := tmp_path / "a.root") as file:
                    types = {name: np.array(each).dtype for name, each in COLUMNS.items()}
                    tree = file.mktree("events", types, text * (request.param == "tree"))
                    if request.param == "branch":  # uproot has no SetTitle.
                        tree._cascading._branch_data[-1]["fTitle"] = text
                        tree._cascading.write_anew(file.file.sink)
                    tree.extend(COLUMNS)
            case "single value":
                with h5py.File(path := tmp_path / "a.h5", "w") as file:
                    file.create_group("events").update(COLUMNS | {"note": text})
            case holder:
                with h5py.File(path := tmp_path / "a.h5", "w") as file:
                    if holder == "table":
                        file["events"] = np.rec.fromarrays([*COLUMNS.values()], names=[*COLUMNS])
                    else:
                        file.create_group("events").update(COLUMNS)
                    file[{"root": "/", "array": "events/drift"}.get(holder, "events")].attrs["note"] = text
        return path

    return write


def test_either_option_that_the_message_names_settles_it(remarked):
    for text, names in REMARKS.items():
        with pytest.raises(corrow.InputError) as refusal:
            read(events := remarked(text))
        steps = [step.replace("UNIT", "keV") for step in re.findall(r"--set '([^']+)'", str(refusal.value))]
        assert [step.split()[0] for step in steps] == names.split()
        assert len(read(events, steps)) == len(read(events, standard_units=True)) == 1
        with pytest.raises(corrow.InputError):
            read(events, steps[1:])


def test_ordinary_words_ask_for_nothing(remarked):
    for text in ORDINARY:
        assert read(remarked(text)).to_pydict() == COLUMNS


@pytest.mark.parametrize(
    ("unit", "size"), [("s", 10**9), ("us", 1000), ("min", 60 * 10**9), ("days", 864 * 10**11)]
)
def test_an_everyday_word_for_a_time_is_left_to_the_cluster(db, path, unit, size):
    path.write_text(f"# time in {unit}\ntime,run,event,delay\n{T0 // size},1,0,5\n")
    for steps in (), "time = time", f"time = {T0} ns + delay", f"time = {T0} + delay":
        with pytest.raises(corrow.InputError, match=r"unit|bare number|must be in nanoseconds"):
            db.load(path, set=steps)


def test_of_two_units_neither_is_advised(path):
    path.write_text(f"# x in mm\n# x in metres\n{ROWS}")
    with pytest.raises(corrow.InputError, match=re.escape("'x = x * 1 UNIT'")):
        read(path)


@pytest.mark.parametrize("comment", ["all in keV", "from here on GPS"])
@pytest.mark.parametrize("rows_before", [0, 1, 400_000])
def test_a_comment_counts_wherever_it_stands(path, rows_before, comment):
    path.write_text("time,energy\n" + "1000000,1500.25\n" * rows_before + f"# {comment}\n2,3\n")
    with pytest.raises(corrow.InputError, match=f"'# {comment}'"):
        read(path)


@pytest.mark.parametrize(
    ("value", "is_stated"),
    [
        ("drift * 1 MeV", True),
        ("(energy - 3) * drift * 0.5 keV", True),
        ("where(drift > 0, energy * 1 keV, 0)", True),
        ("energy / 1000", False),
        ("energy * 2.223 MeV / 2.2 MeV", False),
        ("drift", False),
        ("energy * 1 keV + drift", False),
    ],
)
def test_a_unit_is_stated_by_its_name(path, value, is_stated):
    path.write_text(f"# keV, from the ADC\n{ROWS}")
    if is_stated:
        assert len(read(path, f"energy = {value}")) == 1
    else:
        with pytest.raises(corrow.InputError, match="state the unit"):
            read(path, f"energy = {value}")


@pytest.mark.parametrize(
    "text",
    [
        "# lengths in cm\ntime,energy\n1,2\n",
        "# time in ms\ntime,energy\n2026-01-01T00:00:00,2\n",
        "# time energy adc\n1 2 3\n# time energy adc\n",
    ],
)
def test_nothing_is_asked_if_no_bare_number_is_of_a_foreign_units_kind(path, text):
    path.write_text(text)
    assert len(read(path)) == 1


def test_a_list_of_units_counts_whatever_its_places(path):
    path.write_text("# units: -,ns,keV\n,channel,time,edep\n0,3,100,700\n")
    with pytest.raises(corrow.InputError, match=re.escape("'energy = edep * 1 keV'")):
        read(path, "energy = edep")


@pytest.mark.parametrize(
    ("remark", "step", "advice"),
    [
        ("units: -,ns,keV", "energy = energy * 1 MeV", "energy * 1 keV"),
        ("in keV", "energy = energy * 0.98 MeV", "energy * 1 keV"),
        ("time in us", f"time = {T0} ns + time * 1 ns", "time * 1 us"),
        ("time in s", f"time = {T0} ns + time * 1 ms", "time * 1 s"),
    ],
)
def test_a_unit_that_the_file_does_not_name_needs_the_option(path, remark, step, advice):
    path.write_text(f"# {remark}\n{ROWS}")
    with pytest.raises(corrow.InputError, match=f"(?s){re.escape(advice)}.*--standard-units"):
        read(path, step)
    assert len(read(path, step, standard_units=True)) == 1


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("remark", ["in s, with gates of 500 ms", "24 hours, second pass", "ticks of 10 ms"])
def test_one_that_it_may_name_does_not(path, remark):
    path.write_text(f"# {remark}\n{ROWS}")
    assert len(read(path, "time = time * 1 s")) == 1


@pytest.mark.parametrize(
    ("name", "step", "advice"),
    [
        ("edep_keV", "energy = edep_keV", "energy = edep_keV * 1 keV"),
        ("edep [keV]", "energy = edep_keV * 1 GeV", "energy = edep_keV * 1 keV"),
        ("usec", "time = usec * 1 ns", "time = usec * 1 us"),
        ("gps_time", "time = gps_time * 1 s", "time = gps(gps_time * 1 s)"),
    ],
)
def test_the_name_of_a_column_counts_where_a_step_reads_it(name, step, advice):
    with pytest.raises(corrow.InputError, match=re.escape(f"--set '{advice}'")):
        read({name: [7]}, step)
    assert len(read({name: [7]}, advice)) == len(read(COLUMNS | {name: [7]})) == 1


def test_a_tick_in_a_heading_is_not_its_unit_alone(path):
    path.write_text("run,x (0.1 mm)\n1,70\n")
    with pytest.raises(corrow.InputError, match=re.escape("'x = x_0_1_mm * 0.1 mm'")):
        read(path, "x = x_0_1_mm")
    assert len(read(path, "x = x_0_1_mm * 0.1 mm")) == 1
    with pytest.raises(corrow.InputError, match='`unit = "25 ns"`'):
        table_in(path, "run,k (25 ns)\n1,7")
    assert table_in(path, "run,k (25 ns)\n1,7", unit="25 ns")["values"] == {1: 7}


def test_the_leaves_of_a_branch_are_no_remark(tmp_path):
    with uproot.recreate(path := tmp_path / "a.root") as file:
        columns = COLUMNS | {"m": [1.0], "ev": np.uint16([1]), "adc": np.uint16([[1, 2]])}
        file.mktree("events", {name: np.array(each) for name, each in columns.items()})
    assert len(read(path, "time = time * 1 ms")) == 1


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
@pytest.mark.parametrize("form", ["# values in {1}\n{0}", "Heights [{1}] of the fill\n{0}", "{0}\n# ({1})"])
@pytest.mark.parametrize("unit", ["cm", "us", "s"])
def test_a_tables_values_may_be_of_any_kind(path, form, rows, unit):
    with pytest.raises(corrow.InputError, match=f'`unit = "{unit}"`.*`standard_units = true`'):
        table_in(path, form.format(rows, unit))
    for option in ({"unit": unit}, {"standard_units": True}):
        assert table_in(path, form.format(rows, unit), **option)["values"] in ({1: 70}, [70])


def test_a_tables_edges_need_their_unit_if_it_is_of_their_kind(path):
    bare = "energy_low,energy_high,k\n0,3000,2"
    with pytest.raises(corrow.InputError, match="`energy_low` and `energy_high` in their headings"):
        table_in(path, f"# bins of 3000 keV\n{bare}", unit="mm")
    assert table_in(path, f"# bins of 3000 keV\n{bare}", standard_units=True)["edges"] == [[0, 3000]]
    assert table_in(path, f"# in cm\n{bare}", unit="cm")["edges"] == [[0, 3000]]
    headed = table_in(path, "# in keV\nenergy_low (keV),energy_high (keV),k (mm)\n0,3000,2")
    assert headed["edges"] == [["0 keV", "3000 keV"]]
    with pytest.raises(corrow.InputError, match="in Unix time"):
        table_in(path, "# GPS\ntime_low (s),time_high (s),k\n1451260818,1451260900,2")


@pytest.mark.parametrize(
    ("words", "factor"),
    [("kiloelectron volts", "1 keV"), ("millielectronvolts", "0.001 eV"), ("micro-seconds", "1 us")],
)
def test_the_advice_has_the_unit_however_it_is_spelt(path, words, factor):
    path.write_text(f"# {words}\n{ROWS}")
    with pytest.raises(corrow.InputError, match=re.escape(f"* {factor}'")):
        read(path)


def test_files_whose_remarks_differ_are_each_advised_their_own(tmp_path):
    paths = [tmp_path / "a.csv", tmp_path / "b.csv"]
    for path, remark in zip(paths, ["Co-60, 1.3 MeV", "Cs-137, 662 keV"], strict=True):
        path.write_text(f"# {remark}\n{ROWS}")
    with pytest.raises(corrow.InputError, match=re.escape("energy * where(source < 1, 1 MeV, 1 keV)")):
        read(paths)
    assert len(read(paths, standard_units=True)) == 2
    with pytest.raises(corrow.InputError, match=re.escape("energy * where(source < 1, 1 MeV, 1 keV)")):
        read(paths, "energy = energy * 1 keV")


SIZES = {"energy": {"eV": 1e-6, "keV": 1e-3, "MeV": 1, "GeV": 1e3}, "z": {"mm": 1, "cm": 10, "m": 1000}}
WORDS = "not all no in is are bad energy z time unit units source of a the ignore Zeit énergie 能量 1 662 (a)"


@pytest.mark.parametrize("seed", range(30))
def test_other_words_change_nothing_and_the_advice_gives_the_models_numbers(db, path, seed):
    draw = random.Random(seed)
    units = {name: draw.choice([*sizes]) for name, sizes in SIZES.items()}
    named = [unit for name, unit in units.items() if SIZES[name][unit] != 1 or draw.random() < 0.5]
    is_gps, cells = draw.random() < 0.3, {name: draw.randrange(1, 9000) for name in SIZES}
    time = T0 - (315_964_800 - 18) * 10**9 * is_gps
    rows = f"time,event,energy,z\n{time},0,{cells['energy']},{cells['z']}\n"

    def other_word():
        made_up = "q" + "".join(draw.choices(string.ascii_lowercase, k=draw.randrange(3, 9)))
        return draw.choice([made_up, *WORDS.split()])

    def outcome():
        """The steps that the refusals lead to, with the first of each choice."""
        words = [*named, *["GPS"] * is_gps, *(other_word() for _ in range(draw.randrange(5, 12)))]
        remark = "# " + " ".join(draw.sample(words, len(words))) + "\n"
        path.write_text(draw.choice([remark + rows, rows + remark, "About " + remark[2:] + rows]))
        steps = {}
        for _ in range(3):
            try:
                read(path, steps)
                return steps
            except corrow.InputError as error:
                steps |= dict(re.findall(r"--set '(\w+) = ([^']+)'", str(error))[::-1])
        pytest.fail(f"the advice leads nowhere: {remark}")

    steps = outcome()
    assert all(outcome() == steps for _ in range(20))
    [found] = db.load(path, set=steps | {"run": 1}).search().table.to_pylist()
    assert found["prompt_time"] == T0
    for name, sizes in SIZES.items():
        assert found[f"prompt_{name}"] == pytest.approx(cells[name] * sizes[units[name]], rel=1e-12)


@pytest.mark.parametrize("step", ["energy = adc * 0.002 MeV", "time = ticks * 16 ns"])
def test_a_column_that_is_named_for_counts_takes_any_unit(path, step):
    path.write_text("# 662 keV, gates of 5 ms\nadc,ticks\n1,2\n")
    assert len(read(path, step)) == 1
