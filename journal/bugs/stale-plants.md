# Two planted bugs no longer tested the checker

**Found by** the tester with the record checker, who ran 13 of the 33 planted bugs. The other 11 were caught.

**`trusts_a_token_until_told`** was missed because it had stopped being a bug. Its cache ended with each of the node's own refreshes, every 2.5 s, and a removal now waits 10 s for a node that it can't tell.
The cache now ends only when the node is told. The same trial and checker then give three violations.

**`sweeps_what_is_written_off`** could not be planted, since a fix had repeated its line in src/repair/sweeper.cc. Once it could, it was missed: repair now fetches what a returning machine has before the sweep's grace is over.
In its trial the other machines' disks are now full for that time. The trial also counts data that stays unreadable once all are back, since the audit may read no snapshot that needs it.
Blocking the peers' ports did not do, as the returning nodes then can't start.

**Test.** tests/faults/test_planted.py checks that each bug has its place.
