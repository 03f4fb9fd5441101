"""The limits on what one user may have under way through one node."""

import json

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import flight

from tests.ingest.events import make_run
from tests.waiting import eventually


@pytest.mark.parametrize(("op", "limit"), [("search", 32), ("fetch", 16)])
def test_a_call_beyond_a_users_limit_is_refused_until_another_ends(db, op, limit):
    events = make_run(1, 3000, raw=False).append_column("raw", pa.array([np.random.bytes(8192)] * 3000))
    address = db.load(events).search(prompt="event == 0").table["prompt_address"][0].as_py()
    request = {  # Each answer is too long to be sent while nobody reads it.
        "search": {"search": {"window": [0, "1 s"]}},
        "fetch": {"addresses": address.hex() * 30_000},
    }[op]
    ticket = flight.Ticket(json.dumps({"op": op, "dataset": db.dataset, **request}))
    busy, other = (db.add_user(f"{name}-{db.dataset}") for name in ("busy", "other"))
    readers = []
    # gRPC would widen its window as data comes late, until a whole answer fits in it and that call ends.
    client = flight.FlightClient(
        f"grpc+tls://{busy.nodes[0]}",
        tls_root_certs=busy.authority.encode(),
        generic_options=[("grpc.http2.bdp_probe", 0)],
    )

    def refusal(user):
        options = flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {user.token}".encode())])
        try:
            reader = client.do_get(ticket, options)
            while not reader.read_chunk().data.num_rows:
                pass
        except flight.FlightUnavailableError as error:
            return json.loads(error.extra_info)["message"]
        readers.append(reader)
        return ""

    try:
        for _ in range(limit):  # Calls that are still starting may hold the next one up.
            eventually(lambda: not refusal(busy))
        eventually(lambda: str(limit) in refusal(busy))
        assert len(readers) == limit
        eventually(lambda: not refusal(other))
        readers[0].cancel()
        eventually(lambda: not refusal(busy))
    finally:
        for reader in readers:
            reader.cancel()
