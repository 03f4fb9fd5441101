# Two damaged voters and one late node stopped the catalog for good

**Found by** a tester of this round's fixes.

**Showed as** seven running nodes that refused every call after a power cut, though five databases were sound. Two of the bare quorum were damaged, and one other node started 4 s late.

**Cause.** The [wider start](two-rotten-voters-cold-start.md) was tried only if every voter answered. Otherwise the leader's node took the seats of the voters that had not started, and only they could have settled the dispute.
It did the same after a comparison that merely failed.

**Fix.** The wider start needs only as many voters as any cold start does, and is tried anew when a further one answers. While a voter could still resume and no database is confirmed, no seat changes.
If too many are away for a wider start, two that agree outvote a third only after 30 s.

**Cost.** A restarted voter keeps its empty seat while comparisons fail. It could not have rejoined then anyway. A catalog that 0.6.0 has already brought to this state still needs a restore.

**Test.** The case `late` of `test_two_rotten_members_of_a_cold_starts_bare_quorum_are_replaced`.
