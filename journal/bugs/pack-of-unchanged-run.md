# A pack of an unchanged run was never freed

**Found by** a tester, from a lead.

**How it showed.** Loading old files beside a new run without records left another copy of their records each time, outside any quota.

**Cause.** A staged pack was kept if any run of its rows was published, even one without a record in it. Packs are freed through addresses, and none led there.

**Fix.** A pack is listed only for the runs that have a record in it. Those that earlier releases have left stay on the disks.

**Cost.** None.

**Tests.** `Removal.APackThatHoldsOnlyRecordsOfUnchangedRunsIsReleased`.
