"""Plain CSV, with addresses in hexadecimal. The origin goes beside it, in NAME.csv.json."""

import json
import os
from collections.abc import Callable, Iterator
from itertools import chain
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv

from corrow.atomic import replacing
from corrow.fetch import ADDRESS

_DIGITS = 2 * ADDRESS.byte_width


def save(path: Path, tables: Iterator[pa.Table], origin: Callable[[], str]) -> None:
    """An interruption may leave rows without a description, but never beside that of others."""
    with replacing(_companion(path)) as description, replacing(path) as draft:
        types = _write_rows(draft, tables)
        description.write_text(json.dumps(json.loads(origin()) | {"columns": types}, indent=2) + "\n")
        _companion(path).unlink(missing_ok=True)


def _write_rows(draft: Path, tables: Iterator[pa.Table]) -> dict[str, str]:
    """Gives the columns' types."""
    first = next(tables)
    quoting = "needed" if pa.string() in first.schema.types else "none"  # Addresses need no quotes.
    with draft.open("wb") as file:
        for index, table in enumerate(chain([first], tables)):
            options = pyarrow.csv.WriteOptions(
                include_header=index == 0, batch_size=8192, quoting_style=quoting
            )
            rows = pa.table(list(map(_printable, table.columns)), table.column_names)
            # For an empty batch, Arrow would write again what it wrote last.
            filled = [batch for batch in rows.to_batches() if len(batch)]
            pyarrow.csv.write_csv(pa.Table.from_batches(filled, rows.schema), file, options)
        file.flush()
        os.fsync(file.fileno())  # It can take minutes, and here an interruption keeps the earlier result.
    return {field.name: "address" if field.type == ADDRESS else str(field.type) for field in first.schema}


def read_origin(path: Path) -> bytes | None:
    return _companion(path).read_bytes() if _companion(path).exists() else None


def read_table(path: Path) -> pa.Table:
    named = json.loads(_companion(path).read_bytes())["columns"]
    types = {name: pa.type_for_alias("string" if kind == "address" else kind) for name, kind in named.items()}
    options = pyarrow.csv.ConvertOptions(column_types=types, null_values=[""], strings_can_be_null=True)
    # With one column, an empty line is a null.
    parsing = pyarrow.csv.ParseOptions(
        ignore_empty_lines=len(named) > 1, newlines_in_values="string" in named.values()
    )
    table = pyarrow.csv.read_csv(path, parse_options=parsing, convert_options=options)
    columns = [
        _addresses(table[name]) if named.get(name) == "address" else table[name]
        for name in table.column_names
    ]
    return pa.table(columns, table.column_names)


def _companion(path: Path) -> Path:
    return path.with_name(f"{path.name}.json")


def _printable(column: pa.ChunkedArray) -> pa.ChunkedArray | pa.Array:
    if column.type != ADDRESS:
        return column
    addresses = pa.concat_arrays([pa.nulls(0, ADDRESS), *column.chunks])
    validity, data = addresses.buffers()
    digits = memoryview(data)[: len(addresses) * ADDRESS.byte_width].hex().encode()
    offsets = np.arange(len(addresses) + 1, dtype=np.int64) * _DIGITS
    buffers = [validity, pa.py_buffer(offsets), pa.py_buffer(digits)]
    texts = pa.Array.from_buffers(pa.large_string(), len(addresses), buffers)
    return texts.fill_null("") if texts.null_count else texts


def _addresses(texts: pa.ChunkedArray) -> pa.Array:
    return pa.array([text and bytes.fromhex(text) for text in texts.to_pylist()], ADDRESS)
