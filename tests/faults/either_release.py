"""For a workload whose reprocessings may go to a node of either release.

0.9.0 gives a number that comes back its last record whatever its time, and later releases do not. The record
must say which of the two a reprocessing got. The clients of 0.9.0 run this file too, so it imports nothing
of this release.
"""

import uuid
from contextlib import suppress
from pathlib import Path


def _mark(config):
    return Path(config).with_name("all-nodes-new")


def note_releases(config, are_all_new):
    """Call it before an old node starts, and after the last has ended."""
    if are_all_new:
        _mark(config).write_text(uuid.uuid4().hex)
    else:
        _mark(config).unlink(missing_ok=True)


def spell_without_old_nodes(config):
    with suppress(FileNotFoundError):
        return _mark(config).read_text()


class CountsKeptRecords:
    def write_whole_run(self, rng, db, op, run, versions):
        spell = spell_without_old_nodes(self.config)
        snapshot = super().write_whole_run(rng, db, op, run, versions)
        if op == "reprocess" and not (spell and spell == spell_without_old_nodes(self.config)):
            with self.record.call("count_records", id=snapshot.id) as answer:
                found = snapshot.search(times=[self.whole_runs[run][:2]], columns=["prompt_address"]).table
                answer["records"] = len(found["prompt_address"].drop_null())
        return snapshot
