"""How far a search or a watch has come, and in which snapshots. A watch resumes from that."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from corrow.errors import InputError
from corrow.spans import Span

_EVER = -(2**63)
_NAME = r"[\w.-]+@(?:[0-9a-f]+-){3}[0-9a-f]{16}"
_PAIR = r",(owed|rows|times):(-?[0-9]+):(-?[0-9]+)"
_TEXT = re.compile(rf"(-?[0-9]+),(-?[0-9]+),({_NAME}(?:,{_NAME})*)(?:{_PAIR})*")


class Checksum(NamedTuple):
    start: int  # Of the time that it covers.
    total: int


class Given(NamedTuple):
    """What has come is what this snapshot and these friends hold, from the prompts at `first` on."""

    dataset: str
    snapshot: str
    friends: Sequence[str]
    first: int = _EVER
    owed: Sequence[Span] = ()  # But these prompts have yet to be searched, since a friend did not fit.
    # For when those snapshots have expired: of the latest rows that came, and of the events that were seen.
    rows: Checksum | None = None
    times: Checksum | None = None


class Mark(int):
    """A time up to which the pairs have come. Unlike a bare one, it tells what has changed since."""

    given: Given

    @staticmethod
    def at(until: int, given: Given) -> "Mark":
        mark = Mark(until)
        mark.given = given._replace(first=min(given.first, int(until)))
        return mark

    @staticmethod
    def from_text(text: str) -> "Mark":
        if not (found := _TEXT.fullmatch(text)):
            raise InputError(f"since: give all of what the watch printed when it stopped, not {text!r}")
        own, *friends = found[3].split(",")
        dataset, snapshot = own.split("@")
        pairs = [(key, (int(one), int(other))) for key, one, other in re.findall(_PAIR, text)]
        owed = [pair for key, pair in pairs if key == "owed"]
        sums = {key: Checksum(*pair) for key, pair in pairs if key != "owed"}
        return Mark.at(int(found[1]), Given(dataset, snapshot, friends, int(found[2]), owed, **sums))

    def to_text(self) -> str:
        dataset, snapshot, friends, first, owed, rows, times = self.given
        pairs = [*(("owed", span) for span in owed), ("rows", rows), ("times", times)]
        more = [f"{key}:{pair[0]}:{pair[1]}" for key, pair in pairs if pair]
        return ",".join([str(self), str(first), f"{dataset}@{snapshot}", *friends, *more])
