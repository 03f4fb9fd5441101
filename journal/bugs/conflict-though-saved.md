# A saved batch was answered with a conflict

**Found by** a check of clients' records under faults, in 1 of 342 conflicts. 0.7.0 has it too. A writer that believes the conflict, and saves the batch elsewhere, doubles its events.

**Cause.** A try committed, its answer was late or lost, and a standby opened the run. The next try was "fenced", and the client passed that on.

**Fix.** A takeover records the watermark in the old writer's receipt. After a conflict among several tries, the client asks once more with `confirm`. That is acknowledged if the batch ends by that watermark and equals what is saved.

| Left | Why |
|---|---|
| Acknowledge any resend of a fenced writer | Every new append of the old writer is promised to be a conflict |
| Compare only, and record nothing | An empty batch equals anything, even a gap that the successor declared |
| Say "it may have been saved" | That weakens the promise |

It stays a conflict if a node of 0.7.0 took the takeover or the question, or if a restore lost the receipt between the two tries.

**The same mistake elsewhere.** Reading for other conflicts that a batch's own commit can cause led to the quota's early check, which is new in this round. It used a later view than the test for a resend.
So of two tries of the batch that passes the quota, one was refused for the other's bytes. Twelve tries at once showed it in the first round. Both now go by one view.

**Cost.** One more record in a takeover's commit, an optional stored field, and a key in the protocol. A refused batch that had several tries is sent once more.

**Tests.** `test_a_batch_that_is_fenced_on_its_way_is_acknowledged_if_it_was_saved_first` in tests/ingest/test_late_tries.py, and `test_all_tries_of_the_batch_that_passes_the_quota_are_acknowledged` in test_quotas.py. Both failed before. The first also failed if the takeover was slow, since the client then raced it with a second try. That try now waits.
