# A restore forgot the raw records of a run whose index was lost

Found by the restore tester. Three `data` disks died after the backup, and the disks with raw records lived. The runs came back from their notes, with "0 records lost".
Yet a reprocessing without `raw` was refused, and the review deleted their packs.

**Cause.** A recovery learnt a version's packs only from its segments. For a lost one it wrote `unread/`, and adopted nothing.

**Fix.** While any version is unread, a recovery ends by reading the labels of the packs that the backup does not know, and so does the reading of late disks (`src/recovery/unread_packs.cc`).
It adopts those with records of a lost segment, and writes their `use/`. Labels are read straight from the holders, so the packs of failed loads stay out of the catalog.
A pack in stripes, or without its first fragment, is adopted first and then read as usual. One whose label can't be had is kept. Inherited packs come back with the version that stored them.

Adopting by label alone would have given wrong records: a live run's tries that were never committed have the same label. Choosing among them in the recovery would be wrong too,
since a segment that turns up may name either of two equal packs. So all are kept, and the reprocessing chooses (`src/load/own_packs.cc`): those that add up to the version's `raw_digest`,
if no other try has the same checksums and other bytes. If it finds no such choice it asks for `raw`.

**Left.**

- The search for strays is bounded: any number of plain copies, any of the first 20 packs that overlap in time, and one more. Beyond that the packs are kept, but `raw` is asked for.
- 0.6.0 does not choose. After going back to it, a reprocessing of such a live run may take the record of a try that differed from the committed one.

**Cost.** Only when a segment is lost: three small reads for each pack since the backup. Stray and unlabelled packs then stay for good, and if more than two machines are lacking, so do the remains of
packs, which may need a write-off. After any restore, a live run that has lost both index and packs hands on no record, where it used to hand on those that survived. Nothing new is stored.

**Test.** `tests/unit/dataset/unread_packs_test.cc`.
