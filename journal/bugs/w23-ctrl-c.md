# Ctrl-C did not cancel a reprocessing whose rows had been sent

The client tester interrupted one while its gateway was sorting. The run was swapped seconds later.

**Cause.** Flight can't cancel an upload after its end marker.

**Fix.** A client that gives up sends the new action `abandon`. That takes the request's receipt, so no try can commit any more, and a running one stops at its next segment.

**Considered.** Closing the socket would end the process's other calls to that node.

**Cost.** One small key for each write that is given up.

**Test.** `tests/ingest/test_late_tries.py`.
