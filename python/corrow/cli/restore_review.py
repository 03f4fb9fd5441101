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
_DURING_RECOVERY = (
    "The catalog was restored, or lost voters. Writes and the latest snapshot wait until you agree to this:",
    "Old disks can hide the last writes without a trace, so compare each snapshot with the writers' logs.\n"
    "If something is missing, start the nodes and mount the disks that have it, and review again.\n"
    "What turns up after you agree is only salvaged into datasets of its own.",
)
_AFTER_RECOVERY = (
    "The disks hold writes that the recovery ended without. They change no dataset:",
    "Writes go on, and nothing is deleted. First mount any disk that is still away.\n"
    "Make sure that you can load again what would be given up.",
)


@dataclass(frozen=True)
class _Review:
    restore: Json
    disks: dict[int, tuple[int, ...]]  # The `_COUNTERS` of each node that awaits the review, and answers.
    absent: list[int]
    unreadable: bool
    files: str | None  # It changes when a disk turns up.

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
        recovery = status["restore"]["recovery"]
        files = recovery.get("files") if recovery else status["restore_files"]
        return cls(status["restore"], disks, absent, unreadable, files)

    @property
    def doubts(self) -> list[str]:
        return list((self.restore["recovery"] or self.restore)["doubts"])

    def request(self, keep_files: bool = False) -> Json:
        request = {"id": self.restore["id"], "doubts": self.doubts, "users": self.restore["users"]}
        if self.disks and not keep_files:
            request["files"] = self.files
            request["nodes"] = [] if self.restore["recovery"] else sorted(self.disks)
        return request

    @property
    def code(self) -> str:
        """It names the restore, snapshots, doubts and disks that were shown, so it covers nothing unseen."""
        return hashlib.sha256(repr(self.request()).encode()).hexdigest()[:10]


def report(db: Database, timeout: float | None) -> str:
    review = _Review.of(db, timeout)
    if review is None:
        return _NOTHING
    if review.doubts:
        heading, advice = _DURING_RECOVERY if review.restore["recovery"] else _AFTER_RECOVERY
        lines = review.doubts
        if review.restore.get("folded"):
            lines = db.action("unfold_review", doubts=lines)["doubts"]
        sections = [heading, "\n".join(f"  - {line}" for line in lines), advice]
    else:
        sections = ["The catalog was restored, and its recovery has ended. Writes go on."]
    if review.unreadable:
        sections.append("Some data is unreadable: its nodes are away, or it is gone.")
    if review.restore["users"]:
        sections += [
            "The backup's users are suspended, except admin, and will be let in. Some may have been removed\n"
            "since, so first remove those again, with `corrow user remove NAME`:",
            user_table(db),
        ]
    if review.disks:
        sections += _disks(review)
    if review.absent:
        names = ", ".join(map(str, review.absent))
        sections.append(f"These nodes do not answer, so no agreement here covers their files: {names}")
    return "\n\n".join([*sections, f"To go on as listed:\n    corrow catalog agree {review.code}"])


def agree_to(db: Database, code: str, keep_files: bool, timeout: float | None) -> str:
    """Returns what is left to do."""
    review = _Review.of(db, timeout)
    if review is None:
        return _NOTHING
    if code != review.code:
        raise InputError(
            f"{code} is not the code of the review as it stands now: run `corrow catalog review` again"
        )
    db.action("agree_to_restore", **review.request(keep_files))
    left = await_status(db, _still_recovering, timeout)["restore"]
    if left is None:
        return "The restore is complete. Writes go on."
    if left["recovery"]:
        return "The review has changed, and writes still wait: run `corrow catalog review` again."
    kept = "The disks hold further writes" if left["doubts"] else "No file is deleted yet"
    return f"Writes go on. {kept}: see `corrow catalog review`."


def _awaiting(status: Json) -> dict[int, Json]:
    """The nodes whose files can be reviewed. None can while anything is in doubt."""
    restore = status["restore"]
    if restore and restore["recovery"]:  # Its offer is for all nodes at once.
        is_offered = restore["recovery"].get("files") and all(node["counters"] for node in status["nodes"])
    else:
        is_offered = restore and not restore["doubts"]
    nodes = restore["nodes"] if is_offered else []
    return {
        node["id"]: node["counters"] for node in status["nodes"] if node["id"] in nodes and node["counters"]
    }


def _still_recovering(status: Json) -> str | None:
    restore = status["restore"] or {}
    recovery, progress = restore.get("recovery"), restore.get("progress")
    if not recovery["doubts"] if recovery else progress is not None:
        return "the recovery of what the disks hold" + (f" ({progress})" if progress else "")
    return None


def _still_working(status: Json) -> str | None:
    nodes = [node for node, counters in _awaiting(status).items() if not counters.keys() >= set(_COUNTERS)]
    return _still_recovering(status) or (f"{len(nodes)} nodes to count their files" if nodes else None)


def _disks(review: _Review) -> list[str]:
    totals = tuple(map(sum, zip(*review.disks.values(), strict=True)))
    rows = [
        [name, files, size(unknown), size(spare)]
        for name, (files, unknown, spare) in [*review.disks.items(), ("all", totals)]
    ]
    return [
        "The nodes will delete at most these files, for good, unless you add --keep-files. Unknown ones are\n"
        "from after the backup: merged segments, notes, and writes that were never acknowledged or that you\n"
        "have given up. Spare ones were moved or merged, or belong to unfinished loads.",
        text_table(["node", "unknown files", "unknown", "spare"], rows),
    ]
