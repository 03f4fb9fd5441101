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
