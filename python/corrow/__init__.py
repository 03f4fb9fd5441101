"""Client for Corrow, a distributed event index for delayed-coincidence searches. Start with `connect`."""

import os
from importlib import import_module
from typing import TYPE_CHECKING, Any

from corrow.errors import ConflictError, DeniedError, Error, InputError, RetryableError

if TYPE_CHECKING:
    from corrow.database import Database, connect, read_result, read_search
    from corrow.live_run import LiveRun
    from corrow.snapshot import Result, Snapshot

# gRPC would print a line whenever a node stops, which is no news to a client that just asks another.
os.environ.setdefault("GRPC_VERBOSITY", "ERROR")
# At exit it waits 2 s for a shutdown that wire.py prevents. Its threads need a moment to close connections.
os.environ.setdefault("grpc.openssl_cleanup_timeout", "1")
# Arrow's filters and joins would warn of each buffer that lies unaligned, as it came from the network.
os.environ.setdefault("ACERO_ALIGNMENT_HANDLING", "reallocate")

__version__ = "0.10.0"
__all__ = [
    "ConflictError",
    "Database",
    "DeniedError",
    "Error",
    "InputError",
    "LiveRun",
    "Result",
    "RetryableError",
    "Snapshot",
    "connect",
    "read_result",
    "read_search",
]

# Imported on first use, so that commands which need no Arrow start at once.
_MODULES = {
    "Database": "database",
    "connect": "database",
    "LiveRun": "live_run",
    "Result": "snapshot",
    "read_result": "database",
    "read_search": "database",
    "Snapshot": "snapshot",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULES:
        raise AttributeError(f"module 'corrow' has no attribute {name!r}")
    return getattr(import_module(f"corrow.{_MODULES[name]}"), name)


def __dir__() -> list[str]:
    return __all__
