# A fetch that floods its gateway

On [499 machines](../measurements/full-size-first-try.md), fetching 5.9 GB took 110 s, and holders read at least 1.3 times what was delivered. Their records were copies, not coded.

## The cause

A batch of 4 MiB has 66 records, nearly all on different holders, and their answers share the gateway's link. Pings wait on that link too. So when it is full, every holder seems late or silent.
Two kinds of hedge pass the budget by: that of a silent holder, and that of a call which is very late. Each adds to the queue that caused it.

Coded reads had a guard: a large read goes round three holders at most. It leaves more only if they are silent for 4 s, share a rack, or are silent long after the rest have answered; or after 16 s.
Copies were exempt, since going round one was thought to be free. It is free before the call is sent, but not afterwards. The exemption is gone.

## Measured

`experiments/storage/flood.patch` adds the measurement to `cluster_test`. One process has 24 nodes. Four threads read 16 batches of about 21 records, and all answers and pings wait in one queue.
The ranges are of three runs, at a load average of 90.

| The link takes, for a record | Before: records read for each delivered; s | Now |
|---|---|---|
| 1 ms, on a gateway that has read nothing yet | 1.38 to 1.60; 0.46 to 0.56 | 1.07 to 1.13; 0.32 to 0.42 |
| Then 3 ms | 1.00; 1.0 to 1.1 | 1.00 to 1.01; 0.9 to 1.1 |
| Then 10 ms | 2.41 to 2.62; 8.1 to 8.8 | 1.16 to 1.21; 3.4 to 4.4 |

So a steady link did no harm, and one that slowed down did. The price is that a batch with four or more holders that are slow, but answer pings, waits up to 16 s for the fourth.

## What remains

[Large fetches now ask the holders](../decisions/fetching-from-holders.md).

**This was not run on real machines, and can't by itself turn 110 s into 9 s.** The model loses no packets, and its gateway has cores to spare. These were not built:

- **More gateways.** A client uses eight (`LANES`), with 16 requests of 8 MB, whatever the cluster's size. One core delivered 11 to 37 MB/s, so 660 MB/s needs 18 to 60 gateways, and as many requests.
  The client's memory grows with those, unless they are made smaller. This is probably the largest gain.
- **A bound on a gateway's bytes under way.** Two requests are about 260 calls at once, and one gateway had 431 TCP timeouts in 2 s. Records come in order, so each timeout holds up a batch.
  A fixed bound would idle disks that seek, so it should count answers on the link, not calls in a disk's queue. It needs a real network to be judged.
- **Three holders for each gateway,** not each batch. Three rebuilds still add 21 reads to a coded batch of 66.
- The client's own second tries were not looked at.
