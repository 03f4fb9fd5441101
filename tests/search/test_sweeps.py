"""Each answer of a sweep is that of the single call, and of the reference."""

import json
import random
import re

import numpy as np
import pyarrow as pa
import pytest
from corrow import InputError, read_search

from tests import reference
from tests.counters import total
from tests.declarations import Declared

from . import random_events
from .harness import ingest, seeds
from .random_events import ENERGIES, EPOCH, MS
from .random_quantities import QuantitySearches
from .random_searches import Searches, duration
from .test_live_time import draw_exact, load_with_gaps

MUON = "(flags & 1) != 0"
AXES = [{"of": "prompt.energy", "edges": [0.25, 0.7, 2, 2.5, 12]}]
TIME = re.compile(r"(?<![\d.])\d{1,12} (?:ns|us|ms|s)\b")
LENGTH = re.compile(r"[\d.]+ (?:mm|cm|m)\b")
ENERGY = re.compile(r"(?<=energy [<>] )[\d.]+(?![\d.]| [kM]eV)|(?<=energy [<>]= )[\d.]+(?![\d.]| [kM]eV)")


def variants_of(spec, sample, draw, count):
    """Searches in which the same few limits take other values that events lie on."""
    text = json.dumps(spec)
    choices = [
        (TIME, [*map(duration, sample.spans)]),
        (LENGTH, [f"{length} mm" for length in sample.lengths]),
        (ENERGY, [*map(str, ENERGIES)]),
    ]
    places = [(found.span(), values) for pattern, values in choices for found in pattern.finditer(text)]
    places = sorted(draw.sample(places, min(len(places), draw.choice([1, 1, 2, 5]))), reverse=True)
    variants = [spec]
    for _ in range(count - 1):
        changed = text
        for (start, end), values in places:
            changed = changed[:start] + draw.choice(values) + changed[end:]
        variants.append(json.loads(changed))
    return variants


def accepted(ask, searches):
    """Another value may reverse a window, or make a cut that is refused as a slip."""
    answers = []
    for search in searches:
        try:
            answers.append((search, ask(**search)))
        except InputError:
            continue
    return [search for search, _ in answers], [answer for _, answer in answers]


def check_sweep(snapshot, table, searches):
    searches, flows = accepted(snapshot.cut_flow, searches)
    counts = [len(reference.Pairs(table, search, snapshot.watermark)) for search in searches]
    context = json.dumps(searches, indent=0)
    for skims in [False, True, True]:
        assert snapshot.sweep(searches, skims=skims) == counts, context
        assert snapshot.sweep(searches, "cut_flow", skims=skims) == flows, context
    for weight in [None, "prompt.module / 3"]:
        expected = [snapshot.histogram(AXES, weight=weight, **search) for search in searches]
        assert snapshot.sweep(searches, "histogram", axes=AXES, weight=weight) == expected, context
    return len(set(counts)) > 1


def draw_sweep(seed, sample, limit=None, kind=Searches):
    searches, draw = kind(f"sweep {seed}", sample), random.Random(f"sweep {seed}")
    sweep = []
    for _ in range(draw.choice([1, 1, 3])):
        spec = searches.draw()
        if "window" in spec and draw.random() < 0.25:
            spec["shifts"] = searches.shifts()
        if limit:
            spec["prompt"] = f"{limit} and ({spec.get('prompt', 'true')})"
        sweep += variants_of(spec, sample, draw, draw.choice([1, 4, 9]))
    return draw.sample(sweep, len(sweep))


@pytest.mark.parametrize("segment_rows", [2, 50, 4_194_304])
def test_dense_events(make_cluster, segment_rows):
    cluster = make_cluster(segment_rows=segment_rows)
    for seed in seeds(2):
        rng = np.random.default_rng([segment_rows, seed])
        sample = random_events.dense(rng, min(300, 75 * segment_rows))
        snapshot = ingest(cluster.connect(f"seed-{seed}"), rng, sample.table)[-1]
        sweeps = [draw_sweep((segment_rows, seed, number), sample) for number in range(25)]
        assert sum(check_sweep(snapshot, sample.table, sweep) for sweep in sweeps) >= 5


@pytest.fixture(scope="module")
def sparse(cluster):
    sample = random_events.sparse(np.random.default_rng(0), 40_000)
    return sample, cluster.connect("sweeps").load(sample.table)


def test_sparse_events_with_skims(sparse):
    sample, snapshot = sparse
    assert (
        sum(check_sweep(snapshot, sample.table, draw_sweep(n, sample, "energy > 0.6")) for n in seeds(40))
        >= 10
    )


def test_searches_with_tables_and_sums(make_cluster):
    sample = random_events.dense(np.random.default_rng(0), 300)
    snapshot = make_cluster(segment_rows=20).connect().load(sample.table)
    sweeps = [draw_sweep(seed, sample, kind=QuantitySearches) for seed in seeds(30)]
    assert sum(check_sweep(snapshot, sample.table, sweep) for sweep in sweeps) >= 5


def test_a_burst_that_takes_many_pages(db):
    sample = random_events.burst(np.random.default_rng(0), 4000)
    veto = {"events": MUON, "around": "either", "window": ["-40 us", "0 ns"]}
    searches = [
        {"window": [0, end], "where": where, "vetoes": [veto | {"where": f"distance(member) < {radius} m"}]}
        for end, where in [(MS // 4, "distance < 5 m"), (MS // 8, "distance < 8 m"), (MS // 10, "dt > 0")]
        for radius in [4, 12]
    ]
    assert check_sweep(db.load(sample.table), sample.table, searches)


def test_scales_and_classes_may_vary(sparse):
    sample, snapshot = sparse
    search = {"prompt": "0.7 <= e <= 12 and not big", "delayed": "2 <= e <= 4", "window": [0, 2 * MS]}
    searches = [
        search | {"define": {"e": f"energy * {scale}"}, "classes": {"big": big}}
        for scale in [0.9, 0.99, 1, 1.01, 1.1]
        for big in [
            "energy > 3",
            "energy > 5",
            *({"with": "energy > 1", "window": [-n * MS, 0]} for n in (2, 90)),
        ]
    ]
    assert check_sweep(snapshot, sample.table, searches)


def test_a_sweep_tests_no_more_rows_than_its_widest_search(cluster, sparse):
    _, snapshot = sparse
    search = {"prompt": "energy > 0.7", "delayed": "energy > 0.7", "window": [0, MS]}
    searches = [search | {"where": f"distance <= {radius} mm"} for radius in range(100, 10_000, 100)]

    def tested(ask):
        with cluster.connect("sweeps") as db:
            before = total(db, "skim_rows_searched") + total(db, "sketch_rows_searched")
            ask()
            return total(db, "skim_rows_searched") + total(db, "sketch_rows_searched") - before

    # On a busy machine a slice may go to each of its three holders.
    assert 0 < tested(lambda: snapshot.sweep(searches)) <= 3 * tested(lambda: snapshot.count(**searches[-1]))


def test_live_times_with_whole_detector_vetoes(make_cluster):
    sample, _, snapshot = load_with_gaps(make_cluster(segment_rows=7).connect(), np.random.default_rng(0))
    for seed in seeds(25):
        spec, _ = draw_exact(Searches(f"live sweep {seed}", sample))
        per = [None, 50][seed % 2]
        searches = [each | {"per": per} for each in variants_of(spec, sample, random.Random(seed), 6)]
        searches, expected = accepted(snapshot.live_time, searches)
        assert snapshot.sweep(searches, "live_time") == expected, json.dumps(searches)


@pytest.mark.parametrize("more", [{}, {"shifts": ["1 s", "3 s"]}, {"per": "1 min"}, {"dt": "500 us"}])
def test_live_times_with_vetoes_by_distance(sparse, more):
    snapshot = Declared(sparse[1])
    blind = {"events": MUON, "window": ["prompt - 5 ms", "delayed"]}
    track = {"events": "flags == 6", "window": ["prompt - 2 s", "prompt"], "where": "distance(prompt) < 5 m"}
    searches = [
        {
            "prompt": f"energy > {energy} and r < {volume} m",
            "window": [0, MS],
            "vetoes": [
                blind,
                {
                    "events": MUON,
                    "around": "either",
                    "window": [-back * MS, 0],
                    "where": f"distance(member) < {mm} mm",
                },
                track,
            ],
        }
        for energy, volume in [(1, 12), (2, 12), (1, 11)]
        for back, mm in [(500, 6000), (900, 3000), (900, 6000), (900, 9000)]
    ]
    searches[1]["seed"] = 3
    tables = snapshot.sweep(searches, "live_time", probes=5000, **more)
    assert tables == [snapshot.live_time(**search, probes=5000, **more) for search in searches]
    assert len({str(table["live"]) for table in tables}) >= 8


def test_a_long_sweep_keeps_its_order_and_names_its_bad_search(db):
    snapshot = db.load(pa.table({"time": EPOCH + np.arange(2500), "run": [1] * 2500, "event": range(2500)}))
    limits = np.random.default_rng(0).permutation(2500).tolist()
    searches = [{"prompt": f"event < {limit}"} for limit in limits]
    assert snapshot.sweep(iter(searches)) == limits
    assert snapshot.sweep([]) == []
    assert snapshot.sweep([{"runs": np.array([1, 1])}, {"runs": []}, {}]) == [2500, 0, 2500]
    million = {"of": "prompt.event", "bins": 10**6, "range": [0, 10**6]}
    assert [each.sum() for each in snapshot.sweep(searches[:5], "histogram", axes=million)] == limits[:5]
    with pytest.raises(InputError, match=r"sweep\[2500\]: prompt.*`evnt`"):
        snapshot.sweep([*searches, {"prompt": "evnt < 3"}])


@pytest.mark.parametrize(
    ("searches", "more", "cause"),
    [
        ([{}, {"window": [5, 1]}], {}, r"sweep\[1\]: window: this is reversed"),
        ([{}, {"delayed": "true"}], {}, r"sweep\[1\]: `delayed` needs a `window`"),
        ([{}, {"promt": "true"}], {}, r"sweep\[1\].*`prompt`"),
        ([{}, {"runs": [9]}], {}, r"sweep\[1\]: runs: run 9"),
        ([{}, "energy > 1"], {}, r"sweep\[1\]: a search is a dict"),
        ([{}], {"output": "rows"}, "output is one of count"),
        ([{}], {"output": "histogram"}, "needs one to four axes"),
        ({"prompt": "event < 5"}, {}, "a list of searches"),
        ({"prompt": "event < {n}", "sweep": {"m": [1]}}, {}, r"no \{m\}"),
        ({"prompt": "event < {n}", "sweep": {"n": []}}, {}, "a list of values"),
    ],
)
def test_bad_sweeps_are_refused(db, searches, more, cause):
    snapshot = db.load(pa.table({"time": [EPOCH], "run": [1], "event": [1]}))
    with pytest.raises(InputError, match=cause):
        snapshot.sweep(searches, **more)


@pytest.fixture
def hundred(db):
    event = np.arange(100)
    return db.load({"time": EPOCH + event * MS, "run": 1 + event // 50, "event": event, "module": event % 4})


@pytest.mark.parametrize("value", [".5 + .5", "0.5 + .5", "2. - 1", "-.5 + 1.5"])
def test_a_value_stays_whole(hundred, value):
    assert hundred.sweep({"prompt": "event * {k} < 10", "sweep": {"k": [value]}}) == [10]


def test_a_search_file_sweeps_the_names_of_its_files(hundred, cli, tmp_path):
    for name, scale, run in [("a", 1, 1), ("b", 2, 2)]:
        (tmp_path / f"scale_{name}.csv").write_text(f"run_first,run_last,scale\n1,2,{scale}\n")
        (tmp_path / f"good_{name}.txt").write_text(f"{run}\n")
    keys = 'prompt = "event * scale < 120"\ngood_runs = "good_{v}.txt"\n[tables]\nscale = "scale_{v}.csv"\n'
    (tmp_path / "sweep.toml").write_text(keys + '[sweep]\nv = ["a", "b"]\n')
    assert hundred.sweep(read_search(tmp_path / "sweep.toml")) == [50, 10]
    cli("sweep", "sweep.toml", "-o", "counts.parquet")
    for path in [*tmp_path.glob("*_[ab].*")]:
        path.unlink()
    assert cli("sweep", "counts.parquet").stdout.split() == ["search", "count", "0", "50", "1", "10"]


def test_the_search_that_lacks_a_key_is_named_though_it_shares_its_work(hundred):
    search = {"delayed": "k > 0", "runs": [1], "tables": {"k": {"by": "event", "values": {"0-52": 1}}}}
    windows = [{"window": [0, end * MS]} for end in (1, 2, 3, 4, 3)]
    assert hundred.sweep(windows[:3], **search) == [50, 100, 150]
    with pytest.raises(InputError, match=r"^sweep\[3\]: tables.k: there is no value for event 53"):
        hundred.sweep(windows, **search)


@pytest.mark.parametrize("member", ["prompt", "delayed"])
def test_any_search_with_members_outside_the_recorded_time_is_refused(db, member):
    event = np.arange(4000)
    is_recorded = (event < 1000) | (event >= 3000)
    events = {"run": [1] * 4000, "event": event, "time": EPOCH + event * MS, "energy": 2.0 + 6 * is_recorded}
    snapshot = db.load(events, live=[[EPOCH, EPOCH + 1000 * MS], [EPOCH + 3000 * MS, EPOCH + 4000 * MS]])
    strict = {"prompt": "energy > 5", "delayed": "energy > 5", "window": [0, 2 * MS]}
    strict |= {"quality": {"longest_gap": "1 s"}}
    assert len(snapshot.sweep([{}, {member: "energy > 4"}], "rates", **strict)) == 2
    with pytest.raises(InputError, match=r"sweep\[1\].*outside the run's recorded time"):
        snapshot.sweep([{}, {member: "energy > 1"}], "rates", **strict)


@pytest.mark.parametrize("around", ["both", "either", "delayed"])
def test_errors_under_vetoes_that_are_as_brief_as_the_window(db, around):
    rng, event = np.random.default_rng(0), np.arange(5000)
    events = {"run": [1] * 5000, "event": event, "time": EPOCH + np.sort(rng.integers(0, 5000 * MS, 5000))}
    events |= {"muon": rng.random(5000) < 0.1} | {axis: rng.uniform(-2000, 2000, 5000) for axis in "xyz"}
    snapshot = db.load(events)
    search = {"prompt": "r < 2 m and not muon", "delayed": "r < 2 m and not muon", "window": [0, 5 * MS]}
    search |= {"quality": {"longest_gap": "1 s"}, "probes": 5000}
    veto = {"events": "muon", "around": around, "where": "distance(member) < 3 m"}
    searches = [search | {"vetoes": [veto | {"window": [-back * MS, 0]}]} for back in (3, 10)]
    assert snapshot.sweep(searches, "rates") == [snapshot.rates(**each) for each in searches]
