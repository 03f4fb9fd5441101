"""Reaching the sockets that gRPC holds, since pyarrow can't cancel a call before its first message."""

import os
import socket
import sys
from contextlib import suppress

_SO_PEERNAME = 28  # Linux's. Unlike getpeername, it also knows where a socket is still connecting to.
_SOCKADDR_BYTES = {socket.AF_INET: 16, socket.AF_INET6: 28}
_IPV4_AS_IPV6 = bytes(10) + b"\xff\xff"


def finds_half_made() -> bool:
    """Whether `shut_down_all_to` also breaks a connection that is still being made."""
    return sys.platform == "linux"


def shut_down_all_to(address: str) -> None:
    """Breaks this process's connections to HOST:PORT, and on Linux half-made ones. Not on Windows."""
    if sys.platform == "win32":
        return
    host, _, port = address.rpartition(":")
    with suppress(OSError):
        peers = {
            (socket.inet_pton(family, str(peer[0])), int(peer[1]))
            for family, *_, peer in socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_STREAM)
        }
        for descriptor in os.listdir("/dev/fd"):
            with suppress(OSError):
                _shut_down_if_to(int(descriptor), peers)


def _shut_down_if_to(descriptor: int, peers: set[tuple[bytes, int]]) -> None:
    # Told that it is non-blocking, Python leaves its mode alone, whatever the default timeout.
    found = socket.socket(type=socket.SOCK_STREAM | getattr(socket, "SOCK_NONBLOCK", 0), fileno=descriptor)
    try:
        if found.family in _SOCKADDR_BYTES and _peer_of(found) in peers:
            found.shutdown(socket.SHUT_RDWR)
    finally:
        found.detach()


def _peer_of(found: socket.socket) -> tuple[bytes, int]:
    if finds_half_made():
        name = found.getsockopt(socket.SOL_SOCKET, _SO_PEERNAME, _SOCKADDR_BYTES[found.family])
        host, port = name[4:8] if found.family == socket.AF_INET else name[8:24], int.from_bytes(name[2:4])
    else:
        text, port, *_ = found.getpeername()
        host = socket.inet_pton(found.family, text)
    return host.removeprefix(_IPV4_AS_IPV6), port
