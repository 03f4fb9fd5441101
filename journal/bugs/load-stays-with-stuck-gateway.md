# A load never left a gateway that was stuck on its disk

This session's tester of the core slowed the gateway's reads. A reprocessing without `raw`, or a trim, timed out while four nodes were idle.

**Cause.** The client had endless patience with an upload whose gateway answers pings.

**Fix.** After a third of `timeout` without a sign, and 6 s at least, it starts again on another node. Both tries have one `request`.

**Cost.** A gateway that is silent for so long loses its work.

**Test.** `tests/faults/test_slow_calls.py`.
