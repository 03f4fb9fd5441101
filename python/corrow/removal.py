"""Deleting runs and expiring snapshots, and the sizes in which quotas are given."""

import re
import time
from fractions import Fraction
from numbers import Integral
from typing import Any

from corrow.connection import Connection, for_log
from corrow.errors import InputError
from corrow.wire import Json

_UNITS = {"B": 1, "kB": 10**3, "MB": 10**6, "GB": 10**9, "TB": 10**12, "PB": 10**15}
_UNITS |= {"KiB": 2**10, "MiB": 2**20, "GiB": 2**30, "TiB": 2**40, "PiB": 2**50}
_SIZE = re.compile(r"\s*([0-9]*\.?[0-9]+)\s*([A-Za-z]+)\s*")
# Freeing goes on in the cluster by itself. A small one is worth waiting for.
_WAIT_SECONDS = 5.0


def size_in_bytes(value: Any, what: str) -> int:
    """From text with a unit, or a number of bytes."""
    if isinstance(value, Integral) and not isinstance(value, bool):
        return int(value)
    match = _SIZE.fullmatch(str(value))
    if not match or match[2] not in _UNITS:
        raise InputError(
            f'{what} needs a number and a unit ({", ".join(_UNITS)}), as in "1 TB"; not {value!r}'
        )
    return int(Fraction(match[1]) * _UNITS[match[2]])


def remove(db: Connection, action: str, yes: bool, message: str | None, **request: Any) -> Json:
    """Asks what would go. With `yes` that then goes, and nothing else."""
    if not isinstance(yes, bool):
        raise InputError(f"yes must be True or False, not {yes!r}")
    request |= for_log(message)
    report = db.read(action, **request)
    shown = {key: report.pop(key) for key in ("dataset_revision", "expiry") if key in report}
    if yes:
        with db.new_request() as name:
            db.action(action, **request, yes=True, request=name, **shown)
        deadline = time.monotonic() + _WAIT_SECONDS
        while report["snapshots"] and db.read("usage")["to_free"] and time.monotonic() < deadline:
            time.sleep(0.1)
    return report | {"done": yes}
