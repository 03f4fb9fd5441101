# Pair lists, and skims that stay

Shortlists replaced all this in 0.4.0: see [shortlists](shortlists.md).

At full size a one-core node searches 48 segments for each whole-history search, 50 times a second, and was 60% busy.
Figures are CPU milliseconds for 48 segments (192 million entries) in a timeline of 23,000, with the processor's caches
emptied before each search, from `experiments/engine`. Each is the middle of three alternating runs, on a
machine with a load average of 100 or more. Every pair count is the same in both columns.

| Search | Before | After |
|---|---|---|
| `juno-design.toml`, rows | 4.5 (4.2 to 4.9) | 1.6 (1.5 to 1.8) |
| `juno-2022.toml`, rows | 5.8 (5.7 to 6.4) | 2.7 (2.5 to 3.2) |
| Standard, count | 2.3 (2.1 to 2.4) | 0.47 (0.47 to 0.49) |
| Loose, count | 89 (86 to 91) | 8.0 (6.8 to 8.4) |
| Low-threshold pairs, rows | 14.2 (13.8 to 14.4) | 5.1 (4.5 to 6.3) |

## The misses were not the problem

[The last profile](skims.md) blamed cache misses in the veto's look-ups. But with warm caches a segment still took 57 us
of its 100, and no symbol had a fifth of the profile. Of the close skim's 2,800 rows, all were cut, gathered and located
twice, to find 180 pairs. No layout fixes that.

Which events are neighbours is the same for every search. So each block of a neighbour skim now gets a list of its pairs,
with four 16-bit keys each, and a search looks only at the 200 or so that the keys let through. The keys only rule out:
the search's own programs still decide, so a list has to be a superset and nothing more. Prompts whose window
may leave the block, crowded blocks, picks and a segment cut by the watermark take the old path.

The lists are made in memory, so old segments get them too. That had a cost which the first version hid: when the
neighbour skim does not fit in the cache, low-threshold pairs went from 77 ms to 115, since each list was made again from
columns read again, with a mispredicted branch for each row. Made from cached columns, without that branch, and kept ahead
of the columns, they take 62.

| Also tried | Result |
|---|---|
| A table of 4,096 steps into each block's times, for the flagged skim | Kept. Two misses for each key, which overlap, in place of 13 steps |
| One allocation for a segment's skims, found through its footer | Kept. One hash look-up and one reference count, where there were about 30 |
| No matcher for a veto without `where`; no second test of a distance that its key settles | Kept. 7% |
| Huge pages, by `GLIBC_TUNABLES` | 4 to 6%, now that the pieces lie together. Not worth an allocator |
| Prefetching every column for the listed pairs before the cuts | 5% slower. The gathers already overlap their misses |

The table's first version counted the zeros after a block's last time as earlier times. `juno-2022.toml` found 177 pairs
where the old build found 176, and a test of the kernel now covers the ends.

What is left is about 1,700 cache lines and 150 allocations for each segment, by estimate. Rows in place of columns
might save a sixth.

## Planning

A plan visited every run to compare schemas, and with a scope it made a list for every run and visited every segment.
A run now knows how many before it share its schema, and the scope is two sets that are asked about one run at a time.
That took a search with `times` from 0.35 to 0.24 ms; the rest is parsing and compiling. Still linear are `gap_margin`, live
time, and a scope over runs whose columns differ.

Each node was also sent the whole scope. 200,000 picks are megabytes, times 471 nodes. A node now gets the part
that touches its slices. [Long scopes](long-scopes.md) has what followed.

## Why the cache needed 1 GB

The warm skims are 1.5 MB a segment, or 215 MB for 600 million entries, which fits the default. But they shared a queue with
the neighbour skim, of which a low-threshold search with rows reads 5.7 MB a segment. That is the likely cause; it was
not reproduced at full size. Now the warmer's set is pinned, and large skims have a tier of their own.

Keeping a neighbour's edge as whole pieces would cost its footer (100 kB) and a block of the flagged skim (up to 360 kB), twice
for each segment. So an edge is a footer of its own with only the rows in reach, and each layer says which times it
covers. A scan that wants more takes the real footer. Making an edge still reads those whole pieces once, so a node
that starts with 144 segments reads an estimated 150 MB from others.
