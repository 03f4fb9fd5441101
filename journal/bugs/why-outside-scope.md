# `why` was refused for an event out of scope

J2 of the list for 0.8. A test of `why` and `compare` found it. A search left out a run that lacked its column, its table's key or its friend's numbering. Asked about an event there, they advised leaving the run out.

**Cause.** The looser searches were planned for all the events asked about, with the search's cuts, tables and friends.

**Fix.** The scope is a stage of its own, which reads only stored times and numbers. Only the events that pass it go on. Those stages take their columns' types from the whole search.

**Cost.** One more look-up of the events.

**Test.** `test_the_scope_is_the_reason_in_a_run_that_could_not_be_searched`.
