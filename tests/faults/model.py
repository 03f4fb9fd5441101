"""What each snapshot must hold, worked out from the writes in a record."""

from collections import defaultdict

import pyarrow as pa
import pyarrow.compute as pc

SWAPS = ["load", "reprocess", "revert", "trim"]


class UnknownVersion(Exception):
    pass


def times_by_number(events):
    return dict(zip(events["event"].to_pylist(), events["time"].to_pylist(), strict=True))


class Model:
    """A run has one writer, whose writes take effect in the order sent."""

    def __init__(self, record):
        self.record = record
        self.snapshots = {}  # By id: the first description.
        for call in record.answered("snapshot"):
            self.snapshots.setdefault(
                call["answer"]["id"], call["answer"] | {"runs": dict(call["answer"]["runs"])}
            )
        self.versions = {}  # By (run, version): the rows, with the digests of their raw records.
        self.swaps = defaultdict(list)  # By run: each write of the whole run, and the version that it made.
        self.contradictions = []  # Acknowledged writes whose snapshot does not hold them.
        self.record_counts = {  # By the id of a reprocessing: how many events of its run have a record.
            call["request"]["id"]: call["answer"]["records"] for call in record.answered("count_records")
        }

        self.batches = self._kept_batches(record)
        batches = defaultdict(list)
        for call in self.batches:
            batches[call["request"]["run"]].append(record.table(call["request"]["table"]))
        for run, tables in batches.items():
            self.versions[run, 1] = pa.concat_tables(tables).combine_chunks()
        self.live_runs = set(batches)
        self.ended = {call["request"]["until"]: call for call in self.batches}  # By the watermark they set.
        self.rewinds = []  # The first batch after each trim. Before it lands, the watermark is at its start.
        for trim in record.sent("trim"):
            # One that failed may have taken it back too, and an earlier batch may have ended at the trim.
            if batch := next((call for call in record.sent("append") if call["start"] > trim["start"]), None):
                self.ended.setdefault(trim["request"]["at"], batch)
                self.rewinds.append(batch)
        for call in record.sent(*SWAPS):
            self._add_swap(record, call)
        self.spans = {key: pc.min_max(table["time"]).as_py() for key, table in self.versions.items()}

    @staticmethod
    def _kept_batches(record):
        """The appends, but for those that failed and lie beyond the watermark at which their run resumed."""
        kept, resumed = [], {}
        for call in reversed(record.sent("append", "open_run")):
            run = call["request"]["run"]
            if call["op"] == "open_run":
                if "answer" in call:
                    resumed[run] = call["answer"]["watermark"] or 0
            elif "answer" in call or call["request"]["until"] <= resumed.get(run, float("inf")):
                kept.append(call)
        return kept[::-1]

    def _add_swap(self, record, call):
        request, run = call["request"], call["request"]["run"]
        if call["op"] == "revert":
            table = self.versions[run, request["version"]]
        elif call["op"] == "trim":
            table = self.versions[run, 1].filter(pc.field("time") < request["at"])
        else:
            table = record.table(request["table"])
        if "raw" not in table.column_names:
            table = table.append_column("raw", self._kept_records(call, table))
        if snapshot := self.snapshots.get(call.get("answer", {}).get("id")):
            version = snapshot["runs"].get(run)
        else:  # It failed, and may have landed.
            version = 1 + max((v for r, v in self.versions if r == run), default=0)
        if version is None or self.versions.setdefault((run, version), table) is not table:
            self.contradictions.append(call)
        self.swaps[run].append((call, version))

    def _kept_records(self, call, events):
        """Each event keeps its number's record in the current version. If that lacks the number, the last
        current one that had it gives its record, but only to an event of the same time.

        Only a workload that may meet nodes of 0.9.0 counts the records. Those nodes ignore the time.
        """
        run = call["request"]["run"]
        order = dict.fromkeys([*(version for _, version in reversed(self.swaps[run])), 1])
        versions = [self.versions[run, version] for version in order]
        old = pa.concat_tables(versions, promote_options="permissive")
        if "raw" not in old.column_names:
            return pa.nulls(len(events), pa.string())
        last = old.select(["time", "raw"]).take(pc.index_in(events["event"], old["event"]))
        if self.record_counts.get(call.get("answer", {}).get("id")) == len(last["raw"].drop_null()):
            return last["raw"]
        is_current = pc.is_in(events["event"], versions[0]["event"])
        return pc.if_else(pc.or_(is_current, pc.equal(last["time"], events["time"])), last["raw"], None)

    def revives_a_twin(self, call):
        """Whether the reprocessing, without records or a key, brings a dropped number back at its last time,
        which it had shared then, and shares now with an event that the run has kept.
        """
        request, table = call["request"], self.record.table(call["request"]["table"])
        if "key" in request or "raw" in table.column_names:
            return False
        run, given = request["run"], times_by_number(table)
        order = [version for swap, version in reversed(self.swaps[run]) if swap["start"] < call["start"]]
        current, *earlier = (times_by_number(self.versions[run, version]) for version in [*order, 1])
        kept_times = {time for number, time in given.items() if number in current}
        for number in given.keys() - current.keys():
            last, time = next((each for each in earlier if number in each), {}), given[number]
            if last.get(number) == time and time in kept_times and [*last.values()].count(time) > 1:
                return True
        return False

    def came_after(self, run, watermark):
        """The live run began after the batch that set the watermark. After a trim it may lie below it."""
        batch = self.ended.get(watermark)
        return run in self.live_runs and batch is not None and run > batch["request"]["run"]

    def may_show(self, snapshot, write):
        """The snapshot was first seen after the write began. Could it be one that the write has made?"""
        run, described = write["request"]["run"], self.snapshots.get(snapshot)
        if write["op"] in SWAPS:
            made = next(version for call, version in self.swaps[run] if call is write)
            return not described or described["runs"].get(run) == made
        if write["op"] == "append":
            return bool(described) and described["watermark"] >= write["request"]["until"]
        batches = [call for call in self.batches if call["request"]["run"] == run]
        earlier = [call["request"]["until"] for call in batches if call["start"] < write["start"]]
        if write["op"] == "open_run":  # A takeover changes no snapshot.
            return not earlier and (not described or run in described["runs"])
        return not described or described["watermark"] >= max(earlier, default=0)

    def events(self, snapshot, start, end):
        """The snapshot's events with start <= time < end."""
        description = self.snapshots[snapshot]
        end = min(end, description["watermark"])
        tables = [next(iter(self.versions.values())).slice(0, 0)]
        for key in description["runs"].items():
            if key not in self.versions:
                if key[0] not in self.live_runs and key[0] not in self.swaps and key[1] == 1:
                    continue  # Opened, with no batch sent yet.
                raise UnknownVersion(f"nobody wrote version {key[1]} of run {key[0]}")
            if key[1] == 1 and self.came_after(key[0], description["watermark"]):
                continue
            if self.spans[key]["max"] >= start and self.spans[key]["min"] < end:
                tables.append(self.versions[key])
        table = pa.concat_tables(tables, promote_options="permissive")
        return table.filter(pc.and_(pc.greater_equal(table["time"], start), pc.less(table["time"], end)))
