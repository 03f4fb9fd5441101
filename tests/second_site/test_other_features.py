"""Export and import, where they meet comparisons, restrictions and raw files in place."""

import corrow
import pyarrow as pa
import pytest

from tests.client.test_in_place import placed, records
from tests.formats.make_numberings import ALL, APART, PAIRED, version
from tests.second_site.test_second_site import PAIRS, assert_same, events, second, stored  # noqa: F401


@pytest.fixture
def db(cluster, dataset, tmp_path):
    with cluster.connect(dataset, raw_roots={"site": tmp_path}) as database:
        yield database


@pytest.fixture
def copy(second, dataset, tmp_path):  # noqa: F811
    with second.connect(dataset, raw_roots={"site": tmp_path}) as database:
        yield database


@pytest.fixture
def move(db, copy, tmp_path):
    """`move("", ".f")` exports and imports the datasets whose names end so."""

    def each_of(*endings):
        for name in (db.dataset + ending for ending in endings):
            db._for_dataset(name).export(tmp_path / "out")
            copy._for_dataset(name).import_from(tmp_path / "out")

    return each_of


@pytest.mark.parametrize(("times", "who", "raw"), [(PAIRED, ALL ^ 1, 40), (APART, ALL[:20], 0)])
def test_a_published_comparison_gets_no_other_events_records(db, copy, move, tmp_path, times, who, raw):
    old = db.load(version(times, raw=40))
    new = db.reprocess(version(times, who, raw=raw), drop_events=True)
    old.compare(new, prompt="energy == 24", trust_numbers=True).save(tmp_path / "changes.parquet")
    name = db.publish(f"{db.dataset}.p", tmp_path / "changes.parquet")
    with pytest.warns(UserWarning, match="loses prompt_address"):
        move("", ".p")
    with pytest.raises(corrow.InputError, match=r"renumbered|lacks 1 of"):
        corrow.read_result(f"corrow://{name}", copy).fetch()


@pytest.mark.filterwarnings("error:what .* cites")
def test_a_result_that_is_unpublished_during_an_export_is_no_cause_for_a_warning(db, tmp_path, monkeypatch):
    name = db.publish(f"{db.dataset}.p", db.load(events(1)).search(**PAIRS))
    listed = corrow.published.listed

    def list_and_unpublish(*arguments):
        monkeypatch.undo()
        versions = listed(*arguments)
        db.unpublish(name)
        return versions

    monkeypatch.setattr(corrow.published, "listed", list_and_unpublish)
    db.export(tmp_path / "out")
    assert not db.published(f"{db.dataset}.p")


@pytest.mark.parametrize("is_reverted", [False, True])
def test_a_renumbering_that_was_not_exported_still_counts(db, copy, move, is_reverted):
    old = db.load(version(PAIRED, raw=40))
    if is_reverted:
        move("")
    new = db.reprocess(version(PAIRED, ALL ^ 1, raw=40))
    if is_reverted:
        db.revert(1, 1)
    move("")
    table = (new if is_reverted else old).search(prompt="energy == 24").table
    with pytest.raises(corrow.InputError, match="renumbered"):
        copy.snapshot().search(events=table)
    assert copy.snapshot().count(events=copy.snapshot().search(prompt="energy == 24")) == 1
    db.vouch(1, since=1)
    move("")
    assert copy.snapshot().count(events=table) == 1


def test_what_is_hidden_with_its_source_is_not_opened_by_an_import(db, copy, move, tmp_path):
    friend, late = (db._for_dataset(db.dataset + ending) for ending in (".f", ".late-0000abcd"))
    snapshot = db.load(events(1))
    snapshot.tag("first")
    move("")
    db.restrict([])
    friend.add_columns({"run": [1], "event": [0], "blind": [1.0]}, of=snapshot)
    db.publish(f"{db.dataset}.p", snapshot.search(**PAIRS))
    late.load(events(2))
    endings = [".f", ".p", ".late-0000abcd"]
    for ending in endings:
        with pytest.raises(corrow.DeniedError, match="restricted"):
            move(ending)
    assert [each["name"] for each in copy.datasets() if each["name"].startswith(db.dataset)] == [db.dataset]
    move("", *endings)
    assert not any(copy.read("readers", dataset=db.dataset + ending)["open"] for ending in endings)


@pytest.mark.filterwarnings("ignore:.* have no raw record")
def test_records_in_place_follow_every_tag_and_citation(db, copy, move, tmp_path):
    db.load(placed(events(1), tmp_path), key=["event"]).tag("first")
    cited = db.reprocess(stored(db, 1), set="energy = energy * 2").search(**PAIRS)
    name = db.publish(f"{db.dataset}.p", cited)
    db.delete(1, yes=True)
    db.load(placed(events(1, seed=1), tmp_path))
    move("", ".p")
    assert_same(db, copy)
    assert records(corrow.read_result(f"corrow://{name}", copy).fetch()) == records(cited.fetch())
    assert any(pa.table(cited.fetch())["raw"].to_pylist())
