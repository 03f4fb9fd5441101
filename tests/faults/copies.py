"""An operator who exports the changing dataset and reads its import under another name, and the check."""

import json
from concurrent.futures import ThreadPoolExecutor

from tests import reference

from . import publishers
from .checker import ATOMIC, EVENT_ORDER, EXACT, RAW, Violation


def in_jobs(move, folder, jobs):
    """Runs may have come meanwhile, so a last call without a part completes the work."""
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda job: move(folder, part=(job, jobs)), range(jobs)))
    return move(folder)


def move_and_read(workload, rng, is_audit=False):
    db, folder = workload.connect(workload.patience), workload.record.directory / "export"
    with db, db._for_dataset(f"{workload.dataset}.copy") as copy:
        for op, move in [("export", db.export), ("import", copy.import_from)]:
            with workload.record.call(op, jobs=(jobs := int(rng.choice([0, 0, 2])))) as answer:
                answer |= in_jobs(move, folder, jobs)
        manifest = json.loads((folder / workload.dataset / "manifest.json").read_text())
        for tag in [None, *rng.permutation([*manifest["tags"]]).tolist()[: 5 if is_audit else 2]]:
            original = workload.describe(db, tag or manifest["latest"])
            run = rng.choice([each for each in original.describe_runs() if each["rows"]])
            scope = {} if is_audit and not tag else {"times": [[run["start"], run["end"] + 10**8]]}
            with workload.record.call("read_copy", snapshot=original.id, tag=tag, **scope) as answer:
                snapshot = copy.snapshot(tag)
                rows = snapshot.search(**scope).table
                raw = publishers.raw_of(copy.fetch(rows["prompt_address"]))
                answer["table"] = workload.record.table(rows.append_column("raw", raw))
                answer["runs"] = list(snapshot.runs.items())


def keep_up(workload, rng):
    while not workload.stopping.wait(2):
        move_and_read(workload, rng)


CLIENTS = [keep_up]


def violations(record, model):
    for call in record.answered("export", "import"):
        if not call["answer"]["complete"]:
            yield Violation(EXACT, call, "it ended incomplete")
    for call in record.answered("read_copy"):
        request, table = call["request"], record.table(call["answer"]["table"])
        ((start, end),) = request.get("times", [[0, 2**62]])
        events = model.events(request["snapshot"], start, end).sort_by(EVENT_ORDER)
        versions = model.snapshots[request["snapshot"]]["runs"]
        if problem := reference.difference(
            table.drop_columns("raw"), reference.search(events.drop_columns("raw"), {})
        ):
            yield Violation(EXACT, call, problem)
        elif table["raw"].to_pylist() != events["raw"].to_pylist():
            yield Violation(RAW, call, "a record's bytes are not those written")
        elif not dict(call["answer"]["runs"]).items() <= versions.items():
            yield Violation(
                ATOMIC, call, f"the copy has the versions {call['answer']['runs']}, not {versions}"
            )
