# A delayed `vouch` covered a later renumbering

**Found by** a tester, who cut a node off during the call, repeated it elsewhere, renumbered the run, and healed the cut.

**How it showed.** A friend's scores were then given to other events, for good.

**Cause.** `vouch` joined all versions up to the last at the moment when it ran. The other writes say which revision their user had seen.

**Fix.** So does `vouch`. It is a conflict if the run has changed since.

**Cost.** One more call. A node of 0.9.0 ignores the key.

**Test.** tests/client/test_going_on.py: `test_a_delayed_vouch_does_not_cover_a_later_version`.
