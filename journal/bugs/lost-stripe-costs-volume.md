# After a restore, one lost stripe cost its whole recoded volume

**Found by** the tester of the operator's tools. A write-off had cost one run. After a restore three more could not be fetched, though their stripes were whole, and the review offered those for deletion.

**Cause.** A recovery entered a recoding again only if it found every stripe of the map. That guarded against the map of a try that never took effect. But the copies were long gone, and nothing else names the stripes.

**Fix.** A map with lost stripes is entered too, unless every object in it was found as a copy, or no fragment of any stripe was. Of several maps the one that has lost least goes first.
The lost stripes are entered with what is left of them, so they count as unreadable until a disk turns up or they are written off again.

**Cost.** None.

**Test.** `test_a_restore_keeps_the_other_stripes_of_its_volume`.
