"""Sending exported versions of runs to the cluster, where no reader sees them yet."""

from collections.abc import Iterator
from functools import partial
from itertools import groupby

import pyarrow as pa
import pyarrow.compute as pc

from corrow import loading
from corrow.connection import Connection
from corrow.second_site.folder import Folder
from corrow.second_site.pieces import Records, read_events, schema_of
from corrow.sources import Source
from corrow.wire import Json

_RAW = pa.field("raw", pa.binary())
_BATCH_ROWS = 65_536
_INTERVALS_IN_UPLOAD = 50_000
_SAID = ("run", "version", "id", "rows", "span", "declared", "vouched", "parent", "added_to")


def store(db: Connection, folder: Folder, origin: str, versions: list[Json]) -> Iterator[tuple[Json, str]]:
    """They are of different runs. Yields each with the id that it has got."""

    def upload_of(version: Json) -> str:
        """Versions share an upload if they have the same columns, and are not too long to describe."""
        is_plain = (
            version["rows"] and len(version.get("recorded", ())) * len(versions) <= _INTERVALS_IN_UPLOAD
        )
        return repr((version["columns"], version.get("of"), None if is_plain else version["run"]))

    for _, group in groupby(sorted(versions, key=upload_of), upload_of):
        some = list(group)
        schema = schema_of(some[0]["columns"])
        said = [{key: each.get(key) for key in _SAID} | {"live": each.get("recorded")} for each in some]
        request: Json = {"op": "import_versions", "dataset": db.dataset, "origin": origin, "versions": said}
        if "of" in some[0]:
            request["of"], batches = some[0]["of"], partial(_values, folder, some, schema)
            said[0]["rows"] = said[0]["rows"] or 1
        else:
            schema = schema.append(_RAW)
            request["pointers"], batches = True, partial(_events, folder, some)
        own = loading.send(db, request, schema, [Source(db.dataset, schema, None, batches)])["id"]
        yield from ((each, own) for each in some)


def _values(folder: Folder, versions: list[Json], schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    if not versions[0]["rows"]:  # A friend's version can't be empty.
        yield pa.RecordBatch.from_pylist([{"run": versions[0]["run"], "event": 0}], schema)
    for table in read_events(folder, [piece for each in versions for piece in each["pieces"]]):
        yield from table.select(schema.names).to_batches(_BATCH_ROWS)


def _events(folder: Folder, versions: list[Json]) -> Iterator[pa.RecordBatch]:
    """Those before a version's `since`, or all if that is None, inherit their records, and bring none."""
    pieces = [(piece, each["since"]) for each in versions for piece in each["pieces"]]
    records = Records(folder)
    for (piece, since), table in zip(
        pieces, read_events(folder, [piece for piece, _ in pieces]), strict=True
    ):
        inherited = len(table) if since is None else pc.sum(pc.less(table["time"], since)).as_py()
        bare = table[:inherited].drop_columns("address").append_column(_RAW, pa.nulls(inherited, _RAW.type))
        yield from bare.to_batches(_BATCH_ROWS) if inherited else ()
        yield from records.added_to(table[inherited:], piece)
