# A read that was lost or stuck was waited for while its holder was busy

**Found by** a run of the suite under TSan. `Repair.DamagedCopiesAreMendedThoughTheirTablesLackThem` stood still for a minute. The test was first changed so that
it lost no call, which hid the bug, and a second reading refused that.

**Cause.** A read of raw records is not hedged while its holder says that its disks are merely busy. That word was about the whole node. A scrub was enough to excuse
a call that had never arrived, for 60 s. On real connections a call is not lost alone, but one can hang as it opens a file on one disk while another disk is busy.
The gateway then also tells the client that the read is queued, so the client tries no other node.

**Fix.** The holder's answer names the calls that it has in hand at a busy disk, by the checksums of their requests. A call that it has not named for 0.5 s is judged like any other.
Without that half second, calls on their way there or back would be hedged just when the disks have least to spare.

**Limits.** A call passes for an identical one that is in the queue. One that hangs inside a disk which gets through its other reads is taken to be queued.

**Cost.** A checksum of each request for raw records at both ends, and two turns of a lock on the holder. No new call or level: older nodes take any answer that is not empty for "busy",
and their bare "busy" excuses every call, as before.

**Tests.** `BusyHolder.DoesNotExcuseACallThatWasLost`, `...ThatIsStuckAtAnotherDisk`, `BusyHolder.ExcusesACallForAsLongAsItIsInTheQueue`, and the test of repair as it first was.
