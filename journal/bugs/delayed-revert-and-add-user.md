# A delayed `revert` or `add_user` overruled a later call

**Found by** a tester, from reading. Both repeated when a try was held back and then sent.

**How it showed.** A revert to version 1 failed, and was not abandoned. A revert to the current version 2, or a reprocessing with its content, was acknowledged. Then the first try arrived, and the run became version 1.
An `add_user` failed, was repeated with a new token, and the user was removed. Then the first try brought the name back.

**Cause.** A try of `revert` yields to later changes in the log, and a write that changes nothing leaves none. A removal barred only its own token.

**Fix.** Such a write rewrites one record of the dataset, and a try that is older than that record must ask for a fresh revision. `add_user` says when it was ordered, and is a conflict if the name has been removed since.

**Cost.** One more call for `add_user`. A revert is tried again if such a write to any run of the dataset lands just then. A record for each run would have outgrown the transaction of a large reprocessing.

**Tests.** The last two in tests/client/test_going_on.py.
