# Two damaged voters kept a catalog from healing after a power cut

**Found by** the tester of the core.

**Showed as** a cluster that never served, or stayed on four voters, though five of seven databases were sound. Three had missed the last commit, and two of the rest had a flipped bit each.

**Cause.** A cold start runs a bare quorum, and the others rejoin only from a leader that most running members confirm. With two of four damaged, none ever was. With two of three damaged alike, the wrong one was.
Besides, a node passed over both members of a dispute in turn, and so never asked the two sound ones together.

**Fix.** Before it removes a voter that could still resume, the leader's node compares those that run. If they differ and fewer than three agree, it starts the catalog again, [as widely as is safe](slow-disk-cold-start.md).
The running ones tie by then, so that is all of them. Disputes are [settled at random](two-voters-err-alike.md).

| Option | |
|---|---|
| Believe two that agree if the others all differ | It settles two of four, but not one of three |
| Let the others resume under the running leader | Nothing proves that such a disk has not run, and been put back, since that leader began |

**Cost.** One more comparison, and with a dispute one more election. Each leader's node tries it twice.

**Test.** `test_two_rotten_members_of_a_cold_starts_bare_quorum_are_replaced`.
