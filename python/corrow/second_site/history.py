"""Which version of each run a dataset has had, and when."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from corrow.changes import revision_of
from corrow.connection import Connection
from corrow.errors import ConflictError
from corrow.wire import Json

NO_CHANGES = 2**32 - 1


class History:
    """The action `changes`, at one moment. A *version* is the change that made it."""

    def __init__(self, db: Connection, dataset: str, since: int = 0, *, for_export: bool = False) -> None:
        self.db, self.dataset = db, dataset
        answer = self.read("changes", since=since, for_export=for_export, ignorable=["for_export"])
        if "sequence" not in answer:
            raise ConflictError("a node has an earlier release than this client: upgrade the cluster first")
        self.origin: str | None = answer["origin"]  # Tells this dataset from all others, on any cluster.
        self.revision: int = answer["revision"]
        self.sequence: list[int] = answer["sequence"]
        self.key: list[str] = answer["key"]
        self.is_published: bool = answer["published"]
        self.latest: str | None = answer["latest"]
        self.tags: dict[str, str] = dict(answer["tags"])
        self.copy: Json = answer["copy"]
        self.numberings: dict[int, Json] = {each["run"]: each for each in answer["numberings"]}
        self.changes: list[Json] = []
        self.current: dict[int, Json] = {}  # As readers have it.
        self.staged: dict[int, Json] = {}  # With what an unfinished import has changed.
        self._versions: dict[int, dict[str, Json]] = defaultdict(dict)
        for change in answer["changes"]:
            self.changes.append(change := self._version_of(change))
            _apply(change, self.staged)
            if not change["unseen"]:
                _apply(change, self.current)

    def read(self, action: str, **request: object) -> Json:
        return self.db.read(action, dataset=self.dataset, **request)

    def versions(self, run: int) -> list[Json]:
        """The closed ones, oldest first."""
        return list(self._versions.get(run, {}).values())

    def groups(self, run: int) -> list[list[str]]:
        """The ids of the versions that share each numbering, if several do."""
        return list(self.numberings.get(run, {}).get("groups", ()))

    def lines(self, since: int) -> dict[int, dict[str, Json]]:
        """Each run's closed versions since its last deletion, by id. Unseen changes count after `since`."""
        lines: dict[int, dict[str, Json]] = {}
        for change in self.changes:
            if change["unseen"] and change["revision"] <= since:
                continue
            if not change["version"]:
                _apply(change, lines)
            elif change["span"]:
                lines.setdefault(change["run"], {})[change["id"]] = change
        return lines

    def tables(self, snapshots: Iterable[str]) -> Iterator[tuple[str, dict[int, Json]]]:
        """Each of these ids once, oldest first, with its version of each run."""
        table: dict[int, Json] = {}
        place = 0
        for snapshot in sorted({*snapshots}, key=order_of):
            while place < len(self.changes) and self.changes[place]["revision"] <= revision_of(snapshot):
                _apply(self.changes[place], table)
                place += 1
            yield snapshot, dict(table)

    def _version_of(self, change: Json) -> Json:
        if change.get("span"):
            made = self._versions[change["run"]].setdefault(change["id"], change)
            return made | {key: change[key] for key in ("revision", "unseen")}
        if change["version"] and (opened := self.current.get(change["run"])):  # The watermark went back.
            return change | {key: opened[key] for key in ("message", "original") if key in opened}
        return change


def order_of(snapshot: str) -> tuple[int, int]:
    """Its revision and its watermark."""
    revision, watermark = (int(number, 16) for number in snapshot.split("-")[:2])
    return revision, (watermark ^ (1 << 63)) - (1 << 63)


def _apply(change: Json, table: dict[int, Json]) -> None:
    if change["run"] is None:
        table.clear()
    elif change["version"]:
        table[change["run"]] = change
    else:
        table.pop(change["run"], None)
