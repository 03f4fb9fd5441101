# A barred user's change committed after the command had returned

**Found by** the list for 0.9.0, B63.

**How it showed.** An `untag` that a cut-off node had admitted landed after `remove_user` had returned.

**Cause.** Rights were checked when a call came and when it was answered, but `Catalog::transact` tried for 10 s in between.

**Fix.** [Every commit of a call is guarded by its user's rights](../decisions/guarded-commits.md). Loads that another load publishes, and `restrict` by an owner, had the same gap.

**Tests.** `tests/faults/test_rights.py`, `Catalog.NoCommitLandsOnceItsMandateHasEnded`, `Offers.NoneFromBeforeAChangeOfRightsIsPublished`, and `tests/publishing/test_every_call.py`, which asks the server for its operations.
