"""Holds a record against the five promises. It needs neither the cluster nor the client."""

from bisect import bisect_left
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import accumulate

import numpy as np
import pyarrow as pa

from tests import reference

from . import friends
from .model import SWAPS, Model, UnknownVersion
from .record import Record

DURABLE, EXACT, RAW, ATOMIC, HONEST = range(1, 6)
ACCESS = "about users"
MUST_CONFLICT = {"fenced_append", "altered_resend", "spoiled_append"}
QUESTIONS = ["search", "count", "cut_flow", "histogram", "fetch_around"]
LIVE_TIMES = ["live_time", "live_time_both_ways"]
EVENT_ORDER = [(name, "ascending") for name in ["time", "run", "event"]]
MAY_BE_REFUSED = {*QUESTIONS, *LIVE_TIMES, "snapshot", "fetch", "status", "abandoned_swap", "use_token"}
MAY_BE_REFUSED |= {"search_friend", "read_published", "list_published", "search_with_quality", "rates"}
MAY_BE_REFUSED |= {"try_right"}


@dataclass
class Violation:
    promise: int | str
    call: dict
    problem: str

    def __str__(self):
        return f"promise {self.promise}, line {self.call['line']}, {self.call['op']}: {self.problem}"


def check(directory):
    """Every violation in the record."""
    return list(Checker(Record(directory)).violations())


def rows_of(table, *names):
    return zip(*(table[name].to_numpy().tolist() for name in names), strict=True)


def completed(table, expected):
    """A result of chosen columns, with the others as they should be. So its addresses have their events."""
    return pa.table({name: each[name] for each in [expected, table] for name in each.column_names})


def without_nulls(events):
    """For the reference. A run that lacks a column gets NaN or 0, which no answered search may depend on."""
    for place, field in enumerate(events.schema):
        if pa.types.is_integer(field.type) and events[place].null_count:
            events = events.set_column(place, field, events[place].fill_null(0))
    return events


def expected_rows(pairs, events, got):
    """A column is null for a run that lacks it, and may be left out if all are null, as may `distance`."""
    table = pairs.table()
    if not (lacked := [name for name in events.column_names if name != "raw" and events[name].null_count]):
        return table
    events = events.sort_by(EVENT_ORDER)
    columns = {name: table[name] for name in table.column_names}
    for member, rows in pairs.rows.items():
        columns |= {f"{member}_{name}": events[name].take(rows) for name in lacked}
    optional = {f"{member}_{name}" for member in pairs.rows for name in lacked}
    empty = {name for name in optional if columns[name].null_count == len(table)}
    if empty & {"prompt_x", "prompt_y", "prompt_z"}:
        empty.add("distance")
    return pa.table(columns).drop_columns((empty & columns.keys()) - set(got.column_names))


def histogram(pairs, axis):
    """With the underflow, and the overflow that also takes NaN."""
    values = pairs.table()[axis["of"].replace(".", "_")].to_numpy().astype(np.float64)
    bins = np.searchsorted(axis["edges"], values, "right")
    return np.bincount(bins, minlength=len(axis["edges"]) + 1).tolist()


def is_within(times, intervals):
    return ((intervals[:, :1] <= times) & (times < intervals[:, 1:])).any(axis=0)


class Checker:
    def __init__(self, record):
        self.record = record
        self.model = Model(record)
        self.latest = [call for call in record.answered("snapshot") if call["request"]["name"] is None]
        self.digests = {}  # By address: the digest of what was written for the event that has it.
        self.addresses = {}  # By (run, version, event).

    def violations(self):
        writes = [self.watermarks, self.resumptions, self.answers, self.versions]
        reads = [
            self.names,
            self.searches,
            self.lacked_columns,
            self.live_times,
            self.listed_vetoes,
            self.fetches,
        ]
        for part in [self.errors, *writes, *reads, self.tokens, self.expiries]:
            yield from part()
        yield from (Violation(*each) for each in friends.violations(self.record))

    def errors(self):
        """A valid call fails only with a retryable error, and an invalid write always fails."""
        for call in self.record.calls:
            error = call.get("error", {})
            if self.needed_lost_data(call) or (call["op"], error.get("kind")) == ("use_token", "DeniedError"):
                continue
            if error.get("kind") == "InputError" and "needs" in call["request"]:
                continue  # For `lacked_columns` to judge.
            is_twin = error.get("kind") == "InputError" and "has dropped that event" in error["message"]
            if is_twin and self.model.revives_a_twin(call):
                continue  # Drawn times bring this about once in some 10,000 reprocessings.
            if call["op"] in MUST_CONFLICT:
                if error.get("kind") != "ConflictError":
                    yield Violation(DURABLE, call, f"no conflict, but {error or 'an acknowledgement'}")
            elif call["op"] == "stranded_append":
                if not error:
                    yield Violation(DURABLE, call, "acknowledged, though an earlier batch failed")
            elif error and (
                (call["op"] == "append" and self.was_stopped(call)) or self.lost_with_its_catalog(call)
            ):
                continue
            elif error and (error["kind"] != "RetryableError" or call["op"] not in MAY_BE_REFUSED):
                yield Violation(DURABLE if call["op"] == "audit" else HONEST, call, str(error))
        if not self.record.sent("audit"):
            yield Violation(DURABLE, self.record.calls[-1], "the record ends without an audit")

    def needed_lost_data(self, call):
        error = call.get("error", {})
        return (
            error.get("kind") == "ConflictError"
            and "written off" in error["message"]
            and any(
                spell["start"] < call["end"] and call["start"] < spell["end"]
                for spell in self.record.sent("written_off")
            )
        )

    def lost_with_its_catalog(self, call):
        """Its snapshot showed a write, and the whole catalog was lost before that was acknowledged.

        An id that a writer was given, then or after the recovery, must stay.
        """
        name = call["request"].get("snapshot") or call["request"].get("name")
        shown = next((each for each in self.record.calls if each.get("answer", {}).get("id") == name), None)
        if not name or not shown or call["error"]["kind"] != "InputError":
            return False
        if any(write["answer"]["id"] == name for write in self.record.answered("append", "resend", *SWAPS)):
            return False
        return "has no snapshot" in call["error"]["message"] and any(
            write["start"] < shown["end"]
            and shown["start"] < loss["start"] < min(write["end"], call["end"])
            and self.model.may_show(name, write)
            for loss in self.record.sent("catalog_lost")
            for write in self.record.sent("append", "open_run", "close_run", *SWAPS)
        )

    def was_stopped(self, append):
        """The batch was fenced on its way, or given up because one that travelled ahead of it failed."""
        kind, run = append["error"]["kind"], append["request"]["run"]
        others = [call for call in self.record.sent("open_run", "append") if call["request"]["run"] == run]
        if kind == "ConflictError":
            return any(
                call["op"] == "open_run" and append["start"] < call["start"] < append["end"]
                for call in others
            )
        return kind == "Error" and any(
            "error" in call and call["start"] < append["start"] < call["end"] for call in others
        )

    def watermarks(self):
        """A watermark covers every one seen before the call began, and lies where a batch sent ended.

        Only the first batch after a trim takes it back, and from then on only later watermarks count.
        """
        calls = [*self.latest, *self.record.answered("append", *SWAPS)]
        rewinds = self.model.rewinds
        starts = [call["start"] for call in rewinds]
        eras = [self.seen_since(calls, rewind) for rewind in [None, *rewinds]]
        for call in calls:
            seen, highest = eras[bisect_left(starts, call["end"])]
            watermark, floor = call["answer"]["watermark"], highest[bisect_left(seen, (call["start"],))]
            if watermark < max(floor, call["request"].get("until", 0)):
                yield Violation(DURABLE, call, f"the watermark went back from {floor} to {watermark}")
            batch = self.model.ended.get(watermark)
            if not batch or batch["start"] > call["end"]:
                yield Violation(DURABLE, call, f"no batch sent so far ends at the watermark {watermark}")
            elif any(batch["start"] < each["start"] and each["end"] < call["start"] for each in rewinds):
                yield Violation(DURABLE, call, f"the watermark {watermark} had been taken back")

    def seen_since(self, calls, rewind):
        """When each watermark was seen, and the highest before each."""
        seen = [(call, call["answer"]["watermark"]) for call in calls]
        seen += [(call, call["request"]["watermark"]) for call in self.record.sent("progress")]
        seen = sorted(
            (call["end"], watermark)
            for call, watermark in seen
            if not rewind or call is rewind or call["start"] > rewind["end"]
        )
        return seen, [0, *accumulate((watermark for _, watermark in seen), max)]

    def resumptions(self):
        """A writer resumes at its last acknowledged batch, or at a later one that failed on its way."""
        allowed = defaultdict(lambda: [None])
        for call in self.record.sent("append", "open_run"):
            run = call["request"]["run"]
            if call["op"] == "append":
                allowed[run] = [*([] if "answer" in call else allowed[run]), call["request"]["until"]]
            elif "answer" in call:
                if (watermark := call["answer"]["watermark"]) not in allowed[run]:
                    yield Violation(DURABLE, call, f"resumed at {watermark}, not one of {allowed[run]}")
                allowed[run] = [watermark]

    def answers(self):
        """A write's snapshot reaches past its batch, and has the watermark that readers see in it."""
        for call in self.record.answered("append", "resend", *SWAPS):
            answer = call["answer"]
            described = self.model.snapshots.get(answer["id"], answer)["watermark"]
            if not call["request"].get("until", 0) <= answer["watermark"] == described:
                yield Violation(DURABLE, call, f"the snapshot {answer['id']} has the wrong watermark")

    def versions(self):
        """The latest snapshot holds each run's last acknowledged write, or one in flight."""
        for call in self.model.contradictions:
            yield Violation(ATOMIC, call, "the snapshot returned does not hold the write")
        for call in self.latest:
            runs = dict(call["answer"]["runs"])
            for run, swaps in self.model.swaps.items():
                allowed = [1 if run in self.model.live_runs else None]
                for swap, version in swaps:
                    if "answer" in swap and swap["end"] < call["start"]:
                        allowed = [version]
                    elif swap["start"] < call["end"]:
                        allowed.append(version)
                if (
                    runs.get(run) not in allowed
                    and run in runs.keys() | self.model.swaps.keys() - self.model.live_runs
                ):
                    yield Violation(
                        DURABLE, call, f"run {run} has version {runs.get(run)}, not one of {allowed}"
                    )
        for call in self.record.answered("snapshot"):
            runs, watermark = dict(call["answer"]["runs"]), call["answer"]["watermark"]
            for run in self.model.live_runs - runs.keys():
                if self.model.spans[run, 1]["min"] < watermark and not self.model.came_after(run, watermark):
                    yield Violation(DURABLE, call, f"run {run} lies below the watermark, but is missing")

    def names(self):
        """An id or a tag always means the same snapshot."""
        tags = {call["request"]["name"]: call["request"]["id"] for call in self.record.sent("tag")}
        for call in self.record.answered("snapshot"):
            name, answer = call["request"]["name"], call["answer"]
            if name and answer["id"] != tags.get(name, name):
                yield Violation(EXACT, call, f"{name} gave the snapshot {answer['id']}")
            if answer | {"runs": dict(answer["runs"])} != self.model.snapshots[answer["id"]]:
                yield Violation(EXACT, call, f"the snapshot {answer['id']} has changed")

    def searches(self):
        with ThreadPoolExecutor(6) as pool:
            for found in pool.map(lambda call: list(self.search(call)), self.record.answered(*QUESTIONS)):
                yield from found

    def search(self, call):
        snapshot, spec = call["request"]["snapshot"], call["request"]["search"]
        times = call["request"].get("span") or spec.get("times", [0, 2**62])
        start, end = int(np.min(times)), int(np.max(times))
        reach = call["request"]["reach"]
        try:
            events = self.model.events(snapshot, start - reach, end + reach)
        except UnknownVersion as error:
            yield Violation(ATOMIC, call, str(error))
            return
        expected = reference.Pairs(without_nulls(events), spec)
        if call["op"] == "count":
            if call["answer"]["count"] != len(expected):
                yield Violation(EXACT, call, f"counted {call['answer']['count']}, not {len(expected)}")
            return
        if call["op"] == "cut_flow":
            left = [count for step, count in expected.left.items() if step != "where" or step in spec]
            if call["answer"]["left"] != left:
                yield Violation(EXACT, call, f"{call['answer']['left']} were left, not {left}")
            return
        if call["op"] == "histogram":
            if call["answer"]["counts"] != (counts := histogram(expected, call["request"]["axis"])):
                yield Violation(EXACT, call, f"counted {call['answer']['counts']}, not {counts}")
            return
        if call["op"] == "fetch_around":
            yield from self.records_around(call, expected, events)
            return
        table = self.record.table(call["answer"]["table"])
        expected = expected_rows(expected, events, table)
        if "columns" in spec:
            if (got := (table.column_names, len(table))) != (spec["columns"], len(expected)):
                yield Violation(EXACT, call, f"got {got}, not {spec['columns'], len(expected)}")
                return
            table = completed(table, expected)
        if problem := reference.difference(table, expected):
            yield Violation(ATOMIC if self.is_torn(table, events) else EXACT, call, problem)
        else:
            yield from self.learn_addresses(call, table, events, self.model.snapshots[snapshot]["runs"])

    def lacked_columns(self):
        """A search is refused just if a run in its reach lacks a column that it needs."""
        for call in self.record.sent(*QUESTIONS):
            request, refused = call["request"], call.get("error", {}).get("kind") == "InputError"
            if "needs" not in request or not (refused or "answer" in call):
                continue
            ((start, end),), (low, high) = request["search"]["times"], request["looks"]
            if "table" in call.get("answer", {}):
                yield from self.columns_of_no_run(call, start + low, end + high)
            if not refused:  # An answer may rest on the prompts that there are.
                prompts = self.model.events(request["snapshot"], start, end)["time"].to_numpy()
                start, end = int(prompts.min()), int(prompts.max()) + 1
            seen = self.model.events(request["snapshot"], start + low, end + high)
            lacked = [
                name for name in request["needs"] if name not in seen.column_names or seen[name].null_count
            ]
            if refused and not lacked:
                yield Violation(HONEST, call, f"refused, though no column is lacking: {call['error']}")
            elif lacked and not refused:
                yield Violation(HONEST, call, f"answered, though a run in reach lacks {lacked}")

    def columns_of_no_run(self, call, start, end):
        seen = self.model.events(call["request"]["snapshot"], start, end)
        had = {"address", *(name for name in seen.column_names if seen[name].null_count < len(seen))}
        names = self.record.table(call["answer"]["table"]).column_names
        if extra := {name.removeprefix("prompt_") for name in names if name.startswith("prompt_")} - had:
            yield Violation(EXACT, call, f"no run in reach has the columns {extra}")

    def live_times(self):
        """Each run is recorded from its first event to its last, and each muon blinds it for `dead_time`."""
        for call in self.record.answered("live_time"):
            request = call["request"]
            times, versions = np.array(request["times"]), self.model.snapshots[request["snapshot"]]["runs"]
            spans = {run: self.model.spans[run, versions[run]] for run in request["runs"]}
            start = min(span["min"] for span in spans.values()) - request["dead_time"]
            events = self.model.events(request["snapshot"], start, int(times.max()))
            muons = events["time"].to_numpy()[events["flags"].to_numpy() & 1 == 1]
            blind = np.stack([muons, muons + request["dead_time"] + 1], axis=1)
            ends = [[span["min"], span["max"] + 1] for span in spans.values()]
            edges = np.unique(np.concatenate([times, blind, ends]))
            pieces, expected = edges[:-1], {}
            recorded = np.diff(edges) * is_within(pieces, times)
            live = recorded * ~is_within(pieces, blind)
            for run, span in spans.items():
                if recorded[own := (span["min"] <= pieces) & (pieces <= span["max"])].any():
                    expected[run] = (recorded[own].sum(), live[own].sum(), 0)
            got = {row["run"]: (row["recorded"], row["live"], row["error"]) for row in call["answer"]["runs"]}
            if wrong := [run for run in got.keys() | expected.keys() if got.get(run) != expected.get(run)]:
                run = wrong[0]
                yield Violation(EXACT, call, f"run {run} has {got.get(run)}, not {expected.get(run)}")

    def listed_vetoes(self):
        """Live time is the same with skims as without."""
        for call in self.record.answered("live_time_both_ways"):
            if call["answer"]["listed"] != call["answer"]["plain"]:
                yield Violation(EXACT, call, f"skims change the live time: {call['answer']}")

    def records_around(self, call, pairs, events):
        """Every event that is near enough to a member comes once, in event order, with its own record."""
        members = np.sort(np.concatenate([pairs.events.time[rows] for rows in pairs.rows.values()]))
        events = events.sort_by(EVENT_ORDER)
        time, around = events["time"].to_numpy(), call["request"]["around"]
        near = np.searchsorted(members, time - around) < np.searchsorted(members, time + around, "right")
        got, expected = self.record.table(call["answer"]["table"]), events.filter(near)
        if any(got[name].to_pylist() != expected[name].to_pylist() for name in ["run", "event", "time"]):
            yield Violation(EXACT, call, f"got {len(got)} events, which are not the {len(expected)} near")
        elif got["raw"].to_pylist() != expected["raw"].to_pylist():
            yield Violation(RAW, call, "a record's bytes are not those written")

    def is_torn(self, table, events):
        """Some row comes from another version of its run than the snapshot's."""
        editions = set(rows_of(events, "run", "edition"))
        return not editions.issuperset(rows_of(table, "prompt_run", "prompt_edition"))

    def learn_addresses(self, call, table, events, versions):
        members = ["prompt", "delayed"] if "dt" in table.column_names else ["prompt"]
        if chosen := call["request"]["search"].get("columns"):
            members = [each for each in members if f"{each}_address" in chosen]
            if not members:
                return
        columns = ["run", "event", "address"]
        found = [
            table.select([f"{each}_{name}" for name in columns]).rename_columns(columns) for each in members
        ]
        found = pa.concat_tables(found).group_by(columns, use_threads=False).aggregate([])
        found = found.join(events.select(["run", "event", "raw"]), ["run", "event"], use_threads=False)
        for run, event, address, raw in rows_of(found, *columns, "raw"):
            if (address is None) != (raw is None) or self.digests.setdefault(address, raw) != raw:
                yield Violation(RAW, call, f"event {event} of run {run} has another record's address")
                return
            if self.addresses.setdefault((run, versions[run], event), address) != address:
                yield Violation(EXACT, call, f"the address of event {event} of run {run} has changed")
                return

    def fetches(self):
        for call in self.record.answered("fetch"):
            asked = self.record.table(call["request"]["table"])["address"].to_pylist()
            got = self.record.table(call["answer"]["table"])
            if got["address"].to_pylist() != asked:
                yield Violation(
                    RAW, call, f"asked for {len(asked)} records; got {len(got)}, or in another order"
                )
            elif any(
                self.digests.get(address, raw) != raw for address, raw in rows_of(got, "address", "raw")
            ):
                yield Violation(RAW, call, "a record's bytes are not those written")

    def expiries(self):
        """An owner's snapshot is whole, unless an expiry has begun while it was superseded and had no tag.

        Once such an expiry has been answered, the snapshot says that it has expired.
        """
        holds, latest, tags, expired_by = {}, None, {}, {}
        for call in self.record.sent("own_change", "own_tag", "own_untag", "own_expire", "own_trespass"):
            request, answer = call["request"], call.get("answer", {})
            if "id" in answer:
                holds[latest := answer["id"]] = request["holds"]
            elif call["op"] == "own_tag":
                tags[request["name"]] = request["id"]
            elif call["op"] == "own_untag":
                del tags[request["name"]]
            elif call["op"] == "own_expire":
                expired_by = dict.fromkeys(holds.keys() - {latest, *tags.values()}, call) | expired_by
            elif "allowed" in answer:
                yield Violation(ACCESS, call, "an owner expired snapshots of another's dataset")
        audit = next(iter(self.record.sent("audit")), None)
        for call in self.record.answered("own_read"):
            snapshot, answer = call["request"]["id"], call["answer"]
            expiry = expired_by.get(snapshot)
            if "refusal" in answer:
                if not expiry or call["end"] < expiry["start"] or "expired" not in answer["refusal"]:
                    yield Violation(DURABLE, call, f"a kept snapshot is refused: {answer['refusal']}")
            elif (
                self.record.table(answer["table"]).to_pydict()
                != self.record.table(holds[snapshot]).to_pydict()
            ):
                yield Violation(EXACT, call, "a snapshot has other events or records than were written")
            elif expiry and "answer" in expiry and audit and audit["start"] < call["start"]:
                yield Violation(DURABLE, call, "a snapshot that has expired is back")

    def tokens(self):
        """A token works until its user's removal. Then only a node that may not have heard of that takes it:
        the cluster has a fault, and the node has not answered `latest` since."""
        removals = {call["request"]["name"]: call for call in self.record.sent("remove_user")}
        marks, heard = self.record.sent("calm", "unsettled", "fault"), set()
        for call in self.record.sent("use_token"):
            name, node = call["request"]["name"], call["request"]["node"]
            removal = removals.get(name)
            if not removal or call["end"] < removal["start"]:
                if call.get("error", {}).get("kind") == "DeniedError":
                    yield Violation(ACCESS, call, "denied before the user was removed")
            elif "answer" in call and "answer" in removal:
                last = next((mark for mark in reversed(marks) if mark["start"] < call["end"]), None)
                calm = last and last["op"] == "calm" and last["start"] < removal["start"]
                if calm or (name, node) in heard:
                    yield Violation(ACCESS, call, f"node {node} took the token of a removed user")
                heard.add((name, node))
