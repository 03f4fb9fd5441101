"""The usual workload with records in place, beside publishing, restrictions, quality lists and a copy.

Its faults include slow machines and holds, and in the end two machines are destroyed.
"""

from collections import Counter
from functools import partial
from random import Random
from unittest import mock

import corrow
from corrow.second_site import pieces

from . import (
    checker,
    copies,
    friends,
    holds,
    in_place,
    large_runs,
    publishers,
    qualities,
    report,
    rights,
    schedule,
    wide_fetches,
)
from .checker import DURABLE, HONEST, QUESTIONS, Violation
from .faults import FAULTS, SLOW_FAULTS
from .harsh import SMALL_PARTS, HarshWorkload
from .machines import NoRecovery, faulty_cluster
from .record import Record
from .transitions import PATIENCE, destroy_two
from .workload import Workload

PARTS = (publishers, qualities, rights, copies, wide_fetches)
DISKS = ["slow_reads", "slow_disk"]
SLOW = {*SLOW_FAULTS, *DISKS}
HOLDS = {"hold": False, "hold_and_destroy": True}
LOGGED = ["load", "reprocess", "tag"]


class TogetherWorkload(Workload):
    parts = PARTS

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.published = []  # Each name and version so far.
        self.struck = []  # The nodes of the faults that are not yet mended.
        self.more_clients += [client for part in self.parts for client in part.CLIENTS]
        self.files = self.record.directory.absolute() / "files"
        self.files.mkdir()

    def connect(self, timeout):
        return corrow.connect(
            self.config, self.dataset, timeout=timeout, raw_roots={in_place.ROOT: self.files}
        )

    def note(self, op, **details):
        super().note(op, **details)
        if op == "calm":
            self.struck = []
        elif op == "fault" and "node" in details:
            self.struck = [*self.struck, details["node"]]

    def as_sent(self, table):
        return in_place.with_pointers(table, self.files)

    def audit(self, rng):
        super().audit(rng)
        with self.record.call("audit"):
            publishers.audit(self)
            if copies in self.parts:
                copies.move_and_read(self, rng, is_audit=True)
            with self.record.call("log") as answer:
                answer["entries"] = self.connect(self.patience).log()


class RestoredTogetherWorkload(TogetherWorkload):
    """A restore suspends accounts or loses them, and may lose a snapshot that an export has begun on."""

    parts = (publishers, qualities)


class HarshTogetherWorkload(HarshWorkload):
    def all_clients(self):
        return [*super().all_clients(), partial(qualities.read_skims, self), partial(copies.keep_up, self)]

    def run(self, during, only=None):
        """As at their real sizes, an export's pieces are too small to come in parts."""
        with mock.patch.object(pieces, "PIECE_BYTES", SMALL_PARTS["_LONG_STREAM_BYTES"] // 2):
            super().run(during, only)


CLIENTS = {
    "together": TogetherWorkload,
    "harsh": HarshTogetherWorkload,
    "large": partial(Workload, large=True),
}


def log_violations(record, _):
    """Each load, reprocessing and tag is there once."""
    made = [[c["op"], c["request"].get("name") or [c["request"]["run"]]] for c in record.answered(*LOGGED)]
    for call in record.answered("log"):
        entries = [each for each in call["answer"]["entries"] if each["action"] in LOGGED]
        if sorted([each["action"], each["tag"] or each["runs"]] for each in entries) != sorted(made):
            yield Violation(
                DURABLE, call, f"its {len(entries)} changes are not the {len(made)} that were made"
            )


def while_slow(record):
    """The searches that lay within an episode whose machines were only slow."""
    spells = [each for each in report.episodes(record) if set(each["kinds"]) <= SLOW]
    return [
        call
        for call in record.sent(*QUESTIONS)
        if any(spell["start"] < call["start"] and call["end"] < spell["end"] for spell in spells)
    ]


def slow_violations(record, _):
    for call in while_slow(record):
        if report.is_retryable(call):
            yield Violation(HONEST, call, f"slow machines had it refused: {call['error']['message']}")


def violations(record):
    judge = checker.Checker(record)
    yield from judge.violations()
    for part in [*(each.violations for each in [*PARTS, holds]), log_violations, slow_violations]:
        yield from part(record, judge.model)


def check(directory):
    """Every violation in the record of any workload."""
    return list(violations(Record(directory)))


def coverage(record):
    """How often each situation came about that a check needs. A trial with a 0 proves too little."""
    held = [call["answer"] for call in record.answered("while_held")]
    counts = {
        "looks at a held node that is down": sum(bool(e["hold"]) and e["state"] == "down" for e in held),
        "searches beside slow machines": len(while_slow(record)),
        "probations": max((call["request"]["count"] for call in record.sent("probations")), default=0),
    }
    if record.sent("load_wide"):
        counts["wide fetches"] = len(record.answered("wide_fetch"))
    if not record.sent("publish"):
        return counts | {"rows searched in skims": report.highest_totals(record)["skim_rows_searched"]}
    batches = Counter(call["answer"]["id"] for call in record.answered("append"))
    reads = [call["answer"] for call in record.answered("read_published")]
    tries = [call["answer"]["allowed"] for call in record.answered("try_right")]
    return counts | {
        "appends that shared a commit": sum(count for count in batches.values() if count > 1),
        "versions read": sum("content" in each for each in reads),
        "versions refused": sum("refusal" in each for each in reads),
        "tries let through": sum(tries),
        "tries denied": tries.count(False),
        "tags read in the copy": sum(bool(call["request"]["tag"]) for call in record.answered("read_copy")),
        **{op: len(record.answered(op)) for op in ["search_with_quality", "rates", "log"]},
    }


def plan(rng, count):
    """The first five have slow machines, a hold and a power cut. Fifteen have every fault of one machine."""
    single, slow = (rng.sample([*kinds], len(kinds)) for kinds in [FAULTS, DISKS])
    first = [[*SLOW_FAULTS], slow, [rng.choice([*SLOW_FAULTS]), rng.choice(single)]]
    first += [["hold_and_destroy"], ["power_cut_and_disks"]]
    rest = [[*hand] for hand in zip(single[::2], single[1::2], strict=False)] + [["split"], ["hold"]]
    hands = (first + rng.sample(rest, len(rest)))[:count]
    return rng.sample(hands, len(hands))


def run_episode(machines, workload, hand, rng):
    if hand[0] in HOLDS:
        holds.run_episode(machines, workload, rng, HOLDS[hand[0]])
    else:  # A node that is cut off serves users for 10 s.
        schedule.run_episode(machines, workload, hand, rng.random(), (12,) if {*hand} <= SLOW else (2, 6, 12))
    with machines.cluster.connect(timeout=PATIENCE) as db:
        counters = [node["counters"] or {} for node in db.status().get("nodes", [])]
    workload.note("probations", count=sum(each.get("probations", 0) for each in counters))


def run(folder, seed, hands, nodes=7, clients="together"):
    """Returns the problems. Records in folder/record."""
    rng, problems = Random(seed), []
    settings = {} if clients == "together" else {"segment_rows": large_runs.SEGMENT_ROWS}
    with faulty_cluster(folder / "cluster", nodes, **settings) as machines:
        workload = CLIENTS[clients](machines.cluster.config, folder / "record", seed, patience=PATIENCE)
        workload.more_clients += friends.CLIENTS

        def strike():
            workload.await_batches(30)
            for machine in machines:
                machine.copy_disk()
            try:
                for hand in hands:
                    run_episode(machines, workload, hand, rng)
            except NoRecovery as error:
                problems.append(f"no recovery from {hand}: {error}")
            else:
                destroy_two(machines, workload, rng)

        workload.run(strike)
    return problems + check(folder / "record")
