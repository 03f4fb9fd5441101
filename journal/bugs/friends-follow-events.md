# A friend's values on other events

E4 and E5 of the list for 0.8. **Found by** a test of friends.

**How it showed.** A number that a trim or revert dropped, and a reprocessing used again, got the old event's value. So did events without records that a reprocessing with `raw` renumbered.
One with `raw` that only dropped events made searches refuse the friend.

**Cause.** "Has the same numbers" was taken to be transitive, and is not. With `raw`, only the digest of the records was compared.

**Fix.** Every reprocessing goes through `Inheritance`, against all unexpired versions, whether it inherits or not. Its own records vouch for an event only if they are not empty and tell it from others.
The version records a `Descent`: an earlier one that has all its events or only such, and whether it may reuse a number. A friend follows unless the way between two versions loses and then gains, with a reuse.

**Options that were left.** A new numbering at every doubtful gain would refuse a friend of version 1 after a gain, a revert and another gain. Comparing the versions at search time fails once one is freed.
The first try refused after a gain, a trim of that gain and another gain, so steps that lead back to the same content are now left out.

**What stays open.** The steps of 0.7.0 are worked out from row counts, digests and spans. Its renumbering with a sparse `raw` and as many events as before looks like a calibration there.
Reading both versions could tell while they last, and was not built. A step whose versions it freed has no counts, and is taken for a calibration unless it was reverted.
The first fix doubted such a step after a trim, and a tester showed that this cut off the friends of every trimmed and calibrated run for good.
Its loss and later gain without records is refused even if the numbers were new.

**Cost.** A reprocessing with `raw` reads the saved index. At first it failed if that was out of reach, which two tests of restores caught. Now it goes on, and the run's friends are in doubt.

**Tests.** tests/friends/test_following.py and tests/formats/test_friends.py.
