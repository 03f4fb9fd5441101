# Late events were given up unnamed if as many others had been written

**Found by** a tester's lead, and then shown in the cluster that runs in one process.

**How it showed.** A restore on old images missed a live run's batches. The writer then sent other events for that time, or the run was loaded without its raw records. When the true disks returned, the review raised no doubt, and offered the only copy for deletion.
The same went for a late reprocessing that had only changed the live time.

**Cause.** `LateRuns::has_all_of` only counted a live run's rows. For a loaded version it compared the digests, but not the recorded time.

**Fix.** The saved run's first rows must have the late ones' digests, of fields and of records. Digests are sums, so only the shorter part of the run is read. If neither part can be read, the two must be of one history. Declared live time is compared too.

Digests say too little of records: see [bug-late-records-same-checksums.md](late-records-same-checksums.md).

**Cost.** Reading late disks reads up to half of each run that was written on after the restore. Late events that were sent again with further ones among them are now a doubt.

**Tests.** The three of `TrueDisks` with `DoNotStandFor` in their names.
