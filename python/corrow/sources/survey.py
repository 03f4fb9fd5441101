"""Finds all the columns that keep a load from going through, so that one `--skip` is enough."""

import warnings
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any

import pyarrow as pa

from corrow.errors import InputError
from corrow.sources import open_events
from corrow.sources.faults import ColumnsError, refusal
from corrow.sources.source import ReadOptions, Source, WidenedError

_MOST_BYTES = 256 << 20  # Of events that are read only to make a refusal complete.


def open_loadable(events: list[Any], options: ReadOptions) -> list[Source]:
    """As open_events, but reading also refuses missing values that the index has no way to store."""
    for_the_cluster = {"time", "run", "event", *options.inputs(), *options.outputs()}

    def batches(source: Source) -> Iterator[pa.RecordBatch]:
        rows = 0
        for batch in source.batches():
            if causes := {
                name: f"row {rows + column.is_null().index(True).as_py()} is a null {column.type}: "
                "fill it in, or make the column a float, where null is NaN"
                for name, column in zip(batch.column_names, batch.columns, strict=True)
                if column.null_count and name not in for_the_cluster and _has_no_null(column.type)
            }:
                error = refusal(causes)
                error.args = (f"{source.name}: {error}",)
                raise error
            rows += len(batch)
            yield batch

    sources = open_events(events, options)
    give_warnings(sources, stacklevel=5)
    return [replace(source, batches=partial(batches, source)) for source in sources]


def give_warnings(sources: list[Source], stacklevel: int) -> None:
    for source in sources:
        if source.warning:
            warnings.warn(f"{source.name}: {source.warning}", stacklevel=stacklevel)


def with_other_columns(first: ColumnsError, events: list[Any], options: ReadOptions) -> InputError:
    """Reads on without the refused columns. Any other fault ends that, and is left for the next try."""
    causes, advice = dict(first.causes), first.advice
    with suppress(InputError):
        while True:
            try:
                _read(events, replace(options, skip=[*options.skip, *causes]))
                break
            except WidenedError:
                continue
            except ColumnsError as error:
                if error.causes.keys() <= causes.keys():
                    break
                where = "" if _place(error) == _place(first) else f" (in {_place(error)})"
                causes |= {name: cause + where for name, cause in error.causes.items()}
                advice = advice or error.advice
    return InputError(f"{_place(first)}: {refusal(causes, advice)}")


def _has_no_null(kind: pa.DataType) -> bool:
    return bool(pa.types.is_integer(kind) or pa.types.is_boolean(kind) or pa.types.is_timestamp(kind))


def _place(error: ColumnsError) -> str:
    return str(error).removesuffix(f": {refusal(error.causes, error.advice)}")


def _read(events: list[Any], options: ReadOptions) -> None:
    sources = open_loadable(events, options)
    for source in sources:
        left = _MOST_BYTES // len(sources)
        for batch in source.batches():
            if (left := left - batch.nbytes) <= 0:
                break
