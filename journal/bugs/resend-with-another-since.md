# A batch that was sent again with another `since` was acknowledged, and the recorded time stayed

The tester of the core sent a batch again so as to close the gap before it, and then so as to open one.

**Cause.** Only events were compared. The first fix refused a `since` that lies in a gap. That left a later `since`, which looks like the start of any batch
in the middle of a run, and an earlier one that reaches back across the gap.

**Fix.** All the saved time from `since` on must be recorded. And the catalog keeps each batch's lead-in, from its start to its first event: a `since` inside one is a conflict.
A `since` that equals `after` declares no gap and passes, so a writer may replay in other steps. The ring holds 16,384 batches. Before those, only a `since` that is shown to declare no gap passes.

**Turned down.** Judging by the length of the silence refuses one true repeat in 22,000, and most in a pulsed beam. Keeping all lead-ins would grow the catalog without bound.

**Cost.** Each append commits one more key, of up to 350 bytes. A dataset keeps up to 1,025 such keys, which older releases ignore. Batches that those or a recovery committed have no lead-in, and are compared as before.
The first batch of a replay in other steps is refused if its `since` falls in a lead-in; it passes without `since`.

**Tests.** `tests/ingest/test_kept_time.py`; `LiveRun.AnyBatchThatIsSentAgainMustStartWhereItDid` and `OnlyTheLatestLeadInsAreKept`.
