# A writer recorded the time of batches that a restore had lost

**Found by** the list for 0.9.0, B3.

**How it showed.** examples/cpp/daq_writer.cc went on after a restore on old disks, and a rate was 0.9 Hz for 1.

**Cause.** A batch without `since` starts at the watermark. A recovery prevented that only if it had a doubt, and old disks raise none.

**Fix.** Every recovery stores the watermark as `recovered_until`. A batch that follows it without `after` or `since` starts at its first event, as a new writer's does. With `after`, the writer has shown that nothing is missing, or is held back. Refusing the batch was weighed, but would stop a detector after every healthy restore.

**Cost.** A field in the live run's record. Such a writer loses the time up to one event at each restore.

**Tests.** `RecoveredRuns.OnlyAWriterThatNamesItsLastBatchVouchesForTheTimeSinceTheWatermark`.
