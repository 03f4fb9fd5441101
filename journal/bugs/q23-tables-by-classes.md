# Tables by classes tripled a cut with each level

- **Found by** the engine tester.
- **Seen:** a search of under 1 kB took a gigabyte on each node.
- **Cause:** a limit on a calibrated value is bracketed by plain limits, which hold two more copies of the table's `by`. If that was itself such a limit, the copies multiplied, and the count of terms didn't see them.
- **Fix:** a limit that has a bracket within it gets none of its own.
- **Not taken:** counting the brackets as terms. That would refuse long lists of calibrated cuts, which are harmless.
- **Cost:** such a limit is served less well by a skim. Until an upgrade is finalised it is refused, since 0.5.0 would plan it otherwise.
- **Test:** tests/unit/search/expansion_test.cc, `TablesByClassesGrowOnlyAsTheyAreWritten`.
