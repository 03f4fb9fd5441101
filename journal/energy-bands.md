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

A third band for 0.2 to 0.5 MeV would help the slowest rows above. It was not built.
