# What the fixes of 0.6.0 cost

0.5.0 (`ef4ee43`) and `8880333` took turns, three times each, on an idle machine of 32 cores with seven nodes. Each figure is the median, with its range.

| Command, after `./dev bench` and with `--seed 1` | Figure | 0.5.0 | 0.6.0 |
|---|---|---|---|
| `search --alone --searches vetoed --entries 5e7 --turns 21` | Median, ms | 11.5 (8.9-11.5) | 11.3 (10.7-11.8) |
| `fetch --records 10000` | GB/s | 1.23 (1.16-1.26) | 1.21 (1.06-1.21) |
| `ingest --seconds 10` | Median delay at 90 MB/s, ms | 68 (64-71) | 71 (67-80) |
| | Its p99, ms | 148 (142-163) | 145 (135-169) |
| | Median delay at 100 kHz, ms | 81 (78-83) | 76 (75-88) |

The ranges overlap, so these runs show no cost. They are small, and on one machine, where a further call to the catalog is cheap.
The other paths that the changelog lists as slower were not timed.

## 0.6.1

0.6.0 (`6653b54`) and `c96c18b` took turns in the same way, on another such machine.

| Command | Figure | 0.6.0 | 0.6.1 |
|---|---|---|---|
| `search`, as above | Median, ms | 12.2 (10.3-13.1) | 11.6 (10.8-12.6) |
| `fetch --records 10000 --small-turns 20` | Median for 40 records, ms | 14.9 (14.1-16.4) | 14.0 (13.3-16.7) |
| | Their p99 with a node paused, ms | 329 (260-522) | 202 (189-424) |
| `ingest --seconds 10` | Median delay at 90 MB/s, ms | 68 (66-77) | 74 (69-84) |
| | Its p99, ms | 154 (144-157) | 151 (141-189) |
| | Median delay at 100 kHz, ms | 90 (82-94) | 81 (77-83) |

The ranges overlap. But the append at 90 MB/s was 3 to 7 ms slower in each of the three turns, which fits its wait for a memo and a third member of the catalog.
The rate of a large fetch was not recorded. Live time's samples and the check of sums were not timed.

The released 0.6.1 (`1bd28fc`) adds the fixed window of a client's call and hedging by a spare's disk. It took turns with 0.6.0 again.

| Command | Figure | 0.6.0 | 0.6.1 |
|---|---|---|---|
| `search` | Median, ms | 10.8 (10.0-11.9) | 12.1 (11.4-14.0) |
| `fetch` | GB/s | 1.23 (1.14-1.28) | 1.19 (1.02-1.21) |
| | Median for 40 records, ms | 15.8 (13.5-16.6) | 15.6 (15.2-15.8) |
| | Their p99 with a node paused, ms | 214 (183-390) | 291 (287-457) |
| `ingest` | Median delay at 90 MB/s, ms | 66 (63-70) | 76 (74-78) |
| | Its p99, ms | 153 (152-156) | 154 (153-163) |
| | Median delay at 100 kHz, ms | 82 (79-82) | 80 (78-85) |

The append at 90 MB/s is about 10 ms slower, and its ranges are apart. The others overlap, though the search was slower in each turn.
The second read of a reprocessing without `raw` was not timed.

## 0.6.2

0.6.1 and `63d754c`, which has the allocator's four arenas and the client's care for slow links, took turns in the same way.

| Command | Figure | 0.6.1 | 0.6.2 |
|---|---|---|---|
| `search` | Median, ms | 11.0 (11.0-12.4) | 11.5 (11.3-13.3) |
| `fetch` | GB/s | 1.22 (1.08-1.23) | 1.36 (1.17-1.37) |
| | Median for 40 records, ms | 14.1 (13.5-15.0) | 13.9 (13.3-15.6) |
| | Their p99 with a node paused, ms | 333 (256-520) | 327 (286-360) |
| | Time with a gateway paused, by that without | 1.9 (1.8-2.3) | 2.4 (2.4-2.7) |
| `ingest` | Median delay at 90 MB/s, ms | 79 (73-87) | 71 (68-80) |
| | Its p99, ms | 164 (143-171) | 144 (143-152) |
| | Median delay at 100 kHz, ms | 81 (80-91) | 84 (84-88) |

Only the ranges of the large fetch past a paused gateway are apart, and part of that ratio is the quicker fetch without the pause.

The release's last fixes touch the search and the append too: the shared room of nested looks, the watch on slow messages, and original ids. So 0.6.1 and `4632527` took turns again.

| Command | Figure | 0.6.1 | 0.6.2 |
|---|---|---|---|
| `search` | Median, ms | 13.2 (10.7-14.9) | 11.4 (10.5-12.6) |
| `fetch` | GB/s | 1.21 (1.13-1.23) | 1.23 (1.16-1.33) |
| | Median for 40 records, ms | 16.3 (14.3-16.4) | 16.1 (14.9-18.2) |
| | Their p99 with a node paused, ms | 310 (170-312) | 326 (277-393) |
| | Time with a gateway paused, by that without | 1.9 (1.9-2.6) | 1.9 (1.9-3.0) |
| `ingest` | Median delay at 90 MB/s, ms | 85 (72-90) | 73 (68-79) |
| | Its p99, ms | 174 (153-191) | 157 (138-160) |
| | Median delay at 100 kHz, ms | 90 (87-93) | 94 (81-94) |

All ranges overlap.
