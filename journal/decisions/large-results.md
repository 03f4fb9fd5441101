# Large results

## The bottleneck

With twelve nodes on one core each, a result of 10 million pairs kept its gateway's core 98% busy, and the others under a third. The gateway spent 0.26 to 0.45 µs
on a pair. Half of that was Zstandard, 16% the kernel, and 11% copying. So no tuning of one gateway could give three times the rate.

## One gateway, or several

Each node was pinned to a core, and the client had eight. Other work shared all of them (load 45 to 60), which costs the parallel case most.
The three took six turns each. Million pairs a second, median and worst:

| | 0.3.0 | One gateway | Eight (chosen) |
|---|---|---|---|
| 9 million pairs of a calibration burst, in one segment | 2.8, 2.5 | 3.3, 3.0 | 5.9, 4.3 |
| 10 million pairs spread over 24 segments | 1.9, 1.8 | 2.1, 1.9 | 4.3, 3.9 |

That is 2.1 and 2.2 times, and **misses the target of three**. At a load of 25 to 40, eight gateways gave 7 to 9.8 and 5.3 to 6.5.
The burst is then bound by its segment's three holders, which are gateways too. For the other, nodes were 55% busy, and the cause was not found.
`./dev bench rows --pairs 1e7`, where everything shares eight cores, gave 6.6, 4.3 and 4.4 before, and 9.0, 7.7 and 7.3 now. None of this has run on real machines.

Flight's own endpoints name the streams before the first row, when nobody knows where the pairs are dense. So the client cuts the parts as it goes. It reads one stream
for 64 MB, and then asks eight gateways for 32 MB each, by the density that it has just seen. A part that runs into a burst is left, and the rest cut again.
A slow link or reader stays with one stream, and so does any other Flight client unless it sends `until`.

| Also tried | |
|---|---|
| Sixteen parts of 16 MB | About a tenth faster on the spread result. But a node takes a user with over eight calls for a flood |
| LZ4 for parts | 15 to 30% faster here, for 29% more bytes. Not taken, since a real client's link is the next limit |
| The client decompresses a part on its own thread, not Arrow's pool | A fifth less CPU in the client. Taken |
| Nodes compress, and the gateway only passes batches on | On paper only. It would serve every client, but not results with a few hundred pairs in each segment |

A stream that is left takes its count of entries with it, so the client gets that from `explain`.

## Priority

A search that needed a second call was marked as long, even if only its rows had not fitted the window. Now a call is long if the search has already
had 60 ms of that node's processor, or has run out of time there. Hedging no longer depends on it.

## When parts begin

On twelve real machines 0.4.0 gave 0.4 to 1.3 million pairs a second. Parts began only above 100 MB/s, or 0.54 million pairs, which was meant to keep a
slow link to one stream. But a gateway of one busy core is that slow too. Now the client takes one stream for each 10 MB/s, and begins after 8 MB if
64 MB seem to be still to come. That this was the real run's cause is not proven.

Ten million pairs of 184 bytes, from twelve nodes pinned to a core each, at a load of 150 to 180. Three runs each:

| | Million pairs a second | CPU ns a pair: busiest node | Client |
|---|---|---|---|
| One gateway | 1.1 to 1.2 | 690 to 760 | 380 to 440 |
| Parts, by the old rule | 2.0 to 2.6 | 190 to 220 | 330 to 420 |
| By the new rule | 2.1 to 2.5 | 210 to 220 | 340 to 450 |
| That, with LZ4 | 2.9 to 3.5 | 170 to 190 | 210 |
| That, uncompressed | 3.2 to 4.0 | 130 | 200 to 290 |

The rule gains nothing here, where one gateway passes the old mark. A link of 660 MB/s carries 3.6 million pairs uncompressed, so these are 58 to 69% of it,
against a target of 70%. Zstandard is 53% of a gateway's time and 61% of the client's. It stays, since it is the only choice that is also good on a slower link.
