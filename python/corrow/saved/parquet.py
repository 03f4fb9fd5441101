"""Parquet, with the origin in the file's metadata."""

import mmap
import zlib
from collections.abc import Callable, Iterator
from itertools import chain
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from corrow import fetch
from corrow.origin import ORIGIN_KEY
from corrow.saved.parquet_pages import sound_bytes

_LONGEST_GAP_BYTES = 64 << 20  # Between two records: the other columns of a row group.


def write(draft: Path, tables: Iterator[pa.Table], origin: Callable[[], str]) -> None:
    first = next(tables)
    names = first.column_names
    # Measurements, addresses and records hardly repeat: encoding them would cost time and save nothing.
    plain = [name for name in names if name != "raw" and not name.endswith("_address")]
    writer = pq.ParquetWriter(
        pa.OSFile(str(draft), "wb"),
        first.schema.remove_metadata(),
        compression=dict.fromkeys(plain, "snappy"),
        use_dictionary=[name for name in names if name.endswith("run")],
        write_statistics=plain,
        write_page_checksum=True,
        write_batch_size=64 if "raw" in names else None,
        store_schema=False,  # A stored schema would hide the origin, which is complete only at the end.
    )
    with writer:
        for table in chain([first], tables):
            writer.write_table(table)
        writer.add_key_value_metadata({ORIGIN_KEY: origin()})


def read_draft(draft: Path, addresses: pa.Array) -> Iterator[pa.Array]:
    """Nothing opens a file without its footer. But each record lies there plain, after its length.

    It looks no further than the first damage, or it might take the next record for a damaged one.
    """
    with draft.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
        at, end = 0, sound_bytes(data)

        def find(length: int, checksum: int) -> bytes:
            nonlocal at
            prefix, limit = length.to_bytes(4, "little"), min(at + _LONGEST_GAP_BYTES, end)
            while (at := data.find(prefix, at, limit) + 1) > 0:
                record = data[at + 3 : at + 3 + length]
                if zlib.crc32(record) == checksum:
                    at += 3 + length
                    return record
            raise EOFError

        for chunk in fetch.chunks(addresses):
            wanted = fetch.fields_or_zeros(chunk)[["length", "checksum"]]
            yield pa.array([find(*fields) if fields[0] else b"" for fields in wanted.tolist()], pa.binary())


def read_origin(path: Path) -> bytes | None:
    with pa.OSFile(str(path)) as file:
        return dict(pq.read_metadata(file).metadata or {}).get(ORIGIN_KEY.encode())


def read_table(path: Path) -> pa.Table:
    with pa.OSFile(str(path)) as file:
        return pq.ParquetFile(file, page_checksum_verification=True).read()
