"""Searches that have friends. tests/search/test_random_friends.py holds them against the reference."""

from itertools import product

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from corrow import InputError, parts

from tests.declarations import Declared

from .events import MS, PAIRS, START, events, scores, values


def changed(table, **columns):
    return pa.table({name: table[name] for name in table.column_names} | columns)


def test_null_acts_as_nan_in_any_type(snapshot, mine):
    added = mine.add_columns(scores(1, [1, 2], bits=np.uint8([0, 6]), good=[False, True]), of=snapshot)
    counts = {"bits == 0": 1, "bits != 0": 199, "(bits & 2) == 0": 1, "isnan(bits)": 198, "not bits < 7": 198}
    counts |= {"good == 1": 1, "good": 1, "not good": 199, "bits + 1 > 0": 2}
    for skims in (True, False):
        assert {cut: snapshot.count(prompt=cut, friends=[added], skims=skims) for cut in counts} == counts


def test_a_result_names_the_friends_snapshots(snapshot, mine):
    added = mine.add_columns(scores(1, [10, 20], psd=[0.9, 0.1]), of=snapshot)
    added.tag("paper")
    search = PAIRS | {"where": "prompt.psd > 0.5"}
    result = snapshot.search(**search, friends=[mine.dataset])
    assert result.search["friends"] == [f"{mine.dataset}@{added.id}"]
    mine.add_columns(scores(2, [10], psd=0.9), of=snapshot)
    assert result.snapshot.search(**result.search).table == result.table
    each = [{"friends": [name]} for name in (mine.dataset, f"{mine.dataset}@paper")]
    assert snapshot.sweep(each, **search) == [2, 1]
    assert [len(batch) for batch in result.fetch()] == [2]


def test_the_protocol_names_them_too(db, snapshot, mine):
    added = mine.add_columns(scores(1, [10], psd=0.9), of=db.dataset)
    request = {
        "op": "search",
        "output": "rows",
        "dataset": db.dataset,
        "snapshot": snapshot.id,
        "search": {"friends": [mine.dataset]},
    }
    assert next(parts.messages(db.gateways, request))[1]["friends"] == [f"{mine.dataset}@{added.id}"]
    for more, cause in [
        ({"cursor": "5.0"}, "name the friends' snapshots"),
        ({"output": "count", "sweep": [{"friends": []}]}, "share this"),
    ]:
        with pytest.raises(InputError, match=cause):
            list(parts.messages(db.gateways, request | more))


def test_position_moves_r_and_distance_and_leaves_x(db, mine):
    snapshot = db.load(changed(events(1), x_fit=np.arange(100) * 10))
    added = mine.add_columns(scores(1, [0, 1, 10], y2=[0, 0, 400], z2=[0.0, 0.0, 0.0]), of=snapshot)
    keys = {"friends": [added], "position": ["x_fit", "y2", "z2"]}
    pairs = snapshot.search(**PAIRS, **keys, where="distance < 1 m and delayed.x == 0 mm").table
    assert pairs.select(["delayed_x", "delayed_x_fit", "delayed_y2", "distance"]).to_pylist() == [
        {"delayed_x": 0, "delayed_x_fit": 10, "delayed_y2": 0, "distance": 10}
    ]
    assert snapshot.count(prompt="r > 40 cm", **keys) == 1
    assert snapshot.count(prompt="rho > 40 cm", position=["x_fit", "y", "z"]) == 59
    assert snapshot.count(prompt="rho > 40 cm", position=["y", "z", "x_fit"]) == 0
    assert snapshot.count(prompt="r > 40 cm") == 0


def test_a_vertex_added_run_by_run_works_beside_another_friend(cluster, snapshot, mine):
    mine.add_columns([scores(1, [0, 10], psd=1.0), scores(2, [0, 20], psd=1.0)], of=snapshot)
    with cluster.connect(f"{mine.dataset}.reco") as reco:
        for run in snapshot.runs:
            rows = snapshot.search(runs=[run]).table
            vertex = {f"{axis}2": rows[f"prompt_{axis}"].to_numpy() for axis in "yz"}
            vertex["x2"] = (rows["prompt_event"].to_numpy() * run).astype(np.float32)
            reco.add_columns({"run": rows["prompt_run"], "event": rows["prompt_event"]} | vertex, of=snapshot)
        keys = {"friends": [mine.dataset, reco.dataset], "position": ["x2", "y2", "z2"]}
    pairs = snapshot.search(**PAIRS | {"prompt": "psd > 0.5 and r > 5 mm"}, **keys).table
    found = pairs.select(["prompt_run", "prompt_event", "distance"]).to_pydict()
    assert found == {"prompt_run": [1, 2], "prompt_event": [10, 20], "distance": [1, 2]}


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"friends": ["nobody"]}, "no dataset 'nobody'"),
        ({"friends": [3]}, "friends: give a snapshot"),
        ({"position": ["x", "y"]}, "three columns"),
        ({"position": ["x", "x", "z"]}, "named twice"),
        ({"position": ["x", "y", "z2"]}, "no column `z2`"),
    ],
)
def test_bad_keys_are_refused(snapshot, keys, cause):
    with pytest.raises(InputError, match=cause):
        snapshot.count(**keys)


def test_a_name_that_both_have_is_refused(cluster, db, snapshot, mine):
    added = mine.add_columns(scores(1, [10], psd=0.9), of=snapshot)
    other = cluster.connect(f"{mine.dataset}2").add_columns(scores(2, [10], psd=0.9), of=snapshot)
    with pytest.raises(InputError, match="both have a column 'psd'"):
        snapshot.count(friends=[added, other])
    later = db.load(changed(events(3), psd=np.ones(100)))
    with pytest.raises(InputError, match="has a column 'psd', and so has run 3"):
        later.count(friends=[added])
    assert values(later, added, runs=[1, 2]) == {(1, 10): 0.9}


@pytest.mark.parametrize("raw", [False, True], ids=["without records", "with records"])
def test_a_friend_follows_reprocessings_that_keep_the_numbers(db, mine, raw):
    table = events(1)
    added = mine.add_columns(scores(1, [10, 20, 90], psd=[0.1, 0.2, 0.9]), of=db.load(events(1, raw=raw)))
    expected = values(db.snapshot(), added)
    assert (
        values(db.reprocess(changed(events(1, raw=True) if raw else table, energy=np.ones(100))), added)
        == expected
    )
    backwards = changed(table, time=table["time"].to_numpy()[::-1], saved_time=table["time"])
    assert values(db.reprocess(backwards), added) == expected
    assert values(db.revert(1, 1), added) == expected
    del expected[1, 90]
    assert values(db.trim(1, table["time"][80].as_py()), added) == expected
    del expected[1, 10]
    assert values(db.reprocess(table[:80].filter(pc.field("event") != 10)), added) == expected


@pytest.mark.parametrize("raw", [False, True], ids=["without records", "with records"])
@pytest.mark.parametrize("numbers", [np.arange(100)[::-1], np.arange(100) + 1, np.arange(100) + 1000])
def test_a_run_that_may_have_been_renumbered_is_refused(db, mine, raw, numbers):
    before = db.load([events(run, raw=raw) for run in (1, 2)])
    added = mine.add_columns([scores(run, [10], psd=0.5, more=1) for run in (1, 2)], of=before)
    after = db.reprocess(changed(events(1, raw=raw), event=numbers), trust_numbers=not raw)
    with pytest.raises(InputError, match=r"run 1, and its events may have been renumbered"):
        after.count(friends=[added])
    assert values(after, added, runs=[2]) == {(2, 10): 0.5}
    assert len(values(before, added)) == 2

    with pytest.raises(InputError, match="may have been renumbered"):
        mine.add_columns(scores(1, numbers[:1], psd=0.7), of=after, replace=True)
    anew = mine.add_columns(scores(1, numbers, psd=[0.7] + [None] * 99, more=2), of=after, replace=True)
    assert values(after, anew) == {(1, numbers[0]): 0.7, (2, 10): 0.5}


def test_rates_are_refused_if_a_run_with_pairs_lacks_the_column(db, mine):
    snapshot = db.load(
        [events(1), events(2), changed(events(3), energy=np.ones(100))],
        live=[[start, start + 10_000 * MS] for start in START + np.arange(1, 4) * 10**6 * MS],
    )
    added = mine.add_columns(scores(1, range(0, 100, 10), psd=[0.9, 0.1] * 5, label=[1, 2] * 5), of=snapshot)
    snapshot = Declared(snapshot)
    unlike = {"events": "psd < 0.5", "window": ["prompt - 1 ms", "prompt"]}
    for cuts in [
        {"prompt": "energy > 3 and psd > 0.5"},
        {
            "classes": {"like": {"events": "true", "with": "psd > 0.5", "window": ["-1 ms", "0 ns"]}},
            "delayed": "like",
        },
        {"vetoes": [unlike], "efficiency": ["psd"]},
    ]:
        with pytest.raises(InputError, match="no friend has 'psd' for any event of run 2, which has pairs"):
            snapshot.rates(**PAIRS | cuts, friends=[added], per="1 h")
    plain = snapshot.rates(**PAIRS, friends=[added]).to_pydict()
    rates = snapshot.rates(**PAIRS, where="prompt.psd > 0.5", friends=[added], runs=[1, 3]).to_pydict()
    assert (plain["count"], rates["count"]) == ([10, 10, 0], [5, 0])
    assert rates["live"] == plain["live"][::2] == [10_000 * MS] * 2
    labelled = PAIRS | {"prompt": "energy > 3 and not isnan(label)"}
    by_label = snapshot.rates(
        **labelled, friends=[added], runs=[1], by="label", efficiency=["label"]
    ).to_pydict()
    assert (by_label["label"], by_label["count"]) == ([1, 2], [5, 5])


def test_what_nodes_remember_of_one_friend_serves_no_other(db, mine):
    """Codes, and the lists of a long veto's events."""
    count = 100_000
    snapshot = db.load(events(1, count))
    veto = {"events": "psd > 0.5", "window": ["prompt - 24 h", "prompt"]}
    for first in (90_005, 50_005, 70_005):
        psd = np.arange(count) == first
        added = mine.add_columns(scores(1, range(count), psd=psd * 1.0), of=snapshot, replace=True)
        assert snapshot.count(**PAIRS, vetoes=[veto], friends=[added]) == first // 10 + 1
        assert snapshot.search(prompt="psd > 0.5", friends=[added]).table["prompt_event"][0].as_py() == first


def test_why_names_a_cut_on_a_friend(snapshot, mine):
    added = mine.add_columns(scores(1, [10, 20], psd=[0.9, 0.1]), of=snapshot)
    search = PAIRS | {"prompt": "energy > 3 and psd > 0.5", "friends": [added]}
    reasons = snapshot.why([[1, 10], [1, 20], [1, 30]], **search)
    assert reasons["clause"].to_pylist() == [None, "psd > 0.5", "psd > 0.5"]


def test_long_columns_in_any_order_and_with_nulls_are_joined_again_and_again(make_cluster):
    cluster, count, rng = make_cluster(), 200_000, np.random.default_rng(1)
    table = changed(events(1, count), event=rng.permutation(count))
    snapshot, mine = cluster.connect().load(table), cluster.connect("psd")
    for numbers in (
        range(0, count, 2),
        range(1, count, 4),
    ):  # Values that the cache has must not hide later ones.
        mine.add_columns(scores(1, numbers, psd=1.0, label=2), of=snapshot)
        numbered = table["event"].to_numpy() % 4
        passes = (numbered % 2 == 0) | (numbered == numbers.start)
        for least, cut in product([0, 3, 3], ["psd > 0.9", "label > 1"]):
            found = snapshot.count(prompt=f"energy > {least} and {cut}", friends=["psd"])
            assert found == (passes & (table["energy"].to_numpy() > least)).sum()


def test_a_sweep_over_friends_is_saved_with_their_snapshots(snapshot, mine, tmp_path):
    added = [mine.add_columns(scores(1, [event], psd=1.0), of=snapshot) for event in (0, 1)]
    for each, tag in zip(added, ["one", "two"], strict=True):
        each.tag(tag)
    keys = {"friends": [mine.dataset + "@{tag}"], "sweep": {"tag": ["one", "two"]}}
    snapshot.save(tmp_path / "sweep.parquet", "count", prompt="psd > 0.5", **keys)
    assert pq.read_table(tmp_path / "sweep.parquet").to_pydict() == {"tag": ["one", "two"], "count": [1, 2]}
    assert all(each.id in str(pq.read_metadata(tmp_path / "sweep.parquet").metadata) for each in added)
