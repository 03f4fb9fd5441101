"""Qualities for tests, and what a person does with a refusal of live time."""

import json
import re
import tomllib

import pytest
from corrow import InputError, Snapshot

# No gap is long enough to be asked about. Any TOML file takes the same as its first line.
STEADY = {"longest_gap": "10000 d"}
STEADY_TOML = 'quality = { longest_gap = "10000 d" }\n'


class Declared(Snapshot):
    """The same snapshot, whose searches have a quality unless they give their own."""

    def __init__(self, snapshot, **quality):
        super().__init__(snapshot.db, {"id": snapshot.id, "watermark": snapshot.watermark})
        self.quality = STEADY | quality

    def _query(self, search, output="rows", **options):
        return super()._query({"quality": self.quality} | search, output, **options)


def entries_in(error):
    blocks = re.findall(r"^\[\[off\]\]\n((?:\w+ = .*\n?)+)", str(error), re.M)
    return [tomllib.loads(block) for block in blocks]


def efficiency_in(error):
    found = re.search(r"efficiency=(?=\[)", str(error))
    return found and json.JSONDecoder().raw_decode(str(error)[found.end() :])[0]


def with_entries(quality, name, entries):
    return quality | {name: [*quality.get(name, []), *entries]}


def scanned(snapshot, quality):
    """As `corrow quality scan --off` leaves it."""
    rows = snapshot.silences(quality=quality).to_pylist()
    return with_entries(
        quality, "off", [{"times": [row.pop("start"), row.pop("end")], **row} for row in rows]
    )


def settled(call, search, was_off=None):
    """The answer and the search that got it, by doing as each refusal says.

    `was_off(entry, refusal)` tells what befell the detector. Without it, each cut is named an efficiency.
    """
    for _ in range(40):
        try:
            return call(**search), search
        except InputError as error:
            before, entries = search, entries_in(error) if was_off else []
            for entry in entries:
                name = "off" if was_off(entry, str(error)) else "quiet"
                search = search | {"quality": with_entries(search["quality"], name, [entry])}
            if not entries and efficiency_in(error):
                search = search | {"efficiency": efficiency_in(error)}
            if search == before:
                raise
    pytest.fail(f"the refusals have no end: {search}")


def always(*_):
    return True


def never(*_):
    return False
