"""What add_columns stores, and what it refuses."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corrow import InputError

from tests.catalog.test_recovery import back_up, lose_the_catalog, restore
from tests.ingest.test_late_tries import first_try_fails
from tests.waiting import eventually

from .events import events, scores, values


def test_additions_merge_by_event_and_column(snapshot, mine):
    first = mine.add_columns(scores(1, [3, 1], psd=[0.3, 0.1]), of=snapshot)
    mine.add_columns([scores(1, [2, 3], psd=[0.2, 0.3]), scores(2, [3], psd=[np.nan])], of=snapshot)
    last = mine.add_columns(
        scores(1, [3, 4, 1], label=[2**60 + 1, -4, None], psd=[None] * 2 + [0.1]), of=snapshot
    )

    assert values(snapshot, first) == {(1, 1): 0.1, (1, 3): 0.3}
    assert values(snapshot, last) == pytest.approx(
        {(1, 1): 0.1, (1, 2): 0.2, (1, 3): 0.3, (2, 3): np.nan}, nan_ok=True
    )
    assert values(snapshot, mine.dataset, "label") == {(1, 3): 2**60 + 1, (1, 4): -4}
    assert [(run["run"], run["rows"], list(run["columns"])) for run in mine.runs()] == [
        (1, 4, ["run", "event", "psd", "label"]),
        (2, 1, ["run", "event", "psd"]),
    ]
    assert mine.runs()[0]["of"] == f"{snapshot.db.dataset}@{snapshot.id}"


def test_the_same_values_again_change_nothing(snapshot, mine):
    first = mine.add_columns(scores(1, range(10), psd=np.nan), of=snapshot)
    again = mine.add_columns(scores(1, range(5), psd=np.nan), of=snapshot)
    assert again == first and again.written == [{"run": 1, "version": 1, "rows": 5, "changed": False}]


def test_the_row_labels_of_pandas_are_no_column(snapshot, mine, tmp_path):
    frame = scores(1, range(9), psd=0.5).to_pandas()
    frame.iloc[[1, 2, 7]].to_parquet(tmp_path / "one.parquet")
    frame[1:].reset_index(drop=True).iloc[[1, 2, 7]].to_parquet(tmp_path / "other.parquet")
    for file in "one.parquet", "other.parquet":
        mine.add_columns(tmp_path / file, of=snapshot)
    assert [(run["rows"], list(run["columns"])) for run in mine.runs()] == [(5, ["run", "event", "psd"])]


def test_text_gives_no_consent(db, snapshot, mine):
    first = mine.add_columns(scores(1, [1], psd=0.5), of=snapshot)
    with pytest.raises(InputError, match="replace must be True or False, not 'no'"):
        mine.add_columns(scores(1, [1], psd=0.25), of=snapshot, replace="no")
    for option in "drop_events", "trust_numbers", "future", "standard_units":
        with pytest.raises(InputError, match=f"{option} must be True or False"):
            db.reprocess(events(1, 99), **{option: "False"})
    assert (mine.snapshot(), db.snapshot()) == (first, snapshot)


def test_a_snapshots_id_alone_is_told_to_name_its_dataset(snapshot, mine):
    with pytest.raises(InputError, match=f'of: .* "DATASET@{snapshot.id}"'):
        mine.add_columns(scores(1, [1], psd=0.5), of=snapshot.id)


def test_a_value_changes_only_with_replace(snapshot, mine):
    first = mine.add_columns(scores(2, [1, 2, 3], psd=0.5), of=snapshot)
    changed = [scores(1, [7], psd=0.7), scores(2, [1, 2], psd=[None, 0.25])]
    with pytest.raises(InputError, match=r"event 2 of run 2 already has the 'psd' 0.5, .* 0.25; .*--replace"):
        mine.add_columns(changed, of=snapshot)
    assert mine.snapshot() == first
    assert values(snapshot, mine.add_columns(changed, of=snapshot, replace=True)) == {
        (1, 7): 0.7,
        (2, 2): 0.25,
        (2, 3): 0.5,
    }
    assert values(snapshot, mine.revert(2, 1), runs=[2]) == values(snapshot, first)


def test_a_column_takes_the_type_that_holds_all_its_additions(snapshot, mine):
    mine.add_columns(scores(1, [1], psd=0), of=snapshot)
    assert values(snapshot, mine.add_columns(scores(2, [1], psd=0.5), of=snapshot)) == {
        (1, 1): 0,
        (2, 1): 0.5,
    }
    everything = mine.add_columns(
        [scores(run, [1], psd=np.int8([3])) for run in (1, 2)], of=snapshot, replace=True
    )
    assert snapshot.search(friends=[everything]).table["prompt_psd"].type == pa.int8()


@pytest.mark.parametrize(
    ("columns", "cause"),
    [
        ([scores(1, [5], psd=1.0), scores(2, [99, 100], psd=1.0)], "has no event 100 in run 2"),
        (scores(3, [5], psd=1.0), "has no event 5 in run 3"),
        (scores(1, [5, 6, 5], psd=1.0), "event 5.* twice|two events.* 5"),
        (scores(1, [5], energy=1.0), "already has a column 'energy'"),
        (scores(1, [5], time=1, psd=1.0), "already has a column 'time'.*--skip time"),
        (scores(1, [5], raw=b"wave", psd=1.0), "no raw records"),
        (scores(1, [5]), "no column to add"),
        (scores(1, [5], psd=1.0).drop_columns("event"), "no column 'event'"),
        (scores(1, [None, 4], psd=1.0), "'event', row 0"),
        (scores(1, [5], psd=1.0)[:0], "no events"),
    ],
)
def test_a_refusal_names_its_cause_and_changes_nothing(snapshot, mine, columns, cause):
    before = mine.add_columns(scores(1, [1], psd=0.5), of=snapshot)
    with pytest.raises(InputError, match=cause):
        mine.add_columns(columns, of=snapshot)
    assert mine.snapshot() == before


def test_events_and_added_columns_never_share_a_dataset(cluster, db, snapshot, mine):
    with pytest.raises(InputError, match="holds events"):
        db.add_columns(scores(1, [1], psd=0.5), of=snapshot)
    added = mine.add_columns(scores(1, [1], psd=0.5), of=snapshot)
    for write in [lambda: mine.load(events(3)), lambda: mine.reprocess(events(1)), lambda: mine.open_run(3)]:
        with pytest.raises(InputError, match="is a friend of"):
            write()
    with pytest.raises(InputError, match="is a friend, and has no events"):
        added.count()
    with pytest.raises(InputError, match="holds events of its own"):
        snapshot.count(friends=[db.dataset])
    with cluster.connect(f"{db.dataset}.other") as other:
        with pytest.raises(InputError, match="is a friend itself"):
            other.add_columns(scores(1, [1], more=1), of=added)
        elsewhere = other.load(events(1))
        for mistake in [
            lambda: elsewhere.count(friends=[added]),
            lambda: mine.add_columns(scores(1, [2], psd=1), of=elsewhere),
        ]:
            with pytest.raises(InputError, match=f"is a friend of '{db.dataset}', not of"):
                mistake()
    assert (db.snapshot(), mine.snapshot()) == (snapshot, added)


def test_the_live_run_takes_columns_up_to_the_snapshot(db, mine):
    table = events(1)
    with db.open_run(1) as run:
        early = run.append(table[:50], until=table["time"][50].as_py())
        late = run.append(table[50:], until=table["time"][-1].as_py() + 1)
        with pytest.raises(InputError, match="has no event 50"):
            mine.add_columns(scores(1, [49, 50], psd=0.5), of=early)
        mine.add_columns(scores(1, [49], psd=0.5), of=early)
        mine.add_columns(scores(1, [50], psd=0.5), of=late)
    assert values(early, mine.dataset) == {(1, 49): 0.5}
    assert values(db.snapshot(), mine.dataset) == {(1, 49): 0.5, (1, 50): 0.5}


def test_jobs_share_a_run_and_of_two_that_disagree_one_is_refused(snapshot, mine):
    def add(job):
        try:
            mine.through(job % 5).add_columns(scores(1, range(job // 2, 100, 8), psd=job), of=snapshot)
        except InputError as error:
            assert "already has" in str(error)
            return None
        return job

    with ThreadPoolExecutor(16) as pool:
        winners = [job for job in pool.map(add, range(16)) if job is not None]
    assert [job // 2 for job in winners] == list(range(8))
    assert values(snapshot, mine.dataset) == {(1, event): winners[event % 8] for event in range(100)}


def test_a_try_whose_answer_was_lost_is_not_carried_out_again(snapshot, mine):
    def meanwhile():
        mine.add_columns(scores(1, [1], psd=0.2), of=snapshot, replace=True)

    with first_try_fails(meanwhile, after_its_commit=True):
        first = mine.add_columns(scores(1, [1], psd=0.1), of=snapshot, replace=True)
    assert (values(snapshot, first), values(snapshot, mine.dataset)) == ({(1, 1): 0.1}, {(1, 1): 0.2})


def test_the_commands(cli, snapshot, mine, tmp_path):
    (tmp_path / "scores.csv").write_text("prompt_run,prompt_event,psd\n1,10,0.9\n1,20,\n2,30,0.2\n")
    (tmp_path / "search.toml").write_text('prompt = "psd > 0.5"\n')
    renamed = ["--set", "run = prompt_run", "--set", "event = prompt_event"]
    added = cli("add-columns", "scores.csv", *renamed, "--dataset", mine.dataset, "--of", snapshot.db.dataset)
    assert added.stdout.strip() == mine.snapshot().id
    cli("search", "search.toml", "--friends", mine.dataset, "-o", "found.parquet")
    mine.add_columns(scores(2, [40], psd=0.8), of=snapshot)
    assert pq.read_table(tmp_path / "found.parquet")["prompt_psd"].to_pylist() == [0.9]
    assert cli("search", "found.parquet", "--count").stdout == "1\n"
    assert cli("search", "found.parquet", "--count", "--friends", mine.dataset).stdout == "2\n"


def test_a_dense_float_takes_under_8_bytes_and_a_sparse_one_grows_with_its_rows(make_cluster):
    cluster, count = make_cluster(), 1_000_000
    db, rng = cluster.connect(), np.random.default_rng(0)
    snapshot = db.load(events(1, count))

    def bytes_for(name, numbers):
        def stored():
            nodes = eventually(
                lambda: all("disks" in node for node in db.status()["nodes"]) and db.status()["nodes"]
            )
            return sum(disk["stored_bytes"] for node in nodes for disk in node["disks"])

        before = stored()
        psd = rng.random(len(numbers), np.float32)
        added = cluster.connect(name).add_columns(
            {"run": np.full(len(numbers), 1), "event": numbers, "psd": psd}, of=snapshot
        )
        assert snapshot.count(prompt="psd > 0.5", friends=[added]) == (psd > 0.5).sum()
        return (stored() - before) / 3

    assert 4 * count < bytes_for("dense", rng.permutation(count)) < 6 * count
    assert bytes_for("sparse", rng.choice(count, 10_000, replace=False)) < 15 * 10_000


@pytest.mark.parametrize("has_backup", [True, False])
def test_friends_survive_a_restore(make_cluster, has_backup):
    cluster = make_cluster(segment_rows=30, sweep_grace_seconds=1)
    db, mine = cluster.connect(), cluster.connect("mine")
    snapshot = db.load([events(1), events(2)])
    mine.add_columns(scores(1, range(0, 100, 2), psd=0.1), of=snapshot).tag("early")
    back_up(cluster)()
    mine.add_columns([scores(run, range(1, 100, 2), psd=0.2) for run in (1, 2)], of=snapshot).tag("late")
    snapshot = db.reprocess(events(1).append_column("more", [np.ones(100)]))
    last = mine.add_columns(scores(1, [0, 1], psd=[0.3, None]), of=snapshot, replace=True)
    expected = {name: values(snapshot, name) for name in ("mine@early", "mine@late", f"mine@{last.id}")}
    assert list(map(len, expected.values())) == [50, 150, 149]
    lose_the_catalog(cluster)
    restore(cluster, has_backup)

    assert mine.snapshot() == last
    db.action("agree_to_restore", **db.status()["restore"])
    mine.add_columns(scores(2, [0], psd=0.4), of=snapshot)
    assert {name: values(snapshot, name) for name in expected} == expected
    assert len(values(snapshot, "mine")) == 150


def test_a_bare_bool_passes_only_events_that_have_it(snapshot, mine):
    friend = mine.add_columns(scores(1, [1, 2], label=[True, False]), of=snapshot)
    assert snapshot.count(prompt="label", friends=[friend]) == 1
