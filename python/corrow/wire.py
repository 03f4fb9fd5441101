"""Single Flight calls to a single node, as docs/protocol.md describes them."""

import ctypes
import json
import os
import threading
import time
from collections.abc import Generator, Iterable, Iterator
from contextlib import ExitStack, closing, suppress
from decimal import Decimal
from functools import cache, partial
from itertools import cycle
from typing import Any

import pyarrow as pa
from pyarrow import flight

from corrow import memory, sockets, times
from corrow.config import Config
from corrow.errors import ConflictError, DeniedError, Error, InputError, RetryableError
from corrow.lanes import Lane

Json = dict[str, Any]

_KINDS = {"input": InputError, "conflict": ConflictError, "denied": DeniedError, "retry": RetryableError}
# Pings end a call to a node that has stopped without closing its connections.
PING_SECONDS = 4.0
_CONNECT_SECONDS = 4
_MOMENT_SECONDS = 0.5  # Longer than a round trip across the world.
_CHANNEL_OPTIONS = [
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.max_reconnect_backoff_ms", 500),
    ("grpc.min_reconnect_backoff_ms", _CONNECT_SECONDS * 1000),  # Despite its name, the time to connect in.
    ("grpc.enable_http_proxy", 0),
]
# An upload takes lanes once it has sent this much this fast. On a slower link they would only queue.
_LANES_AFTER_BYTES = 8 << 20
_LANES_FROM_BYTES_A_SECOND = 200e6
_BYTES_FOR_COLUMN = 100  # In a schema and a batch's header.
_SLOW_LINK_BATCH_BYTES = 256 << 10  # Each that has gone shows that the upload moves.


class TransportError(RetryableError):
    """The node could not be reached, or the connection broke."""


class MissedPingError(TransportError):
    """The node has stopped, or the ping was queued behind the data on a slow link."""


class OverloadedError(RetryableError):
    """The cluster has more searches than it can serve, so another node would say the same."""


class UntrustedNodeError(TransportError):
    """The node's certificate is not from this cluster's authority. Another node's may be."""


@cache
def _grpc_process() -> int:
    """The process that first connected.

    With its last channel, gRPC ends its threads. At exit that would race with OpenSSL, which frees their
    state. So one channel, which never connects, outlives Python.
    """
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(flight.FlightClient("grpc://localhost:1")))
    return os.getpid()


class Node:
    """A connection to one node, made on first use. Safe to share between threads."""

    def __init__(self, address: str, config: Config, ping_seconds: float = PING_SECONDS) -> None:
        self.address = address
        self.ping_seconds = ping_seconds
        self.last_heard = 0.0  # By time.monotonic.
        self._config = config
        self._client: flight.FlightClient | None = None
        self._lock = threading.Lock()
        headers = [(b"authorization", f"Bearer {config.token}".encode())]
        self.options = flight.FlightCallOptions(headers=headers)
        self.options_for_a_moment = flight.FlightCallOptions(headers=headers, timeout=_MOMENT_SECONDS)
        self.options_for_one_thread = flight.FlightCallOptions(
            headers=headers, read_options=pa.ipc.IpcReadOptions(use_threads=False)
        )

    @property
    def client(self) -> flight.FlightClient:
        if _grpc_process() != os.getpid():
            raise Error(
                "this process was forked from one that had connected, which gRPC does not survive: "
                'use threads, or multiprocessing.get_context("spawn")'
            )
        with self._lock:
            if self._client is None:
                pings = [
                    (name, int(self.ping_seconds * 1000))
                    for name in ("grpc.keepalive_timeout_ms", "grpc.http2.ping_timeout_ms")
                ]
                try:
                    self._client = flight.FlightClient(
                        f"grpc+tls://{self.address}",
                        tls_root_certs=self._config.authority.encode(),
                        generic_options=_CHANNEL_OPTIONS + pings,
                    )
                except pa.ArrowInvalid:
                    raise InputError(f"client.toml: {self.address!r} is not HOST:PORT") from None
            return self._client

    def twin(self) -> "Node":
        """The same node, over a connection of its own."""
        return Node(self.address, self._config, self.ping_seconds)

    def with_pings(self, seconds: float) -> "Node":
        """The same node, over a connection whose pings may take that long."""
        return self if seconds == self.ping_seconds else Node(self.address, self._config, seconds)

    def disconnect(self) -> None:
        """The connection closes once the calls that still use it have ended."""
        self._client = None

    def hang_up(self) -> None:
        """Fails all of this process's calls to the node, also those that Flight can't cancel."""
        sockets.shut_down_all_to(self.address)


class Call:
    """One request to one node. `cancel` may come from any thread.

    An upload that is a `copy` of another goes in small pieces, since it can be stopped only between them.
    """

    def __init__(self, node: Node, ping_seconds: float = PING_SECONDS, copy: bool = False) -> None:
        self.node = node
        self._line = node.with_pings(ping_seconds)
        self._piecemeal = copy or self._line is not node
        self.cancelled = False
        self._reader: flight.FlightStreamReader | None = None

    def cancel(self) -> None:
        self.cancelled = True
        if (reader := self._reader) is not None:
            reader.cancel()

    def check_wanted(self) -> None:
        """Flight can cancel only a download. Other calls stop here, before each step."""
        if self.cancelled:
            raise RetryableError(f"the call to {self.node.address} was cancelled")

    def _client(self) -> flight.FlightClient:
        """Where nothing could end a call that is still connecting, brief pings do that first."""
        client = self._line.client
        if not sockets.finds_half_made() and time.monotonic() - self.node.last_heard > PING_SECONDS:
            for _ in range(int(_CONNECT_SECONDS / _MOMENT_SECONDS) + 1):
                try:
                    _ping(client, self.node.options_for_a_moment)
                    break
                except OSError as error:
                    if "Deadline Exceeded" not in str(error):
                        raise
                self.check_wanted()
        return client

    def ping(self) -> Node:
        """Returns the node, once it has shown that it is running."""
        with _Translated(self.node):
            _ping(self._client(), self.node.options)
        self._note(0)
        return self.node

    def action(self, name: str, request: bytes) -> Json:
        self.check_wanted()
        with _Translated(self.node):
            results = list(self._client().do_action(flight.Action(name, request), self.node.options))
        if not results:
            raise RetryableError(f"{self.node.address} ended the call without an answer")
        self._note(len(request) + results[0].body.size)
        return _decode(results[0].body)

    def download(self, request: bytes, threads: bool = True) -> Iterator[tuple[pa.RecordBatch, Json]]:
        """Yields each batch with its metadata. Without `threads`, the calling one decompresses them."""
        options = self.node.options if threads else self.node.options_for_one_thread
        with _Translated(self.node):
            self._reader = reader = self._client().do_get(flight.Ticket(request), options)
            if self.cancelled:
                reader.cancel()
            self._note(len(request))
            for batch, metadata in reader:
                self._note(_size_of(batch) + len(metadata or b""))
                yield batch, _decode(metadata) if metadata else {}

    def upload(
        self, request: bytes, schema: pa.Schema, batches: Iterable[pa.RecordBatch], lanes: bool = False
    ) -> Generator[Json | None, None, None]:
        """Yields None for each batch sent and each sign of life, and then the answer.

        Abandoned earlier, it saves nothing. With `lanes`, a large one may open more connections.
        """
        with _Translated(self.node):
            descriptor = flight.FlightDescriptor.for_command(request)
            writer, answers = self._client().do_put(descriptor, schema, self.node.options)
            try:
                batches = _in_small_pieces(batches) if self._piecemeal else iter(batches)
                batches = self._noted(batches)
                for fast in _send(writer, batches):
                    yield None
                    self.check_wanted()
                    if lanes and fast:
                        lanes = False
                        yield from self._send_in_lanes(writer, answers, schema, batches)
                self.check_wanted()
                writer.write_metadata(pa.py_buffer(b'{"end": true}'))
                writer.done_writing()
                answer = yield from _next_answer(answers)
            except BaseException:
                with suppress(pa.ArrowException, flight.FlightError, OSError):
                    writer.close()
                raise
            writer.close()
        if answer is None:
            raise RetryableError(f"{self.node.address} ended the upload without an answer")
        self._note(len(request))
        yield answer

    def _note(self, size: int) -> None:
        if not self.cancelled:  # Or its last message would be taken off the bytes of the try that follows it.
            sockets.note_message(self.node.address, size)

    def _noted(self, batches: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        for batch in batches:
            yield batch
            self._note(_size_of(batch))

    def _send_in_lanes(
        self,
        writer: flight.FlightStreamWriter,
        answers: flight.FlightMetadataReader,
        schema: pa.Schema,
        batches: Iterator[pa.RecordBatch],
    ) -> Iterator[None]:
        """Sends the rest, unless the node offers no lanes. Only the own stream tells why they failed."""

        def connect(number: int) -> flight.FlightStreamWriter:
            node, request = self._line.twin(), encode({"op": "lane", "key": offer["key"], "lane": number})
            lane, greeting = node.client.do_put(
                flight.FlightDescriptor.for_command(request), schema, node.options
            )
            if greeting.read() is None:
                lane.close()
            return lane

        writer.write_metadata(pa.py_buffer(b'{"lanes": true}'))
        offer = (yield from _next_answer(answers)) or {"lanes": 0}
        if not offer["lanes"]:
            return
        try:
            with ExitStack() as stack:
                lanes = [
                    stack.enter_context(closing(Lane(partial(connect, n)))) for n in range(offer["lanes"])
                ]
                for (number, lane), batch in zip(cycle(enumerate(lanes)), batches):
                    lane.settle()
                    writer.write_metadata(pa.py_buffer(encode({"lane": number})))
                    lane.write(batch)
                    yield None
        except (pa.ArrowException, flight.FlightError, OSError):
            writer.close()
            raise


def _ping(client: flight.FlightClient, options: flight.FlightCallOptions) -> None:
    # Not list_actions: if a stopping node cancels that, pyarrow interrupts the main thread.
    with suppress(NotImplementedError):
        client.get_schema(flight.FlightDescriptor.for_command(b"ping"), options)


def _size_of(batch: pa.RecordBatch) -> int:
    return int(batch.get_total_buffer_size() + _BYTES_FOR_COLUMN * batch.num_columns)


def _in_small_pieces(batches: Iterable[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    for batch in batches:
        rows = batch.num_rows * _SLOW_LINK_BATCH_BYTES // max(batch.nbytes, 1) + 1
        yield from (batch.slice(first, rows) for first in range(0, batch.num_rows, rows))


def _send(writer: flight.FlightStreamWriter, batches: Iterator[pa.RecordBatch]) -> Iterator[bool]:
    """Yields after each batch whether the rest is worth lanes."""
    sent, seconds = 0, 0.0
    for batch in batches:
        memory.expect_upload(batch.get_total_buffer_size())
        start = time.monotonic()
        writer.write_batch(batch)
        sent += batch.nbytes
        seconds += time.monotonic() - start
        yield sent >= max(_LANES_AFTER_BYTES, seconds * _LANES_FROM_BYTES_A_SECOND)


def _next_answer(answers: flight.FlightMetadataReader) -> Generator[None, None, Json | None]:
    """Yields for each sign of life that comes before it."""
    while (message := answers.read()) is not None:
        if "working" not in (answer := _decode(message)):
            return answer
        yield None
    return None


def encode(request: Json) -> bytes:
    try:
        try:
            return _ENCODER.encode(request).encode()
        except TypeError:
            return _ENCODER.encode(_with_plain_keys(request)).encode()
    except (TypeError, ValueError) as error:
        raise InputError(f"the request can't be sent: {error}") from None


def _with_plain_keys(value: Any) -> Any:
    """The encoder does not ask `_plain` about keys, which may be NumPy's integers."""
    if isinstance(value, dict):
        return {
            int(key) if times.numpy_kind(key) in ("i", "u") else key: _with_plain_keys(item)
            for key, item in value.items()
        }
    return [*map(_with_plain_keys, value)] if isinstance(value, list | tuple) else value


def _plain(value: Any) -> Any:
    """The JSON form of dates and durations, of NumPy and Arrow values, and of ranges and sets."""
    if times.is_timedelta(value):
        return times.timedelta_nanos(value)
    if hasattr(value, "isoformat"):
        return value.isoformat()
    if times.numpy_kind(value) == "M":
        return list(value) if hasattr(value.dtype, "tz") else times.numpy_instants(value)
    for method in ("to_pylist", "as_py", "tolist"):
        if hasattr(value, method):
            return getattr(value, method)()
    if isinstance(value, Decimal):
        return int(value) if value.is_finite() and value == int(value) else float(value)
    if isinstance(value, range | set | frozenset):
        return sorted(value)
    raise TypeError(f"it holds a {type(value).__name__}")


_ENCODER = json.JSONEncoder(default=_plain, allow_nan=False, separators=(",", ":"))


def _decode(buffer: pa.Buffer) -> Json:
    answer: Json = json.loads(buffer.to_pybytes())
    return answer


class _Translated:
    """Turns what Flight raises into Corrow's errors. Whatever the node did not itself report is retryable."""

    def __init__(self, node: Node) -> None:
        self._address = node.address

    def __enter__(self) -> None:
        pass

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        if not isinstance(error, flight.FlightError | pa.ArrowException | OSError):
            return
        if extra_info := getattr(error, "extra_info", None):
            report = json.loads(extra_info)
            kind = OverloadedError if report.get("overloaded") else _KINDS.get(report["kind"], Error)
            raise kind(report["message"]) from None
        cause = str(error).split(". gRPC client debug context")[0].split("with message: ")[-1]
        if isinstance(error, flight.FlightUnauthenticatedError | flight.FlightUnauthorizedError):
            raise DeniedError(cause) from None
        if "Received message larger than max" in cause:  # gRPC refuses it before the node's own code can.
            raise InputError("a request may have 32 MiB, and an uploaded batch 512 MiB") from None
        if "certificate verify failed" in cause.lower().replace("_", " "):
            raise UntrustedNodeError(f"{self._address} has no certificate from the authority in client.toml")
        missed_ping = "ping timeout" in cause or "keepalive" in cause.lower()
        raise (MissedPingError if missed_ping else TransportError)(f"{self._address}: {cause}") from None
