"""Downloads to a plain Flight client, which may ask for compression."""

import corrow
import pyarrow as pa
import pytest
from corrow.wire import Call, encode

from tests.client.samples import SEARCH, events, expected_pairs, pairs_of

PAIRS = 20_000


def download(db, **request):
    """The table, and the bytes that Arrow had to allocate to unpack it."""
    ticket = encode({"op": "search", "dataset": db.dataset, "search": SEARCH, **request})
    pool = pa.default_memory_pool()
    before = pool.total_bytes_allocated()
    batches = [batch for batch, _ in Call(db.gateways.responsive()).download(ticket)]
    return pa.Table.from_batches(batches), pool.total_bytes_allocated() - before


@pytest.mark.parametrize("codec", ["lz4", "zstd"])
def test_rows_are_compressed_only_on_request_and_are_the_same(db, codec):
    snapshot = db.load(events(pairs=PAIRS))
    plain, unpacked = download(db)
    assert unpacked < plain.nbytes / 10
    assert pairs_of(plain) == expected_pairs(PAIRS)
    compressed, unpacked = download(db, compression=codec)
    assert unpacked > plain.nbytes / 2
    assert compressed.equals(plain)
    assert snapshot.search(**SEARCH).table.equals(plain)


@pytest.mark.parametrize("codec", ["gzip", 1])
def test_an_unknown_compression_is_bad_input(db, codec):
    db.load(events())
    with pytest.raises(corrow.InputError, match=r"none of lz4, zstd|must be string"):
        download(db, compression=codec)
