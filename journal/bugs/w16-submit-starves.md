# `submit` locked itself up

The client tester submitted batches of which three fit `append_bytes`, through one gateway. Nothing was committed any more.

**Cause.** Batches that waited for an earlier one kept their memory, and the earlier one was refused.

**Fix.** A batch that is early yields to any that is not: it is refused, and sent again. A submitted batch's timeout also counts from the last one that was saved.

**Cost.** An early batch may be sent several times while memory is short.

**Test.** `Appends.ABatchThatWaitsYieldsItsMemoryToTheOneBeforeIt`.
