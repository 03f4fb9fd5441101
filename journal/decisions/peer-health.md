# One model of a peer's health

## The problem

Two slow disks stalled ingest for up to 11 s on real machines. Writes avoided laggards only while enough others remained. On twelve nodes a coded pack needs
ten, so one hiccup of a third node put three on the list, and for 30 s none was avoided. The list knew neither how slow a node was, nor that it had recovered.

Besides, five pieces of the server each judged slowness in their own way, and the status showed none of them.

## The model

`cluster/health` gives each peer a standing for each kind of work: silent, failing, and a lag. Callers rank by it, so there is no point at which it switches off.
[The last section](#details-of-050-moved-from-the-manual) has the rules.

| Before | Now |
|---|---|
| `peers`: pings | Health's `silent`. `Peers` only reports calls and sends the pings |
| `write_pace`: a median, and laggards for 30 s | Health's median and lag |
| `hedging`: mean and deviation by size | The same median. Its budget stays, as `hedge_budget`: that says what a second read may cost, not who is slow |
| Two lists of shunned nodes, for 3 s and for four times the wait | One rule: four times the wait, and four times more at each relapse |
| `gateway/stragglers.h` | Gone. A search's calls differ a thousandfold in their work, so it measures each by its share of a core (`gateway/attention`), and not against earlier calls |
| `etcd/client.cc` | Stays. It asks which member can commit now. That depends on another process, on the leader and on the quorum, and its times are those of a majority's disks whichever member is asked. A member that has lost the leader fails on a sound node |

Kinds of work stay apart because a disk that syncs slowly leaves a warm search quick, and moving that search would make it cold.

A write that leaves a laggard learns only that it takes over 0.3 s, so the laggards all look alike. Two things tell them apart. A single lapse wears off in 1.2 s.
And a write leaves a node only once it is later than the spare is known to be, which raises the lag of the really slow ones. The measure within a write is now the
median of its nodes: by the third slowest, three slow nodes were none.

## Measured

    ./dev run python -m experiments.storage.slow_disks FOLDER

Twelve local nodes, a load average of about 45, one run each, both at once. A slow disk takes 1 s for each sync. Appends in 20 s, and the longest:

| | 0.3.0 | Now |
|---|---|---|
| Healthy | 753, 0.1 s | 756, 0.1 s |
| Two slow | 1,092, 0.3 s | 1,023, 0.7 s |
| A third has a hiccup, then two are slow | 5, 6.1 s | 776, 1.0 s |
| Two are slow, then a third has a hiccup | 5, 6.1 s | 745, 2.6 s |
| Two are slow, and a third takes 0.2 s a sync | 14, 3.6 s | 34, 3.3 s |

Reads changed their estimate, so `experiments.storage.measure --nodes 12 --stored 5000 --records 40000` ran on old and new in turn, at load averages of 40 to 90.
Speed followed the load: 0.9 to 2.7 GB/s before and 0.8 to 2.3 after, on a healthy cluster.

| | Before | After |
|---|---|---|
| Bytes read for a large fetch, healthy (six runs) | 1.002 to 1.018 times | 1.003 to 1.040 times |
| 40 records past a paused node, p99 (two runs) | 27 and 27 ms | 24 and 30 ms |

## What remains

- A lasting slow disk is now tried again after 1.2, 5 and 19 s, and then every 30 s. Each try costs one append 0.3 s or more.
- A coded pack still waits for a slow node that it needs: the third of twelve. Copies would get round it, but stay copies for good.
- A node always reads its own disk first, however slow. Judging that by time was rejected on paper: a thread that merely lost its core would send reads over the
  network just when the machine is busiest.

## Details of 0.5.0, moved from the manual

A peer is **silent** from an unanswered call or ping until its next answer. A node pings a peer whose call is slow, and so tells a
paused machine from a busy one. For each kind of work, a peer is **failing** after an error, and has a **lag** after a late call: the
time that the call took.

| Work | A call is late after | But not before |
|---|---|---|
| Read | 4 times the median of recent reads of its size. Fetches of 4 MiB or more are counted apart. | 3 ms |
| Write | 4 times the median of recent writes, or of this write's other nodes; plus 0.5 s for each 8 MiB after the first | 0.3 s |
| Search | It has had under a quarter of the share of a core that the search's other nodes give | 40 ms |

A lag or failure is held against the peer for four times as long as the call took, and four times longer at each relapse, up to 30 s.
An answer on time clears it. Peers rank as sound, then by lag, then failing, then silent.
