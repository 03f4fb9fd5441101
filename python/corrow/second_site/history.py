"""Which version of each run a dataset has had, and when."""

import threading
from collections.abc import Iterable, Iterator

from corrow.changes import revision_of
from corrow.connection import Connection
from corrow.wire import Json


class History:
    """Of the action `changes`. A *version* is the change that made it. Safe to share between threads."""

    def __init__(self, db: Connection, dataset: str) -> None:
        self.db, self.dataset = db, dataset
        self.revision = 0
        self.key: list[str] = []
        self.is_published = False
        self.changes: list[Json] = []
        self.current: dict[int, Json] = {}
        self._versions: dict[int, dict[str, Json]] = {}
        self._lock = threading.Lock()
        self.refresh()

    @property
    def origin(self) -> str | None:
        """Tells this dataset from all others, on any cluster."""
        return next((change["id"] for change in self.changes if "id" in change), None)

    @property
    def live(self) -> Json | None:
        return next((each for each in self.current.values() if each["span"] is None), None)

    def read(self, action: str, **request: object) -> Json:
        return self.db.read(action, dataset=self.dataset, **request)

    def refresh(self) -> None:
        with self._lock:
            answer = self.read("changes", since=self.revision)
            current = dict(self.current)
            for change in answer["changes"]:
                self.changes.append(change := self._version_of(change, current))
                _apply(change, current)
            self.current, self.revision = current, answer["revision"]
            self.key, self.is_published = answer["key"], answer["published"]

    def versions(self, run: int) -> list[Json]:
        """The closed ones, oldest first."""
        return list(self._versions.get(run, {}).values())

    def tables(self, snapshots: Iterable[str]) -> Iterator[tuple[str, dict[int, Json]]]:
        """Each of these ids once, oldest first, with its version of each run."""
        table: dict[int, Json] = {}
        place = 0
        for snapshot in sorted({*snapshots}, key=order_of):
            while place < len(self.changes) and self.changes[place]["revision"] <= revision_of(snapshot):
                _apply(self.changes[place], table)
                place += 1
            yield snapshot, dict(table)

    def _version_of(self, change: Json, current: dict[int, Json]) -> Json:
        if change.get("span"):
            known = self._versions.get(change["run"], {})
            made = known.get(change["id"], change)
            self._versions[change["run"]] = known | {change["id"]: made}
            return made | {"revision": change["revision"]}
        if change["version"] and change["run"] in current:  # The live run has taken the watermark back.
            return change | {"message": current[change["run"]]["message"]}
        return change


def order_of(snapshot: str) -> tuple[int, int]:
    revision, watermark = (int(number, 16) for number in snapshot.split("-")[:2])
    return revision, watermark ^ (1 << 63)


def _apply(change: Json, table: dict[int, Json]) -> None:
    if change["run"] is None:
        table.clear()
    elif change["version"]:
        table[change["run"]] = change
    else:
        table.pop(change["run"], None)
