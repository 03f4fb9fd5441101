# Nodes of two releases mixed up a live time's cuts

V3 of the list for 0.8, found by a test of upgrades. It came of this release's new rule for nulls.

**How it showed.** With one node still on 0.7.0, a rate counted time without energies as live. On sound data it failed with an internal error.

**Cause.** A census names its cuts by their places in a list that each node derives from the search. A bare bool now adds an entry, so the two releases' lists differ. Only searches whose columns could be null were kept to one release.

**Fix.** Every step of a live time but the count of its pairs is now done by nodes of the gateway's release. Marking only the searches whose lists differ would have to be proved again after each change.

**Cost.** During an upgrade, live time has fewer nodes to run on.

**Test.** `tests/faults/test_mixed_live_time.py`.
