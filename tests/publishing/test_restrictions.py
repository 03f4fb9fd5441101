"""A restriction hides a dataset, and what is made from it, on every path."""

import json
import subprocess
import sys
import uuid
from types import SimpleNamespace

import corrow
import pyarrow as pa
import pytest
from corrow import ConflictError, DeniedError, InputError
from corrow.wire import Call, encode

from tests.friends.events import PAIRS, START, events, scores


@pytest.fixture
def made(db):
    """A dataset with a friend and a published result, beside an open one."""
    snapshot = db.load(events(1, raw=True))
    snapshot.tag("first")
    friend, other = (db._for_dataset(f"{db.dataset}.{name}") for name in ("psd", "open"))
    friend.add_columns(scores(1, range(10), psd=0.5), of=snapshot)
    other.load(events(2, raw=True))
    result = snapshot.search(**PAIRS)
    published = db.publish(f"{db.dataset}.ibd", result)
    return SimpleNamespace(snapshot=snapshot, friend=friend, other=other, result=result, published=published)


def records(db, addresses):
    return [raw for batch in db.fetch(addresses) for raw in batch["raw"].to_pylist()]


def addresses_of(db, published):
    name, version = published.split("@")
    joined = bytes.fromhex(
        db.read("published", dataset=name, version=int(version), addresses=True)["addresses"]
    )
    return pa.array([joined[at : at + 32] for at in range(0, len(joined), 32)], pa.binary(32))


def listings(db):
    return json.dumps([db.datasets(), db.status()["datasets"], db.published()])


def test_every_call_is_refused_until_the_restriction_is_lifted(db, user, made):
    ana, bob = user(), user("write")
    held = bob.snapshot(made.snapshot.id)
    content = addresses_of(db, made.published)
    elsewhere = bob._for_dataset(made.other.dataset)
    calls = [
        lambda: held.count(**PAIRS),
        lambda: held.search(**PAIRS).table,
        lambda: held.silences(quality={"longest_gap": "2 s"}),
        held.describe,
        lambda: bob.snapshot("first"),
        lambda: bob.read("revision", of_dataset=True),
        lambda: records(elsewhere, made.result.table["prompt_address"]),
        lambda: records(elsewhere, content),
        lambda: corrow.read_result(f"corrow://{made.published}", elsewhere),
        lambda: elsewhere.published(made.published),
        lambda: elsewhere.publish(f"{db.dataset}.copy", made.result),
        lambda: bob._for_dataset(f"{db.dataset}.own").add_columns(scores(1, [0], own=1), of=held),
        lambda: bob.reprocess(events(1, raw=True), dry_run=True),
    ]
    for name in db.dataset, made.friend.dataset, f"{db.dataset}.ibd":
        of_events = () if name.endswith(".ibd") else ("snapshot", "runs", "tags")
        calls += [
            lambda action=action, name=name: bob.read(action, dataset=name)
            for action in (*of_events, "log", "usage", "readers")
        ]

    db.restrict([ana.name])
    for call in calls:
        with pytest.raises(DeniedError, match="restricted"):
            call()
    assert listings(bob).count(db.dataset) == listings(bob).count(made.other.dataset) == 2
    # Its packs share their volumes with the hidden ones.
    assert len(records(bob, elsewhere.snapshot().search().table["prompt_address"])) == 100
    assert bob.publish(f"{db.dataset}.own-ibd", elsewhere.snapshot().search(**PAIRS))

    assert ana.readers() == [ana.name]
    assert made.friend.read("readers") == {"readers": None, "open": False}
    cited = corrow.read_result(f"corrow://{made.published}", ana)
    assert sum(map(len, cited.fetch())) == 20
    assert ana.snapshot().count(prompt="psd > 0", friends=[made.friend.dataset]) == 10
    assert all(f'"{name}"' in listings(ana) for name in (db.dataset, made.friend.dataset))

    db.restrict(None)
    assert db.readers() is None
    for call in calls:
        call()


def test_an_error_names_only_what_was_asked_for(db, user, made):
    bob = user()._for_dataset(made.other.dataset)
    made.other._for_dataset(friend := f"psd-{uuid.uuid4().hex}").add_columns(
        scores(1, [0], own=1), of=made.snapshot
    )
    db.restrict([])
    for call in lambda: bob.snapshot().count(friends=[friend]), bob._for_dataset(friend).runs:
        with pytest.raises(DeniedError) as error:
            call()
        assert db.dataset not in str(error.value)


def test_a_restricted_friend_hides_itself_and_the_results_that_use_it(db, user, made):
    owner = user(write=db.dataset)
    name = f"{db.dataset}.ibd"
    with_friend = db.publish(name, made.snapshot.search(**PAIRS, friends=[made.friend.dataset]))
    content = addresses_of(db, with_friend)
    made.friend.snapshot().tag("secret")
    db.load(events(3))
    db.untag("first")
    made.friend.restrict([])

    with pytest.raises(DeniedError):
        owner.snapshot().count(friends=[made.friend.dataset])
    for call in lambda: corrow.read_result(f"corrow://{name}", owner), lambda: records(owner, content):
        with pytest.raises(DeniedError):
            call()
    assert [each["version"] for each in owner.published(name)] == [1]
    assert corrow.read_result(f"corrow://{made.published}", owner).table == made.result.table
    assert owner.expire(0)["held_by"] == [
        "a published result that is restricted",
        "a tag of a friend that is restricted",
        f"the published result {made.published} of user 'admin'",
    ]


@pytest.mark.parametrize("is_earlier", [True, False])
def test_a_comparison_is_hidden_with_either_side(db, user, made, tmp_path, is_earlier):
    other = made.other.snapshot().search(**PAIRS)
    blind = made.snapshot.search(**PAIRS, friends=[made.friend.dataset])
    (blind.compare(other) if is_earlier else other.compare(blind)).save(path := tmp_path / "both.parquet")
    corrow.read_result(path, db).filter([False] * len(corrow.read_result(path, db))).save(
        tmp_path / "none.arrow"
    )
    names = [db.publish(f"{db.dataset}.both", each) for each in (path, tmp_path / "none.arrow")]
    bob = user()
    made.friend.restrict([])
    for name in names:
        with pytest.raises(DeniedError):
            corrow.read_result(f"corrow://{name}", bob)


def test_what_is_published_from_a_hidden_version_is_hidden(db, user, made, url, file):
    scale = url("scale.csv", "run,scale\n2,1.2345\n")
    result = made.other.snapshot().search(prompt="energy * scale > 0", tables={"scale": scale})
    search = file("search.toml", f'prompt = "scale > 0"\n[tables]\nscale = "{scale}"\n')
    names = [db.publish(f"{db.dataset}.made", each) for each in (result, search, scale)]
    names.append(db.publish(f"{db.dataset}.twice", f"corrow://{names[1]}"))
    bob = user()
    assert all(bob.published(name) for name in names)
    db._for_dataset(scale.removeprefix("corrow://")).restrict([])
    for name in names:
        with pytest.raises(DeniedError):
            bob.published(name)


def test_what_is_made_from_a_hidden_result_is_hidden(cluster, db, user, made, tmp_path):
    url, bob = f"corrow://{made.published}", user()
    result = corrow.read_result(url, db)
    result.save(saved := tmp_path / "saved.parquet")
    made.snapshot.save_records(records := tmp_path / "records.parquet", url)
    things = [result, result.part(0, 2), saved, records, made.snapshot.search(**result.search)]
    things += [made.snapshot.search(events=each) for each in (result, result.table, saved)]
    for verb in "search", "fetch":
        things.append(tmp_path / f"{verb}.parquet")
        words = [verb, url, "-o", things[-1], "--config", cluster.config]
        subprocess.run([sys.executable, "-m", "corrow", *words], check=True)
    names = [db.publish(f"{db.dataset}.made", each) for each in things]
    assert all(bob.published(name) for name in names)
    db._for_dataset(f"{db.dataset}.ibd").restrict([])
    for name in names:
        with pytest.raises(DeniedError):
            bob.published(name)


def test_events_that_a_hidden_friend_chose_are_hidden(db, user, made):
    chosen = made.snapshot.search(prompt="psd > 0", friends=[made.friend.dataset])
    name = db.publish(f"{db.dataset}.chosen", made.snapshot.search(events=chosen))
    made.friend.restrict([])
    with pytest.raises(DeniedError):
        user().published(name)


def test_an_open_version_may_be_used_though_another_is_hidden(db, user, made):
    name, bob = f"{db.dataset}.ibd", user("write")
    opened = db.publish(name, made.other.snapshot().search(**PAIRS))
    db.restrict([])
    for _ in range(2):
        assert bob.published(bob.publish(f"{db.dataset}.copy", f"corrow://{opened}"))


def test_a_blind_sample_is_never_open(db, user):
    daq, bob = user("write"), user("write")
    db.restrict([daq.name])
    for call in bob.snapshot, lambda: bob.load(events(1)), lambda: bob.open_run(1):
        with pytest.raises(DeniedError):
            call()
    rows = events(1, raw=True)
    live = daq.open_run(1).append(rows, until=rows["time"][99].as_py() + 1)
    addresses = live.search().table["prompt_address"]
    assert len(records(daq, addresses)) == 100
    with pytest.raises(DeniedError):
        records(bob, addresses)


def test_a_call_that_is_under_way_is_ended(db, user):
    bob = user("write")

    def batches():
        yield events(1)
        db.restrict([])
        yield events(2)

    with pytest.raises(DeniedError):
        bob.load(batches())
    with pytest.raises(InputError, match="no dataset"):
        db.runs()


@pytest.mark.parametrize("operation", ["search", "fetch"])
def test_a_download_that_is_under_way_is_ended(db, user, operation):
    """Either would give gigabytes, which no buffer holds."""
    rows = events(1, 10_000)
    snapshot = db.load(rows.append_column("raw", pa.array([bytes(1 << 20), *[None] * 9_999])))
    address = snapshot.search(events=[[1, 0]]).table["prompt_address"][0].as_py()
    keys = {
        "search": {"search": {"window": ["0 ns", "1000 s"]}},
        "fetch": {"addresses": address.hex() * 4000},
    }
    request = encode({"op": operation, "dataset": db.dataset, **keys[operation]})
    batches = Call(user().gateways.responsive()).download(request)
    assert any(len(batch) for batch, _ in batches)
    db.restrict([])
    with pytest.raises(DeniedError, match="restricted"):
        sum(1 for _ in batches)


def test_a_new_user_of_the_same_name_is_no_reader(db, user):
    ana = user()
    db.load(events(1))
    db.restrict([ana.name])
    db.set_user(ana.name, "write")
    assert ana.runs()
    db.remove_user(ana.name)
    with pytest.raises(DeniedError, match="restricted"):
        user(name=ana.name).runs()
    assert db.readers() == []


def test_only_an_administrator_or_an_owner_who_may_read_changes_the_readers(db, user):
    owner, rival, writer = user(write=db.dataset), user(write=db.dataset), user("write")
    owner.restrict([owner.name, writer.name, "admin"])
    for other in rival, writer:
        with pytest.raises(DeniedError):
            other.restrict(None)
    for wrong in ["nobody"], [1], 7, [""]:
        with pytest.raises(InputError):
            owner.restrict(wrong)
    for request in {}, {"readers": owner.name}, {"readers": [], "dataset": "a/b"}:
        with pytest.raises(InputError):
            db.action("restrict", **request)
    assert db.readers() == sorted([owner.name, writer.name])


def test_a_try_that_was_held_up_lifts_no_later_restriction(db):
    earlier = db.read("revision")
    db.restrict([])
    db.action("restrict", readers=[], **earlier)
    with pytest.raises(ConflictError):
        db.action("restrict", readers=None, **earlier)
    assert db.readers() == []


def test_rights_change_without_a_new_token(db, user):
    ana = user(write="elsewhere", quota="1 GB")

    def rights():
        return db.read("users")["rights"].get(ana.name)

    db.set_user(ana.name, write=[db.dataset])
    ana.load(events(1))
    for wrong in (
        {"role": "boss"},
        {"role": "write"},
        {"write": None},
        {"write": "a b"},
        {"expires": 2028},
        {},
    ):
        with pytest.raises(InputError):
            db.set_user(ana.name, **wrong)
    for name in "admin", "nobody":
        with pytest.raises(InputError):
            db.set_user(name, "read")
    assert rights() == {"write": [db.dataset], "quota": 10**9}
    db.set_user(ana.name, write=None, quota=None)
    assert rights() is None
    with pytest.raises(DeniedError):
        ana.load(events(2))


def test_an_account_ends_when_it_expires(db, user):
    ana = user(expires="2020-01-01")
    with pytest.raises(DeniedError, match="expired"):
        ana.datasets()
    db.set_user(ana.name, expires="2200-01-01")
    ana.datasets()
    db.action("set_user", name=ana.name, expires=START)
    with pytest.raises(DeniedError, match="expired"):
        ana.datasets()
    db.set_user(ana.name, expires=None)
    ana.datasets()


def test_the_commands(db, user, made, cli):
    ana = user()
    assert cli("restrict", db.dataset, "--readers", ana.name).stdout.endswith(
        f": {ana.name}, administrators\n"
    )
    assert "nobody" in cli("restrict", db.dataset, "--readers", "nobody", status=2).stderr
    assert ana.name in cli("restrict", db.dataset).stdout
    cli("restrict", db.dataset, "--undo")
    assert db.readers() is None

    cli("user", "set", ana.name, "--write", "ana.*", "--expires", "2200-01-01")
    (row,) = [line for line in cli("user", "list").stdout.splitlines() if ana.name in line]
    assert "ana.*" in row and "2200-01-01" in row
    cli("user", "set", ana.name, "--clear", "expires")
    assert ana.name not in db.read("users")["expires"]

    db.publish(f"{db.dataset}.ibd", made.result)
    assert [each["version"] for each in json.loads(cli("published", made.published, "--json").stdout)] == [1]
