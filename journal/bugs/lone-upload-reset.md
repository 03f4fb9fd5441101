# Large uploads were reset, or the port refused connections, now and then

**Found by** the developers: `test_a_node_with_a_full_cache_has_room_for_the_largest_batches` failed in CI, and in one of four runs by hand. The node's [choice among arriving messages](large-batch-resets-port.md) had left it.

**Showed as** "failed to connect to all addresses ... Socket closed", or a reset of an upload that was alone on its node.

**Cause.** gRPC widens a call's window to twice what it takes for the link's capacity. Its trace showed estimates of up to 275 MB on a busy machine.
So a client could send most of its next batch while the node still worked on the last. `Arrivals` counts only from when a call asks for a message, and missed those bytes. gRPC's own quota then filled.

**Fix.** The window is fixed at 4 MiB for each call. In gRPC's trace, that test then held at most 680 MiB, for a budget of 640.
Calls that share a connection can only be estimated, and reached 845 MiB. So gRPC's quota, the last resort, is now 1,120 MiB and not 960, which still fits the 512 MiB that the budgets leave.

**Wrong guess.** The new test's first failures were not the bug: it had been started outside the environment, and then it counted parts for batches. Nor is one window the exact bound: a batch of 8 MiB sometimes got ahead, probably since gRPC renews the window from a stale count.

**Cost.** A call sends at most about 5 MiB for each round trip: 50 MB/s over 100 ms. A load has four lanes, and Linux's default buffers allow TCP no more.

**Test.** `FlightServer.AClientCannotSendALargeBatchAheadOfItsTurn`.
