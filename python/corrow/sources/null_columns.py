"""A column of only nulls has no say in the type that it shares with other sources, or in a step's."""

from collections.abc import Iterator, Sequence
from dataclasses import replace

import pyarrow as pa

from corrow.sources.source import ReadOptions, Source


def with_nulls_retyped(sources: Sequence[Source]) -> list[Source]:
    """Gives each such column the type that it has where it has values."""
    kinds: dict[str, set[pa.DataType]] = {}
    for source in sources:
        for field in source.schema:
            kinds.setdefault(field.name, set()).add(field.type)
    disputed = {name for name, own in kinds.items() if len(own) > 1}
    empty = [(source, _only_null(source, disputed)) for source in sources]
    given = {
        field.name: field for source, names in empty for field in source.schema if field.name not in names
    }
    return [_retyped(source, {name: given[name] for name in names & given.keys()}) for source, names in empty]


def with_null_inputs_narrowed(sources: Sequence[Source], options: ReadOptions) -> list[Source]:
    """Untyped nulls are read as float64. For the steps they get a type that gives way to any other."""
    names = options.inputs() - options.inputs_of({"run", "event"})  # These two take NaN, but no null.
    for source in sources:
        names = _only_null(
            source, names & {field.name for field in source.schema if pa.types.is_floating(field.type)}
        )
    return [
        _retyped(source, {name: source.schema.field(name).with_type(pa.uint8()) for name in names})
        for source in sources
    ]


def _only_null(source: Source, names: set[str]) -> set[str]:
    left = names & set(source.schema.names)
    for batch in source.batches() if left else ():
        if not (left := {name for name in left if batch[name].null_count == batch.num_rows}):
            break
    return left


def _retyped(source: Source, fields: dict[str, pa.Field]) -> Source:
    if not fields:
        return source
    schema = pa.schema([fields.get(field.name, field) for field in source.schema], source.schema.metadata)

    def batches() -> Iterator[pa.RecordBatch]:
        for batch in source.batches():
            columns = [
                pa.nulls(len(batch), own.type) if own.name in fields else batch[own.name] for own in schema
            ]
            yield pa.record_batch(columns, schema=schema)

    return replace(source, schema=schema, batches=batches)
