# A writer without `clock` could walk into the future

This session's tester of the core replayed one-minute batches over plain Flight, and got three hours ahead.

**Cause.** Any short step was let through.

**Fix.** Not the one that would take the run ahead of the gateway's clock: most nodes are asked about that.

**Cost.** None.

**Test.** `Future.IsNotReachedInShortSteps`.
