"""What a restored catalog would do, for an administrator to see and agree to."""

import hashlib
from dataclasses import dataclass
from typing import Self

from corrow.cli.user_table import user_table
from corrow.cli.waiting import await_status
from corrow.database import Database
from corrow.display import size, text_table
from corrow.errors import InputError
from corrow.wire import Json

_NOTHING = "No restore awaits a review."
_COUNTERS = ("restore_unknown_files", "restore_unknown_bytes", "restore_spare_bytes")
# What stands before and after a list of doubts.
_DURING_RECOVERY = (
    "The catalog was restored, and can't recover all that the disks may hold beyond the backup:",
    "Writes and the latest snapshot wait. The recovery goes on by itself once nothing is in doubt.\n"
    "Start those nodes and mount those disks if you can. The disks of any two machines can be spared.\n"
    "To write the missing ones off, and go on as things are:",
)
_AFTER_RECOVERY = (
    "The disks hold writes that a recovery ended without, and that can't come back in place:",
    "Writes go on, and nothing is deleted. Mount any disk that is still away, and this is tried again.\n"
    "Otherwise make sure that you can load again what would be given up. To go on as listed:",
)


@dataclass(frozen=True)
class _Review:
    restore: Json
    disks: dict[int, tuple[int, ...]]  # The `_COUNTERS` of each node that awaits the review, and answers.
    absent: list[int]
    unreadable: bool
    files: str | None  # It changes when a disk turns up. Releases before 0.6.2 have none.

    @classmethod
    def of(cls, db: Database, timeout: float | None) -> Self | None:
        status = await_status(db, _still_working, timeout, check_disks=True)
        if not status["restore"]:
            return None
        disks = {
            node: tuple(counters[name] for name in _COUNTERS) for node, counters in _awaiting(status).items()
        }
        absent = [node["id"] for node in status["nodes"] if node["counters"] is None]
        unreadable = status["redundancy"]["tolerates"] < 0
        return cls(status["restore"], disks, absent, unreadable, status.get("restore_files"))

    def users_request(self) -> Json:
        return {"id": self.restore["id"], "users": True}

    def doubts_request(self) -> Json:
        recovery = self.restore["recovery"]
        doubts = recovery["doubts"] if recovery else self.restore.get("doubts", [])
        return {"id": self.restore["id"], "doubts": doubts}

    def disks_request(self) -> Json:
        files = {"files": self.files, "ignorable": ["files"]} if self.files else {}
        return {"id": self.restore["id"], "nodes": sorted(self.disks), **files}


def report(db: Database, timeout: float | None) -> str:
    review = _Review.of(db, timeout)
    if review is None:
        return _NOTHING
    if review.restore["recovery"]:
        sections = _doubts(review, *_DURING_RECOVERY)
    elif review.restore.get("doubts"):
        sections = _doubts(review, *_AFTER_RECOVERY)
    else:
        sections = [
            "The catalog was restored, and has recovered the later runs, batches and tags from the disks."
        ]
        if review.unreadable:
            sections.append("Some data is unreadable: its nodes are away, or it is gone.")
    if review.restore["users"]:
        sections += _users(review, user_table(db))
    if review.disks:
        sections += _disks(review)
    if review.absent:
        names = ", ".join(map(str, review.absent))
        sections.append(f"These nodes do not answer, so no agreement here covers their files: {names}")
    return "\n\n".join(sections)


def agree_to(db: Database, code: str, timeout: float | None) -> str:
    """Returns what has changed."""
    review = _Review.of(db, timeout)
    if review is None:
        return _NOTHING
    for request, effect in [
        (review.doubts_request(), "The recovery goes on. Run `corrow catalog review` again."),
        (review.users_request(), "The users are let in again."),
        (review.disks_request(), "The nodes will delete the files that the review showed."),
    ]:
        if code == _code(request):
            db.action("agree_to_restore", **request)
            return effect
    raise InputError(f"{code} is no code of the review as it stands now: run `corrow catalog review` again")


def _awaiting(status: Json) -> dict[int, Json]:
    """The nodes whose files can be reviewed. None can before the recovery has taken those that it needs."""
    restore = status["restore"]
    nodes = restore["nodes"] if restore and not restore["recovery"] and not restore.get("doubts") else []
    return {
        node["id"]: node["counters"] for node in status["nodes"] if node["id"] in nodes and node["counters"]
    }


def _still_working(status: Json) -> str | None:
    restore = status["restore"] or {}
    recovery, progress = restore.get("recovery"), restore.get("progress")
    if not recovery["doubts"] if recovery else progress is not None:
        return "the recovery of what the disks hold" + (f" ({progress})" if progress else "")
    nodes = [node for node, counters in _awaiting(status).items() if not counters.keys() >= set(_COUNTERS)]
    return f"{len(nodes)} nodes to count their files" if nodes else None


def _code(request: Json) -> str:
    """It names the restore, nodes and disks that were shown, so an agreement covers nothing unseen."""
    return hashlib.sha256(repr(request).encode()).hexdigest()[:10]


def _offer(advice: str, request: Json) -> str:
    return f"{advice}\n    corrow catalog agree {_code(request)}"


def _doubts(review: _Review, heading: str, advice: str) -> list[str]:
    request = review.doubts_request()
    return [heading, "\n".join(f"  - {doubt}" for doubt in request["doubts"]), _offer(advice, request)]


def _users(review: _Review, table: str) -> list[str]:
    return [
        "The backup's users are suspended, except admin. Some of these may have been removed since:",
        table,
        _offer(
            "Remove those with `corrow user remove NAME`. Then let the others in:", review.users_request()
        ),
    ]


def _disks(review: _Review) -> list[str]:
    totals = tuple(map(sum, zip(*review.disks.values(), strict=True)))
    rows = [
        [name, files, size(unknown), size(spare)]
        for name, (files, unknown, spare) in [*review.disks.items(), ("all", totals)]
    ]
    return [
        "The nodes keep these files, for which the catalog has no use. The unknown ones are from after the\n"
        "backup: merged segments, notes, and writes that were never acknowledged or that you have given up.\n"
        "The spare ones were moved or merged, or belong to unfinished loads.",
        text_table(["node", "unknown files", "unknown", "spare"], rows),
        _offer("To delete them for good:", review.disks_request()),
    ]
