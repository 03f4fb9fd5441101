# A search that began during a restart read from afar

X6 of the list for 0.8. **Found** [at 95 billion entries](collapse.md#a-search-during-a-restart): a count took 298 s, though all nodes were up after 27.

**Cause.** A search looked its holders up once. Slices that had none stayed with the gateway, which read them over the network.

**Fix.** It looks again every 0.5 s while it has slices to send. This is the patch's fix. It has not been timed on a real restart.

**Cost.** One look at the map in memory each time.

**Test.** `ScatterTest.HoldersThatComeUpDuringASearchTakeTheirSlices`.
