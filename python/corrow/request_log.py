"""The requests that the cluster has finished, page by page."""

import warnings
from typing import Any

from corrow import times
from corrow.connection import Connection
from corrow.wire import Json


def finished(db: Connection, user: str | None, since: Any) -> list[Json]:
    """Warns of whatever the list may lack."""
    start = None if since is None else times.instant(since, "since")
    entries: list[Json] = []
    silent: set[int] = set()
    until = None
    while True:
        # Each gateway would ask all nodes, and wait over a second for one that is paused.
        page = db.gateways.read("requests", {"user": user, "since": start, "until": until}, least_patience=2)
        entries += reversed(page["requests"])
        silent.update(page["silent"])
        if (until := page["until"]) is None or start is None:
            break
    lacks = []
    if silent:
        lacks.append(
            f"the requests through node(s) {', '.join(map(str, sorted(silent)))}, which did not answer"
        )
    if until is not None:
        lacks.append(f"those up to {times.iso(until)}, which need `since` (--since)")
    elif page["kept_since"] is not None and (start or 0) < page["kept_since"]:
        lacks.append(f"any before {times.iso(page['kept_since'])} that are no longer kept")
    if lacks:
        warnings.warn(f"this list lacks {'; and '.join(lacks)}", stacklevel=3)
    return entries[::-1]
