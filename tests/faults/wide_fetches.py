"""A reader whose fetches are so large that they go straight to the holders, and the check of her records."""

from contextlib import suppress

import corrow
import numpy as np
import pyarrow as pa
from corrow.gateways import LANES

from . import traffic
from .checker import RAW, Violation
from .record import digest

RECORDS, MEAN_BYTES, ASKED = 600, 50_000, 3000


def read(workload, rng):
    """Addresses come in any order, many more than once, and some are null."""
    db = corrow.connect(workload.config, f"{workload.dataset}.wide", timeout=workload.patience)
    if len(db.gateways) <= LANES:
        return
    numbers, records = np.arange(RECORDS), traffic.records(rng, rng.integers(1, 2 * MEAN_BYTES, RECORDS))
    table = pa.table(
        {"time": traffic.ORIGIN + numbers, "run": numbers // 200, "event": numbers, "raw": records}
    )
    with workload.record.call("load_wide", table=workload.record.table(table)):
        addresses = db.load(table).search().table["prompt_address"]
    while not workload.stopping.wait(3):
        rows = pa.array(rng.integers(RECORDS, size=ASKED), mask=rng.random(ASKED) < 0.02)
        with suppress(corrow.Error), workload.record.call("wide_fetch", rows=rows.to_pylist()) as answer:
            got = (raw for batch in db.fetch(addresses.take(rows)) for raw in batch["raw"].to_pylist())
            answer["digests"] = [raw and digest(raw) for raw in got]


CLIENTS = [read]


def violations(record, _):
    for load in record.sent("load_wide"):
        written = record.table(load["request"]["table"])["raw"]
        for call in record.answered("wide_fetch"):
            if call["answer"]["digests"] != written.take(call["request"]["rows"]).to_pylist():
                yield Violation(RAW, call, "the records are not those written, in the order asked")
