# One old disk holds up a restore on founders that were taken back

**Found by** a tester of the operator's tools. Open, and 0.7.0 does not have it. Nothing is lost.

**Showed as** a restore that waited for good, with a status that called the founders retired. All of them had been retired and taken back, and one other node had a disk from between.

**Cause.** That disk's book of keys refuses every founder, and [one refusal stops a restore](second-catalog.md).

**No fix was built.** Outvoting up to two refusals would let retired machines restore by themselves while most true nodes are off, which loses writes. Only the books' dates could tell, and a refused handshake carries none.
The status should name the node that refuses. By the code, the restore goes on once that node is stopped.

**Test.** `test_an_old_disk_holds_up_no_restore_on_founders_that_were_taken_back`, which is expected to fail.
