# A write answered with somebody else's version

The client tester lost a reprocessing's reply, and the core tester merely reverted the run just after it. Either way the returned snapshot held the other user's version.

**Cause.** Every write answered with whatever was latest by then.

**Fix.** A write answers with the latest snapshot only if its runs are still as it left them, and else with the revision that it made. That holds for appends, opening and closing too. The revision follows from the catalog's revision of the receipt, so no record changes, and 0.5.0's receipts work.

**Cost.** If the run has changed, the answer replays the dataset's changes.

**Test.** `tests/ingest/test_late_tries.py`. `Races.ADelayedFirstTryDoesNotUndoALaterSwap` had expected the wrong snapshot, and now checks both the answers and `latest`.
