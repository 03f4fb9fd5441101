"""Reaching the sockets that gRPC holds, since pyarrow can't cancel or watch a call between its messages."""

import os
import socket
import struct
import sys
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress

from corrow import workers

_Peer = tuple[bytes, int]
Traffic = dict[tuple[_Peer, int], int]  # Bytes so far, by peer and own port.

_SO_PEERNAME = 28  # Linux's. Unlike getpeername, it also knows where a socket is still connecting to.
_SOCKADDR_BYTES = {socket.AF_INET: 16, socket.AF_INET6: 28}
_IPV4_AS_IPV6 = bytes(10) + b"\xff\xff"
_TCP_INFO = struct.Struct("120xQQ")  # Linux's, up to the bytes acknowledged and received.
_LOOKUP_SECONDS = 0.02
_lookups: dict[str, Future[set[_Peer]]] = {}
_count: Future[Traffic] | None = None
_count_lock = threading.Lock()
_BYTES_AROUND_MESSAGE = 500  # Its call's headers, and the frames of HTTP/2 and TLS.
_explained: Counter[str] = Counter()


def finds_half_made() -> bool:
    """Whether `shut_down_all_to` also breaks a connection that is still being made."""
    return sys.platform == "linux"


def shut_down_all_to(address: str) -> None:
    """Breaks this process's connections to HOST:PORT, and on Linux half-made ones. Not on Windows."""
    if sys.platform == "win32":
        return

    def shut_down(found: socket.socket, peer: _Peer) -> None:
        if peer in peers:
            found.shutdown(socket.SHUT_RDWR)

    peers = _peers_at(address)
    _visit_all(shut_down)


def traffic() -> Traffic:
    """What has arrived, at either end, on each of this process's connections. Only Linux tells.

    A count visits every open file, so threads share the one that is under way.
    """
    global _count
    with _count_lock:
        if _count is None or _count.done():
            _count = workers.submit(_count_all)
        count = _count
    return count.result()


def _count_all() -> Traffic:
    counts: Traffic = {}

    def count(found: socket.socket, peer: _Peer) -> None:
        info = found.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        if len(info) == _TCP_INFO.size:
            counts[peer, found.getsockname()[1]] = sum(_TCP_INFO.unpack(info))

    if sys.platform == "linux":
        _visit_all(count)
    return counts


def carried(address: str, before: Traffic, after: Traffic) -> int:
    """The bytes to and from HOST:PORT between two counts. It does not wait for a slow name server."""
    try:
        peers = _looked_up(address).result(_LOOKUP_SECONDS)
    except TimeoutError:
        return 0
    return sum(max(size - before.get(ends, 0), 0) for ends, size in after.items() if ends[0] in peers)


def note_message(address: str, size: int) -> None:
    """A whole message has gone to HOST:PORT, or come from there."""
    with _count_lock:
        _explained[address] += 2 * (size + _BYTES_AROUND_MESSAGE)


def explained() -> Counter[str]:
    """By address, more than all the bytes of whole messages so far. Any others are of one still under way."""
    with _count_lock:
        return _explained.copy()


def _looked_up(address: str) -> Future[set[_Peer]]:
    """Made once, and again only if it has failed."""
    lookup = _lookups.get(address)
    if lookup is None or (lookup.done() and not lookup.result()):
        lookup = _lookups[address] = workers.submit(lambda: _peers_at(address))
    return lookup


def _peers_at(address: str) -> set[_Peer]:
    host, _, port = address.rpartition(":")
    try:
        return {
            (socket.inet_pton(family, str(peer[0])), int(peer[1]))
            for family, *_, peer in socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_STREAM)
        }
    except (OSError, UnicodeError):
        return set()


def _visit_all(visit: Callable[[socket.socket, _Peer], None]) -> None:
    # Told that it is non-blocking, Python leaves its mode alone, whatever the default timeout.
    kind = socket.SOCK_STREAM | getattr(socket, "SOCK_NONBLOCK", 0)
    with suppress(OSError):
        for descriptor in os.listdir("/dev/fd"):
            with suppress(OSError):
                found = socket.socket(type=kind, fileno=int(descriptor))
                try:
                    if found.family in _SOCKADDR_BYTES:
                        visit(found, _peer_of(found))
                finally:
                    found.detach()


def _peer_of(found: socket.socket) -> _Peer:
    if finds_half_made():
        name = found.getsockopt(socket.SOL_SOCKET, _SO_PEERNAME, _SOCKADDR_BYTES[found.family])
        host, port = name[4:8] if found.family == socket.AF_INET else name[8:24], int.from_bytes(name[2:4])
    else:
        text, port, *_ = found.getpeername()
        host = socket.inet_pton(found.family, text)
    return host.removeprefix(_IPV4_AS_IPV6), port
