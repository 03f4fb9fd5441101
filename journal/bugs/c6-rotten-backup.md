# A backup held one member's rot

**Found by** the tester of known bugs.

**Showed as** a backup and a restore that both succeeded, after which no node could start.

**Cause.** A backup was one member's file, and its SHA-256 was made from the damaged bytes. Nothing looked at the records.

**Fix.** A backup ends with `done` only if, after its last byte, most voters confirm that member's database. Otherwise the client starts over, and the node turns to another member.
Older backups and a survivor's database may still be damaged. So a founder walks the file's tree and checks each record before it erases anything.

The first version checked only the values' checksums. A slip in the test's helper then damaged a record's place in the tree, and etcd died of the restore. The order of the keys is now checked too.

**Cost.** One comparison for each backup, and 100 lines that read bbolt's format, for which there is no C++ library.

**Tests.** The last two of `tests/catalog/test_rot.py`.
