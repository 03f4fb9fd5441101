"""A machine that turns up with the last copy of something can be retired without losing it."""

import pyarrow as pa
from corrow.cli import run as command

from tests.extents import fragments
from tests.waiting import eventually

from .transitions import PATIENCE

RECORDS = [f"record {number}".encode() * 10 for number in range(50)]


def test_drain_waits_for_a_spare_copy_of_what_is_written_off(make_cluster):
    cluster = make_cluster(9, down_after_seconds=4, repair_delay_seconds=1)
    events = range(len(RECORDS))
    times = [1_700_000_000 * 10**9 + event for event in events]
    rows = {"time": times, "run": [1] * len(events), "event": events, "raw": RECORDS}

    def holders():
        running = [node for node in cluster.nodes if node.running]
        return [node for node in running if any(each.is_raw for each in fragments(node.data))]

    with cluster.connect(timeout=PATIENCE) as db:
        addresses = db.load(pa.table(rows)).search(prompt="event >= 0").table["prompt_address"]

        def is_repaired_without(node):
            status = db.status(counters=False)
            is_down = status["nodes"][node.id]["state"] == "down"
            return is_down and not status["redundancy"]["degraded_volumes"]

        earlier = holders()[0]
        earlier.stop()
        eventually(lambda: is_repaired_without(earlier), PATIENCE)
        db.action("drain", node=earlier.id)
        for node in (emptied := holders()):
            node.stop()
            for fragment in fragments(node.data):
                if fragment.is_raw:
                    fragment.erase()
        for node in emptied:
            node.start()
        cluster.wait_ready(emptied)

        def is_written_off():
            db.action("write_off")
            return db.status(counters=False)["redundancy"]["written_off_objects"]

        eventually(is_written_off, PATIENCE)
        drain = ["drain", str(earlier.id), "--wait", "--config", str(cluster.config)]
        assert command([*drain, "--timeout", "3"]) != 0, "it is down, so nobody knows what it has"
        earlier.start()
        cluster.wait_ready([earlier])
        assert command(drain) == 0
        earlier.wipe()

        db.action("write_off", undo=True)
        assert [raw for batch in db.fetch(addresses) for raw in batch["raw"].to_pylist()] == RECORDS
