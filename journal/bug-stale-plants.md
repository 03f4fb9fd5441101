# Two planted bugs no longer tested the checker (one is open)

**Found by** the tester with the record checker, who ran 13 of the 33 planted bugs. The other 11 were caught.

`sweeps_what_is_written_off` could not be planted, since a fix had repeated its line in src/repair/sweeper.cc. That also ended `plant` early. It now names the line before too. Its trial has not been run again.

`trusts_a_token_until_told` was missed twice. Probably the planted cache ends before a removal does, which now waits 10 s for a node that is cut off. That bug needs another form; none has been tried.

**Test.** tests/faults/test_planted.py checks that each bug has its place.
