# The client's failover

All figures are from seven local nodes on a 32-core machine that was shared, at load averages of 30 to 100.

## The problem

A paused gateway closes no connection, so nothing fails. Keepalive pings find it in 5 s, and the targets are 100 ms
for a small fetch and 1 s for a search. pyarrow's `do_get` blocks until the first message and can't be cancelled
before it, so the caller's thread can't time it.

## One race for every request

Each try runs on a pooled daemon thread and posts to the caller. If the caller hears nothing for a delay learnt as
TCP learns its timeout (mean plus four deviations, 20 ms at least), it starts another try from the same position on
the next node. The first to answer cancels the rest, and the slow node is avoided for 10 s.

The threads cost 0.3 to 1 ms a search: medians of 3.2 against 2.6 ms, and 5.3 against 4.3 ms, for the client and for
a bare `do_get` of the same small search.

## What is raced

| Option for a fetch | 40 records, just after the gateway is paused | Cost when healthy |
|---|---|---|
| Race the fetch after 25 ms | 52 to 62 ms | Up to 3% more requests in a big fetch; and on a busy machine a 7 MB fetch was read twice whole |
| Race a ping, then fetch with 0.5 s of patience (chosen) | 44 to 50 ms | About 1 ms for each request |

The first was built first, on the guess that the extra reads would be rare. A fetch must read each record once, so it
went. Letting the gateway's first empty batch win the race was rejected unbuilt: with storage slower than the delay,
each new try would cancel the last, and none would finish.

Searches are raced directly, since the first batch precedes the work. The first search after a pause took 25 ms in
eight of ten tries, and 72 and 162 ms in the others.

Writes also follow a ping. `append`, `open_run`, `close_run`, `revert` and `tag` are raced after 1 s, because a
gateway that is cut off from the catalog answers pings and then sits for 4 to 8 s. Loads are too big to race, and a
late `add_user` could undo a removal.

## A big fetch was bound by the client

63 kB records came at 0.6 GB/s, for 3.7 CPU-seconds a GB in the client.

| Change | Effect |
|---|---|
| A larger HTTP/2 window; 8 or 20 streams instead of 12 | None |
| `mallopt`, so that glibc keeps gRPC's freed buffers | Page faults from 250,000 to 15,000 a GB; system time from 1.4-2.1 to 0.5 s a GB |
| One `zlib.crc32` for a batch, not for each record | Avoids 30,000 hand-overs of the interpreter lock a second, for one more copy. 0.65-0.78 GB/s before and 1.1 after, but the load fell from 99 to 70 meanwhile |
| ISA-L's CRC, from the `isal` package | 2.0 and 2.18 GB/s against 1.85 and 2.0: not worth a dependency |

With the middle two: 1.4 to 2.0 GB/s at load 30, and 0.65 at load 75. With the gateway paused, three fetches of
6.3 GB took 1.0, 1.25 and 1.4 times as long as the one before each.

## Two things that went wrong

- A script that ended just after a load once aborted with "terminate called without an active exception". The likely
  cause is Python unwinding a daemon thread inside a Flight destructor. Workers now get up to a second to settle at
  exit, after which 36 such scripts ended cleanly.
- Arrow imports pandas wherever it is installed, which took 0.24 s of a fetch command. Setting its entry in
  `sys.modules` to None made Arrow fail instead of doing without; an import hook that refuses it works.

## Details of 0.5.0, moved from the manual

All of a user's programs on one machine keep to eight gateways, chosen by a hash of the token and the machine's name.
Each connection picks one of them at random for its searches, and uses others only in place of those that fail. A fetch
or a write first finds a node that answers a ping.

| If | Then |
|---|---|
| A call fails | It goes on through another node from where it had got to, or for a load from the first row, until `timeout` seconds pass without progress. |
| A search is not answered within a few times the usual delay (20 ms at least) | It is also put to a second node. The slow one is avoided until it answers. |
| A gateway falls silent during a fetch | Its requests move after 0.5 s, or as little as 0.15 s once the fetch has proved quick. |
| A gateway falls silent half way through a search | The search moves after 0.75 s, or later if the link is slow or much work would be lost. |

`db.fetch(addresses)` yields batches of `address` and `raw` in the order asked. Every record is checked against the
CRC in its address. An event without a record has a null address, which gives a null `raw`. A fetch runs up to 16
streams through eight nodes, and holds about 130 MB ahead of its reader.
After a download of over 256 MB, or an uploaded batch of over 1 MB, the process keeps the memory that it frees for
use again: about 1 GB after a large fetch.
