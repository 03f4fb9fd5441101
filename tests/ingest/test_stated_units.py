"""Drawn files state their units and origins. A load gives the truth, or a refusal whose advice does."""

import random
import re
from datetime import UTC, datetime
from decimal import Decimal

import corrow
import h5py
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.ingest.events import EPOCH, SECOND

START = EPOCH // SECOND
SIZES = {
    "t": {"ns": 1, "us": 10**3, "ms": 10**6, "s": 10**9},
    "edep": {"eV": 1e-6, "keV": 1e-3, "MeV": 1, "GeV": 1e3},
    "z": {"mm": 1, "cm": 10, "m": 1000},
}
OURS = {"t": "ns", "edep": "MeV", "z": "mm"}
# How a user who believes in a unit, of some size, may write a step; and what is meant, of the true value.
FORMS = {
    "time": {
        "{start} s + t * 1 {unit}": lambda time: time,
        "t * 1 {unit} + {start} s + 18 s": lambda time: time + 18 * SECOND,
        "{start} s + 1 {unit} * abs(t)": lambda time: time,
    },
    "energy": {
        "edep": lambda energy: energy,
        "edep * 1 {unit}": lambda energy: energy,
        "1.02 * edep * 1 {unit}": lambda energy: energy * 1.02,
        "max(edep, 0) * 1 {unit} * gain": lambda energy: energy * 1.5,
        "where(gain > 0, edep * 1 {unit}, 0)": lambda energy: energy,
    },
    "z": {
        "z * 1 {unit} - 10 cm": lambda z: z - 100,
        "z * 1 {unit} * cos(gain)": lambda z: z * np.cos(1.5),
    },
}
UNIT = r"\b1 [a-zA-Z]+"


def spelt(draw, start):
    when = datetime.fromtimestamp(start, UTC)
    loose = f"{when.year}-{when.month}-{when.day} {when.hour}:{when.minute}:{when.second}"
    return draw.choice(
        [when.isoformat(), loose, start, float(start), start * SECOND, f"{when:%Y%m%dT%H%M%SZ}"]
    )


def write_group(draw, stem, columns, units, start):
    with h5py.File(path := f"{stem}.h5", "w") as file:
        for name, values in columns.items():
            file.create_dataset(f"events/{name}", data=values).attrs["units"] = units.get(name, "")
        holder, key = draw.choice([("/", "start_time"), ("events", "t0"), ("events/t", "offset"), ("", "")])
        if holder:
            file[holder].attrs[key] = spelt(draw, start)
        else:
            file["events/t"].attrs["units"] = f"{units['t']} since {spelt(draw, start)}"
    return path


def write_table(draw, stem, columns, units, start):
    with h5py.File(path := f"{stem}.h5", "w") as file:
        file["events"] = np.rec.fromarrays([*columns.values()], names=[*columns])
        file["events"].attrs.update({f"{name}_unit": units[name] for name in units})
        file["events"].attrs[draw.choice(["start", "start_time", "t_offset"])] = spelt(draw, start)
    return path


def write_list(_draw, stem, columns, units, _start):
    with h5py.File(path := f"{stem}.h5", "w") as file:
        file["events"] = np.rec.fromarrays([*columns.values()], names=[*columns])
        file["events"].attrs["units"] = [units.get(name, "") for name in columns]
    return path


def write_csv(draw, stem, columns, units, _start):
    form = draw.choice(["{} in {}", "{} [{}]"])
    comment, header = "# " + ", ".join(form.format(*each) for each in units.items()), ",".join(columns)
    head = draw.choice([f"{comment}\n{header}", f"{header}  {comment}", f"{header}\n{comment}"])
    rows = (",".join(map(str, row)) for row in zip(*columns.values(), strict=True))
    stem.with_suffix(".csv").write_text("\n".join([head, *rows, ""]))
    return f"{stem}.csv"


def write_parquet(_draw, stem, columns, units, _start):
    table = pa.table(columns)
    fields = [field.with_metadata({"unit": units.get(field.name, "")}) for field in table.schema]
    pq.write_table(table.cast(pa.schema(fields)), path := f"{stem}.parquet")
    return path


def write_durations(_draw, _stem, columns, units, _start):
    table = pa.table(columns | {"t": pa.array(columns["t"], pa.duration(units["t"]))})
    return table.replace_schema_metadata({f"{name}_unit": unit for name, unit in units.items()})


def advised(db, files, steps, **options):
    """The events, after doing as each refusal says."""
    for _ in range(6):
        try:
            return db.load(files, set=steps, **options).search().table.to_pydict()
        except corrow.InputError as error:
            changed = dict(re.findall(r"--set '(\w+) = ([^']+)'", str(error))[::-1])
            for factor, name in re.findall(r"write it as `\w+ \* ([^`]+)` in `(\w+)`", str(error)):
                changed[name] = re.sub(UNIT, factor, steps[name], count=1)
            for way in re.findall(r"conversion, as in (.*)\.\n", str(error)):
                for column, factor in re.findall(r"`(\w+) \* ([^`]+)`", way):
                    name = dict(zip(SIZES, FORMS, strict=True))[column]
                    changed[name] = re.sub(UNIT, factor, steps[name], count=1)
            for date in re.findall(r"Unix time: `time = (.*) \+ \.\.\.`", str(error)):
                changed["time"] = f"{date} + " + steps["time"].replace(f"{START} s + ", "")
            accepted = {key: int(step) for key, step in re.findall(r"(time_step)=(\d+)", str(error))}
            assert changed or accepted, f"{steps}: {error}"
            steps, options = steps | changed, options | accepted
    pytest.fail(f"the advice leads nowhere: {steps}")


@pytest.mark.parametrize("seed", range(150))
def test_a_load_or_its_advice_gives_the_truth(db, tmp_path, seed):
    draw = random.Random(seed)
    write = draw.choice([write_group, write_table, write_list, write_csv, write_parquet, write_durations])
    has_origin, differ = write in (write_group, write_table), draw.random() < 0.6

    def drawn_units():
        return {name: draw.choice([*sizes]) for name, sizes in SIZES.items()}

    files, truth, units = [], {"time": [], "energy": [], "z": []}, drawn_units()
    believed = draw.choice([units, drawn_units()])
    foreign = set()
    for index in range(draw.randint(1, 3)):
        foreign |= {name for name, unit in units.items() if SIZES[name][unit] != 1}
        start = START + 3600 * index * (has_origin and draw.random() < 0.7)
        own = {
            "time": [EPOCH + (3600 * index + second) * SECOND for second in (1, 7)],
            "energy": [draw.uniform(1, 9) for _ in range(2)],
            "z": [draw.uniform(-900, 900) for _ in range(2)],
        }
        columns = {
            "t": [(time - start * SECOND) // SIZES["t"][units["t"]] for time in own["time"]],
            "edep": [energy / SIZES["edep"][units["edep"]] for energy in own["energy"]],
            "gain": [1.5, 1.5],
            "z": [z / SIZES["z"][units["z"]] for z in own["z"]],
        }
        files.append(write(draw, tmp_path / str(index), columns, units, start))
        truth = {name: truth[name] + own[name] for name in truth}
        units = drawn_units() if differ else units

    if write in (write_csv, write_list):  # Remarks that name only the index's own unit raise no alarm.
        believed = {name: unit if name in foreign else OURS[name] for name, unit in believed.items()}
    steps, forms = {"run": 1, "event": "row"}, {name: draw.choice([*each]) for name, each in FORMS.items()}
    for (name, form), unit in zip(forms.items(), believed.values(), strict=True):
        steps[name] = form.format(start=START, unit=unit)
    if has_origin and draw.random() < 0.3:
        steps["time"] = steps["time"].replace(f"{START} s + ", "")
    found = advised(db, files, steps)
    meant = {name: [*map(FORMS[name][form], truth[name])] for name, form in forms.items()}
    assert found["prompt_time"] == meant.pop("time"), steps
    for name, values in meant.items():
        assert found[f"prompt_{name}"] == pytest.approx(values), steps


WRAPPERS = ["int({})", "floor({})", "abs({})", "max({}, 0)", "where(t > 0, {}, 0)", "-(-{})", "({} + 0.0)"]
WRAPPERS += ["(int({}) | 0)", "(int({}) << 1 >> 1)", "({})**1", "({} % 4e18)", "({} // 1)", "sqrt({})**2"]


@pytest.mark.parametrize("seed", range(100))
def test_no_time_is_further_off_than_the_step_that_was_accepted(db, seed):
    draw = random.Random(seed)
    kind, power = draw.choice([("f8", 9), ("f4", 9), ("f2", 14), ("decimal", 9), ("i8", 6)])
    truth = [EPOCH + draw.randrange(10**14) // 10**6 * 10**6 + (kind != "i8") * draw.randrange(10**6)]
    exact = [Decimal(time).scaleb(-power) for time in truth]
    steps, value = {"run": 1, "event": "row"}, f"t * 1e{power}"
    for index in range(draw.randint(1, 4)):
        value = draw.choice([each for each in WRAPPERS if kind != "f2" or "<<" not in each]).format(value)
        if draw.random() < 0.3:
            steps[f"step{index}"], value = value, f"step{index}"
    events, step = {"t": exact if kind == "decimal" else np.array(exact, kind)}, 0
    steps["time"] = f"{value} * 1 ns"
    for _ in range(3):
        try:
            db.load(events, set=steps, time_step=step, dry_run=True)
        except corrow.InputError as error:
            if "which a float would round" in str(error):  # A large integer beside 0.0 or 4e18.
                steps = {
                    name: str(own).replace("+ 0.0", "+ 0").replace("4e18", "(4 * 10**18)")
                    for name, own in steps.items()
                }
                continue
            step = int(re.findall(r"time_step=(\d+)", str(error))[0])
    [time] = db.load(events, set=steps, time_step=step).search().table["prompt_time"].to_pylist()
    assert abs(time - truth[0]) <= 2 * step, steps  # Each rounding on the way adds up to half a step.
    assert bool(step) == (kind[0] == "f") or "**" in str(steps), steps


def test_a_float32_is_no_finer_for_being_appended_with_a_float64(db):
    tables = [{"t": np.array([start], kind)} for start, kind in [(3000.1, "f4"), (3001.1, "f8")]]
    steps = ["event = row", f"time = {START} s + t * 1 s"]
    with pytest.raises(corrow.InputError, match="time_step=244141"):
        db.open_run(1).append(tables, EPOCH + 3002 * SECOND, set=steps)


def test_a_float16_is_coarse_after_a_shift(db):
    with pytest.raises(corrow.InputError, match="time_step=2097152"):
        db.load(
            {"t": np.float16([3000]), "run": [1], "event": [0]},
            set="time = (int(t) << 20) * 1 ns",
            time_step=1000,
        )


def test_whole_floats_are_exact_integers(db):
    events = {"sec": [float(START)], "nsec": [1.0], "run": [1], "event": [0]}
    assert db.load(events, set="time = int(sec) * 1 s + int(nsec) * 1 ns").watermark == EPOCH + 2


@pytest.mark.parametrize(
    ("value", "c", "shift"),
    [
        ("int(where(c > 1e9, 0, c))", 1e30, 0),
        ("where(c > 1e9, 0, int(c))", 1e18, 0),
        ("int(min(20 / sqrt(c), 50))", 0.0, 50),
        ("max(c, -3)", -1e30, -3),
    ],
)
def test_a_float_that_is_not_chosen_makes_no_time_coarse(db, value, c, shift):
    events = {"time": [EPOCH], "c": [c], "run": [1], "event": [0]}
    assert db.load(events, set=f"time = time + {value} * 1 ns").watermark == EPOCH + shift + 1


@pytest.mark.parametrize("walk", ["10 ns / sqrt(q)", "5 ns * exp(q - 4)", "25 ns / (q + 1)"])
def test_a_correction_may_come_from_floats_of_two_widths(db, walk):
    tables = [{"time": [EPOCH], "q": np.float64([4])}, {"time": [EPOCH + 100], "q": np.float32([4])}]
    found = db.load(tables, set=["run = 1", "event = row", f"time = time - {walk}"]).search()
    assert found.table["prompt_time"].to_pylist() == [EPOCH - 5, EPOCH + 95]


def test_a_masked_mark_in_a_widened_float_makes_no_time_coarse(db):
    tables = [{"time": [EPOCH], "c": np.float64([4])}, {"time": [EPOCH + 100], "c": np.float32([1e30])}]
    steps = ["run = 1", "event = row", "time = time + int(where(c > 1e9, 0, c)) * 1 ns"]
    assert db.load(tables, set=steps).watermark == EPOCH + 101


def test_a_widened_float_is_coarse_by_a_factor_from_a_column(db):
    events = {"time": [EPOCH], "t": np.float16([1.1]), "tick": [2**30], "run": [1], "event": [0]}
    with pytest.raises(corrow.InputError):
        db.load(events, set="time = time + t * tick * 1 ns", time_step=1000)


@pytest.mark.parametrize("value", ["exp(c)", "c * tick", "copy * tick", "where(c > 9, 0, c * tick)", "c"])
def test_a_widened_float_is_judged_as_it_is_alone(db, value):
    def verdict(second, *kinds):
        start = EPOCH + second * SECOND
        tables = [{"time": [start], "c": np.array([c], kind), "tick": [2**30]} for kind, c in kinds]
        steps = [f"event = row + {second}", "copy = c", f"time = time + {value} * 1 ns"]
        try:
            snapshot = run.append(tables, start + 60 * SECOND, set=steps)
        except corrow.InputError as error:
            return re.findall(r"time_step=(\d+)", str(error))[0]
        return snapshot.search().table.column_names

    run = db.open_run(1)
    together = verdict(0, ("f4", 20.1), ("f8", 1))
    run = db.open_run(1)
    assert together == verdict(100, ("f4", 20.1))


@pytest.mark.parametrize("kinds", [("i4", "f4"), ("u4", "f4"), ("i2", "f2")])
def test_an_integer_beside_a_narrow_float_is_not_judged_as_one(db, kinds):
    large = np.iinfo(kinds[0]).max
    tables = [{"time": [EPOCH], "c": np.array([c], kind)} for c, kind in zip((large, 5), kinds, strict=True)]
    found = db.load(tables[::-1], set=["run = 1", "event = row", "time = time + c * 1 ns"]).search()
    assert found.table["prompt_time"].to_pylist() == [EPOCH + 5, EPOCH + large]
