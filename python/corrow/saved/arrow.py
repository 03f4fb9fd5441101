"""Arrow's own file format, with the origin in the schema's metadata."""

from collections.abc import Callable, Iterator
from itertools import chain
from pathlib import Path

import pyarrow as pa

from corrow.origin import ORIGIN_KEY

_MAGIC = b"ARROW1"
_MAGIC_BYTES = 8  # What follows them is a stream, which needs no footer.


def write(draft: Path, tables: Iterator[pa.Table], origin: Callable[[], str]) -> None:
    first = next(tables)
    with pa.ipc.new_file(str(draft), first.schema.with_metadata({ORIGIN_KEY: origin()})) as writer:
        for table in chain([first], tables):
            writer.write_table(table)


def read_draft(draft: Path, _addresses: pa.Array) -> Iterator[pa.Array]:
    with pa.OSFile(str(draft)) as file:
        file.seek(_MAGIC_BYTES)
        for batch in pa.ipc.open_stream(file):
            batch.validate(full=True)
            yield batch["raw"]


def read_origin(path: Path) -> bytes | None:
    with pa.OSFile(str(path)) as file:
        if file.read(len(_MAGIC)) != _MAGIC:  # Another program's stream may have this suffix too.
            return None
        return dict(pa.ipc.open_file(file).schema.metadata or {}).get(ORIGIN_KEY.encode())


def read_table(path: Path) -> pa.Table:
    with pa.OSFile(str(path)) as file:
        return pa.ipc.open_file(file).read_all()
