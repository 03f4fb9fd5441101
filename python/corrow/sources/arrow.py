"""Parquet files, and Arrow's own files and streams."""

from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import cache, partial
from itertools import chain
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from corrow import workers
from corrow.errors import InputError
from corrow.sources.faults import reading_column, reading_together
from corrow.sources.joined import IPC_MAGIC, refuse_joined_ipc, refuse_joined_parquet
from corrow.sources.metadata import with_metadata
from corrow.sources.source import ReadOptions, Source, rows_per_batch

_READ_BUFFER_BYTES = 1 << 20  # Without one, a whole column of a row group is read at once.
_MOST_RECORDS = 4096  # Sizes in the footer are after encoding, so they understate records that repeat.
_SPAN_BYTES = 32 << 20  # Small row groups are read this much at a time.
_MOST_BYTES_AHEAD = 288 << 20
_MOST_SPANS_AHEAD = 3
_SHORTEST_END_MARK = 4


def open_file(path: Path, _part: str, options: ReadOptions) -> list[Source]:
    read = _parquet if path.suffix.lower() in (".parquet", ".pq") else _ipc
    return [with_metadata(read(path, options))]


def _parquet(path: Path, options: ReadOptions) -> Source:
    with pa.OSFile(str(path)) as file:
        metadata = pq.read_metadata(file)
    refuse_joined_parquet(path, metadata)
    whole = metadata.schema.to_arrow_schema()
    ranges = _range_indexes(whole, lambda: metadata.num_rows)
    chosen = options.choose([*whole.names, *ranges])
    names = [name for name in chosen if name not in ranges]
    notes = (metadata.metadata or {}) | (whole.metadata or {})  # A stored schema hides the footer's own keys.
    notes.pop(b"ARROW:schema", None)
    schema = pa.schema((field for field in whole if field.name in names), notes or None)
    int96 = [each.path for each in metadata.schema if each.physical_type == "INT96" and each.path in names]
    groups = [metadata.row_group(index) for index in range(metadata.num_row_groups)]
    step = rows_per_batch(sum(group.total_byte_size for group in groups), metadata.num_rows)

    if options.raw != "raw" or "raw" in names:
        step = min(step, _MOST_RECORDS)

    def read_columns(span: range, columns: list[str], **keys: str) -> Iterator[pa.RecordBatch]:
        with pa.OSFile(str(path)) as file:
            reader = pq.ParquetFile(
                file,
                metadata=metadata,
                buffer_size=_READ_BUFFER_BYTES,
                page_checksum_verification=True,
                **keys,
            )
            yield from reader.iter_batches(step, span, columns)

    def read(span: range) -> Iterator[pa.RecordBatch]:
        for name in int96:  # Arrow lets these wrap round as it makes them nanoseconds.
            with reading_column(name):
                for batch in read_columns(span, [name], coerce_int96_timestamp_unit="ms"):
                    batch.cast(pa.schema([whole.field(name)]))
        with reading_together(names, lambda name: deque(read_columns(span, [name]), maxlen=0)):
            yield from read_columns(span, names)

    def read_whole(span: range) -> list[pa.RecordBatch]:
        return list(read(span))

    def batches() -> Iterator[pa.RecordBatch]:
        """Row groups go side by side if their size is known, and several fit in memory."""
        every = range(len(groups))
        largest = max(1, max((group.num_rows for group in groups), default=0) * 8 * len(schema))
        at_once = min(_MOST_SPANS_AHEAD, _MOST_BYTES_AHEAD // largest)
        if at_once < 2 or not all(pa.types.is_primitive(kind) for kind in schema.types):
            return read(every)
        count = max(1, _SPAN_BYTES // largest)
        spans = (partial(read_whole, every[first : first + count]) for first in every[::count])
        return chain.from_iterable(workers.in_order(spans, at_once, at_first=at_once))

    source = Source(str(path), schema, metadata.num_rows, batches)
    for name in chosen[len(names) :]:
        source = _with_range(source, name, ranges[name])
    return source


def _range_indexes(schema: pa.Schema, rows: Callable[[], int]) -> dict[str, range]:
    """pandas saves an index of evenly spaced integers as a note in the footer, and not as a column."""
    notes = [
        index for index in (schema.pandas_metadata or {}).get("index_columns", ()) if isinstance(index, dict)
    ]
    ranges = {note["name"]: range(note["start"], note["stop"], note["step"]) for note in notes}
    return {
        str(name): values
        for name, values in ranges.items()
        if name is not None and name not in schema.names and len(values) == rows()
    }


def _with_range(source: Source, name: str, values: range) -> Source:
    def batches() -> Iterator[pa.RecordBatch]:
        rest = values
        for batch in source.batches():
            yield batch.append_column(name, pa.array(rest[: len(batch)], pa.int64()))
            rest = rest[len(batch) :]

    return replace(source, schema=source.schema.append(pa.field(name, pa.int64())), batches=batches)


def _ipc(path: Path, options: ReadOptions) -> Source:
    with pa.OSFile(str(path)) as file:
        is_file = file.read(len(IPC_MAGIC)) == IPC_MAGIC
        file.seek(0)
        reader = (pa.ipc.open_file if is_file else pa.ipc.open_stream)(file)
        whole = reader.schema
        if footer := is_file and reader.metadata:
            whole = whole.with_metadata(footer | (whole.metadata or {}))
    read = partial(_file_batches if is_file else _stream_batches, path)
    ranges = _range_indexes(whole, cache(lambda: sum(map(len, read()))))
    chosen = options.choose([*whole.names, *ranges])
    names = [name for name in chosen if name not in ranges]
    schema = pa.schema((field for field in whole if field.name in names), whole.metadata)
    source = Source(str(path), schema, None, lambda: (batch.select(names) for batch in read()))
    for name in chosen[len(names) :]:
        source = _with_range(source, name, ranges[name])
    return source


def _file_batches(path: Path) -> Iterator[pa.RecordBatch]:
    with pa.OSFile(str(path)) as file:
        reader = pa.ipc.open_file(file)
        refuse_joined_ipc(path)
        yield from map(reader.get_batch, range(reader.num_record_batches))


def _stream_batches(path: Path) -> Iterator[pa.RecordBatch]:
    """Arrow stops at the first end mark, for which zeros pass too, or wherever the file does."""
    with pa.OSFile(str(path)) as file:
        reader = pa.ipc.open_stream(file)
        end = file.tell()
        for batch in reader:
            end = file.tell()
            yield batch
        if file.tell() < file.size():
            raise InputError(
                f"its stream ends at byte {file.tell():,} of {file.size():,}. If another was appended, "
                "save each in a file of its own; if a crash left zeros there, write it again"
            )
        if file.tell() - end < _SHORTEST_END_MARK:
            raise InputError(
                "its stream has no end mark, so its writer may not have finished. "
                "If it has, load pyarrow.ipc.open_stream(FILE) in Python"
            )
