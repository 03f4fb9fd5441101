"""Making a dataset what an export says: its versions are stored unseen, and one step switches to them."""

import json
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

from corrow.atomic import PathLike
from corrow.changes import revision_of
from corrow.connection import Connection
from corrow.errors import ConflictError, InputError
from corrow.progress import Progress
from corrow.second_site import names, uploads
from corrow.second_site.copies import find_copy
from corrow.second_site.folder import Folder, datasets_in
from corrow.second_site.history import NO_CHANGES, History, order_of
from corrow.second_site.shares import for_each, share_of
from corrow.second_site.switch import Switch
from corrow.wire import Json

_TRIES = 3
_ROWS_IN_UPLOAD = 1_000_000
_RUNS_IN_UPLOAD = 200


def import_from(db: Connection, place: PathLike, part: Sequence[int] | None, name: str | None) -> Json:
    is_own = share_of(part)
    with Progress("importing", "B") as progress:
        folder = Folder(place, name or db.dataset, progress)
        if (manifest := folder.manifest()) is None:
            found = datasets_in(place)
            if name or len(found) != 1:
                choice = (
                    f"Choose among {', '.join(found)} with name= (--name)"
                    if found
                    else "Has its export ended, or is it of another name= (--name)?"
                )
                raise InputError(f"{folder}/manifest.json is missing. {choice}")
            folder = Folder(place, found[0], progress)
            manifest = folder.manifest() or {}
        tries_left = _TRIES
        while True:
            here, tries_left = History(db, db.dataset), tries_left - 1
            try:
                if manifest["kind"] == "published":
                    return folder.report(names.import_versions(here, folder, manifest))
                return folder.report(_Import(here, folder, manifest).run(is_own))
            except ConflictError:  # Another job may have been quicker.
                if not tries_left or History(db, db.dataset, NO_CHANGES).revision == here.revision:
                    raise


class _Import:
    """An *entry* is a version in the manifest, and a *copy* is one in the cluster, whose `original` it is."""

    def __init__(self, here: History, folder: Folder, manifest: Json) -> None:
        self._db, self._here, self._folder, self._manifest = here.db, here, folder, manifest
        self._entries = {int(run): entries for run, entries in manifest["versions"].items()}
        self._cited = {each for some in manifest["citations"].values() for each in some}
        self._base = _Base(here, manifest["of"]) if manifest["kind"] == "friend" else None
        # Release 0.9.0 held a cited snapshot by such a tag.
        tags = {f"cited-{each}": each for each in self._cited if f"cited-{each}" in here.tags}
        self._tags = tags | manifest["tags"]
        self._switch = Switch(here, manifest, self._tags, self._base.dataset if self._base else None)
        if own := sorted(run for run, each in here.current.items() if "original" not in each):
            raise ConflictError(
                f"{here.dataset!r} has runs that are not from {folder}, and an import would replace them: "
                f"{', '.join(map(str, own[:20]))}. Import under another name, or first revert or delete them"
            )

    def run(self, is_own: Callable[[int], bool]) -> bool:
        """Returns False if other jobs have yet to end."""
        if live := next((each for each in self._here.current.values() if not each["span"]), None):
            self._close(live)
            return _Import(History(self._db, self._db.dataset), self._folder, self._manifest).run(is_own)
        latest, held = self._manifest["latest"], {*self._switch.tags.values(), *self._cited}
        snapshots = self._known(held)
        new = sorted(held - snapshots.keys(), key=order_of)
        wanted: dict[int, set[str]] = defaultdict(set)
        for snapshot in [*new, latest]:
            for run, original in self._originals(snapshot).items():
                wanted[run].add(original)
        copies = self._copies(self._here)
        missing = {run: ids - copies[run].keys() for run, ids in wanted.items()}
        if any(missing.values()):
            if not self._here.latest:  # No reader loses anything, and the staged runs' figures stay hidden.
                self._switch.restrict()
            self._store({run: ids for run, ids in missing.items() if is_own(run)}, copies)
            copies = self._copies(History(self._db, self._db.dataset))
            if any(ids - copies[run].keys() for run, ids in missing.items()):
                return False

        def table(snapshot: str) -> dict[int, str]:
            return {run: copies[run][each]["id"] for run, each in self._originals(snapshot).items()}

        for snapshot in new:
            snapshots[snapshot] = self._switch.add_snapshot(table(snapshot), self._watermark(snapshot))
        self._switch.make(
            table(latest),
            snapshots,
            self._cited,
            watermark=self._watermark(latest),
            lines=list(self._lines(table(latest), copies)),
            numberings=[] if self._base else list(self._numberings()),
        )
        return True

    def _originals(self, snapshot: str) -> dict[int, str]:
        return {int(run): each for run, each in self._manifest["snapshots"][snapshot].items()}

    def _watermark(self, snapshot: str) -> int | None:
        return None if self._base else order_of(snapshot)[1]

    def _known(self, snapshots: set[str]) -> dict[str, str]:
        """The ids here of those for which a snapshot with just their versions and watermark stands."""
        standing = [*(own for _, own in self._here.copy["snapshots"]), *filter(None, [self._here.latest])]
        by_runs = {
            own: frozenset((run, each.get("original")) for run, each in table.items())
            for own, table in self._here.tables(standing)
        }
        anywhere = {(runs, self._watermark(own)): own for own, runs in by_runs.items()}
        earlier, known = dict(self._here.copy["snapshots"]), {}
        for snapshot in snapshots:
            runs, own = frozenset(self._originals(snapshot).items()), earlier.get(snapshot, "")
            if own := own if by_runs.get(own) == runs else anywhere.get((runs, self._watermark(snapshot))):
                known[snapshot] = own
        return known

    def _copies(self, here: History) -> dict[int, dict[str, Json]]:
        """By run and original. If jobs have raced, one that readers have comes first."""
        copies: dict[int, dict[str, Json]] = defaultdict(dict)
        for run in self._entries:
            for each in [*reversed(here.versions(run)), *filter(None, [here.current.get(run)])]:
                if each["kept"] and "original" in each:
                    copies[run][each["original"]] = each
        return copies

    def _store(self, missing: dict[int, set[str]], copies: dict[int, dict[str, Json]]) -> None:
        """A run's largest version comes first, and of equals the first listed. The others may inherit."""
        queues = [
            sorted(
                ((run, entry) for entry in reversed(self._entries[run].values()) if entry["id"] in ids),
                key=lambda each: each[1]["rows"],
            )
            for run, ids in sorted(missing.items())
        ]

        def store(some: list[tuple[int, Json]]) -> None:
            versions = [dict(json.loads(self._folder.read(entry, counts=False))) | entry for _, entry in some]
            for version in versions:
                version |= (
                    self._base.place(version) if self._base else _parent(version, copies[version["run"]])
                )
            for version, own in uploads.store(self._db, self._folder, self._manifest["origin"], versions):
                copies[version["run"]][version["id"]] = {"id": own}

        while queues := [queue for queue in queues if queue]:
            for_each(_in_uploads([queue.pop() for queue in queues]), store)

    def _lines(self, latest: dict[int, str], copies: dict[int, dict[str, Json]]) -> Iterator[Json]:
        """For each run that could be reverted to other versions than at the first site: the right ones."""
        here = History(self._db, self._db.dataset)
        lines = here.lines(since=revision_of(here.latest or "0"))
        for run, current in latest.items():
            exported = self._manifest.get("lines", {}).get(str(run), ())
            named = self._entries[run]
            right = {
                each["version"]: each["id"]
                for original, each in sorted(copies[run].items(), key=lambda each: each[0] in named)
                if original.partition("@")[0] in exported
            }
            line = [each for each in lines.get(run, {}).values() if each["kept"]]
            own = {each["version"]: each["id"] for each in line if "original" not in each}
            number = next(each["version"] for each in copies[run].values() if each["id"] == current)
            wanted = own | right | {number: current}
            if {*wanted.values()} != {current, *(each["id"] for each in line)}:
                yield {"run": run, "ids": [wanted[each] for each in sorted(wanted)]}

    def _numberings(self) -> Iterator[Json]:
        """What the first site knows of its versions' numberings, and this site does not."""
        here, renumbered = self._here, {*self._manifest.get("renumbered", ())}
        for run in self._entries:
            if "numberings" in self._manifest:
                groups = [{*each} for each in self._manifest["numberings"].get(str(run), ())]
            else:
                groups = [{*entry["numbered_as"]} for entry in self._entries[run].values()]
            # Only a copy that release 0.9.0 has stored does not go by its original's write as well.
            for copy in (each for each in here.versions(run) if each.get("is_marked")):
                write = _write_of(copy["original"])
                groups = [each | {copy["id"]} if write in each else each for each in [*groups, {write}]]
            known = [{*each} for each in here.groups(run)]
            for group in groups:
                if len(group) > 1 and not any(group <= each for each in known):
                    known.append(group)
                    yield {"run": run, "alike": sorted(group)}
            if (run in renumbered) != here.numberings.get(run, {}).get("renumbered_elsewhere", False):
                yield {"run": run, "renumbered": run in renumbered}

    def _close(self, live: Json) -> None:
        """Release 0.9.0 made a live run's copy live, with a writer that is its message."""
        end = order_of(self._here.latest or "")[1]
        message = f"{live['message'].rpartition(' ')[0]} {_write_of(live['original'])}_{end}"
        self._db.action("close_run", run=live["run"], writer=live["message"], message=message)


class _Base:
    """The copy of the dataset that a friend was added to. A friend here stays with the one that it has."""

    def __init__(self, friend: History, of: Json) -> None:
        own = next((each["of"] for each in friend.current.values() if "of" in each), None)
        self._history = base = History(friend.db, own or find_copy(friend.db, of["dataset"], of["origin"]))
        if base.copy["origin"] != of["origin"] or not base.latest:
            raise ConflictError(
                f"{friend.dataset!r} is a friend of another dataset: import under another name"
            )
        self.dataset, self._name = base.dataset, of["dataset"]
        self._tables = list(base.tables([*base.tags.values(), base.latest]))[::-1]

    def place(self, version: Json) -> Json:
        """The first site's version that the values were `added_to`, and a snapshot here for `of`."""
        run, writes = version["run"], version["numbered_as"] if version["fits"] else []
        known = {write for group in self._history.groups(run) for write in group}
        added_to = version.get("added_to", next((write for write in writes if write in known), None))
        alike = {write for group in self._history.groups(run) if added_to in group for write in group}
        fitting = (snapshot for snapshot, table in self._tables if table.get(run, {}).get("id") in alike)
        if (snapshot := next(fitting, None)) is None and version["fits"] and not alike:
            raise InputError(
                f"the columns need a later version of run {run} than {self.dataset!r} has: export and import "
                f"{self._name!r} first. If that went under another name, import this under another too"
            )
        return {"added_to": added_to, "of": f"{self.dataset}@{snapshot or self._history.latest}"}


def _parent(version: Json, copies: dict[str, Json]) -> Json:
    """A copy with the records of all its events, or else of a live run's events before the time `since`."""
    starts = []
    for original, copy in copies.items():
        write, end, *_ = f"{original}_None".split("_")  # A friend's version has no end.
        if end != "None" and write in version["within"] and int(end) >= version["within"][write]:
            return {"parent": copy["id"], "since": None}
        if end != "None" and write == version["write"]:
            starts.append((int(end), copy["id"]))
    since, parent = max(starts, default=(-(2**63), None))
    return {"parent": parent, "since": since}


def _in_uploads(entries: list[tuple[int, Json]]) -> Iterator[list[tuple[int, Json]]]:
    """Small runs share an upload, since each upload costs a commit."""
    some: list[tuple[int, Json]] = []
    rows = 0
    for run, entry in entries:
        if some and (len(some) == _RUNS_IN_UPLOAD or rows + entry["rows"] > _ROWS_IN_UPLOAD):
            yield some
            some, rows = [], 0
        some.append((run, entry))
        rows += entry["rows"]
    yield some


def _write_of(original: str) -> str:
    return original.partition("_")[0]
