"""Rates are the reference's counts over the reference's live times."""

import json
import math
from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corrow import InputError, read_search

from tests import reference
from tests.declarations import STEADY, STEADY_TOML, Declared, settled
from tests.reference.live_time import probes_by_run
from tests.reference.pairs import shifts_of

from .harness import seeds
from .random_events import EPOCH, MS, SECOND
from .random_searches import Searches
from .test_live_time import draw_exact, load_with_gaps

EVERY = {"prompt": "true"}


def values_of(table, spec, intervals, by):
    keys = spec.keys() & {"prompt", "classes", "define", "tables", "runs", "times"}
    events = reference.search(table, {key: spec[key] for key in keys})
    time = events["prompt_time"].to_numpy()
    inside = np.any([(start <= time) & (time < end) for start, end in intervals or [(0, math.inf)]], axis=0)
    return sorted(set(events[f"prompt_{by}"].to_numpy()[inside]))


def expected_rows(table, spec, recorded, dt, intervals, by, values):
    prompts = reference.search(table, spec)
    runs, probes, live = zip(*probes_by_run(table, spec, recorded, dt), strict=True)
    time = prompts["prompt_time"].to_numpy()
    if intervals is None:
        parts = [
            ({"run": run}, prompts["prompt_run"].to_numpy() == run, own.sum())
            for run, times, own in zip(runs, probes, live, strict=True)
            if len(times)
        ]
    else:
        probes, live = np.concatenate(probes), np.concatenate(live)
        parts = [
            (
                {"start": start, "end": end},
                (start <= time) & (time < end),
                live[(start <= probes) & (probes < end)].sum(),
            )
            for start, end in intervals
        ]
    column = prompts[f"prompt_{by}"].to_numpy() if by else np.zeros(len(time))
    return [
        keys
        | ({by: value} if by else {})
        | {"count": (inside & (column == value)).sum(), "live": nanoseconds}
        for keys, inside, nanoseconds in parts
        for value in values
    ]


def variance_per_count(spec):
    low, high = spec.get("window", [0, 0])
    counts = Counter(shift + dt for shift in shifts_of(spec) for dt in range(low, high + 1))
    return sum(count**2 for count in counts.values()) / counts.total()


def twosomes_in(table, spec, intervals, by, rows):
    """For each row, the ordered twosomes of pairs that share an event, within a run and between two edges."""
    if "window" not in spec:
        return [0] * len(rows)
    pairs = reference.search(table, spec).to_pandas()
    pairs["cell"] = np.searchsorted(np.sort(intervals or [], axis=None), pairs.prompt_time, "right")
    found = []
    for row in rows:
        own = pairs[pairs[f"prompt_{by}"] == row[by]] if by else pairs
        if intervals:
            own = own[(row["start"] <= own.prompt_time) & (own.prompt_time < row["end"])]
        else:
            own = own[own.prompt_run == row["run"]]
        members = Counter()
        for member in "prompt", "delayed":
            keys = "cell", "prompt_run", f"{member}_run", f"{member}_event"
            members.update(zip(*(own[key] for key in keys), strict=True))
        found.append(sum(each * (each - 1) for each in members.values()))
    return found


@pytest.mark.parametrize("segment_rows", [3, 4_194_304])
def test_rates_are_those_of_the_reference(make_cluster, segment_rows):
    cluster = make_cluster(segment_rows=segment_rows)
    counted = 0
    for seed in seeds(2):
        rng = np.random.default_rng([seed, segment_rows])
        sample, recorded, snapshot = load_with_gaps(cluster.connect(f"seed-{seed}"), rng)
        for number in range(30):
            searches = Searches(f"rates {seed} {number}", sample)
            spec, dt = draw_exact(searches)
            del spec["gap_margin"]
            if "window" in spec and number % 4 == 0:
                spec |= {"shifts": searches.shifts(), "scope_of": searches.pick("both", "prompt")}
            by = searches.pick(None, "module")
            intervals = searches.pick(None, np.sort(EPOCH + rng.integers(-20, 900, (6, 2))).tolist())
            found, _ = settled(snapshot.rates, spec | {"dt": dt, "per": intervals or "run", "by": by})
            rows = found.drop_columns(["low", "high"]).to_pylist()
            rates = [(row.pop("rate"), row.pop("error")) for row in rows]
            values = sorted({row[by] for row in rows}) if by else [0]
            if by:  # All in scope, less those that a test of just `module`, `run` or `time` shuts out.
                least, most = (set(values_of(sample.table, spec | cut, intervals, by)) for cut in ({}, EVERY))
                if "module" not in spec.get("prompt", ""):
                    least = most
                assert least <= set(values) <= most, json.dumps(spec)
            expected = expected_rows(sample.table, spec, recorded, dt, intervals, by, values)
            assert rows == expected, json.dumps(spec)
            twosomes = twosomes_in(sample.table, spec, intervals, by, rows)
            for row, found, shared in zip(rows, rates, twosomes, strict=True):
                per_second = SECOND / row["live"] if row["live"] else math.nan
                alone = row["count"] * variance_per_count(spec)
                variance = max(alone, 2 * row["count"] + shared - alone) or 1
                assert found == pytest.approx(
                    (row["count"] * per_second, variance**0.5 * per_second), nan_ok=True
                )
                counted += row["count"] > 0
    assert counted > 50


@pytest.mark.parametrize("search", [{"window": [0, "1 ms"]}, {"window": [0, "1 s"], "where": "dt <= 1 ms"}])
@pytest.mark.parametrize("step", ["10 us", "400 us", "1 ms"])
def test_the_error_is_the_scatter_of_the_rates_however_shifts_overlap(db, search, step):
    time = EPOCH + np.sort(np.random.default_rng(1).integers(0, 200_000 * SECOND, 200_000))
    table = pa.table({"time": time, "run": np.ones(len(time), int), "event": np.arange(len(time))})
    snapshot = db.load(table, live=[[EPOCH, EPOCH + 200_000 * SECOND]])
    shifts = {"from": "10 ms", "step": step, "count": 20}
    per = [[EPOCH + start * SECOND, EPOCH + (start + 200) * SECOND] for start in range(0, 200_000, 200)]
    rates = snapshot.rates(**search, shifts=shifts, per=per, dt=0, quality=STEADY).to_pydict()
    assert np.std(rates["rate"]) == pytest.approx(np.mean(np.square(rates["error"])) ** 0.5, rel=0.15)


@pytest.mark.parametrize("step", ["2 ms", "200 ms"])
@pytest.mark.parametrize(
    "cuts",
    [
        {},
        {"prompt": "energy < 0.8", "delayed": "energy > 0.8"},
        {
            "vetoes": [{"events": "energy > 0.9", "window": ["prompt - 2 s", "prompt - 1 ms"]}],
            "prompt": "energy < 0.4",
            "delayed": "0.4 < energy < 0.8",
        },
    ],
)
def test_the_interval_under_many_shifts_holds_the_mean_in_68_percent(db, cuts, step):
    rng = np.random.default_rng(2)
    time = EPOCH + np.sort(rng.integers(0, 30_000 * SECOND, 100_000))
    events = {"time": time, "run": np.ones(len(time), int), "event": np.arange(len(time))}
    snapshot = Declared(db.load(events | {"energy": rng.random(len(time))}))
    shifts = {"from": "3 s", "step": step, "count": 1000}
    per = [[EPOCH + start * SECOND, EPOCH + (start + 50) * SECOND] for start in range(50, 29_000, 50)]
    rates = snapshot.rates(**cuts, window=[0, "1 ms"], shifts=shifts, per=per, dt=0).to_pandas()
    mean = rates.rate.mean()
    assert ((rates.low < mean) & (mean < rates.high)).mean() == pytest.approx(0.7, abs=0.08)


@pytest.fixture
def modules(db):
    """Two runs of 100 s. Two modules take turns at 5 Hz each, and module 1 has a muon every 10 s."""
    event = np.arange(2000)
    columns = {"time": EPOCH + event * 100 * MS, "run": 1 + event // 1000, "event": event}
    columns |= {"module": 1 + event % 2, "muon": event % 100 == 0, "psd": event / 2000, "id": event}
    return Declared(db.load(pa.table(columns), live=[[EPOCH, EPOCH + 200 * SECOND]]))


SEARCH = """
prompt = "not muon and not (module == 2 and run == 1)"
quality = { longest_gap = "1 s", parts = { module = [1, 2] } }
efficiency = ["veto 1.events"]
[[vetoes]]
events = "muon"
window = ["prompt - 1.999999999 s", "prompt"]
where = "module == prompt.module"
"""


def test_each_module_has_its_own_live_time(modules, tmp_path):
    (tmp_path / "search.toml").write_text(SEARCH)
    search = read_search(tmp_path / "search.toml")
    rates = modules.rates(**search, by="module").to_pydict()
    assert list(rates) == ["run", "module", "count", "live", "rate", "error", "low", "high"]
    assert (rates["run"], rates["module"]) == ([1, 1, 2, 2], [1, 2, 1, 2])
    assert rates["live"] == [80 * SECOND, 0, 80 * SECOND, 100 * SECOND]
    assert rates["rate"] == pytest.approx([5, math.nan, 5, 5], nan_ok=True)
    by_time = modules.rates(**search, by="module", per="50 s")
    assert sum(by_time["count"].to_pylist()) == sum(rates["count"])
    assert sum(by_time["live"].to_pylist()) == sum(rates["live"])
    assert modules.rates(prompt="psd > 5", by="module")["rate"].to_pylist() == [0] * 4
    assert len(modules.rates(prompt="module > 5", by="module")) == 0


def test_a_module_without_pairs_has_a_rate_of_zero(modules):
    search = {"prompt": "psd >= 0", "delayed": "muon", "window": [0, "150 ms"], "dt": "100 ms"}
    search |= {"define": {"twice": "psd * 2"}, "where": "prompt.twice >= 0"}
    rates = modules.rates(**search, by="module", per="1 d").to_pydict()
    assert (rates["module"], rates["count"], rates["rate"][0]) == ([1, 2], [0, 19], 0)
    assert rates["live"][0] == rates["live"][1] > 199 * SECOND
    assert modules.rates(**search | {"where": "prompt.psd > 5"}, by="module")["rate"].to_pylist() == [0] * 4


def test_the_command_prints_and_saves_rates_and_names_its_snapshot(modules, cli, tmp_path):
    (tmp_path / "search.toml").write_text(SEARCH)
    (tmp_path / "by.toml").write_text(f'by = "module"\n{SEARCH}')
    (tmp_path / "all.toml").write_text(STEADY_TOML)
    shown = cli("search", "search.toml", "--rates", "--by", "module")
    assert (
        " ".join(shown.stdout.splitlines()[0].split())
        == "run module count live [s] rate [Hz] error [Hz] low [Hz] high [Hz]"
    )
    assert shown.stdout.splitlines()[1].split() == [
        "1",
        "1",
        "400",
        "80.000",
        "5.000",
        "0.250",
        "4.750",
        "5.263",
    ]
    assert cli("search", "by.toml", "--rates").stdout == shown.stdout
    cli("search", "by.toml", "--rates", "-o", "rates.parquet")
    assert pq.read_table(tmp_path / "rates.parquet")["count"].to_pylist() == [400, 0, 400, 500]
    assert cli("search", "rates.parquet", "--rates").stdout == shown.stdout
    for answer in "--rates", "--count", "--live-time":
        assert modules.id in cli("search", "all.toml", answer).stderr
    assert "--rates" in cli("search", "all.toml", "--by", "module", status=2).stderr


def test_bad_requests_for_rates_name_the_cause(modules):
    by_psd = [{"window": ["prompt - 1 s", "prompt"], "where": "psd > prompt.psd"}]
    for options, cause in [
        ({"by": "psd"}, "integer column"),
        ({"by": "modul"}, "module"),
        ({"by": ["module", "run"]}, "one integer column"),
        ({"by": "run"}, "use `per`"),
        ({"by": "count"}, "of their own"),
        ({"by": "id"}, "limit of 1000 values"),
        ({"per": "1 m"}, "options.per"),
        ({"by": "module", "vetoes": by_psd}, "for module == 1: live time: the veto"),
    ]:
        with pytest.raises(InputError, match=cause):
            modules.rates(**options)


def test_values_times_intervals_have_a_limit(modules):
    """Each value has a row for each of 2,000 intervals."""
    starts = range(EPOCH, EPOCH + 200 * SECOND, 100 * MS)
    search = {"by": "id", "per": [[start, start + 100 * MS] for start in starts]}
    with pytest.raises(InputError, match=r"over 250 values, each in 2000 .* limit of 500000 rates"):
        modules.rates(**search, prompt="id < 251")
    rates = modules.rates(**search, prompt="id < 20")
    assert rates["count"].to_numpy().reshape(2000, 20).tolist() == np.eye(2000, 20).tolist()


def test_values_that_are_too_much_for_one_sweep_are_asked_for_in_parts(modules):
    cut = " and ".join(["id < 60", *(f"psd != {10 + value}" for value in range(2000))])
    rates = modules.rates(prompt=cut, by="id").to_pydict()
    assert rates["id"] == [*range(60)] * 2
    assert (rates["count"], set(rates["live"])) == ([1] * 60 + [0] * 60, {100 * SECOND})
