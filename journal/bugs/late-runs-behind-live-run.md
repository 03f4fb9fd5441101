# Late runs stayed away after the live run in their way was closed

**Found by** a tester's lead, and then shown in the cluster that runs in one process.

**How it showed.** A restore on old images missed a run's closing, and a load of the next. The writer added a batch, so that closing could not come back, and no run may follow a live one. The loaded run was a doubt, and stayed one after the live run was closed.

**Cause.** Late writes were only tried when a disk turned up.

**Fix.** While a doubt stands, the nodes watch the runs that were live when the disks were read. When one ends, the first node reads the disks again. If that reading lacks disks, it keeps the earlier doubts. The watch is in memory, so it misses a run that ends while the first node starts.

**Cost.** One more reading of the disks for each such run.

**Test.** `TrueDisksBehindALiveRun.ARunThatFollowsAStaleLiveOneComesBackOnceThatIsClosed`.
