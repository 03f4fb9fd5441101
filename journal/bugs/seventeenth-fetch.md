# A test saw 17 fetches admitted, where the limit is 16

**Found by** the suite, once, on a busy machine.

**Showed as** `len(readers) == 17` in `tests/client/test_calls_at_once.py`.

**Cause.** The test took a fetch of 245 MB that nobody reads to stay open. But gRPC's client widens its window with its estimate of the link, which grows while its pings are answered late. Once a whole answer fits, that fetch ends, and the node rightly admits another.
Unread fetches had been sent up to 73 MB each in three tries on a busy machine, and at most 8 MB with the estimate off. The failure itself was not seen again.

**Fix.** The test's client turns the estimate off. Its assertions are the same.

**Cost.** None.
