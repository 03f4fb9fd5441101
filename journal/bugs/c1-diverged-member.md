# A diverged catalog member was never found, and restarts spread it

**Found by** the tester of known bugs.

**Showed as** a node whose `latest` had 100 of 7,200 events for good. After a rolling restart, every node had.

**Cause.** The members were hashed at the lowest revision that any reported. The sound ones had compacted it, so the rotten one was a majority of one.
Learners were admitted whether or not the comparison had worked, and copied the leader's database.

**Fix.** `compare_databases` reads every voter's revision twice, linearizably. One that is behind or ahead of the medians has diverged, and the others are hashed at the median.
A verdict needs most of the voters asked, and never one alone. No learner is admitted or promoted until the leader is confirmed.
A diverged member is stopped, and rejoins like one that restarted. The comparison runs every 2 s, plus 1.5 s for each MB, up to ten minutes.

Reading the old code showed a second trap: a diverged member counted as not following, so a bare quorum with one could never change its members.
Its log is sound, so it now stays until the quorum can do without it.

**Cost.** Hashing holds up commits, so its period grows with the catalog. An admission takes two more reads.

**Tests.** `Upkeep.AMemberThatFallsBehindByFailingGuardsIsReplaced`; `tests/catalog/test_rot.py`; the fault `rot_records`.
