# Energy bands: the layout itself, not a copy

Off-time searches, and any search just outside the neighbour skim, want only the tenth of the events above about
0.5 MeV. That tenth can be an extra copy beside a table of all rows, or the rows can be stored once, in two disjoint
bands. Both were built; the copy is `experiments/engine/bands-as-copies.patch`.

100 million entries, the engine alone on one core, warm. CPU milliseconds, two medians each, on a shared machine.

| | Bands as the layout | Band as a copy |
|---|---|---|
| Bytes an entry: rows, then derived data | 25.9 + 0.7 | 25.0 + 3.8 |
| Standard, skims off | 61, 84 | 837, 768 |
| Standard with a window of 2.1 ms | 70, 117 | 73, 98 |
| Muon followers | 44, 51 | 53, 56 |
| Prompts from 0.2 MeV, 2.1 ms | 1,036, 618 | 455, 484 |
| Both members from 0.3 MeV, 2.1 ms (one run) | 2,220 | 1,699 |
| Singles above 0.3 MeV | 502, 462 | 427, 333 |

Searches that read only the high band run the same code on the same bytes in both. They still differed by up to 1.7
times (off-time: 125 and 129 against 210 and 218), which shows how noisy the machine was.

The layout was chosen. It is 8% smaller in all. The copy takes derived data to 15% of the rows' size, the whole
budget, and a dirtier detector would pass it. It also keeps a search fast with skims off, where the copy loses ten
times. What it costs is a merge by row number for cuts that span the floor: about 1.3 times, on searches that are
already the slowest kind. Most low-threshold searches are on-time, and the neighbour skim serves those.

## The floor

A share of the rows is the wrong measure: a 10 s calibration burst is a fifth of a segment, all at one energy, and
would lift the floor over the thresholds that the other 4,000 s are searched with. The sample is therefore even in
time.

A fixed tenth also fails on a dirty detector, where the floor passes 0.7 MeV and the usual searches need both bands. So
the floor comes down to 0.69 MeV while the band stays under a third. At five times the radioactivity it holds 25%.
A layout can afford that, since a wider band costs only the gaps in row numbers and offsets.

A third band for 0.2 to 0.5 MeV would help the slowest rows above. It is not stored, but made in memory.

## The top of the low band

`late-and-low` read 1.8 GB in every search, of which its cut wants a ninth of the rows. Reading y and z only where x is close enough
would save under a quarter of that, by estimate, since each block has about twenty candidates. Instead a block is *thinned* as it is read: the cache
keeps its rows from the cut's least energy up, rounded down to three binary digits so that a sweep shares them. That is done for cuts from half
the band's greatest energy, and only in room that nothing else wants. With skims off it is not done.

100 million entries on seven nodes and 8 cores, old (`8a8ef91`) and new in turn, in milliseconds, the median of each run:

| | Old | New |
|---|---|---|
| `late-and-low` | 212; 282; 322 | 41; 46; 47 |
| Its first search | 260; 347; 316 | 189; 225; 217 |
| With a cache of 48 MB, which has no room | 227; 231; 183 | 193; 240; 185 |
| With skims off | 202; 265; 373 | 157; 172; 180 |
| Prompts from 0.2 MeV, which are not thinned | 292; 685; 588 | 178; 172; 191 |
| Off-time, with prompts from 0.45 MeV | 266; 356; 465 | 69; 70; 92 |
| Singles above 0.4 MeV within 10 m | 132; 175; 190 | 22; 26; 27 |
| `late` | 17; 27; 20 | 18; 18; 18 |
| The standard search | 2.0; 2.9; 2.1 | 2.1; 3.0; 2.7 |

A high-band block spans ten of the low band, and each stretch of it counted the windows of the whole block, so it took all its rows and
merged them. Counting only the stretch's own took the thinned search from 416 to 300 ms of CPU.

**What it first cost.** Once thinned pieces were in memory, other searches of the low band took a third longer. The cause was 200,000 page
faults in each, and seven nodes grew from 1.5 to 4.9 GB. By default jemalloc does not split a free stretch that is over 64 times the block
asked for, and a scan's freed pieces merge into such stretches. The old code did the same after some starts and not after others.
With `lg_extent_max_active_fit:16` there are under a thousand faults, and 1.6 GB. Five loads of 60 million entries with each setting, in turn,
took 4.1 to 5.7 s and 4.4 to 5.3 s, and the fullest node peaked at 1.3 to 2.0 GB and 1.1 to 1.9. In three more on another machine it peaked at
1.6 to 1.7 GB before, and 1.2 to 2.3 after.
