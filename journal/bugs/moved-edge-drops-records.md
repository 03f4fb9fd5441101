# Events that changed their run lost their raw records

This session's tester of the core moved the edge between two runs without `raw`. The events that moved had null addresses, and nothing said so.

**Cause.** Records are inherited only within a run, and only a majority of unknown events was refused.

**Fix.** A reprocessing without `raw` is refused if it has an unknown event in the time of another run that has records. Taking the record from that run would be a guess, since numbers are unique only within a run.

The first version went by the event's new time, and this session's tester of the fixes got past it by correcting the times too. It now takes off the correction of the nearest known event.

**Cost.** Such an event needs `trust_numbers` if it is really new.

**Test.** `tests/ingest/test_reprocessing.py`.
