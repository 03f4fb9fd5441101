# 95 billion entries

*This was written for [the patches that followed 0.7.0](../../experiments/after-0.7.0/README.md), which are not applied.*

The plan was to run at this size only once the [targets](../../docs/scale.md) held with a billion entries. **They do not hold there:** 50 searches a second [collapsed](tail.md#240-machines).
We ran it anyway, since no engine after 0.3.0 had met the size that the product is for, and a billion entries in small segments hide whatever depends on memory and on full segments.

## Questions that only real machines answer

One machine has neither the 15 TB of disk nor the cores. Twelve machines of one core and 4 GiB, the fewest that keep four copies, each with its true share:

1. Does the share fit the disk and the memory, and how fast does it load?
2. What does a standard search cost a node: cold, and in steady traffic with fresh cuts? Does the cache hold what they read? What does a shower cost?

About 900 such machines:

3. Do all load at once, with no node seeming down? How full is the fullest disk, and how busy are the voters?
4. How long do the first count and later ones take, and up to what rate? Is every audited answer right?
5. What do two paused, cut-off, slow or destroyed machines cost, and ten times the capacity?
6. How soon does it answer after all nodes are killed?

## One machine's share

Twelve machines of `9a86685f`, with default settings. Each had 107 million entries, 28 segments at home and 1.2 showers. Seven were voters too. It took 3.5 core-hours.

The load took 278 s on the median machine, 380,000 entries a second, with 1.6 GB of memory. The disks held 16.7 GB, and the fullest 17.5, of 25.
`corrowd` used only a quarter of the core. The kernel, the tunnels and stolen time took more, which is why such a machine loads more slowly than a local core.

| The same 100 standard counts, one at a time; two turns | A node's CPU, mean ms | MB that it reads | Time, p90 s |
|---|---|---|---|
| The whole history | 34; 37 | 2.8; 5.7 | 0.24; 0.25 |
| Without its showers | 16; 14 | 0.6; 0.06 | 0.06; 0.06 |
| The showers alone, about 1% of the entries | 23; 21 | 5.8; 3.3 | 0.22; 0.21 |

**So showers are three fifths of the work, and nearly all of the tail and of the reading.** A shower needs its segment's whole sketch. The profile was flat: no function had over 4% of the busy time.

| Median; p99 s, with different draws | 5 a second | 10 a second | Extra calls |
|---|---|---|---|
| The default cache, 806 MiB | 0.27; 6.5 | 0.34; 10.8 | 55%; 97% |
| 2 GiB | 0.088; 1.1 | 0.14; 11.5 | 10%; 48% |

The ordinary machines were half idle at 10 a second. On the three slowest, a call of 0.1 to 0.6 s of work took 5 to 13 s, since it had dropped to the low priority. `9b1bb3ae` came of that.
Mixed traffic at 5 a second cost 154 ms a node, and had a p99 of 29 s. After a kill, with empty page caches, the first count took 2.9 s. Over 1,000 answers were audited, and none was wrong.

## 900 machines were refused

The pool offered 500 at most. We took 499 of one core and a client, and asked for no more. Four copies of 95 billion entries need 30 GB of each, so we set `raw_data_fragments = 1`, which keeps three.
Even 22.7 GB would have reached the reserve at which loads are refused. The machines' disks have a second file system of 8 GB, so between the stages each stopped node had twelve extents, about 1.9 GB, moved there behind symbolic links.

**So each machine had 191 million entries, 1.8 times the share that the targets assume.** The first stage stopped at the planned share. The cluster ran for 56 minutes, and took 478 core-hours.

## 54.5 billion entries

`9b1bb3ae`, the default cache, and no ingest.

All loaded four runs at once, at up to 190 million entries a second together. The median machine took 269 s, the quickest 185, and the slowest between 540 and 600.
No node seemed down, and 107 writes moved. The fullest disk had 1.14 times the median. etcd used 0.25 cores and 160 MB at most.

| Standard counts (how many) | Median; p99 s | Work of all nodes, core-seconds: median; mean; p99 | Extra calls |
|---|---|---|---|
| One at a time (57); the very first took 1.0 s | 0.38; 1.1 | 14; 26; 108 | 26% |
| 2 a second (66) | 0.57; 3.9 | 13; 24; 116 | 19% |
| 5 a second (246) | 1.7; **37** | 10; 20; 111 | 25% |

At 5 a second the median machine was 64% idle. One was 11% idle, and ended 97 of the 246 searches. No toll relieved it, since a node with a full cache asks none.
The gateways' own p99 was 3.9 s, so the rest was probably clients that were refused and tried again. `029acd86` and `d4f9f23a` came of this.

We then killed all nodes, and started `b59cae5c`. Two of the seven voters were not among those that resumed the catalog, and one lost its seat for good, to a machine of one core.
That one then needed ten minutes for three runs, where it had loaded four in 272 s. The second stage had been dealt by each machine's speed in the first, and 99% of it was saved after five and a half minutes.

## 95.3 billion entries

[docs/scale.md](../../docs/scale.md) has the rows. Before the restart, `b59cae5c` answered its first six counts in 0.5 to 3.4 s, with one run still loading. One of them found 383 million pairs.

### A search that begins during a restart

We killed all nodes, emptied the page caches and started `f0b1ec8b` 5 s later. All were up after 27 s. **The count that had been waiting came after 293 s,** and was right.

A gateway looked up the holders once, as the search began. Few nodes were up then, so it took every segment without a holder for itself, and read them over the network, long after their holders were back.
With a billion entries that was probably too quick to notice. Since `5ee24f9a` a search looks again every half second. The same test on `cd301c9f` gave 26 s and **32 s**. The next count took 3.4 s, and later ones 0.2 to 0.8.

### What a count costs

| | A node's CPU, ms, with ingest and idling | MB that it reads | Calls repeated | Median; p99 s |
|---|---|---|---|---|
| `f0b1ec8b`, 4.4 bytes of cache an entry: one at a time | 137 | 50 | 27 | 0.99; 2.7 |
| 1 a second | 133 | 31 | 90 | 1.6; 24 |
| 2 a second | 103 | 26 | 99 | 2.2; 17 |
| `cd301c9f`, 11 bytes: 2 a second | 104 | 4.6 | 16 | 0.59; 6.4 |
| 30 a second, of about 60 searches; for each one admitted | 68 | 2.6 | 16 | p99 10.7 |

**Three things changed at once, and their gains are not known apart:** the cache, the build, and a stop of the voter with one core for 14 s, so that its seat would move. Whether it did was not checked.
The overload was six times the best rate, not ten. Nothing collapsed: 777 were refused, and 4.7 a second finished, more than in any other row.

Searches with rows made 7.4 searches at the gateways each, and 3,400 calls, probably since a large result is read through several gateways.

### Faults

In one row of 105 s, two machines were paused for 24 s. Two others then had 200 ms of delay and disks of 20 operations and 2 MiB a second for 28 s. Two more were cut off for 11 to 34 s, as the cut spread.
That row was no worse than the one without faults, whose tail hides whatever they cost. Two destroyed machines left some segments with a single copy, which had a second within 37 s.

### What was checked

All 839 answers of the finished rows, and 369 at 54 billion, equalled the C++ loop's on the audit's samples. Those are about an hour of the three years.
So one count was also compared with the exact engine's, in 1,000 bins of the whole history. Four others kept their 1,000 bins through three builds, two kills of all nodes and every fault.

## What failed, and what was not run

- **Mixed traffic did not finish.** Of 45 searches at 1 a second, at least one had not ended 50 s after the last was sent, when we gave the machines back. We don't know which or why, and that row was not audited.
  Off-time searches took 22 s on the twelve. An earlier try had only three searches, by a wrong option; the worst took 13 s.
- **The nodes' logs at 95 billion are lost.** The last fetch returned nothing, probably because they had outgrown its limit, and we gave the machines back without looking.
  So those figures are what the client printed, and which machine ended a search is known only at 54 billion.
- Not run: four copies; raw records; a power cut; steady rates above 2 a second; a row of 1,000 searches; a hog; the mended collapse at 50 a second on a billion entries.

## What to try next

1. Store a shower's sketch apart from the rest of its segment's, and make showers cheaper. Even spread evenly, today's work has a p99 of 0.39 s.
2. Let the cache use the budgets of loads and appends while those are idle. On 4 GiB it gets a fifth of the memory.
3. Relieve the slowest machine where caches are full, by moving a few homes for good.
4. Give the catalog's seats to the machines with the most cores.
