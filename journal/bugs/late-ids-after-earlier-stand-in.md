# Late batches lost their ids after an earlier recovery's appender

**Found by** a tester's lead, and then shown in the cluster that runs in one process.

**How it showed.** A recovery gave a live run's last batch a made-up appender. More batches followed, and a second restore on old images missed them. They came back with the true disks, but under other ids.

**Cause.** `LateRuns` kept every made-up appender for the batches that follow. That is needed only if the late notes were written without it.

**Fix.** If the notes have the run at the same watermark with the same made-up appender, the batches keep their own.

**Cost.** None.

**Test.** `TrueDisks.BatchesKeepTheirIdsThoughAnEarlierRecoveryGaveAnotherIdToTheOneBefore`.
