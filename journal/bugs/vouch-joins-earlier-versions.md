# A true vouch joined versions that it did not name

From the list for 0.9.0, B33. After a trim and a reprocessing with new events, `vouch --since 2` gave those events the values of the trimmed ones.

**Cause.** Links were followed as if agreement passed on. Version 2 agreed with 1 and with 3, but those did not with each other.

**Fix.** [Sets of numberings](../decisions/sets-of-numberings.md). 0.9.0's stored vouches are read in the same way.

**Test.** `test_a_trimmed_version_agrees_with_both_its_continuations_and_they_do_not`, and the drawn vouches.
