"""Parquet, with the origin in the file's metadata."""

from collections.abc import Callable, Iterator
from itertools import chain
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from corrow.result import ORIGIN_KEY


def write(draft: Path, _path: Path, tables: Iterator[pa.Table], origin: Callable[[], str]) -> None:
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


def read_origin(path: Path) -> bytes | None:
    with pa.OSFile(str(path)) as file:
        return dict(pq.read_metadata(file).metadata or {}).get(ORIGIN_KEY.encode())


def read_table(path: Path) -> pa.Table:
    with pa.OSFile(str(path)) as file:
        return pq.ParquetFile(file, page_checksum_verification=True).read()
