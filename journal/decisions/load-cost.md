# What a load costs for each entry

**The problem.** 240 machines of one core each loaded 12 million entries in 150 s: 11 µs an entry, where a local core took 1.45. 95 billion entries on 900 such machines take 20 minutes at the first rate.

Twelve nodes shared one core, so their sum is one machine's work with four copies. `corrow-sim` had another core, and sent 21 million entries of `harsh`: 52 bytes each, and 129 stored.
Other work shared the machine, so only processor time and counts are given. Two turns each, in turn.

| | Before | After |
|---|---|---|
| Generator: user s; kernel s | 4.0, 3.7; 2.6, 3.1 | 4.2, 3.9; 1.4, 1.3 |
| Gateway: user s; kernel s | 7.4, 7.1; 7.1, 6.7 | 7.1, 7.5; 3.8, 3.1 |
| Its page faults, thousands | 1,032; 1,034 | 161; 122 |
| Its peak, MiB | 749; 812 | 822; 803 |
| The other eleven, with their idling: user s; kernel s | 9.7, 5.9; 12.1, 9.7 | 7.9, 5.6; 9.0, 7.4 |
| Their page faults, thousands | 621; 608 | 175; 158 |
| All, µs an entry | 2.04; 1.72 | 1.59; 1.37 |

The guess was the encoder or TLS. Each is about a tenth. Over half of all samples were in the kernel, mostly for fresh pages:

| Cause | Share of the nodes' samples | Change |
|---|---|---|
| jemalloc's `oversize_threshold` does not only set large blocks apart. It also purges any *joined* free stretch of that size at once. So batches and parts of 8 MB were never reused, and the gateway faulted in 4.2 GB for 1.1 GB of rows | 19% in faults, and 5% in purging | The ordinary arenas' own threshold is lifted. Large blocks still go back at once |
| Each check of a disk read its label into a fresh huge page, which took 3 ms. An idle node paid that too, for each disk | 5% | A short direct read takes small pages |
| The C library trimmed the generator's heap after each batch | 1.4 s of its 6.7 | Two calls of `mallopt`, as in the Python client |

The first two were timed together. The shares are from one profile before them.

**What is left** is flat, but for the holders' writes into the page cache. They are 23% of the nodes' samples, nearly all for pages that this virtual machine's host has to supply.
Direct writes would spare that, but the holders need the index in memory.

## The other 9 µs

They are not in Corrow's processor time on this machine, and were not measured on the others. At 90,000 entries a second each machine sends 11.6 MB/s, receives as much and writes as much.
Their traffic went through tunnels on the same core, and [one pair carried only 33 MB/s](../measurements/scale.md). Some of their disks [took 25 MB/s](../measurements/raw-limits.md#memory-for-incoming-writes), which alone allows 190,000 entries a second.
So the suspects are the links and the disks, and the cure would be fewer bytes: four copies of 32.

## With skims and presences

`experiments/catalog/load_cpu.py`: 12 million entries through one of five nodes. The three builds ran at once on three cores. These are ns an entry, from one run; the kernel's share varies by a third between runs.
"After" also has a cheaper choice of skims.

| | 0.6.2 | Before | After |
|---|---|---|---|
| `harsh`: the gateway's user time; all nodes in all | 236; 832 | 388; 822 | 375; 929 |
| Detector 687414 | 185; 619 | 341; 918 | 315; 869 |

So the gain is within the noise, and a load costs 1.1 to 1.4 times what it did in 0.6.2. The profile is flat: zeroing pages 10%, copies 9%, switches between threads 13%, skims 6%.

| Change | By itself |
|---|---|
| Packing codes found its sample's commonest in quadratic time | It was 2.6% of a large load, and 6.8% of all CPU under small ones. It has left the top of the profile |
| Presences look a label up once for each stretch | They were 1.6% on `harsh`, so no culprit. On 687414 they are still 1.5% |
| Buffers are kept for a minute while a load runs, since a slow machine needs over 5 s for a segment | Not measured. Faults in the gateway's copies were 4% |
| When all machines load, each keeps one of its segments' four copies | A quarter fewer bytes on the network, by count. Not timed |

**An append** of 100 rows, on twelve nodes that shared four cores, took 55 ms: 7 for its sync, 8 for the pack, 6 for the segment, 17 for the commit and 7 for the memo. With 9 MB it took 155, of which 27 to receive and 59 for the packs.
The sync could run while the batch arrives, for 6%. We left it, since a writer that has been taken over would then store more batches.
