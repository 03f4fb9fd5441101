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
    db: "Database",
    obstacle: Callable[["Json"], str | None],
    timeout: float | None,
    *,
    counters: bool = False,
    check_disks: bool = False,
) -> "Json":
    """The first current status without an obstacle. Gives up on one that stays the same for `timeout`.

    With `check_disks` it has counters, and knows of all that had happened to the disks before the call.
    """
    awaited: str | None = None
    told = None
    began = changed_at = told_at = time.monotonic()
    unchecked = "the nodes to check their disks" if check_disks else None
    while True:
        asked_at = time.monotonic()
        try:
            answer = db.status(counters=counters or check_disks)
        except RetryableError as error:
            if timeout is not None:
                raise
            print(f"Waiting for an answer: {error}.", file=sys.stderr)
            continue
        if stale := _stale(answer):
            db.gateways.move_on()  # It may be this node alone that is cut off.
        before, awaited = awaited, stale or obstacle(answer) or unchecked
        if awaited is None:
            return answer
        # This answer's redundancy may be older than its disks, so only the next can do.
        if unchecked and _are_checked(answer, within=asked_at - began):
            unchecked = None
        now = time.monotonic()
        if awaited != before:
            changed_at = now
        if timeout is not None and now - changed_at > timeout:
            raise RetryableError(f"no progress for {timeout:g} s in waiting for {awaited}")
        if awaited != told and now - told_at > _REMARK_SECONDS:
            print(f"Waiting for {awaited}.", file=sys.stderr)
            told, told_at = awaited, now
        time.sleep(_POLL_SECONDS)


def _are_checked(answer: "Json", within: float) -> bool:
    """A disk that has failed is `silent` until the catalog knows what was on it."""
    return all(
        disk["state"] != "silent" and disk.get("checked_seconds_ago", 0) <= within
        for node in answer.get("nodes", ())
        if node["counters"] is not None
        for disk in node["disks"]
    )


def _stale(answer: "Json") -> str | None:
    if not answer["catalog"]["quorum"]:
        return "the catalog's quorum"
    return None if answer["ready"] else f"node {answer['node']} to be ready"
