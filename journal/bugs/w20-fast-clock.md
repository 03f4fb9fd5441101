# One fast clock admitted future times that locked out the live run

It was known as K14, and the client tester showed it with a client that is a day ahead. A fast gateway did the same.

**Cause.** Any one of three clocks could vouch for a time.

**The first fix** believed a load's client only together with the gateway, and the live writer always. So a fast live writer still got in, and a right load was refused when the nodes were behind.

**Fix.** A fast client and slow nodes look the same, so it takes a third clock. Each node remembers the clock of each dataset's writers, if it agreed with the nodes' or was believed, and carries it on by its monotonic clock.
A client that is ahead of the nodes' median is believed unless those, asked on all nodes, side with the nodes. Setting the nodes' clocks back does not move them. A live writer that was believed once stays so, which lets it outlast a pause of all machines.

**Turned down.** Any client's call as the witness: an operator's `corrow status` on a node that is behind would then stop the detector. The catalog as the store: only a wall clock lasts through a restart, and that is the one in doubt.
Letting the live run in before a future run: no watermark could describe that.

**What is left.** With no earlier writer, as after a restart of all nodes, nothing tells the two cases apart. The client is then believed, as the fault model promises. That now holds for such a load too, which the first fix refused.

**Cost.** A right client is refused if most nodes are behind and all earlier writers were too, until it says `future`. A client that is ahead costs two or three broadcasts, once if it is believed. Older nodes don't answer the new one.

**Tests.** `tests/ingest/test_wrong_times.py`, where a dataset's first writer is expected to fail; `Future` in `tests/unit/dataset`.

## In 0.7.0 the nodes win when there is no third clock

After a restart of all nodes, one load from a fast clock still locked the detector out (H2).

| With no earlier writer | |
|---|---|
| Believe the client | One wrong machine stores wrong times, and stops later runs until a `trim` |
| Believe only a live writer | Mends H2, and leaves the same fault to a fast detector |
| Believe the nodes' median | Chosen. It takes most nodes' clocks to be wrong, nothing is stored, and `future` or the right time settles it |

The two cases send the same bytes, and the tests held one of each, so the one for slow nodes now needs an earlier writer or `future`. This narrows a promise:
a right detector is refused if all nodes restart with clocks that are behind. Other datasets' writers may now vouch for a live one, since they can only help it.

A loader on a node's own machine shares that node's clock, and so vouched for itself. A load that ends within the last day now asks all nodes. Asking for every load was tried first, and dropped unmeasured:
it has each of hundreds of loaders call every node. A live writer whose gateway is as fast is still believed, since asking would put the wait for a silent node into a failover.

The choice was [taken back for live writers](../measurements/testing-the-rules.md#clocks).
