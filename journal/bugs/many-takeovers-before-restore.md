# After many takeovers, a restore gave the live run back to a fenced writer

**Found by** a developer, from reading, and then shown in the cluster that runs in one process.

**How it showed.** Over 64 writers opened a run in turn without sending a batch, as when a supervisor restarts one that crashes. After a restore the last was told that it was fenced. The first could append again, and a batch that it had stored in vain came back.

**Cause.** Of two states at one watermark, the later was the one that listed the other's writer as fenced. That list keeps only the last 64.

**Fix.** `Live.forgotten` counts those that have dropped out, which gives each writer its place in the order. The choice of a state, of the last batches and of late writes all use it.

**Cost.** A new field, which 0.6.0 ignores. Takeovers through a gateway of 0.6.0 are not counted.

**Test.** `LastBatchesAtEachLevel.TheLastWriterStaysAfterMoreTakeoversThanARunRemembers`.
