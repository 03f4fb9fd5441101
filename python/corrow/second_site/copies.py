"""What imports have written. Each change says so in its message, so they need no other state."""

import re
from typing import NamedTuple

from corrow.connection import Connection
from corrow.errors import InputError
from corrow.second_site.history import History
from corrow.wire import Json

_MESSAGE = re.compile(r"import of ([0-9a-f]{16}) at revision ([0-9]+): (.+)")


class Mark(NamedTuple):
    origin: str
    revision: int
    what: str  # The id that a version or a tagged snapshot has in the export. Or "RUN=ID" for several.

    def message(self) -> str:
        return "import of {} at revision {}: {}".format(*self)


def marked(change: Json, origin: str) -> Mark | None:
    """If an import of that origin made it."""
    match = _MESSAGE.fullmatch(change.get("message", ""))
    if not match or match[1] != origin:
        return None
    of_run = re.search(rf"\b{change.get('run')}=(\S+)", match[3])
    return Mark(origin, int(match[2]), of_run[1] if of_run else match[3])


def tags_of(history: History, origin: str) -> dict[str, Mark | None]:
    """Every tag that the dataset has or has had."""
    log = history.read("log")["log"] if history.revision else []
    return {entry["tag"]: marked(entry, origin) for entry in log if entry["action"] == "tag"}


def find_copy(db: Connection, dataset: str, origin: str) -> History:
    """The dataset that was imported from that one: that of its name, or else the only one."""
    names = [each["name"] for each in db.read("datasets")["datasets"]]
    found = []
    for name in sorted(names, key=lambda name: name != dataset):
        history = History(db, name)
        if any(marked(change, origin) for change in history.changes):
            if name == dataset:
                return history
            found.append(history)
    if len(found) > 1:
        raise InputError(f"{dataset!r} was imported under several other names: import it under its own first")
    if not found:
        raise InputError(f"this needs {dataset!r}: import that first")
    return found[0]
