# A frame that was cut off counted as whole again

**Rank 1. Found by** the project's own fault test, `test_a_start_finds_what_shorter_extents_lack`, in one run on a busy machine. Extents have had the flaw since they came in.

**How it showed.** Machines came back with shortened extents, two at a time, and each time the status returned to "can lose 2". Then two machines were destroyed, and one object was gone for good.
Its last holder had been shortened three times. It logged "1 fragments on this disk are lost" only when the object was read. The disks were deleted with the test, so the cause was inferred from that. A tester then lost a record in just this way on the unmended program.

**Cause.** A start dropped the table's rows that lay beyond the end of the file, but only in memory. The repair then appended past them, and left a hole where they pointed. At the next start those rows lay within the file again.
Mostly the repair's later row replaced them. But if the file had been cut once more, the later row was dropped and the row of the hole counted. In the same way a frame with rot came back once its repair was cut off.

The scrub finds such holes within a pass. The test turns it off.

**Fix.** Before a shortened extent is written to, the rows of the lost objects are blanked in its table, which is synced. If an object's last frame is gone, its earlier frames are read and checked, like those that the table does not list.
That also covers tables which earlier releases left.

**What failed.** The first fix appended rows that marked the frames as empty. The tester of that fix cut the table short as well, which took the marks away and lost the record again.

Blanking them at the start was rejected: a disk that takes no writes could not, and might take one later. Dropping the earlier frames unread would throw away good copies.

**Cost.** The table is written again and synced, on the first write to a shortened extent. The format is unchanged: every release passes over a blank row.

**Tests.** In `tests/unit/store/fragment_store_test.cc`: `AFrameThatWasCutOffStaysLost...`, `ADamagedFrameDoesNotStandIn...` and the drawn `AStartListsJustWhatIsWhole...`. All three failed without the fix, and the last, which also cuts the table, with the first fix too.
