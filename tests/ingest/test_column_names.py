"""Arrow takes any bytes for a column's name."""

import corrow
import pyarrow as pa
import pytest
from corrow.wire import Call, encode

from tests.ingest.events import make_run, time_at


@pytest.mark.parametrize("operation", ["append", "load"])
def test_a_name_that_is_not_utf8_is_refused(db, operation):
    events, writer = make_run(1, 10), {"run": 1, "writer": "daq"}
    if operation == "append":
        db.action("open_run", **writer)
    schema = events.schema.set(3, pa.field("dt_µs".encode("latin-1"), pa.float32()))
    batch = pa.RecordBatch.from_arrays(events.to_batches()[0].columns, schema=schema)
    own = writer | {"until": time_at(events, -1) + 1} if operation == "append" else {}
    request = encode({"op": operation, "dataset": db.dataset} | own)
    with pytest.raises(corrow.InputError, match="'dt_µs': its name is not in UTF-8"):
        list(Call(db.gateways.responsive()).upload(request, schema, [batch]))
