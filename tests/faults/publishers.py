"""Users who publish quality lists and results, others who read them, and the check of both.

The cited dataset gets new records and is expired all the time, so only a citation keeps a snapshot there.
"""

import json
from contextlib import suppress

import corrow
import numpy as np
import pyarrow as pa
from corrow import published
from corrow.fetch import SCHEMA

from tests.declarations import STEADY

from . import owners
from .checker import DURABLE, EXACT, Violation
from .record import digest
from .traffic import BATCH_SPAN, ORIGIN, READER_TIMEOUT, RUN_SPAN, TICK

KEPT = 3  # Each publisher withdraws its earlier versions.


class Publisher:
    def __init__(self, workload, ending):
        self.workload, self.db = workload, workload.connect(workload.patience)
        self.name, self.versions = f"{workload.dataset}.{ending}", []

    def publish(self, what, content, **more):
        record, message = self.workload.record, str(next(self.workload.editions))
        with record.call("publish", name=self.name, message=message, content=content, **more) as answer:
            answer["version"] = int(self.db.publish(self.name, what, message).rpartition("@")[2])
        self.versions.append(answer["version"])
        self.workload.published.append((self.name, answer["version"]))
        if len(self.versions) > KEPT:
            with record.call("unpublish", name=self.name, version=self.versions[0]):
                self.db.unpublish(f"{self.name}@{self.versions.pop(0)}")


def publish_qualities(workload, rng):
    """A third of the time is off, and the edges lie where events can."""
    publisher, path = Publisher(workload, "dq"), workload.record.directory / f"{rng.integers(2**62)}.json"
    while not workload.stopping.wait(1):
        first, last = -20 * RUN_SPAN // TICK, (2 * workload.batches_saved + 100) * BATCH_SPAN // TICK
        edges = ORIGIN + TICK * np.sort(rng.choice(np.arange(first, last), 900, replace=False))
        times, runs = edges.reshape(-1, 3)[:, :2].tolist(), [int(rng.integers(1, 9))]
        path.write_text(json.dumps(STEADY | {"off": [{"times": times}, {"runs": runs}]}))
        publisher.publish(path, digest(path.read_bytes()), off_times=times, off_runs=runs)


def raw_of(records):
    """By a loop, since `pa.table` turns every error of a stream into one of Arrow's.

    A cluster that is away is excused. A refusal, a wrong checksum or a short answer ends the trial.
    """
    try:
        return pa.chunked_array([batch["raw"] for batch in records], SCHEMA.field("raw").type)
    except corrow.Error as error:
        is_away = isinstance(error, corrow.RetryableError)
        assert is_away and "checksum" not in str(error) and "records missing" not in str(error), error
        raise


def content_of(table):
    return digest(repr(table.select([*owners.COLUMNS, "raw"]).to_pydict()).encode())


def publish_results(workload, _):
    publisher = Publisher(workload, "ibd")
    db = corrow.connect(workload.config, f"{workload.dataset}.cited", timeout=workload.patience)
    write = db.load
    while not workload.stopping.wait(0.5):
        edition = next(workload.editions)
        table = owners.run_of(1, edition, edition)
        with workload.record.call("renew_cited"):
            result, write = write(table).search(), db.reprocess
            db.expire(0, yes=True)
        publisher.publish(result, content_of(table))


def read_version(workload, db, name, version):
    """A result is not just read: its search is repeated, and its records are fetched."""
    url = f"corrow://{name}" + (f"@{version}" if version else "")
    with workload.record.call("read_published", name=name, version=version) as answer:
        try:
            with published.brief_copy_of(db, url) as copy:
                answer["version"] = int(copy.url.rpartition("@")[2])
                if copy.kind != "result":
                    answer["content"] = digest(copy.path.read_bytes())
                    return
            cited = corrow.read_result(copy.url, db)
            again = cited.snapshot.search(**cited.search).table
            events = {name: again[f"prompt_{name}"] for name in owners.COLUMNS}
            answer["content"] = content_of(pa.table(events | {"raw": raw_of(cited.fetch())}))
        except corrow.InputError as error:
            answer["refusal"] = str(error)


def list_versions(workload, db, name):
    with workload.record.call("list_published", name=name) as answer:
        answer["versions"] = [[each["version"], each["message"]] for each in db.published(name)]


def read(workload, rng):
    db = workload.connect(READER_TIMEOUT)
    while not workload.stopping.wait(0.2):
        if recent := workload.published[-15:]:
            name, version = recent[rng.integers(len(recent))]
            with suppress(corrow.Error):
                read_version(workload, db, name, version if rng.random() < 0.7 else None)
                list_versions(workload, db, name)


def audit(workload):
    db = workload.connect(workload.patience)
    for name in {name for name, _ in workload.published}:
        list_versions(workload, db, name)
        for each in db.published(name):
            read_version(workload, db, name, each["version"])


CLIENTS = [publish_qualities, publish_qualities, publish_results, read]


class History:
    """Of one name."""

    def __init__(self, record, name):
        self.sent, self.withdrawn = (
            [call for call in record.sent(op) if call["request"]["name"] == name]
            for op in ["publish", "unpublish"]
        )
        self.saved = {call["answer"]["version"]: call for call in self.sent if "answer" in call}

    def due(self, read):
        """The versions that stood all through the call."""
        saved = {version for version, call in self.saved.items() if call["end"] < read["start"]}
        return saved - {call["request"]["version"] for call in self.withdrawn if call["start"] < read["end"]}

    def gone(self, read):
        ended = [call for call in self.withdrawn if "answer" in call and call["end"] < read["start"]]
        return {call["request"]["version"] for call in ended}

    def has(self, version, key, value):
        """One that failed may have got any number that no other has."""
        made = [self.saved[version]] if version in self.saved else [c for c in self.sent if "error" in c]
        return any(call["request"][key] == value for call in made)

    def numbers(self):
        for call in self.sent:
            if version := call.get("answer", {}).get("version"):
                earlier = [number for number, each in self.saved.items() if each["end"] < call["start"]]
                if self.saved[version] is not call or version <= max(earlier, default=0):
                    yield Violation(DURABLE, call, f"the number {version} was used before")

    def read_published(self, call):
        asked, answer, due = call["request"]["version"], call["answer"], self.due(call)
        version = asked or answer.get("version")
        if "refusal" in answer:
            is_racing = any(c["start"] < call["end"] and call["start"] < c["end"] for c in self.withdrawn)
            if version in due or not (version or is_racing):
                yield Violation(DURABLE, call, f"a published version is refused: {answer['refusal']}")
        elif answer["version"] != version or not self.has(version, "content", answer["content"]):
            yield Violation(EXACT, call, f"version {version} is not what was published")
        elif version in self.gone(call):
            yield Violation(DURABLE, call, f"version {version} is back")
        elif not asked and version < max(due, default=0):
            yield Violation(DURABLE, call, f"the latest version is {version}, after {max(due)} was saved")

    def list_published(self, call):
        listed = dict(call["answer"]["versions"])
        if wrong := (self.due(call) - listed.keys()) | (self.gone(call) & listed.keys()):
            yield Violation(DURABLE, call, f"the versions {wrong} are missing, or back")
        if strange := [version for version in listed if not self.has(version, "message", listed[version])]:
            yield Violation(EXACT, call, f"nobody was given the versions {strange}")


def violations(record, _):
    for name in {call["request"]["name"] for call in record.sent("publish")}:
        history = History(record, name)
        yield from history.numbers()
        for call in record.answered("read_published", "list_published"):
            if call["request"]["name"] == name:
                yield from getattr(history, call["op"])(call)
