"""Waiting for a cluster to reach a state, and telling the operator what is still in the way."""

import sys
import time
from collections.abc import Callable
from typing import TYPE_CHECKING

from corrow.errors import RetryableError

if TYPE_CHECKING:
    from corrow.database import Database
    from corrow.wire import Json

_POLL_SECONDS = 0.5
_REMARK_SECONDS = 5.0


def await_status(
    db: "Database", obstacle: Callable[["Json"], str | None], timeout: float | None, *, counters: bool = False
) -> "Json":
    """The first current status without an obstacle. Gives up on one that stays the same for `timeout`."""
    awaited: str | None = None
    told = None
    changed_at = told_at = time.monotonic()
    while True:
        answer = db.status(counters=counters)
        before, awaited = awaited, _stale(answer) or obstacle(answer)
        if awaited is None:
            return answer
        now = time.monotonic()
        if awaited != before:
            changed_at = now
        if timeout is not None and now - changed_at > timeout:
            raise RetryableError(f"no progress for {timeout:g} s in waiting for {awaited}")
        if awaited != told and now - told_at > _REMARK_SECONDS:
            print(f"Waiting for {awaited}.", file=sys.stderr)
            told, told_at = awaited, now
        time.sleep(_POLL_SECONDS)


def _stale(answer: "Json") -> str | None:
    if not answer["catalog"]["quorum"]:
        return "the catalog's quorum"
    return None if answer["ready"] else f"node {answer['node']} to be ready"
