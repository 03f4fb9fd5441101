# No upload got through a slow tunnel

The client tester passed 500 kB/s through a proxy. The client closed its own connection for a missed ping, again and again.

**Cause.** A ping had 4 s, and waited behind the upload in the tunnel's buffer.

**Fix.** After a missed ping, a request's next tries get four times as long, up to half of `timeout`, on a connection of their own. They send small batches, each of which shows work, also for an `append`.

**Considered.** Longer pings for all uploads would slow every load's way round a paused gateway.

**Cost.** Such a link loses a first try of 5 s. A request that meets a second paused node may take longer to notice it.

**Test.** `tests/client/test_long_calls.py`.
