# A restore on many old disks misses the last writes, with no doubt

M1 of the list for 0.8, first admitted in 0.7.0. It stays open, and its main case can have no fix.

**Why not.** Take two histories. In one, the cluster loses power at time T, and its catalog is lost. In the other it acknowledges a write after T, and then every disk that this write touched is replaced by its image from T.
The recovery finds the same bytes in both. So it must either miss the write in the second, or doubt the first too, which is every ordinary restore. A doubt that is always raised is only a warning.

So all that can be chosen is how many disks a write touches before its answer. That is now four machines' memos, where the promise needs three. Three are enough only while memos lag, and a note stands in.
Waiting for a fourth then would stop ingest on five nodes with two slow or dead, which must go on.

**Considered.** Comparing the disks' last times: an image from T and a machine that was off since T are alike, and no write happens on an idle cluster.
Asking clients for their last snapshot ids: they are refused already, which tells each writer, but a recovery can't wait for clients.

**The other half,** a late batch that ends up in two datasets, [is fixed](late-batch-in-two-datasets.md) but for two corners.

**Test.** `test_a_recovery_from_old_disks_alone_has_the_last_write_or_a_doubt`, which is expected to fail.
