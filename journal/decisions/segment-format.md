# The segment format

The target is 26 bytes an entry for the standard columns, read by checksummed ranges, with no loss. Figures are for
one generated run of 4.0 million events, from `experiments/engine`, on a machine that was heavily shared.

## Where the bytes go

Four float32 columns take 16 bytes, and their bits are close to random. A record's checksum takes 4 and its length
about 2. That leaves 4 for the time, the run, the event, the flags and the rest of the address.

One codec for 64-bit words does all of it: the words or their differences, either bit-packed or as exceptions to a
common value, whichever is smallest. Times become 24-bit differences. The run is a constant, and so is the event once
its row number is taken off. Flags, and the track columns that only muons fill, are exceptions. Floats stay plain
unless packing saves a seventh, because a plain piece is read straight into the buffer that the search uses.

| Step | Bytes an entry, 63 kB records |
|---|---|
| First version; the high band held 13.6% of the rows | 26.26 |
| A record that starts a new pack is expected at offset 0. Before, that one jump made every gap in its block 27 bits wide | 26.10 |
| High band of 10.6%: each row there costs a gap in both bands' row numbers and offsets | 25.89 |

| Records | Bands | Skims |
|---|---|---|
| 63 kB, give or take half | 25.9 | 0.72 (2.8%) |
| 16 bytes | 24.4 | |
| None | 19.2 | |
| 63 kB, five times the radioactivity (high band of 25%) | 26.8 | 0.83 |

So the target is met narrowly, and missed by 3% on a dirty detector. Packing the low band's energies was expected to
save five bits, and allowing it changed nothing measurable. The reason is that every block holds a pool muon of energy 0, or a
NaN, which widens it from 25 bits to 30 or 31. A packing with exceptions for such outliers, and for the longest gaps in time, would
save about a byte. That needs a new stored format, and was not built.

Encoding runs at 4 to 6 million rows a second on a core, skims included. No one step dominates its profile.

## Reads

A block of 8,192 rows makes a piece of at most 64 kB for numbers, which a search can filter without leaving the
processor's cache. Pieces are by column so that a wide schema costs a search nothing.

The price is paid by sparse access. Differences can't be decoded from the middle, so one row costs its whole block:
picking scattered events takes 45 to 60 us each, with about half of that in decoding. A second decoder for
single rows would still have to add up lengths and times, and was left out.

A borrowed piece is a network call, and a live batch makes a segment of a thousand rows. So the footer's range takes
in as many whole layers as fit in 64 KiB. Skims lie last, and are the first to be taken in.

## The cache

The first policy was least-recently-used in two tiers. A node's high band at full size is a little larger than its
default cache, which is the worst case for that policy: each piece goes just before it is needed again. Now a full
cache admits one band piece in 16. With 200 MB for 245 MB of pieces, a repeated off-time search reads 46 MB.

Decoded addresses take 32 bytes, against 6 stored. Caching the high band's filled 1 GB on 100 million entries and
pushed out the columns that searches test, so they are decoded each time.
