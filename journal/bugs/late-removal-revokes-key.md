# A late try of `remove-node` revoked a key that had been taken back

**Found by** a tester's lead.

**How it showed.** A `remove_node` that was held up landed after `drain --undo`, and locked the mended machine out again.

**Cause.** `drain` says at which revision it was ordered, so that it can't overrule a later undo. `remove_node` has the same undo, and did not.

**Fix.** It is an order on the same subject as the node's drain.

**Cost.** One more call for each removal. A client of an earlier release sends no revision, so its try is dated when the gateway takes it up.

**Test.** `test_a_late_try_of_a_removal_spares_the_key_that_was_taken_back`.
