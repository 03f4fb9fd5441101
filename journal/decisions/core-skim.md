# The core skim, and scans that miss the cache

Shortlists replaced all this in 0.4.0: see [shortlists](shortlists.md).

At full size an off-time search took 4.4 to 6.5 s. A node read 630 MB of high band for it, and the search that no skim
serves suggests that those disks give about 170 MB/s. So it was bytes, and no faster decoder would do.

Nine tenths of those rows fail the cut: they are below 0.7 MeV, or are radioactivity at the wall, which every analysis cuts
away by radius. The core skim holds the rest, and all rare high energies wherever they are. Its limits come from each
segment's data and are stored, so the proof is a comparison with what the cut implies. It costs 0.7 bytes an entry, or 1.5
with five times the radioactivity.

CPU milliseconds for 48 segments, returning rows, as in [pair-lists.md](pair-lists.md). The second figure is with a cache of 100 MB,
and the page cache warm.

| Search | Before | After | Read with that cache |
|---|---|---|---|
| Off-time within 17 m | 198; 357 | 30; 97 | 483 MB, now 121 |
| Captures on carbon after a muon | 116; 304 | 9.5; 75 | 398 MB, now 116 |
| Single events above 5.5 MeV | 5.0 | 1.0 | |
| The capture peak | 231 | 25 | |
| Cut flow of `juno-design.toml` | 156 | 43 | |

An off-time search with no cut on radius gains nothing from it, and segments written earlier have no core.

A new kind of layer in the contents would have made earlier releases refuse the segment in the middle of a rolling upgrade.
They take everything before the contents for pieces, and never ask whether each byte is one. So the layer is described
there, in an annex. The previous build reads the new files, and gave the figures in the first column from them.

## Scans

| Tried | Result |
|---|---|
| Testing `r` in the energy filter's vector loop, and prefetching ahead of gathers | Kept. Off-time from 39 ms to 31 |
| Gathering eight places of one block at a time | Kept. From 31 to 26 |
| Unpacking fields in vectors | Kept, but little: the sums of differences and the copy from the page cache remain |
| One open file for a page of a search, and merging the bands by time | Kept. `late-and-low` on 80 million entries and 8 cores, from 88 ms to 61. The engine's own benchmark could not show this; only a profile of whole nodes did |
| `posix_fadvise` for the next 32 pieces of a column | Dropped: [the patch](../../experiments/engine/read-ahead.patch). From disk, off-time went from 218 ms to 208, low-threshold from 320 to 240, and `late-and-low` stayed at 760. The kernel already sees the sequence, though each read opened the file anew |
| Decoding only the wanted rows of a result's columns | Not built. Addresses and differences need the whole prefix, so by estimate it halves a miss and makes a hit ten times dearer |

`late-and-low` must still copy and check 17 bytes of each entry, since nearly every block has a candidate whose position is
needed. Only smaller checksummed units would avoid that.
