# One written-off stripe lost every run of its recoded volume

**Found by** the tester of known bugs. `runs --lost` listed runs that had no record in the stripe, and loading them again was a conflict.

**Cause.** `is_written_off` has only the catalog, and the map of stripes is an object.

**Fix.** The reader answers for each record, through the map.

A record in a written-off stripe counts as lost even if its own fragment survives and can still be fetched. Repair no longer protects it, so its run must be listed and stored again. The same has always held for a pack that was coded from the start.

**Cost.** Listing losses reads the maps of the volumes that were hit.

**Tests.** `Recodes.AStripeThatIsWrittenOffCostsOnlyItsOwnRecords`, and `test_only_runs_that_were_hit_are_listed` on a real cluster.
