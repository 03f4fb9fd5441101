# One fast clock admitted future times that locked out the live run

It was known as K14, and the client tester showed it with a client that is a day ahead. A fast gateway did the same.

**Cause.** Any one of three clocks could vouch for a time.

**Fix.** A load takes the nodes' median, or the client's and the gateway's clocks together. The gateway's alone vouches for nothing.

**What is left.** The live run's own writer is still believed. One fast client looks just like a right one among nodes that are all behind, and the first version of this fix stopped the detector in that case, which two tests forbid. `trim` or `reprocess` mends such a run.

**Cost.** If most nodes, the gateway among them, are over two minutes behind, a load of fresh data now needs `future`. A client that gives no `clock` may make the gateway ask the others.

**Test.** `Future.IsNotLoadedOnTheWordOfOneFastClock`.
