# Searches in the bulk of the spectrum

**Problem.** Nine kinds of search cost 1.7 to 3.1 times what they did in 0.8.0 ([pipeline-timed.md](../measurements/pipeline-timed.md)). Each has a role that no skim holds, and reads 13 to 45 exact bytes an entry.

The machine was at a load of 60 to 230, and one search's CPU time varied twofold from minute to minute. So [turns.py](../../experiments/bulk/turns.py) keeps a cluster of five nodes for each build,
and puts each search to them in turn, three to five times. It has 8 to 11 million entries and 10 to 15 bytes of cache each, and leaves out the scrub that follows a start.
A gain is the median ratio of the nodes' CPU. **Bytes can be trusted, and a gain within 20% of 1 is noise.** These are repeated askings, and about 0.8 ns an entry is a search's fixed cost.

## The roofline

By [roofline.cc](../../experiments/bulk/roofline.cc), on one Xeon core:

| From the page cache, with CRC-32 | `pread` | `mmap` |
|---|---|---|
| In order, ns a byte | 0.15 to 0.17 | 0.10; 0.13 with a copy |
| A scattered tile of 4 kB, ns | 980 | 700 |
| A scattered 256 bytes, ns | 550 | |

The CRC alone is 0.014 ns a byte. Reading into 8 MB of buffers in turn cost no more than into one.

So a column costs its whole length as soon as one row in a thousand needs it. Thirty bytes cost 5 ns, which is about one plain loop.
**A wrong guess** was that copy and CRC are half of a search. They were a quarter to a third, and ran at the roofline. No other function had over 6%.

## What was not built

[floor.md](floor.md) has since timed `mmap`, and done the other sums again.

| Idea | Why not |
|---|---|
| Resident codes that only exclude | Single events in the bulk pass about one row in a tile, and Bi-Po candidates as many. Even perfect codes then leave two thirds of each column to be read. They gain only if they also say yes, and bound distances, which was the second engine. And the skims already fill 9 of the 10 bytes |
| The high bytes as a plane of their own | The same, and rows near a limit touch each tile of the low bytes |
| Keeping checked tiles in free cache | There is none at 10 bytes an entry |
| `mmap` | It saves a third of the copy, so a tenth of a search. A bad sector would be a signal, and a hung disk would hold the search's thread |
| Smaller tiles | A sixteenth of the bytes costs over half as much |

## What was built

Each row's gain is over the row before.

| Change | Bytes an entry | Gain |
|---|---|---|
| A cut's parts are ordered by the bytes that they add, and the later ones are tested for 16 blocks at once | The same | None by itself. The next rows need its estimates |
| A reader holds 8 MB, reads no tile twice, and none ahead of scattered entries | Bi-Po on modules: 37 to 29 | 1.0 |
| **Late tests:** the leading member tests only the first parts of its cut, and the rest once it has a partner in time | Standard on modules, `skims=False`: 21-30 to 15-16 | 1.2 to 1.5 |
| The leading member is thinned wherever its partners cost a read | Three of four accidentals on modules: 20-25 to 6 | 2.0 to 2.6 |
| Windows are sought in the stored tiles of `time`; reads lie in slabs | The same | 1.1 to 1.3 on standard, `skims=False` |
| **Screens:** a dear part is preceded by the limits that it implies for one column | 14 to 12 | On a drawn detector: 1.8 to 2.4 with `energy**1.002`, 1.2 to 1.4 with a table by module |

Holding 0.75 MB in place of 8 gained a tenth on searches that pass over the rows once. A reader is not told which it serves, so that is left.

The first screens did nothing for powers, since minus infinity has positive ones. A screen now passes all below -2^100.

### Fewer bytes were more seeks

Late tests turn a column that was read in order into scattered tiles, and the kernel does not read ahead of those. So a read that misses the page cache,
and skips under 256 kB, now sets the disk reading 1 MB. Requests to the disk for a million entries, with the page cache emptied and `skims=False`:

| On modules | Before | With late tests | And reading ahead |
|---|---|---|---|
| Three standard searches | 27; 171; 33 | 43; 93; 58 | 30; 54; 38 |
| Two of Bi-Po | 159; 396 | 231; 802 | 95; 91 |

This machine's kernel reads 8 MB ahead, which flatters the first column. No spinning disk was tried.

## Where it stands

Beside the pipeline as it was, with the skims and thinning that changed meanwhile. The first two rows are without screens.

| | ns an entry | Gain |
|---|---|---|
| Standard, `skims=False`, on balloon and modules | 7 to 25, for a target of 10 | 1.1 to 1.5 |
| The same on a drawn detector | 24 | 1.4 |
| Bi-Po 212 and krypton, where they tested all rows | 2 | 5 to 7, by the skim of all pairs within 8 us |
| Accidentals on modules | 4 to 7; one with dense pairs 29 | 2.1 to 2.3; 1.1 |
| Bi-Po on modules with a window of 5 ms | 15 | 1.3 |
| Single events | 4 to 32 | 1.0 to 1.3 on modules, **0.8 to 0.9** on balloon |
| A cut on a ratio; a histogram | 4.5; 5, for a target of 3 | 0.9; 1.0 |

**The debt is not paid for single events,** nor for pairs of two common members. They need every tile of every column that they name.
Only a layer that is sorted or cut by size would change that, or codes that say yes.
