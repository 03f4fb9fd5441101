"""How much a record holds, and how long the cluster took to recover."""

from collections import Counter
from itertools import pairwise

from . import lane_loads
from .checker import QUESTIONS
from .faults import CLUSTER_FAULTS
from .record import Record

WRITES = ["append", "resend", "open_run", "close_run", "trim"]
NOTES = ["fault", "mend", "calm", "unsettled", "progress", "lanes", "records_saved", "catalog_lost"]
NOTES += ["probations"]


def ingest_stalls(record):
    """The start and end of each time between two answers to the live writer."""
    return list(pairwise(sorted(call["end"] for call in record.answered(*WRITES))))


def search_times(record):
    """Refused searches count too, and so does asking for a snapshot. The final audit does not."""
    end = min((call["start"] for call in record.sent("audit")), default=float("inf"))
    calls = record.sent("snapshot", *QUESTIONS)
    return [(call["start"], call["end"]) for call in calls if call["start"] < end]


def episodes(record):
    """The kinds of each, and the time from its first fault until the cluster had recovered."""
    found = []
    for mark in record.sent("fault", "calm"):
        if mark["op"] == "fault":
            if not found or found[-1]["end"] < mark["start"]:
                found.append({"kinds": [], "start": mark["start"], "end": float("inf")})
            found[-1]["kinds"].append(mark["request"]["kind"])
        elif found:
            found[-1]["end"] = min(found[-1]["end"], mark["start"])
    return found


def longest(record, waits):
    """The longest waits with their faults and Unix times. Faults of the whole cluster are kept apart."""
    known, offset = episodes(record), record.calls[0]["clock"] - record.calls[0]["start"]
    few, whole = [], []
    for start, end in sorted(waits, key=lambda wait: wait[0] - wait[1]):
        kinds = [
            kind for each in known if each["start"] < end and start < each["end"] for kind in each["kinds"]
        ]
        group = whole if CLUSTER_FAULTS.keys() & kinds else few
        group.append(f"{end - start:.1f} s at {start + offset:.0f} ({'+'.join(kinds) or 'no fault noted'})")
    return ", ".join(few[:5]) + (f"\n  in faults of the whole cluster: {whole[0]}" if whole else "")


def highest_totals(record):
    """A node's counters start again with it, so these are lower bounds."""
    seen = [call["answer"].get("totals", {}) for call in record.answered("status")]
    return {name: max(each.get(name, 0) for each in seen) for name in set().union(*seen)}


def degraded_spells(record):
    """The lengths of the times from a status that shows degraded data to the next that shows none."""
    spells, since = [], None
    for call in record.answered("status"):
        if not (redundancy := call["answer"]["redundancy"]):
            continue
        if redundancy["degraded_volumes"] or redundancy["tolerates"] < 2:
            since = since or call["end"]
        elif since:
            spells.append(call["end"] - since)
            since = None
    return sorted(spells, reverse=True), since is not None


def lane_outcomes(record):
    """Counts the tries that sent batches through lanes, by how they ended."""
    swaps = [call for call in record.sent("abandoned_swap") if call["request"]["run"] in lane_loads.RUNS]

    def outcome(sent):
        if any(swap["start"] < sent["since"] < swap["end"] for swap in swaps):
            return "abandoned"
        return "whole" if sent["whole"] else "broken off"

    return Counter(outcome(call["request"]) for call in record.sent("lanes") if call["request"]["batches"])


def resumed_fetches(record):
    return sum(call["request"]["kept"] > 0 for call in record.sent("records_saved"))


def is_retryable(call):
    return call.get("error", {}).get("kind") == "RetryableError"


def summary(directory):
    record = Record(directory)
    calls = [call for call in record.calls if call["op"] not in NOTES]
    faults = Counter(call["request"]["kind"] for call in record.sent("fault"))
    spells, still_degraded = degraded_spells(record)
    repairs = ", ".join(f"{length:.1f} s" for length in spells[:5]) or "never seen degraded"
    return "\n".join(
        [
            f"answered: {dict(Counter(call['op'] for call in calls if 'answer' in call))}",
            f"refused: {dict(Counter(call['op'] for call in calls if 'error' in call))}",
            f"  of those, as retryable: {dict(Counter(call['op'] for call in calls if is_retryable(call)))}",
            f"faults injected here: {faults.total()} {dict(faults)}",
            f"uploads through lanes: {dict(lane_outcomes(record))}",
            f"fetches to a file that resumed: {resumed_fetches(record)}",
            f"the nodes' counters reached: {highest_totals(record)}",
            f"slowest searches: {longest(record, search_times(record))}",
            f"longest ingest stalls: {longest(record, ingest_stalls(record))}",
            f"longest times back to full redundancy, of {len(spells)}: {repairs}"
            + ("; degraded at the end" if still_degraded else ""),
        ]
    )
