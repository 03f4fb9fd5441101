"""How much a record holds, and how long the cluster took to recover."""

from collections import Counter
from itertools import pairwise

from . import lane_loads
from .record import Record

WRITES = ["append", "resend", "open_run", "close_run"]
NOTES = ["fault", "mend", "calm", "unsettled", "progress", "lanes", "records_saved"]


def ingest_stalls(record):
    """The times between two answers to the live writer, longest first, each with its start as Unix time."""
    calls = sorted(record.answered(*WRITES), key=lambda call: call["end"])
    stalls = [(b["end"] - a["end"], a["clock"] + a["end"] - a["start"]) for a, b in pairwise(calls)]
    return sorted(stalls, reverse=True)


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


def summary(directory):
    record = Record(directory)
    calls = [call for call in record.calls if call["op"] not in NOTES]
    faults = Counter(call["request"]["kind"] for call in record.sent("fault"))
    stalls = ", ".join(f"{length:.1f} s at {start:.0f}" for length, start in ingest_stalls(record)[:5])
    spells, still_degraded = degraded_spells(record)
    repairs = ", ".join(f"{length:.1f} s" for length in spells[:5]) or "never seen degraded"
    return "\n".join(
        [
            f"answered: {dict(Counter(call['op'] for call in calls if 'answer' in call))}",
            f"refused: {dict(Counter(call['op'] for call in calls if 'error' in call))}",
            f"faults injected here: {faults.total()} {dict(faults)}",
            f"uploads through lanes: {dict(lane_outcomes(record))}",
            f"fetches to a file that resumed: {resumed_fetches(record)}",
            f"longest ingest stalls: {stalls}",
            f"longest times back to full redundancy, of {len(spells)}: {repairs}"
            + ("; degraded at the end" if still_degraded else ""),
        ]
    )
