# A restart forgot that a live run was in the way of late writes

**Found by** a tester's lead, and then shown in the cluster that runs in one process.

**How it showed.** Late runs lay behind a stale live run. That was closed just as the first node restarted. The disks were not read again, so the runs stayed a doubt though they could have come back.

**Cause.** Each node kept the live runs that were in the way only in memory, and after a start took those that were live then.

**Fix.** They are in the catalog's record of the restore, and change in the same commits as the doubts. For doubts that an earlier release has left, the first node enters the runs that are live when it first looks.

**Cost.** A new field in that record, which earlier releases overlook.

**Test.** `TrueDisksBehindALiveRun`, with a restart.

A tester of the operator's tools found another form meanwhile: the run was closed just after the first node had died, so no node asked for a reading. That script passes with this fix.
