# A backup's draft of a version beat its note

**Found by** a tester.

**How it showed.** A backup fell while 16 jobs added columns to one run. After a restore the friend had the same id and tag, but lacked some jobs' values.

**Cause.** An addition writes its version's record before it publishes, and again whenever another job comes first. A recovery kept the catalog's record unless a note showed more rows of a live run.

**Fix.** While a write's staging is open, its records are drafts, and only the notes count. Salvage had that rule already, and both now share `is_saved`.

**Cost.** None.

**Tests.** `Restores.ADraftOfAVersionInTheBackupYieldsToItsNote`.
