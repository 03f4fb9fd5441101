"""A node that stops cancels the calls under way, pings among them."""

import corrow
import pytest
from corrow import workers
from corrow.config import Config
from corrow.deploy.authority import issue, new_authority
from corrow.wire import Call, Node
from pyarrow import flight


class StoppingGateway(flight.FlightServerBase):
    def cancel(self, *_):
        raise flight.FlightCancelledError("stopping")

    list_actions = list_flights = get_flight_info = get_schema = cancel


def test_a_cancelled_ping_is_retryable_and_no_ctrl_c():
    authority = new_authority("test")
    identity = issue(authority, 0, "127.0.0.1")
    certificates = [(identity.certificate.encode(), identity.key.encode())]
    with StoppingGateway("grpc+tls://127.0.0.1:0", tls_certificates=certificates) as gateway:
        address = f"127.0.0.1:{gateway.port}"
        call = Call(Node(address, Config([address], "token", authority.certificate)))
        with pytest.raises((corrow.RetryableError, KeyboardInterrupt)) as raised:
            workers.submit(call.ping).result()
    assert raised.type is not KeyboardInterrupt
