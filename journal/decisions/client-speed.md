# The client's speed

Seven local nodes and the client on 8 cores of a 32-core machine, at load averages of 20 to 250. Times vary by a half
from one minute to the next, so options were timed in turn, and processor time says more than speed. The machine is
quicker than that of [the earlier work](gateway-speed.md): unchanged, it fetched at 1.9 GB/s and sent 7 million pairs
a second.

## A paused node made a fetch twice as slow

A list of the gaps between batches showed stalls of 0.5 s, again and again, and only for the later of the nodes
paused in turn: 1.0, 1.4, 1.6, 1.7, 1.7, 1.7 and 1.9 times as long. Half a second is when a read is hedged whatever it costs.

The first guess was an empty hedging budget, and a new probe to get around it was half designed. But that did not explain
why the order mattered. The ping that ends a pause was taken as a measure of how long pings take. It nearly doubled a
node's patience, and since a healthy cluster sends no pings, nothing brought that down. After four pauses a stall took
0.6 s to notice, for searches too. Now that ping is not counted, and the estimate decays.

With twelve nodes, where records are coded, 40 records past a paused node then still had a p99 of 198 ms. Two causes
were read from the code and removed together, which gave 72 ms:

- The large fetch before had spent the hedging budget, and taught the nodes that reads are slow. Bulk reads now have
  their own estimates and budget.
- A hedged call is withdrawn before its silence sets off a ping, so each fetch met the paused node afresh, and paid
  seven times the bytes. Now a hedge pings the node.

The quicker pings had a price, which only a coded cluster on overloaded cores showed: healthy nodes seemed stalled for
moments, and a large fetch read 1.04 to 1.27 times its bytes, against 1.02 to 1.06 before. Sparing bulk reads the early
ping did not help. Now they rebuild around a node only after 250 ms of silence, and read 1.01 to 1.03 times.

A large coded fetch still took about 1.3 times as long with a node paused. [Later work](fetch-speed.md) found why.

## A large fetch

It cost 3.1 processor-seconds a GB: 1.25 in the client, of which zlib's CRC is 0.3, and 1.85 in the nodes. No
function has over 7% of that.

| Tried | Effect |
|---|---|
| A gateway that loses a race of pings is used again as soon as it answers | Requests for each gateway went from 7, 23, 55, 56, 88, 109, 115 to 64 each |
| The batch's CRC from those in the addresses, with no copy | The client's user time fell from 0.96-1.07 to 0.88-0.94 s a GB, in two turns of three |
| That sum in plain Python instead of NumPy | 2.33-2.46 GB/s against 2.06-2.33, in five turns |
| No check at all, as a bound | 2.7-2.9 GB/s |
| ISA-L's CRC | 2.2 GB/s against 2.05: not worth a dependency |
| Shrinking the batch before zlib, by XOR with a trinomial multiple of the polynomial | Four times as quick alone, and 1.1 to 1.8 GB/s against 2.05 in a fetch |
| 16 or 24 requests at once, or requests of 32 MB | Nothing |
| Larger HTTP/2 frames, larger reads, a fixed window | Nothing |
| gRPC without its event engine | About 10% for fetches and 0.1 ms a call. Not taken: it is set for the whole process, by switches that gRPC may drop |
| Requests of 8 or 4 MB instead of 16 | The client's peak memory falls from 1.5 to 1.0 and 0.7 GB; more processor time |
| Two arenas for malloc | 0.65 GB. Not taken: it must be set before gRPC starts, for the whole of the user's program |

The surprise is the interpreter's lock. Each NumPy look-up or large operation gives it up, and among two dozen threads
getting it back costs tens of microseconds, with cores idle meanwhile. Six look-ups a batch, 50 µs in all, cost a tenth of
the speed. That is presumably why the same sum [gained nothing before](gateway-speed.md#a-large-fetch).

Not built: sending each address to a node that holds it. That would save a hop, but with 300 nodes it needs a
connection to each, and there the client's own link is the limit.

## Rows

A pair is 184 bytes, and crosses the gateway's link twice. Milliseconds for an off-time search, the median of five
turns, through a proxy that limits the client's link:

| Link, pairs | Plain | LZ4: 71 bytes | Zstandard: 55 bytes |
|---|---|---|---|
| 70 MB/s, 55,000 | 157 | 73 | 59 |
| 70 MB/s, 317,000 | 867 | 310 | 246 |
| 250 MB/s, 55,000 | 63 | 34 | 34 |
| 250 MB/s, 317,000 | 316 | 129 | 123 |
| Loopback, 317,000 | 86 | 90 | 116 |
| The same, with columns compressed on several threads | 99 | 92 | 89 |

The client asks for Zstandard, which costs the gateway 0.14 µs a pair against 0.07. The guess that loopback would need a
switch to turn it off was wrong, since encrypting and sending a byte costs about as much as compressing it. Batches
under 2,048 rows go plain: at 900 rows compression took 0.8 ms. These events have no raw records; an address of a real
one still takes about 26 of its 32 bytes.

From the nodes to the gateway, rows are packed by the segments' own codec. All traffic for 317,000 pairs fell from 226 to
90-100 bytes a pair, and the nodes' time in a burst from 0.54 to 0.45 µs a pair. With that one stream carries 8 to 9
million pairs a second, so several streams for one result were not built.

## The floor

| Milliseconds | |
|---|---|
| A ping | 0.24 |
| An empty download | 0.32 |
| A search with nothing in scope, by bare Flight; by the client | 0.47; 0.6 |
| A count of 20 million entries, by bare Flight; by the client | 1.4; 1.4 to 1.7 |
| `db.snapshot()`, which is one linearizable read | 1.4 |

The client's threads, JSON and the first empty batch together are at most 0.3 ms, and were left alone. The rest is the
round of calls to the nodes. `corrow search --count` took 149 ms, half of it to import Arrow, and half of that was
NumPy, which Arrow can do without. It now takes 121 ms.

## Which gateways

Each program shuffled all the nodes, and moved on for good after any lost race. Among 300 nodes every command so met a
gateway that had yet to connect to its peers. Now a hash of the token and the machine's name picks eight, in random
order. The token alone would put all of one user's batch jobs on eight machines, and one gateway would put all the
loaders of one machine on it.

A search whose gateway fell silent half way waited 2 s, although a gateway speaks every 0.25 s. Shortening that showed a
fault: where one batch takes longer than the wait, the next gateway's first empty batch wins, and no batch ever
arrives. The wait now starts at 0.75 s, and doubles when that happens.

## Exit

A call that returns after Python has gone crashes the process, and pyarrow can't cancel one before its first message.
So scripts waited for such calls, up to 6 s.

| Option | |
|---|---|
| Leave by `_exit` from a C exit handler | It would skip the handlers that close the user's own files |
| `DoExchange`, which can be cancelled, after a ping with short deadlines | A second form of every call, and a round trip more |
| Shut down the calls' sockets (chosen) | Ends any call at once, even one still connecting. Linux only; elsewhere the wait remains |

The crash needs a slow C exit handler to show. With one that sleeps, and no wait, the test's script ends in SIGSEGV.
