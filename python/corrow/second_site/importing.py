"""Making a dataset what an export says: its versions are stored, and then arranged into each snapshot."""

import json
import os
import warnings
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import groupby
from typing import Any

from corrow.atomic import PathLike
from corrow.connection import Connection
from corrow.errors import ConflictError, DeniedError, InputError
from corrow.progress import Progress
from corrow.second_site import names, restrictions, uploads
from corrow.second_site.copies import Mark, find_copy, marked, tags_of
from corrow.second_site.folder import FileError, Folder, datasets_in
from corrow.second_site.history import History, order_of
from corrow.second_site.shares import for_each, share_of
from corrow.wire import Json

_LIVE = "_live"
_FEW_ROWS = 100_000
_RUNS_IN_UPLOAD = 16  # As many as a message can name.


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
                    else "Has its export ended?"
                )
                raise InputError(f"{folder}/manifest.json is missing. {choice}")
            folder = Folder(place, found[0], progress)
            manifest = folder.manifest() or {}
        while True:
            before = _progress_of(db)
            attempt = (names.Import if manifest["kind"] == "published" else _Import)(db, folder, manifest)
            restrictions.keep(db, manifest)
            try:
                return folder.report(attempt.run(is_own))
            except (FileError, DeniedError):
                raise
            except (ConflictError, InputError):
                if _progress_of(db) == before:  # Or else another job may have been quicker.
                    raise


def _progress_of(db: Connection) -> object:
    with suppress(InputError):
        return db.read("revision", of_dataset=True)["dataset_revision"], db.read("snapshot", brief=True)["id"]
    return db.read("revision", of_dataset=True)["dataset_revision"]


class _Import:
    """An *entry* is a version in the manifest, and a *copy* is one in the cluster."""

    def __init__(self, db: Connection, folder: Folder, manifest: Json) -> None:
        self._db, self._folder, self._manifest = db, folder, manifest
        self._origin: str = manifest["origin"]
        self._here = History(db, db.dataset)
        self._entries = {int(run): entries for run, entries in manifest["versions"].items()}
        self._renumbered = {*manifest.get("renumbered", ())}
        self._base = _Base(db, manifest["of"]) if manifest["kind"] == "friend" else None
        latest = manifest["snapshots"][manifest["latest"]].values()
        self._growing = next((_write_of(each) for each in latest if each.endswith(_LIVE)), None)
        self._tags = dict(manifest["tags"])
        for snapshot in {each for some in manifest["citations"].values() for each in some} - {
            *self._tags.values()
        }:
            self._tags[f"cited-{snapshot}"] = snapshot
        self._known_tags = tags_of(self._here, self._origin)
        self._standing: Json = {}
        with suppress(InputError):  # There is no such dataset yet.
            self._standing = self._here.read("tags")["tags"]
        self._refuse_losses()

    def run(self, is_own: Callable[[int], bool]) -> bool:
        """Returns False if other jobs have yet to end."""
        if (live := self._here.live) and _write_of(self._id_of(live)) != self._growing:
            self._close_live_run()
        steps = self._steps()
        wanted: dict[int, set[str]] = {run: set() for run in self._entries}
        for runs, _ in steps:
            for run, each in runs.items():
                wanted[run].add(each)
        free = self._free_runs()

        def missing(run: int) -> list[Json]:
            """The largest first, since the others may inherit its records."""
            entries = [each for each in self._entries[run].values() if each["id"] in wanted[run]]
            loadable = [
                each
                for each in entries
                if self._base or (each["rows"] and _write_of(each["id"]) != self._growing)
            ]
            return sorted(
                (each for each in loadable if not self._copy(run, each["id"])), key=lambda each: -each["rows"]
            )

        def store(run: int) -> None:
            for entry in missing(run):
                self._store(run, entry)

        own = [run for run in free if is_own(run) and missing(run)]
        new = [(run, missing(run)[0]) for run in own if not self._base and not self._here.versions(run)]
        small = [(run, entry) for run, entry in new if entry["rows"] <= _FEW_ROWS]
        for_each(
            (small[at : at + _RUNS_IN_UPLOAD] for at in range(0, len(small), _RUNS_IN_UPLOAD)), self._load
        )
        for_each(own, store)
        self._here.refresh()
        if any(map(missing, free)):
            return False
        for run in self._entries:
            store(run)
        for runs, tags in steps:
            self._show(runs, tags)
        self._finish()
        return True

    def _refuse_losses(self) -> None:
        name, folder = self._db.dataset, self._folder
        if own := sorted(run for run, each in self._here.current.items() if not marked(each, self._origin)):
            raise ConflictError(
                f"{name!r} has runs that are not from {folder}, and an import would replace them: "
                f"{', '.join(map(str, own[:20]))}. Import under another name, or first revert or delete them"
            )
        for tag, snapshot in self._tags.items():
            if tag in self._known_tags and not ((mark := self._known_tags[tag]) and mark.what == snapshot):
                raise ConflictError(f"{name!r} has had its own tag {tag!r}, and a tag never moves")
            if tag in self._known_tags and tag not in self._standing:
                warnings.warn(f"the tag {tag!r} was removed here, and so can't come back", stacklevel=5)
        marks = [*(marked(change, self._origin) for change in self._here.changes), *self._known_tags.values()]
        is_older = any(mark and mark.revision > self._manifest["revision"] for mark in marks)
        if (live := self._here.live) and _write_of(self._id_of(live)) == self._growing:
            ends = [each["span"][1] for each in self._of_write(live["run"], self._id_of(live))]
            is_older |= (end := self._watermark()) is not None and end > max(ends)
        if is_older:
            raise ConflictError(
                f"{name!r} already has more than {folder}: that is an older export, "
                "or the live run was written to here"
            )

    def _steps(self) -> list[tuple[dict[int, str], list[str]]]:
        """Each snapshot that is yet to be made, with its new tags. The latest comes last."""
        tags: dict[str, list[str]] = {self._manifest["latest"]: []}
        for tag, snapshot in self._tags.items():
            if tag not in self._known_tags:
                tags.setdefault(snapshot, []).append(tag)
        steps = []
        for snapshot in sorted(tags, key=lambda each: (each == self._manifest["latest"], order_of(each))):
            runs = {int(run): each for run, each in self._manifest["snapshots"][snapshot].items()}
            steps.append((runs, tags[snapshot]))
        return steps

    def _free_runs(self) -> list[int]:
        """Those whose versions overlap no other run's, so that jobs can store them in any order."""
        if self._base:
            return sorted(self._entries)
        reaches = []
        for run in {*self._entries, *self._here.current}:
            versions = [*self._entries.get(run, {}).values(), *self._here.versions(run)]
            if spans := [each["span"] for each in versions]:
                is_live = run in self._here.current and not self._here.current[run]["span"]
                reaches.append((min(spans)[0], 2**63 if is_live else max(end for _, end in spans), run))
        reaches.sort()
        free, reached = [], -(2**63)
        for (start, end, run), following in zip(reaches, [*reaches[1:], (2**63,)], strict=False):
            if reached <= start and end <= following[0] and end < 2**63 and run in self._entries:
                free.append(run)
            reached = max(reached, end)
        return free

    def _show(self, runs: dict[int, str], tags: list[str]) -> None:
        """Makes these versions the latest snapshot, and tags that."""
        growing = next((run for run, each in runs.items() if _write_of(each) == self._growing), None)
        if growing is not None and not self._may_grow(growing, self._entries[growing][runs[growing]]):
            growing = None
        closed = {run: each for run, each in runs.items() if run != growing}
        if growing is None:
            self._close_live_run()
        for run, each in closed.items():
            if not self._copy(run, each):
                self._store(run, self._entries[run][each])
        wanted = {run: copy["id"] for run, each in closed.items() if (copy := self._copy(run, each))}
        self._arrange({run: None for run, each in self._here.current.items() if each["span"]} | wanted)
        if growing is not None:
            self._grow(growing, self._entries[growing][runs[growing]])
        if not self._here.revision:  # Nothing else makes a dataset without runs.
            self._db.action("close_run", run=0, writer=self._open(0, "nothing"))
        if not tags:
            return
        snapshot = self._here.read("snapshot", brief=True)
        self._here.refresh()
        shown = {run: each["id"] for run, each in next(self._here.tables([snapshot["id"]]))[1].items()}
        if growing is not None and snapshot["watermark"] == self._entries[growing][runs[growing]]["span"][1]:
            wanted |= {growing: live["id"]} if (live := self._here.live) else {}
        rows = (
            snapshot["rows"]
            if self._base
            else sum(self._entries[run][each]["rows"] for run, each in runs.items())
        )
        if shown != wanted or len(wanted) != len(runs) or snapshot["rows"] != rows:
            raise ConflictError(f"{self._db.dataset!r} was changed during the import")
        for tag in tags:
            self._db.action("tag", snapshot=snapshot["id"], name=tag, message=self._message(self._tags[tag]))

    def _finish(self) -> None:
        """What no version and no snapshot shows."""
        if self._manifest["key"] != self._here.key:
            self._db.action("arrange", key=self._manifest["key"], message=self._message("key"))
        for run, entries in () if self._base else self._entries.items():
            live = self._here.live
            versions = [*self._here.versions(run), *([live] if live and live["run"] == run else [])]
            for writes in {tuple(entry["numbered_as"]) for entry in entries.values()}:
                same = [each for each in versions if _write_of(self._id_of(each)) in writes]
                for later in same[1:]:
                    if later.get("numbering") != same[0].get("numbering"):
                        self._db.action("arrange", run=run, id=later["id"], numbering=same[0]["id"])
        runs = [] if self._base else [run for run in self._here.current if self._here.versions(run)]
        known = {each["run"] for each in self._here.read("renumbered", runs=runs)["renumbered"]}
        for run in known ^ self._renumbered.intersection(runs):
            first = self._here.versions(run)[0]["id"]
            self._db.action("arrange", run=run, id=first, renumbered=run in self._renumbered)
        for tag, mark in self._known_tags.items():
            if mark and tag in self._standing and tag not in self._tags:
                self._db.action("untag", name=tag, message=self._message(mark.what))

    def _load(self, new: list[tuple[int, Json]]) -> None:
        """Small runs share an upload, since each upload costs a commit."""
        versions = (self._describe(entry) | {"numbering": None} for _, entry in new)
        for _, alike in groupby(versions, lambda each: [*each["columns"].items()]):
            some = list(alike)
            message = self._message(" ".join(f"{each['run']}={each['id']}" for each in some))
            uploads.load(self._db, self._folder, some, {"op": "load", "message": message})
        self._here.refresh()

    def _store(self, run: int, entry: Json) -> None:
        version = self._describe(entry)
        request: Json = {"message": self._message(entry["id"])}
        if self._base:
            writes = entry["numbered_as"] if version["fits"] else None
            request["of"], version["numbering"] = self._base.holding(run, writes)
            uploads.add_columns(self._db, self._folder, version, request)
        elif not version["rows"]:  # Only a live run can have recorded time and no event.
            self._close_live_run()
            self._grow(run, entry)
            self._close_live_run(entry["id"])
        else:
            parent = self._parent(run, version)
            spans = [entry["span"], *([parent["span"]] if parent else [])]
            if (live := self._live_run()) and (
                live["run"] == run or max(end for _, end in spans) > (live["start"] or 0)
            ):
                self._close_live_run()
            in_the_way = {
                other: None
                for other, each in self._here.current.items()
                if other != run
                and each["span"]
                and any(each["span"][0] < end and start < each["span"][1] for start, end in spans)
            }
            seen = self._arrange(in_the_way | ({run: parent["id"]} if parent else {}))
            same = (
                each
                for each in self._here.versions(run)
                if _write_of(self._id_of(each)) in entry["numbered_as"]
            )
            version["numbering"] = next((each["id"] for each in same), None)
            current = self._here.current.get(run)
            if current and (not marked(current, self._origin) or current["id"] != (parent or current)["id"]):
                raise ConflictError(f"run {run} was changed during the import")
            request |= {"op": "reprocess" if current else "load", "dataset_revision": seen}
            uploads.load(self._db, self._folder, [version], request, inherits=parent is not None)
        self._here.refresh()

    def _parent(self, run: int, version: Json) -> Json | None:
        """A copy that has all its events with their records; the current one if that will do."""

        def holds(copy: Json) -> bool:
            write, _, end = self._id_of(copy).removesuffix(_LIVE).partition("_")
            return bool(copy["kept"] and write in version["within"] and int(end) >= version["within"][write])

        current = self._here.current.get(run)
        copies = [*([current] if current and current["span"] else []), *self._here.versions(run)]
        return next(filter(holds, copies), None)

    def _may_grow(self, run: int, entry: Json) -> bool:
        if self._here.live:
            end = self._watermark()
            return end is None or bool(end <= entry["span"][1])
        return not self._copy(run, entry["id"]) and not self._parent(run, self._describe(entry))

    def _grow(self, run: int, entry: Json) -> None:
        """Its writer is its message. So the import can go on, but not once another writer has had the run."""
        if not self._here.live:
            current = self._here.current.items()
            self._arrange(
                {other: None for other, each in current if other == run or each["span"][1] > entry["span"][0]}
            )
            self._open(run, f"{_write_of(entry['id'])}_{os.urandom(4).hex()}")
        if (live := self._here.live) and (watermark := self._watermark()) != entry["span"][1]:
            uploads.append(self._db, self._folder, self._describe(entry), live["message"], watermark)
            self._here.refresh()

    def _open(self, run: int, what: str) -> str:
        """A conflict if the dataset has changed unseen, or this could fence another job's writer."""
        message, seen = self._message(what), self._here.revision
        self._db.action("open_run", run=run, writer=message, message=message, dataset_revision=seen)
        self._here.refresh()
        return message

    def _close_live_run(self, as_id: str | None = None) -> None:
        """First it gets all that the export has of it, so that its other versions can inherit the records."""
        if not (live := self._here.live):
            return
        if as_id is None and (entries := self._of_write(live["run"], self._id_of(live))):
            self._grow(live["run"], max(entries, key=lambda each: each["span"][1]))
        message = self._message(as_id or f"{_write_of(self._id_of(live))}_{self._watermark()}")
        self._db.action("close_run", run=live["run"], writer=live["message"], message=message)
        self._here.refresh()

    def _arrange(self, wanted: dict[int, Any]) -> int:
        """Gives each of these runs that copy, or none. Returns the revision that was last seen."""
        seen, current = self._here.revision, self._here.current
        runs = [
            {"run": run, "id": each} for run, each in wanted.items() if current.get(run, {}).get("id") != each
        ]
        if not runs:
            return seen
        if any(not marked(current[each["run"]], self._origin) for each in runs if each["run"] in current):
            raise ConflictError(f"{self._db.dataset!r} was changed during the import")
        self._db.action("arrange", runs=runs, dataset_revision=seen, message=self._message("runs"))
        self._here.refresh()
        return self._here.revision

    def _copy(self, run: int, wanted: str) -> Json | None:
        copies = (each for each in self._here.versions(run) if each["kept"] and self._id_of(each) == wanted)
        return next(copies, None)

    def _of_write(self, run: int, some_id: str) -> list[Json]:
        return [
            each
            for each in self._entries.get(run, {}).values()
            if _write_of(each["id"]) == _write_of(some_id)
        ]

    def _live_run(self) -> Json:
        """Its `run`, `start` and `end`, if there is one."""
        if not (live := self._here.live):
            return {}
        runs = self._here.read("runs", brief=True)["runs"]
        return next((each for each in runs if each["run"] == live["run"]), {})

    def _watermark(self) -> int | None:
        return self._live_run().get("end")

    def _describe(self, entry: Json) -> Json:
        version = dict(json.loads(self._folder.read(entry, counts=False)))
        return version | {"renumbered": version["run"] in self._renumbered}

    def _id_of(self, copy: Json) -> str:
        return mark.what if (mark := marked(copy, self._origin)) else ""

    def _message(self, what: str) -> str:
        return Mark(self._origin, self._manifest["revision"], what).message()


class _Base:
    """The copy of the dataset that a friend was added to."""

    def __init__(self, db: Connection, of: Json) -> None:
        self._of, self._history = of, find_copy(db, of["dataset"], of["origin"])
        snapshots = [
            *self._history.read("tags")["tags"].values(),
            self._history.read("snapshot", brief=True)["id"],
        ]
        self._history.refresh()
        self._tables = list(self._history.tables(snapshots))[::-1]
        self._filled: dict[str, set[int]] = {}

    def holding(self, run: int, writes: list[str] | None) -> tuple[str, str | None]:
        """A snapshot with a copy of one of those, and that copy. None is for values that fit no version."""
        for snapshot, table in self._tables:
            mark = marked(table.get(run, {}), self._of["origin"])
            if writes is None or (
                mark and _write_of(mark.what) in writes and self._has_events(snapshot, run)
            ):
                return f"{self._history.dataset}@{snapshot}", table[run]["id"] if writes else None
        raise InputError(
            f"the columns need a later version of run {run}: export and import {self._of['dataset']!r} first"
        )

    def _has_events(self, snapshot: str, run: int) -> bool:
        if snapshot not in self._filled:
            runs = self._history.read("runs", snapshot=snapshot)["runs"]
            self._filled[snapshot] = {each["run"] for each in runs if each["rows"]}
        return run in self._filled[snapshot]


def _write_of(some_id: str) -> str:
    return some_id.partition("_")[0]
