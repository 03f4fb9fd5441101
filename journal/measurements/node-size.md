# What a node costs, with ten years of catalog and among 1,000 others

## Ten years

`./dev bench catalog` writes 315 billion entries' records into a real etcd: 10,961 runs, a quarter of them reprocessed,
76,721 segments and 183,581 volumes on 1,000 holders. That is 53 MB, and both targets were met before any change.
What it showed was each node's memory, and the work that every node did whenever one changed. Each column is one run,
on 32 cores shared with other work.

| | At first | Records as bytes; volumes walked | And the fixes below |
|---|---|---|---|
| A node's own memory | 287 MB | 208 MB | 89 MB |
| Processor time of each node when another restarts | 380 ms | 146 ms | 83 ms |
| `status` | 201 ms | 45 ms | 43 ms |
| Idle | 3.0% of a core | 2.0% | 1.0% |
| Restart of a gateway (worst of 3) | 1.4 s (1.9) | 1.3 s (1.4) | 1.1 s (1.3) |

- A record was a map node, two strings, a mutex and, once read, a parsed message. It is now one allocation in a B-tree, and
  scans parse into one message again and again. Walking the volumes got faster though it now parses them; the roster became a
  hash table in the same step, so we can't say what each gave. Flat pages would save about a fifth more, and were not built.
- We blamed the allocator for the 208 MB. `malloc_stats` showed 190 MB in use: repair looked at each volume that changed, and
  the look kept it parsed.
- The holders of index volumes were forgotten whenever a node changed, so the first search after a failure waited 0.15 s
  while they were looked up again. They are now kept whether or not their nodes are up, and filtered for each search.

## Many nodes

- **Dialling.** 150 nodes on three cores had not started after 150 s. The profile was all gRPC's connecting and TLS. A node that
  missed the catalog tried eight other nodes every 0.3 s and dropped channels after one idle second, so handshakes starved
  etcd. Those periods now grow with the number of nodes, and the same start took 12 s. Clusters under 20 keep the old ones.
- **Threads.** A pool started a thread for each task of a burst, and woke its threads in turn, so none ended. Now they start one
  after another, the last to work is woken first, and five idle seconds end one. At 300 nodes a resting node went from 31 threads to 20,
  but the peak under searches only from 34 to 33.
- **Not fixed: every commit goes to every node.** With 150 nodes a commit cost each node about 125 us, mostly in gRPC's threads, and etcd
  about 110 us for each. At 1,000 nodes that is a quarter of a second of processor time, on one machine. 1,000 nodes started in 40 s, and
  stayed within 23,000 threads and 20 GB, but loading 70,000 segments into them failed in every try: the machine was saturated, and
  transactions ran out of their 10 s. Six cores kept for the catalog's members did not cure it. Most commits of such a load make a
  volume or correct its size. The next thing to try is for nodes to poll a few relays, which batches revisions when there are many.

With 2,000 segments 1,000 nodes did run, with every answer checked (`./dev bench nodes`, one run each, on 32 otherwise idle cores):

| Nodes; segments | 100; 7,000 | 300; 20,000 | 1,000; 2,000 |
|---|---|---|---|
| Start; load | 1.6 s; 4.3 s | 4.2 s; 37 s | 46 s; 34 s |
| A search that matches nothing: median (worst) | 12 ms (13) | 29 ms (37) | 66 ms (199) |
| The same on a snapshot just appended | 12 ms (13) | 33 ms (41) | 132 ms (485) |
| The first search, which opens the connections | 1.2 s | 4.4 s | 5.6 s |
| An idle node | 0.41% of a core | 0.34% | 0.31% |
| The machine's threads and memory at their peak | 3,900; 5 GB | 9,900; 16 GB | 27,500; 21 GB |

The six cores for the members are a loss at 300 nodes, where the load took 24 s without them, on slightly older code.

## `latest` without a leader

It waits for the election. Reading the revision from a majority of members would not wait, but is right only if a write is
acknowledged after a majority has *applied* it, under the same membership. That adds a round trip to every commit, and we had no
proof across changes of members. Not built.
