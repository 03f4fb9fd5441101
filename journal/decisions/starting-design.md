# The starting design

The project began from a written design and the measurements that came with it. This file records its
decisions and their evidence. **The figures here were handed to us and not measured again**; the other files
of this journal hold our own.

## The problem

95 billion index entries, of which some 66,000 pairs matter. A node's share is 317 million entries, about 8 GB.
Reading that is seconds of disk for each search, and 400 analysts send up to 50 a second.

## Decisions

**Read almost nothing: skims with a proof.** Counting pairs in 100 million entries in memory, on one core, in
million entries a second:

| | Rows read | Standard | Loose | Off-time |
|---|---|---|---|---|
| DuckDB, time-bucket join | all | 35 | about 3 | 9 |
| ClickHouse, time-bucket join | all | 44 | 3 | 8 |
| Polars, time-bucket join | all | 72 | about 1 | 27 |
| C++ event loop | all | 389 | 133 | |
| Columns, vector filter | all | 1,491 | | 168 |
| Energy band above 0.6 MeV | 10% | 4,981 | | 587 |
| Neighbour skim | 1.2% | 81,634 | 19,952 | does not apply |

A faster loop gains 4x; reading 1.2% of the rows gains 200x. So the engine is built around derived subsets,
used only where the cuts prove that they hold every row needed.

**Borrow at the edges; store no overlap.** Stored overlap goes stale when the neighbouring run is swapped, and
real reach is 1.2 s for a veto and 20 s for an off-time window, not 1 ms.

**Objects never change, and the catalog alone says what exists.** A stale, wiped or rotting node can then only
answer "I don't have it". The catalog grows by volumes and segments, never by batches.

**No master on the data path.** Every node stores, searches and can be a gateway. Clients have one failure rule:
ask another node, from where I had got to.

**etcd for the catalog, but never trusting a member's disk.** As shipped, etcd let a member with an old or empty
directory vote, and lost acknowledged writes in 16 of 16 tries.

**gRPC between nodes, behind a thin interface.** It cost 160-200 us of processor time a call against Asio's
18 us, but brings TLS, deadlines, cancellation and flow control, and Arrow Flight links it anyway.

## Where we departed from it

| The design | What we built | Why |
|---|---|---|
| A volume has an epoch, raised by sweep and repair | A volume has one writer ever, and is open or sealed | Sealing is the only fence needed, and object names then never repeat |
| Search works on Arrow arrays | The core has its own small `Table` | The core builds without Arrow and gRPC, so ThreadSanitizer sees all of it |
| Each part reads etcd | Each node keeps the whole catalog in memory, fed by one watch | Planning costs no round trip, and a named snapshot needs no quorum |
| gRPC between nodes | Asio and TLS, behind the same interface | [A call to each of 471 nodes](transport.md) was about half of a count's time |
