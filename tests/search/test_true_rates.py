"""On drawn detectors a rate is the true one, or is refused with an option that makes it so."""

import json
from contextlib import nullcontext
from dataclasses import dataclass, field

import numpy as np
import pytest
from corrow import InputError

from tests.declarations import STEADY, STEADY_TOML, Declared, always, scanned, settled

from . import drawn_detectors
from .drawn_detectors import PAIRS, RUN, RUNS, WHOLE, rows
from .harness import seeds
from .random_events import EPOCH, SECOND

pytestmark = pytest.mark.filterwarnings("ignore:In some rows")
CORE = (2.5 / 3) ** 3


@dataclass
class Choice:
    prompt: str = "true"
    share: float = 1  # Of the true rate.
    keys: dict = field(default_factory=dict)
    where: str = "true"


def selections(detector):
    tables = {
        "gain": {"by": "run", "values": detector.gains},
        "vs": {"by": "run", "values": detector.stretches},
    }
    return [
        Choice(),
        Choice("psd < 0.6", 0.6),
        Choice("event % 10 == 0", 0.1),
        Choice(
            "3 < energy * gain < 8",
            5 / 8,
            {"tables": tables, "delayed": "kind == 2 and 2 < energy * gain < 2.4"},
        ),
        Choice("(energy * gain / 1 MeV)**1.5 > 8", 5 / 8, {"tables": tables}),
        Choice("not (run == 2 and (x - 1 m)**2 + y**2 + z**2 < (30 cm)**2)"),
        Choice("(run != 3 and psd < 0.5) or (run == 3 and psd > 0.5)", 0.5),
    ]


def gates(detector):
    first = next(iter(detector.sizes))
    moments = [EPOCH + seconds * SECOND for seconds in range(0, 801, 50)]
    by_part = {
        (run, part): float((run, part) != (3, first)) for run in detector.gains for part in detector.sizes
    }
    return [
        Choice(),
        Choice("run != 1"),
        Choice("time % 40 s < 25 s"),
        Choice(
            "energy * k > 0.5",
            keys={"tables": {"k": {"by": "time", "edges": moments, "values": [1, None, 1.1, 0] * 4}}},
        ),
        Choice(
            "score > 0.5",
            1,
            {
                "tables": {
                    "score": {
                        "by": "time",
                        "edges": [moments[0], moments[9], moments[9] + 1, moments[-1]],
                        "values": [1, 0.2, 1],
                    }
                }
            },
        ),
        Choice(f"not ({detector.column} == {first} and run == 3)"),
        Choice(
            "energy * k > 0.5", keys={"tables": {"k": {"by": ["run", detector.column], "values": by_part}}}
        ),
    ]


def vetoes(detector):
    after = {"events": "kind == 3", "window": ["prompt - 100 ms", "prompt"]}
    own = f"{detector.column} == prompt.{detector.column}"
    last = after | {"window": ["prompt - 2 s", "prompt"], "where": own, "columns": {"gap": "dt(prompt)"}}
    neutron = {"events": "energy > 5", "with": "kind == 3", "window": ["-1 ms", "-20 us"]}
    return [
        Choice(),
        Choice(keys={"vetoes": [after]}),
        Choice(keys={"vetoes": [after | {"where": own}]}),
        Choice(keys={"vetoes": [after | {"where": f"{own} and distance(prompt) < 3 m"}]}),
        Choice(keys={"near": {"mu": last}}, where="mu_gap > 100 ms"),
        Choice(keys={"near": {"mu": last | {"where": "distance(prompt) < 3 m"}}}, where="mu_gap > 100 ms"),
        Choice("not neutron", keys={"classes": {"neutron": neutron}}),
    ]


def search_of(detector, choices):
    search = {
        "delayed": "kind == 2",
        "window": [0, "20 us"],
        "volume": "r < 2.5 m",
        "tables": {"vs": {"by": "run", "values": detector.stretches}},
    }
    for choice in choices:
        search |= choice.keys | {"tables": search["tables"] | choice.keys.get("tables", {})}
    search["prompt"] = " and ".join(
        ["kind == 1 and r * vs < 2.5 m", *(f"({each.prompt})" for each in choices)]
    )
    return search | {"where": " and ".join(each.where for each in choices)}


def assert_true(row, rate, context):
    due = rate * row["live"] / SECOND
    spread = max(due**0.5, row["error"] * row["live"] / SECOND) if row["live"] else 0
    assert abs(row["count"] - due) <= 0.02 * due + 4.5 * spread, (row, rate, context)


@pytest.mark.parametrize("outages", [0, 1, 2])
@pytest.mark.parametrize("column", ["module", "station"])
def test_count_over_live_time_is_the_true_rate(cluster, column, outages):
    for seed in seeds(1):
        rng = np.random.default_rng([seed, outages, len(column)])
        detector = drawn_detectors.draw(rng, column, outages)
        db = cluster.connect(f"true-rates-{column}-{outages}-{seed}")
        snapshot = db.load(detector.events, live=WHOLE if rng.random() < 0.5 else None)
        quality = scanned(snapshot, {"longest_gap": "2 s", "parts": {column: list(detector.sizes)}})
        assert len(quality["off"]) >= outages and (outages or not quality["off"])
        counted = 0
        for _ in range(25):
            choices = [rng.choice(each(detector)) for each in (selections, gates, vetoes)]
            within = column in repr(choices) or rng.random() < 0.5
            choices.append(
                Choice(where=f"prompt.{column} == delayed.{column}" if within else "distance < 1 mm")
            )
            search = search_of(detector, choices) | {"by": rng.choice([None, column])}
            search["per"] = [WHOLE, "run", "70 s"][rng.integers(3)]
            found, search = settled(snapshot.rates, search | {"quality": quality}, always)
            found = found.to_pylist()
            parts = found if search["by"] else snapshot.rates(**search | {"by": column}).to_pylist()
            for row in found:
                same = [
                    each
                    for each in parts
                    if all(each[key] == row[key] for key in row.keys() & {"run", "start", column})
                ]
                size = sum(detector.sizes[each[column]] for each in same if each["live"])
                assert_true(row, PAIRS * CORE * size * np.prod([each.share for each in choices]), search)
                counted += row["count"]
        assert counted > 50_000


@pytest.mark.parametrize("per_run", [1, 3, 10, 50, 150, 300])
def test_sparse_runs_give_the_true_rate_or_need_their_time_declared(db, per_run):
    time = np.sort(np.random.default_rng(per_run).integers(100 * RUN, size=100 * per_run))
    events = {"time": EPOCH + time, "run": 1 + time // RUN, "event": np.arange(len(time))}
    snapshot = Declared(db.load(events))
    if per_run < 200:
        for call in (snapshot.rates, snapshot.live_time):
            with pytest.raises(InputError, match=r"so few events.*`live`"):
                call()
        snapshot = Declared(db.reprocess(events, live=[[EPOCH, EPOCH + 100 * RUN]]))
    assert sum(snapshot.rates()["live"].to_pylist()) == pytest.approx(100 * RUN, rel=0.01)


def test_a_trim_does_not_declare_when_a_sparse_run_began(db):
    event = np.arange(9)
    db.load({"time": EPOCH + event * SECOND, "run": [1] * 9, "event": event})
    with pytest.raises(InputError, match="so few events"):
        db.trim(1, EPOCH + 4 * SECOND + 2).rates(quality=STEADY)


@pytest.mark.parametrize("earlier", [0, 1])
def test_a_sparse_live_run_must_begin_before_its_first_event(db, earlier):
    event, writer = np.arange(9), db.open_run(1)
    events = {"time": EPOCH + event * SECOND, "run": [1] * 9, "event": event}
    writer.append(events, since=EPOCH - earlier, until=EPOCH - earlier + 9 * SECOND)
    writer.close()
    with nullcontext() if earlier else pytest.raises(InputError, match="so few events"):
        assert db.snapshot().rates(quality=STEADY)["rate"].to_pylist() == [1]


def test_one_short_run_is_refused_until_it_is_left_out(db):
    event = np.arange(1001)
    snapshot = db.load({"time": EPOCH + event * SECOND, "run": 1 + event // 1000, "event": event})
    with pytest.raises(InputError, match="how long run 2 recorded"):
        snapshot.live_time(quality=STEADY)
    assert snapshot.rates(quality=STEADY | {"off": [{"runs": [2]}]})["count"].to_pylist() == [1000, 0]


QUALITY = {"longest_gap": "1 s", "parts": {"station": [0, 1, 2]}}
QUALITY["off"] = [{"times": [EPOCH + 250 * SECOND, EPOCH + 330 * SECOND], "station": 1}]


@pytest.fixture(scope="module")
def tripped(cluster):
    """Three stations at 50 Hz each. Station 1 is off from second 250 to 330."""
    rng = np.random.default_rng(5)
    time = np.sort(rng.integers(RUNS * RUN, size=120_000))
    events = {"time": EPOCH + time, "run": 1 + time // RUN, "event": np.arange(len(time))}
    events |= {"station": rng.integers(3, size=len(time)), "energy": rng.uniform(0, 10, len(time))}
    on = (events["station"] != 1) | (time < 250 * SECOND) | (time >= 330 * SECOND)
    return Declared(cluster.connect("tripped-station").load(rows(events, on), live=WHOLE), **QUALITY)


def test_the_rate_of_all_parts_is_the_sum_of_theirs(tripped):
    each = tripped.rates(by="station").to_pandas()
    assert list(each["live"] / SECOND) == pytest.approx([200] * 4 + [120] + [200] * 7, abs=0.2)
    whole = tripped.rates()
    assert whole["rate"].to_pylist() == pytest.approx(list(each.groupby("run")["rate"].sum()))
    assert whole["error"][1].as_py() == pytest.approx(np.hypot.reduce(each["error"][3:6].to_numpy()))
    assert tripped.live_time()["live"] == whole["live"]


def test_pairs_across_parts_are_counted_only_while_all_are_on(tripped):
    row = tripped.rates(window=[0, "10 ms"]).to_pylist()[1]
    assert (row["live"] / SECOND, row["rate"]) == pytest.approx((120, 225), rel=0.03)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"quality": STEADY | {"parts": {"statoin": [1]}}}, "(?s)parts.*`station`"),
        ({"efficiency": ["enrgy"]}, "options.efficiency.*`energy`"),
        ({"per": [[1_700_000_000, 1_700_000_100]]}, "options.per"),
        ({"efficiency": [3]}, "options.efficiency"),
    ],
)
def test_bad_options_name_their_cause(tripped, options, cause):
    with pytest.raises(InputError, match=cause):
        tripped.rates(**options)


def with_columns(db, tripped, **columns):
    table = tripped.search(
        columns=["prompt_time", "prompt_run", "prompt_event", "prompt_energy", "prompt_station"]
    ).to_pandas()
    return db.load(
        table.rename(columns=lambda name: name.removeprefix("prompt_"))
        .assign(**columns)
        .drop(columns="station")
    )


def test_a_run_without_positions_is_noticed_by_a_cut_on_distance(db, tripped):
    snapshot = with_columns(db, tripped, x=lambda table: np.where(table.run == 3, np.nan, 0), y=0.0, z=0.0)
    with pytest.raises(InputError, match="fall silent"):
        snapshot.rates(window=[0, "1 ms"], where="distance < 1 m", quality={"longest_gap": "1 s"})


def test_the_report_says_how_each_clause_was_taken(tripped, cli, tmp_path):
    (tmp_path / "a.toml").write_text("""
        prompt = "run != 4 and e > 1 and energy < 9 and not busy and not (low or station == 2)"
        window = [0, "1 ms"]
        where = "dt > 1 us"
        define = { e = "energy * gain" }
        tables.gain = { by = "run", values = { 1 = 1.0, 2-4 = 1.1 } }
        classes.busy = { with = "energy > 9.9", window = ["-1 ms", 0] }
        classes.low = "energy < run"
    """)
    (tmp_path / "dq.json").write_text(json.dumps(QUALITY))
    options = ["--quality", "dq.json", "--efficiency", "low,gain", "--dataset", "tripped-station"]
    assert cli("search", "a.toml", "--rates", *options).stderr.splitlines()[:3] == [
        "taken as gate: run != 4; not busy; not (station == 2)",
        "taken as efficiency: e > 1; energy < 9; not (low)",
        "taken as probe: dt > 1 us",
    ]


def test_a_sweep_gives_the_rates_of_single_calls(tripped, cli, tmp_path):
    searches = [{"prompt": f"energy > {limit}"} for limit in (1, 5, 99)]
    for options in [{}, {"by": "station"}, {"per": "5 min"}]:
        assert tripped.sweep(searches, output="rates", **options) == [
            tripped.rates(**search, **options) for search in searches
        ]
    (tmp_path / "a.toml").write_text(STEADY_TOML + 'prompt = "energy > {e}"\nruns = [1]')
    shown = cli(
        "sweep", "a.toml", "--vary", "e=1,5", "--rates", "--by", "station", "--dataset", "tripped-station"
    )
    assert [line.split()[:3] for line in shown.stdout.splitlines()[1:]] == [
        [e, "1", s] for e in "15" for s in "012"
    ]


def test_low_and_high_are_the_central_poisson_interval(db):
    """The limits are from Gehrels, ApJ 303, 336 (1986), tables 1 and 2."""
    limits = {0: (0, 1.841), 1: (0.173, 3.300), 2: (0.708, 4.638), 10: (6.891, 14.27), 100: (90.02, 111.0)}
    time = np.repeat(np.arange(len(limits)), list(limits)) * SECOND + EPOCH
    per = [[EPOCH + k * SECOND, EPOCH + (k + 1) * SECOND] for k in range(len(limits))]
    snapshot = db.load(
        {"time": time, "run": [1] * len(time), "event": range(len(time))}, live=[[EPOCH, per[-1][1]]]
    )
    found = snapshot.rates(per=per, quality=STEADY).to_pandas()
    assert found[["low", "high"]].to_numpy() == pytest.approx(np.array(list(limits.values())), rel=2e-3)
    assert found["error"][0] == 1
