# A large fetch, again

The targets are 2 GB/s to one Python client, and 1.25 times the time with a node paused. All figures are for 63 kB records
in memory, with the nodes and the client on one machine of 32 cores. It was quicker than that of
[the earlier work](client-speed.md#a-large-fetch), and its speed drifted by a fifth within minutes, so options were timed in turn.

## Stalls between nodes

Twelve nodes fetched at 2 GB/s with two thirds of the cores idle. A gateway read a batch in 15 ms, but one in a hundred
took 140 ms, even with only four requests under way, and records must come in order.

The machine's TCP uses BBR. Stuck sockets showed an estimate of 13 Mbit/s, which is one 64 KiB segment in 40 ms: the time of a
delayed acknowledgement. BBR had taken that for the speed of the link, and paced the next reply by it.

| On the connections between nodes, with 12 requests of 16 MB at once | GB/s, after a first turn |
|---|---|
| Unchanged | 2.1 to 2.4 |
| No `TCP_NOTSENT_LOWAT` | 2.2 |
| Segments of 16,000 bytes, so that none travels alone | 0.9: the guess was wrong |
| No cork | 3.7 |
| A fixed receive buffer of 2 MiB | 3.8, but it turns off the kernel's tuning |
| Reno or Cubic | 4.0 to 4.2, but it overrules the operator |
| `TCP_QUICKACK` when a large message ends | 4.4 to 4.5 |

The last is the best, and one line. Only loopback was measured; links with small packets may not have the fault.

## The interpreter's lock

Without the stalls the client was the limit. On twelve nodes:

| | GB/s |
|---|---|
| 16 requests at once | 3.4 |
| No ping before a request | 3.8 to 4.1 |
| zlib's CRC, compared with nothing | 4.4 to 4.7 |
| A ping only after 50 ms of silence, and the addresses' checksums combined once for the whole fetch (chosen) | 4.6 |

The earlier NumPy sum lost because it ran for each batch, among two dozen threads. This one runs before any has started,
and leaves a batch one carry. Requests of 8 MB instead of 16 take the client from 1.5 to 1.0 GB of memory. They are as quick
over a first fetch, a tenth slower after that, and suffer less from a stall.

On seven nodes, a new process's first fetch of 200,000 records went from 3.1, 3.6 and 3.3 GB/s to 4.6, 4.2 and 4.4. There the quick
acknowledgement changes nothing.

## A paused node, with coded records

The gaps between batches showed three stalls of 270 ms at the start. A gateway waited for 250 ms of silence before it rebuilt,
and the client began with two requests and doubled, so the gateways found out one group after another. Now it starts on all
eight, with requests of 512 KiB that grow. The wait is 100 ms. With twelve nodes and the client on three cores, a healthy fetch then read
1.01 to 1.03 times its bytes, against 1.01 to 1.02.

| 200,000 records, healthy and paused in turn | Healthy: s | Paused: s |
|---|---|---|
| Before | 5.8, 6.5, 6.6 | 6.4, 7.3, 7.3 |
| Now, without the quick acknowledgement | 3.4, 3.7, 3.6 | 3.8, 4.6, 4.2 |
| With it, and a wait of 250 ms | 2.4, 2.4, 2.3 | 3.0, 3.0, 2.9 |
| With it, a wait of 100 ms, and no copy of a rebuild's shares | 2.7, 2.6, 2.6 | 3.1, 3.1, 2.9 |

The last two rows were timed a quarter of an hour apart, so the drift may explain some of their difference. What remains is
work: the nodes read 1.5 to 1.6 times the bytes.

Starting on all gateways could flood a slow link. Through a proxy, in MB/s, with the bytes carried over those returned:

| Link | Before | First requests of 1 MiB | Of 512 KiB (chosen) |
|---|---|---|---|
| 40 MB/s | 38.6, 1.02x | 38.3, 1.04x | 38.6, 1.03x |
| 12 MB/s | 11.0, 1.09x | 10.1, 1.19x | 10.9, 1.10x |
| 3 MB/s | Gave up | 2.4, 1.25x | 2.1, 1.44x |

## A gateway that pauses on the way

The client left a silent gateway after 0.5 s at least, which made one fetch 1.4 times as long. A lower constant would
hedge every request on a slow link, and what earlier fetches have taught may come from requests a thousandth the size.
Quicker signs of life, or a ping, were rejected on paper: on a slow link they queue behind the records.

So each fetch starts at 0.5 s, and falls towards four times its own slowest recent answers, but not under 0.15 s: a sound
gateway takes 0.1 s to go round a paused holder. A client whose own threads were held up, as by a call that keeps the
interpreter, first gives them as long again, up to 50 ms.

| 200,000 records, a gateway paused after a quarter, in turn | Seconds more | Times as long | Bytes read when healthy |
|---|---|---|---|
| Seven nodes, before | 0.55, 0.63, 0.30 | 1.19, 1.21, 1.10 | 1.006x |
| Seven nodes, now | 0.27, 0.21, 0.43 | 1.09, 1.07, 1.15 | 1.006x |
| Twelve nodes, before | 0.93, 0.89, 0.86 | 1.24, 1.19, 1.23 | 1.02x |
| Twelve nodes, now | 0.40, 0.52, 0.60 | 1.10, 1.11, 1.13 | 1.02x, 1.20x, 1.02x |

The 1.20x is unexplained. That fetch began just after a node had resumed, so gateways may still have been rebuilding around it.
In five more turns the client's second tries were counted: there were none, the bytes read were 1.02x to 1.03x, and a pause cost 1.07x to 1.17x.

Through a proxy the bytes carried, over those returned, did not rise. Two turns each, on a busy machine:

| Link; fetch | Before | Now |
|---|---|---|
| 400 MB/s; 1.3 GB | 1.00, 1.00 | 1.00, 1.00 |
| 125 MB/s; 0.5 GB | 1.08, 1.04 | 1.07, 1.07 |
| 40 MB/s; 0.2 GB | 1.12, 1.13 | 1.08, 1.08 |

## To a file

`corrow fetch` ran at a fifth of the speed of `db.fetch`. It wrote every record twice, since a half-written Parquet or ROOT file
can't be continued, and most of its time went on fresh pages for the page cache. But all three formats hold records uncompressed,
so a second try can copy them out of the draft, checking each against its address. The second copy is gone, and so is the need
for twice the space. ROOT also gets a basket for each batch, since uproot's copies of 32 MB took fresh pages each time.

| 30,000 records into memory: GB/s, median (worst) of three | Parquet | Arrow | ROOT |
|---|---|---|---|
| Before | 0.65 (0.64) | 0.79 (0.72) | 0.41 (0.39) |
| Now | 0.99 (0.89) | 1.30 (1.27) | 0.74 (0.68) |

One thread still encodes and writes. For Parquet it spent half its time on fresh pages, and a seventh on page checksums.
