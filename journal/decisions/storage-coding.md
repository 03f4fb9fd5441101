# Raw records: copies or Reed-Solomon

Three copies of 6 PB are 18 PB. The aim was at most 1.5 times the raw bytes on twelve nodes, surviving three losses.
Both forms are in the product, since small clusters need copies; `raw_data_fragments` chooses.

## Measured

    ./dev run python -m experiments.storage.measure --nodes 12 --set raw_data_fragments=K \
        --set repair_delay_seconds=3600 fetch small ingest
    ./dev run python -m experiments.storage.measure --nodes 12 --set raw_data_fragments=K \
        --set repair_delay_seconds=0.001 repair

Twelve local nodes, TLS, 20,000 records of about 63 kB in the page cache, fetched with repeats; the client checks
every checksum. The 32 cores and the disk were shared with other work, at the load average shown, so **ratios of
bytes are sound and times are rough**. Each column is one run. The first two fetched 60,000 records with an earlier,
slower client, and the last two 200,000.

| | Copies | 6+3 | Copies | 7+3 |
|---|---|---|---|---|
| Load average | 31-61 | 51-83 | 95-149 | 121-155 |
| Bytes stored | 3.00x | 1.519x | 3.09x | 1.449x |
| Large fetch, GB/s | 0.91 | 0.47 | 0.80 | 0.67 |
| Its bytes read | 1.025x | 1.016x | 1.008x | 1.016x |
| Nodes' processor seconds a GB | 5.5 | 6.3 | 4.9 | 5.1 |
| One node paused: time against healthy | 1.36x | 0.92x | 1.05x | 0.96x |
| Its bytes read | 1.014x | 1.416x | 1.008x | 1.512x |
| Nodes' processor seconds a GB | 5.3 | 7.3 | 5.0 | 6.6 |
| 40 records, one node paused: p99, worst (ms) | 25, 27 | 89, 100 | 34, 34 | 39, 228 |
| 90 MB/s in 60 batches: median, worst (ms) | 91, 118 | 50, 73 | 685, 1,024 | 82, 144 |
| 30 more with two nodes paused: worst (ms) | 693 | 736 | 2,038 | 764 |
| Repair of one node: MB read, written | 316, 316 | 982, 156 | 290, 287 | 1,117, 157 |
| Seconds from showing as down to whole | 0.6 | 0.9 | 0.7 | 0.9 |

The repair runs stored 3.00x, 1.520x, 3.08x and 1.459x. The excess in the busier runs is probably fragments awaiting
the sweep, from writes that moved or slots that were rebalanced; it was not traced. Ingest delays include backlog:
with copies, the busiest run could not keep up.

## The choice

The code, from twelve nodes. It halves the disk, and it acknowledged sooner, presumably because half as much is
synced. It pays only around a failure: one node of twelve away costs half as many bytes again, which on 300 nodes
would be 2%, and repair reads seven bytes for each that it writes.

6+3 looks like exactly 1.5x and is not. Records stay whole within a fragment, so fragments differ by up to a
record, and parity is as long as the longest. Sorting records into fragments by size would nearly close that gap,
but neighbouring events would no longer have consecutive addresses, and the block checksums alone keep 6+3 above
1.5x. 7+3 meets the aim with room. Its price is at exactly twelve nodes: after three losses there are nine places
for ten fragments, so repair gets back to surviving two more, not three.

## Block checksums

A healthy read needs only the checksum in its address. A rebuild reads the same range of seven other fragments,
for which it has none; one rotten source would spoil the result without saying which. Hence a checksum for each
4 KiB, at 0.1% of the space, which scrubbing and repair use too.
