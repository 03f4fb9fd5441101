"""For a workload whose reprocessings may go to a node of either release.

0.9.0 gives a number that comes back its last record whatever its time, and later releases do not. The record
must say which of the two a reprocessing got. The clients of 0.9.0 run this file too, so it imports nothing.
"""


class CountsKeptRecords:
    def write_whole_run(self, rng, db, op, run, versions):
        snapshot = super().write_whole_run(rng, db, op, run, versions)
        if op == "reprocess":
            with self.record.call("count_records", id=snapshot.id) as answer:
                found = snapshot.search(times=[self.whole_runs[run][:2]], columns=["prompt_address"]).table
                answer["records"] = len(found["prompt_address"].drop_null())
        return snapshot
