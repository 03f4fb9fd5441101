# An expiry made a link of 0.9.0 count unchecked

**Found by** a tester of 0.10.0's fixes. Release 0.9.0 had taken a slipped edition of frames that end in their own CRC-32 for the same events. Once that version was freed, a result or friend got the neighbouring frame.

**Cause.** Such a link was believed as soon as either end was freed, and an expiry first checked only runs with friends.

**Fix.** The link waits for its check whatever is freed, and the nearest linked version on each side stands in. An expiry first checks every such link.

**Cost.** The first expiry after the upgrade reads both editions' records of each run that 0.9.0 reprocessed with `raw` and found the same.

**What is left.** If 0.9.0 freed all versions on one side, no evidence is left, and the link is believed.

**Test.** tests/faults/test_upgraded_numberings.py.
