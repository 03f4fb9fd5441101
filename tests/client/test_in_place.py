"""Raw records that stay in the site's own files."""

import os
import pickle
import re
import threading
import time
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count
from types import SimpleNamespace
from urllib.parse import unquote

import awkward as ak
import corrow
import h5py
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
import uproot
from corrow import crc, fetch, pointers, raw_files
from corrow.sources import ReadOptions, open_events
from corrow.wire import Call, encode

from tests.client.samples import SEARCH, SEARCH_TOML, T0, events, with_column
from tests.client.test_resume import FORMATS, holds, large_events
from tests.ingest.test_own_checksums import sealed

PLACES = ["raw_file", "raw_offset", "raw_length", "raw_crc32"]
pytestmark = pytest.mark.filterwarnings("ignore:.* have no raw record")


def placed(table, folder, files=3):
    """Deals the records into files in `folder`, the root `site`, and gives the table that says where."""
    run, rows = table["run"][0].as_py(), []
    (folder / f"run {run}").mkdir(parents=True, exist_ok=True)
    for row, record in enumerate(table["raw"].to_pylist()):
        name = f"run {run}/{row % files}.dat"
        with open(folder / name, "ab") as file:
            file.write(b"header" * (row % 2))
            rows.append([f"site/{name}", file.tell(), len(record or b""), zlib.crc32(record or b"")])
            file.write(record or b"")
        if record is None:
            rows[-1] = [None] * 4
    columns = dict(zip(PLACES, zip(*rows, strict=True), strict=True))
    return pa.table({**dict(zip(table.column_names, table.columns, strict=True)), **columns}).drop_columns(
        "raw"
    )


def records(stream):
    return [record for batch in stream for record in batch["raw"].to_pylist()]


def everything(db):
    return records(db.snapshot().search().fetch())


def upload(db, table, **keys):
    request = encode({"op": "load", "dataset": db.dataset, **keys})
    return list(Call(db.gateways.responsive()).upload(request, table.schema, table.to_batches()))[-1]


@pytest.fixture
def site(tmp_path):
    return tmp_path / "site"


@pytest.fixture
def db(cluster, dataset, site):
    with cluster.connect(dataset, raw_roots={"site": site}) as database:
        yield database


class Files(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        server, name = self.server, unquote(self.path)[1:]
        start, last = map(int, re.findall(r"\d+", self.headers["Range"]))
        with server.lock:
            server.asked[name, start] += 1
            tries = server.asked[name, start]
        manner = server.manners.get(name)
        if manner == "hangs" or (manner == "hangs once" and tries == 1):
            server.hung.set()
            server.released.wait()
        file = server.folder / name
        whole = file.read_bytes() if file.exists() else b""
        status, body = 206, whole[start : last + 1]
        if manner == "ignores ranges" or (
            manner == "compresses" and "gzip" in self.headers.get("Accept-Encoding", "")
        ):
            status, body = 200, whole
        elif manner == "fails" or (manner == "fails once" and tries == 1):
            status, body = 503, b""
        elif manner == "limits its rate" and tries <= 5:
            status, body = 429, b""
        elif manner == "gives parts" and body:
            body = body[:7]
        elif not body:
            status = 416 if file.exists() else 404
        with server.lock:
            server.sent += len(body)
        self.send_response(status)
        self.send_header("Content-Range", f"bytes {start}-{start + len(body) - 1}/{len(whole)}")
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Retry-After", "0")
        if manner == "stores gzip":
            self.send_header("Content-Encoding", "gzip")
        self.end_headers()
        for first in range(len(body)) if manner == "is slow" else ():
            server.released.wait(0.1)
            self.wfile.write(body[first : first + 1])
        self.wfile.write(b"" if manner == "is slow" else body)

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self, folder):
        super().__init__(("127.0.0.1", 0), Files)
        self.folder, self.manners, self.asked, self.sent = folder, {}, Counter(), 0
        self.lock, self.hung, self.released = threading.Lock(), threading.Event(), threading.Event()
        self.url = f"http://127.0.0.1:{self.server_port}"

    def handle_error(self, *_):
        pass  # The client has hung up.


@pytest.fixture
def server(site):
    with Server(site) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.released.set()
        server.shutdown()


@pytest.fixture
def remote(cluster, dataset, server):
    with cluster.connect(dataset, raw_roots={"site": server.url}) as database:
        yield database


def test_every_kind_of_fetch_gives_what_stored_records_would(cluster, db, site):
    table = events(pairs=100, raw_bytes=5000)
    table = with_column(table, "raw", [None, b"", *table["raw"].to_pylist()[2:]])
    stored = cluster.connect(f"{db.dataset}-stored")
    stored.load(table)
    db.load(placed(table, site))
    assert db.usage()["raw_bytes"] < 60 * len(table)
    assert db.runs()[0]["columns"] == stored.runs()[0]["columns"]
    fetches = [
        lambda db, result: result.fetch(),
        lambda db, result: result.fetch("3 ms"),
        lambda db, result: result.fetch(with_pairs=True),
        lambda db, result: result.part(1, 3).fetch(),
        lambda db, result: db.fetch([*result.table["delayed_address"].to_pylist()[::-1], None] * 2),
        lambda db, result: db.snapshot().fetch({"run": [1, 1], "event": [7, 200]}),
    ]
    for each in fetches:
        ours, theirs = (
            pa.table(each(own, own.snapshot().search(**SEARCH)))
            for own in (pickle.loads(pickle.dumps(db)), stored)
        )
        names = [name for name in theirs.column_names if not name.endswith("address")]
        assert len(theirs) and ours.select(names) == theirs.select(names)


def test_the_command_finds_roots_in_client_toml(cluster, cli, site, tmp_path):
    (tmp_path / "own.toml").write_text(f'{cluster.config.read_text()}\n[raw_roots]\nsite = "site"\n')
    (tmp_path / "search.toml").write_text(SEARCH_TOML)
    pq.write_table(placed(events(), site).drop_columns("raw_crc32"), tmp_path / "events.parquet")
    assert "needs the root 'site'" in cli("load", "events.parquet", status=2).stderr
    cli("--config", "own.toml", "load", "events.parquet")
    cli("search", "search.toml", "-o", "pairs.parquet")
    assert "needs the root 'site'" in cli("fetch", "pairs.parquet", "-o", "raw.root", status=2).stderr
    cli("--config", "own.toml", "fetch", "pairs.parquet", "-o", "raw.root")
    assert holds(tmp_path / "raw.root", events().filter(np.arange(30) % 3 < 2))


def as_file(kind, table, path):
    arrays = {name: table[name].to_numpy() for name in table.column_names}
    arrays["raw_file"] = table["raw_file"].fill_null("").to_pylist()
    arrays |= {name: table[name].fill_null(0).to_numpy() for name in PLACES[1:]}
    if kind in ("ttree", "rntuple"):
        arrays["raw_file"] = ak.Array(arrays["raw_file"])
        with uproot.recreate(path := path.with_suffix(".root")) as file:
            (file.mktree if kind == "ttree" else file.mkrntuple)("events", arrays)
    elif kind.startswith("hdf5"):
        arrays["raw_file"] = np.array(arrays["raw_file"], "S40" if kind == "hdf5" else h5py.string_dtype())
        with h5py.File(path := path.with_suffix(".h5"), "w") as file:
            file.update(arrays)
    elif kind == "csv":
        pyarrow.csv.write_csv(table, path := path.with_suffix(".csv"))
    elif kind == "parquet":
        coded = table.set_column(
            table.column_names.index("raw_file"), "raw_file", table["raw_file"].dictionary_encode()
        )
        pq.write_table(coded, path := path.with_suffix(".parquet"))
    else:
        return table.to_pandas() if kind == "pandas" else arrays
    return path


@pytest.mark.parametrize(
    "kind", ["ttree", "rntuple", "hdf5", "hdf5 varying", "csv", "parquet", "pandas", "dict"]
)
def test_every_kind_of_file_is_loaded_and_appended(db, site, tmp_path, kind):
    runs = [with_column(run, "raw", [None, *run["raw"].to_pylist()[1:]]) for run in (events(1), events(2))]
    db.load(as_file(kind, placed(runs[0], site), tmp_path / "1"))
    with db.open_run(2) as live:
        live.append(as_file(kind, placed(runs[1], site), tmp_path / "2"), until=T0 + 10**13 + 10**9)
    assert everything(db) == records(runs)


def test_a_load_reads_for_checksums_only_if_it_lacks_them(db, remote, server, site):
    table = events(pairs=3000)
    given = placed(table, site, files=1)
    remote.load(given)
    remote.load(given)
    assert server.sent == sum(given["raw_length"][:2].to_pylist())  # One look at the folder.
    first = db.snapshot().id
    assert db.load(given.drop_columns("raw_crc32")).id == first


def test_new_versions_keep_the_pointers_and_stored_records_mix_with_them(db, site):
    table, odd = events(), pa.array(np.arange(30) % 2 == 1)
    given = placed(with_column(table, "raw", pa.compute.if_else(odd, table["raw"], None).to_pylist()), site)
    db.load(given.append_column("raw", pa.compute.if_else(odd, None, table["raw"])))
    db.reprocess(with_column(table.drop_columns("raw"), "energy", np.ones(30, np.float32)))
    assert everything(db) == records([table])
    db.trim(1, table["time"][20].as_py())
    assert everything(db) == records([table[:20]])
    db.revert(1, 1)
    stored = fetch.stored_batches(db, db.snapshot().search().table["prompt_address"].combine_chunks())
    again = pa.Table.from_batches(pointers.unpacked(batch["raw"]) for batch in stored)
    assert again.select(PLACES).to_pylist() == given.select(PLACES).to_pylist()


def test_files_can_move(cluster, db, site, tmp_path):
    db.load(placed(events(), site))
    moved = site.rename(tmp_path / "moved")
    assert everything(cluster.connect(db.dataset, raw_roots={"site": moved.as_uri()})) == records([events()])


@pytest.mark.parametrize("suffix", FORMATS)
def test_an_interrupted_file_reads_only_the_rest(db, site, tmp_path, suffix):
    table, path = large_events(), tmp_path / f"raw.{suffix}"
    result = db.load(placed(table, site, files=90)).search()
    last = (site / "run 1/89.dat").rename(tmp_path / "away")
    with pytest.raises(corrow.InputError, match=r"89\.dat"):
        result.save_records(path)
    last.rename(site / "run 1/89.dat")
    for number in range(20):
        (site / f"run 1/{number}.dat").unlink()
    result.save_records(path)
    assert holds(path, table)


@pytest.mark.parametrize("through", ["db", "remote"])
@pytest.mark.parametrize(
    ("harm", "said"),
    [
        (lambda file: file.unlink(), "is missing"),
        (lambda file: os.truncate(file, 0), "too short"),
        (lambda file: os.truncate(file, file.stat().st_size - 1), "too short"),
        (lambda file: file.write_bytes(file.read_bytes()[:-1] + b"!"), "has changed"),
    ],
)
def test_a_file_that_is_not_as_it_was_is_named(request, site, through, harm, said):
    db = request.getfixturevalue(through)
    db.load(placed(events(), site))
    harm(site / "run 1/1.dat")
    with pytest.raises(corrow.InputError, match=rf"'site/run 1/1\.dat'.*{said}"):
        everything(db)


def test_a_server_gives_only_the_records_bytes(remote, server, site, monkeypatch):
    monkeypatch.setattr(raw_files, "_PATIENCE_SECONDS", 600)
    table = events(pairs=40, raw_bytes=1000)
    snapshot = remote.load(placed(table, site))
    server.sent = 0
    found = records(snapshot.search(**SEARCH).fetch())
    assert found == records([table.filter(np.arange(120) % 3 < 2)])
    assert server.sent == 80 * 1000


def test_a_server_that_ignores_ranges_is_refused(remote, server, site):
    """The whole file has just the length that is asked for, so only the server's answer shows it."""
    given = placed(events()[:1], site)
    server.manners["run 1/0.dat"] = "ignores ranges"
    with pytest.raises(corrow.InputError, match=r"0\.dat.*does not give ranges"):
        remote.load(with_column(given, "raw_offset", [5]).drop_columns("raw_crc32"))


@pytest.mark.parametrize("manner", ["fails once", "hangs once"])
def test_a_read_is_made_again(remote, server, site, monkeypatch, manner):
    monkeypatch.setattr(raw_files, "_PATIENCE_SECONDS", 0.2)
    remote.load(placed(events(), site))
    server.manners["run 1/1.dat"] = manner
    assert everything(remote) == records([events()])


@pytest.mark.parametrize("manner", ["compresses", "stores gzip", "limits its rate", "gives parts"])
def test_any_sound_server_gives_the_records(remote, server, site, manner):
    given = placed(events(), site, files=1)
    server.manners["run 1/0.dat"] = manner
    remote.load(given.drop_columns("raw_crc32"))
    server.asked.clear()
    assert everything(remote) == records([events()])


def test_a_slow_server_is_not_silent(remote, server, site):
    table = events(raw_bytes=50)[:1]
    remote.load(placed(table, site))
    server.manners["run 1/0.dat"], remote.raw_roots.timeout = "is slow", 3
    assert everything(remote) == records([table])


def test_a_load_sends_rows_as_their_records_are_read(db, site, monkeypatch):
    monkeypatch.setattr(raw_files, "_PIECE_BYTES", 200)
    given = placed(events(), site).drop_columns("raw_crc32")
    (source,) = open_events(given, ReadOptions.of((), roots=db.raw_roots))
    assert [*map(len, source.batches())] == [10, 10, 10]


def test_a_client_that_stood_still_blames_no_file(remote, server, site, monkeypatch):
    remote.load(placed(table := events()[:1], site))
    server.manners["run 1/0.dat"] = "hangs"
    waits, lost = count(), [0]

    def suspended(*arguments):
        """It stands still for an hour in each of its first waits."""
        if next(waits) < 20:
            lost[0] += 3600
            return SimpleNamespace(done=())
        server.released.set()
        return wait(*arguments)

    monkeypatch.setattr(raw_files, "wait", suspended)
    monkeypatch.setattr(raw_files, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + lost[0]))
    assert everything(remote) == records([table])


def test_equal_records_need_no_root_to_be_loaded(cluster, dataset, db, site):
    table = with_column(events(), "raw", [b"pulser"] * 30)
    with cluster.connect(dataset) as far:
        far.load(placed(table, site))
    assert everything(db) == [b"pulser"] * 30


def test_names_and_missing_records_as_tools_write_them(db, site):
    table = events()[:2]
    given = placed(table, site).to_pandas()
    nothing = given.assign(
        **dict.fromkeys(PLACES, np.nan), event=given["event"] + 10, time=given["time"] - 10**9
    )
    mixed = given.assign(raw_file=[f" {given['raw_file'][0]} ", ""], raw=[b"", b"stored"])
    with db.open_run(1) as run:
        run.append(nothing, until=int(nothing["time"].max()) + 1)
        run.append(mixed, since=int(given["time"][0]), until=int(given["time"][1]) + 1)
    assert [each for each in everything(db) if each] == [records([table])[0], b"stored"]


@pytest.mark.parametrize(("manner", "said"), [("fails", "503"), ("hangs", "no answer")])
def test_a_file_that_never_answers_is_named(remote, server, site, manner, said):
    remote.load(given := placed(events(), site))
    server.manners["run 1/0.dat"] = manner
    remote.raw_roots.timeout = 2 if manner == "hangs" else 600
    with pytest.raises(corrow.RetryableError, match=rf"'site/run 1/0\.dat'.*{said}"):
        everything(remote)
    with pytest.raises(corrow.InputError, match=r"'site/run 1/0\.dat'"):
        remote.load(given.drop_columns("raw_crc32"))


def test_a_hung_file_holds_up_no_other(remote, server, site):
    """It has more records than the client has connections."""
    runs = [events(1, pairs=100), events(2, pairs=40)]
    remote.load([placed(run, site, files=1) for run in runs])
    server.manners["run 1/0.dat"] = "hangs"
    with ThreadPoolExecutor() as threads:
        held = threads.submit(everything, remote)
        server.hung.wait()
        try:
            assert records(remote.snapshot().search(runs=[2]).fetch()) == records(runs[1:])
            assert not held.done()
        finally:
            server.released.set()
        assert held.result() == records(runs)


OUTSIDE = [
    *("site/../secret", "site/a/../../secret", "site/..", "site/.. /x", "site/./x", "../secret", "/secret"),
    *("site//secret", "site/", "site", "site/a::file", "file://secret", "site/*", "site/[a]", "site/a?b=c"),
    *(
        "site/a#b",
        "site/%2e%2e/secret",
        "site/..\\secret",
        "site/a\0b",
        "site/a\n",
        "site/~",
        "site/" + "a" * 999,
    ),
]


def test_no_name_leaves_its_root(cluster, db, site, tmp_path):
    given = placed(events()[:1], site)
    (tmp_path / "secret").write_bytes((site / "run 1/0.dat").read_bytes())
    for name in OUTSIDE:
        with pytest.raises(corrow.InputError, match="can't name a raw file"):
            db.load(with_column(given, "raw_file", [name]))
    # Another client may have stored anything.
    head = (
        pointers.MARK
        + bytes(8)
        + (20).to_bytes(4, "little")
        + given["raw_crc32"][0].as_py().to_bytes(4, "little")
    )
    stored = {head + name.encode(): "can't name a raw file" for name in OUTSIDE}
    stored |= {
        head[:-1]: "malformed",
        head + b"site/\xff": "malformed",
        head + b"other/a": "needs the root 'other'",
    }
    stored[pointers.MARK + b"\xff" * 16 + b"site/a"] = "bad raw_offset"
    upload(db, with_column(events(pairs=20)[: len(stored)], "raw", list(stored)), pointers=True)
    for address, said in zip(db.snapshot().search().table["prompt_address"], stored.values(), strict=True):
        with pytest.raises(corrow.InputError, match=said):
            records(db.fetch([address]))


def test_a_pointer_and_a_record_never_pass_for_each_other(db, site):
    given = placed(events(), site)
    address = db.load(given).search().table["prompt_address"][0].as_py()
    request = {"op": "fetch", "dataset": db.dataset, "addresses": address.hex()}
    with pytest.raises(corrow.InputError, match="lie in the site's own files"):
        list(Call(db.gateways.responsive()).download(encode(request)))
    answer = Call(db.gateways.responsive()).download(encode(request | {"pointers": True}))
    (pointer,) = records(batch for batch, _ in answer)
    crc = zlib.crc32(events()["raw"][0].as_py())
    assert (
        pointer
        == bytes.fromhex("89d15241571af79c" + "00" * 8 + "14000000")
        + crc.to_bytes(4, "little")
        + b"site/run 1/0.dat"
    )

    marked = with_column(events(2), "raw", [pointer] * 30)
    beside = marked.append_column("raw_file", pa.nulls(30, pa.string()))
    beside = beside.append_column("raw_offset", marked["flags"]).append_column("raw_length", marked["flags"])
    for write in (
        db.load,
        db.reprocess,
        lambda table: db.open_run(2).append(table, until=T0 + 10**13 + 10**9),
    ):
        for table in (marked, beside):
            with pytest.raises(corrow.InputError, match="starts with the mark"):
                write(table)


@pytest.mark.parametrize(
    ("change", "said"),
    [
        (lambda given: given.drop_columns("raw_length"), "needs raw_length"),
        (lambda given: given.append_column("raw", events()["raw"]), "has both"),
        (lambda given: with_column(given, "raw_offset", [-1] * 30), "raw_offset -1"),
        (lambda given: with_column(given, "raw_offset", [0.5] * 30), "raw_offset 0.5"),
        (lambda given: with_column(given, "raw_offset", [0, None] * 15), "raw_offset None"),
        (lambda given: with_column(given, "raw_offset", np.zeros(30, np.float32)), "must hold integers"),
        (lambda given: with_column(given, "raw_length", [1 << 25] * 30), "raw_length 33554432"),
        (lambda given: with_column(given, "raw_crc32", [1 << 32] * 30), "raw_crc32 4294967296"),
        (lambda given: with_column(given, "raw_offset", [9999] * 30).drop_columns("raw_crc32"), "too short"),
    ],
)
def test_bad_places_are_refused(db, site, change, said):
    with pytest.raises(corrow.InputError, match=said):
        db.load(change(placed(events(), site)))
    assert db.dataset not in {each["name"] for each in db.datasets()}


def test_numbers_of_those_names_are_still_ordinary_columns(db):
    table = events()
    for name in PLACES:
        table = table.append_column(name, table["flags"])
    assert db.load(table).count(prompt="raw_file == 1 and raw_offset == 1") == 15
    assert everything(db) == records([table])


def framed(edition, header):
    table = events()
    return with_column(
        table, "raw", [header + sealed(b"%d %04d" % (edition, row)) for row in range(len(table))]
    )


@pytest.mark.parametrize("header", [b"", b"header"])
@pytest.mark.parametrize("skip", [[], ["raw_crc32"]])
def test_a_replaced_file_is_noticed_if_its_records_end_in_their_own_crc(db, site, tmp_path, header, skip):
    given = placed(framed(1, header), site)
    first = db.load(given, skip=skip)
    assert everything(db) == records([framed(1, header)])
    site.rename(tmp_path / "old")
    assert placed(framed(2, header), site) == given
    with pytest.raises(corrow.InputError, match=r"0\.dat.*has changed"):
        everything(db)
    with pytest.raises(corrow.InputError, match="renumbered"):
        db.reprocess(given, skip=skip).fetch(first.search())
    assert everything(db) == records([framed(2, header)])


def test_pointers_with_and_without_digests_are_the_same_records(db, site):
    given = placed(events(), site)
    first = db.load(given)
    later = db.reprocess(given, skip=["raw_crc32"])
    assert later.runs == {1: 2}
    assert records(later.fetch(first.search())) == records([events()])
    assert first.compare(later).unchanged == len(given)


def test_a_batch_may_come_again_with_digests_however_short_its_pointers(cluster, dataset, tmp_path):
    (tmp_path / "a").write_bytes(b"record")
    batch = {
        "run": [1],
        "event": [0],
        "time": [T0],
        "raw_file": ["r/a"],
        "raw_offset": [0],
        "raw_length": [6],
    }
    with cluster.connect(dataset, raw_roots={"r": tmp_path}) as db:
        db.open_run(1).append(batch | {"raw_crc32": [zlib.crc32(b"record")]}, until=T0 + 1)
        assert db.open_run(1).append(batch, until=T0 + 1).count() == 1
        with pytest.raises(corrow.ConflictError, match="raw records differ"):
            db.open_run(1).append(batch | {"raw_length": [5]}, until=T0 + 1)


BLIND = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the load never saw the bytes")


@pytest.mark.parametrize("trailer", [b"", b"end"])
@pytest.mark.parametrize("has_root", [True, pytest.param(False, marks=BLIND)])
def test_a_replaced_file_is_noticed_if_the_given_crc_covers_only_a_varying_header(
    cluster, db, site, tmp_path, has_root, trailer
):
    def numbered(edition):
        raw = [b"%04d" % row + sealed(b"%d" % edition * (row + 1)) + trailer for row in range(len(events()))]
        return with_column(events(), "raw", raw)

    with cluster.connect(db.dataset, raw_roots={"site": site} if has_root else {}) as loader:
        loader.load(placed(numbered(1), site))
    assert everything(db) == records([numbered(1)])
    site.rename(tmp_path / "old")
    placed(numbered(2), site)
    with pytest.raises(corrow.InputError, match="has changed"):
        everything(db)


def test_padding_is_not_taken_for_a_checksum():
    assert crc.sealed_stretches(b"a" + bytes(20) + b"\xff" * 20 + bytes(20) + b"\xff" * 4) == set()
    assert crc.sealed_stretches(bytes(9) + sealed(bytes(range(256)) * 100) + bytes(7)) == {(9, 7)}
