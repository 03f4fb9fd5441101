"""The analysis of docs/publishing.md outlasts all that may happen to its cluster."""

import shutil
import subprocess

import corrow
import pyarrow as pa
import pytest
from corrow.local import LocalCluster

from tests.catalog.probes import erase_catalog
from tests.catalog.test_recovery import back_up, restore
from tests.manual.test_manual import follow
from tests.waiting import eventually


@pytest.fixture
def followed(tmp_path):
    try:
        follow("docs/publishing.md", tmp_path)
        yield LocalCluster(tmp_path / "cluster")
    finally:
        LocalCluster(tmp_path / "cluster").down()
        shutil.rmtree(tmp_path / "cluster", ignore_errors=True)


def test_the_pairs_rate_and_records_stay_the_same(followed, tmp_path):
    def analysis(user):
        with corrow.connect(tmp_path / f"{user}.toml") as db:
            cited = corrow.read_result("corrow://ana.ibd@1", db)
            assert cited.snapshot.search(**cited.search).table == cited.table
            rates = cited.snapshot.rates(**cited.search).to_pylist()
            return (
                cited.table,
                [row["rate"] for row in rates if row["live"]],
                pa.Table.from_batches(cited.fetch()),
            )

    def blind_sample():
        with corrow.connect(tmp_path / "ana.toml") as ana, corrow.connect(tmp_path / "bob.toml") as bob:
            cited = corrow.read_result("corrow://ana.blind@1", ana)
            with pytest.raises(corrow.DeniedError):
                corrow.read_result("corrow://ana.blind@1", bob)
            with pytest.raises(corrow.DeniedError):
                list(bob.fetch(cited.table["prompt_address"]))
            return cited.table, pa.Table.from_batches(cited.fetch())

    followed.connect("blind").restrict(["ana"])
    options = ["--run-seconds=20", "--reactor-per-day=200000", "--raw-bytes=100", "--dataset=blind"]
    subprocess.run(["corrow-sim", *options, "--config", followed.config], check=True)
    with corrow.connect(tmp_path / "ana.toml", "blind") as ana:
        search = corrow.read_result("corrow://ana.ibd@1", corrow.connect(tmp_path / "ana.toml")).search
        ana.publish("ana.blind", ana.snapshot().search(**search))
    for user, seen in [("ana", "blind main ana.blind ana.ibd"), ("bob", "main ana.ibd")]:
        with corrow.connect(tmp_path / f"{user}.toml") as db:
            assert [each["name"] for each in db.datasets() + db.published("ana.*")] == seen.split()

    blind = blind_sample()
    assert all(map(len, blind))
    pairs, rates, records = expected = analysis("ana")
    assert len(pairs) > 100 and len(rates) == 2 and len(records) > len(pairs)
    back_up(followed)()

    with followed.connect() as db:
        events = db.snapshot().search().table.drop_columns("prompt_address")
        events = events.rename_columns([name.removeprefix("prompt_") for name in events.column_names])
        for factor in 0.5, 0.8:  # With their own records, so that an expiry could free the first ones.
            later = events.append_column("raw", pa.repeat(b"new", len(events)))
            db.reprocess(later, set=[f"energy = energy * {factor}"], key="event")
        (tmp_path / "dq.toml").write_text('longest_gap = "2 s"\n')
        assert db.publish("dq.good", tmp_path / "dq.toml") == "dq.good@2"
        db.unpublish("cal.scale@1")
        report = db.expire(0, yes=True)
        assert report["runs"] and report["held_by"] == ["the published result ana.ibd@1 of user 'ana'"]
        eventually(lambda: not db.usage()["to_free"])
        listed = db.published()
    assert analysis("bob") == expected

    for node in followed.nodes[:2]:
        node.kill()
        node.wipe()
    assert analysis("bob") == expected and blind_sample() == blind

    followed.down()
    for node in followed.nodes[2:]:
        erase_catalog(node)
    restore(followed)
    with followed.connect() as db:
        db.action("agree_to_restore", **db.status()["restore"])
        assert db.published() == listed
        assert db.expire(0, yes=True)["held_by"] == report["held_by"]
        with pytest.raises(corrow.InputError, match="unpublished"):
            db.snapshot().count(tables={"scale": "corrow://cal.scale@1"})
        assert db.publish("cal.scale", "corrow://dq.good") == "cal.scale@2"
    assert analysis("bob") == expected and blind_sample() == blind
