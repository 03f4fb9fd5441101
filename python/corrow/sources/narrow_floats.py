"""Floats that make `time` and reach the cluster in a wider type, where they would look finer."""

from collections.abc import Sequence

import pyarrow as pa

from corrow.sources.source import ReadOptions, Source
from corrow.wire import Json

BITS_OF = "bits of "  # No file's column keeps a space in its name.


def with_widths(request: Json, schema: pa.Schema, sources: Sequence[Source]) -> tuple[Json, pa.Schema]:
    """The upload, with a column for each such float, in which `fit` gives a batch's own width."""
    timed = ReadOptions.of(request["set"]).time_inputs()
    fields = (field for source in sources for field in source.schema if field.name in timed)
    names = sorted(
        {
            own.name
            for own in fields
            if pa.types.is_floating(own.type) and own.type != schema.field(own.name).type
        }
    )
    if not names:
        return request, schema
    return request | {"widened": names}, pa.schema(
        [*schema, *((BITS_OF + name, pa.uint8()) for name in names)]
    )
