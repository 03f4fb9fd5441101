# A benchmark that draws every search afresh

## The problem

The benchmark of 0.4.0 drew a few forms of search for each detector, and moved their limits by 3%. An engine that remembered
earlier searches met most of its targets there. Analysts differ by 5 to 40% and in form. With searches drawn that way, 0.4.0
costs 6 to 19 times the better loop on the standard search, and 30 to 340 times its roofline:

| CPU ms, mean of 12, at 20 million entries | 0.4.0's engine | Better loop | Roofline |
|---|---|---|---|
| `juno` | 106 | 8.8 | 3.7 |
| `harsh` | 487 | 82 | 5.3 |
| Detector 21 | 934 | 60 | 4.5 |

These were timed with a load average near 100 on 32 cores, and before the loop had its third way.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| A kind's figure | The median, or the mean | The mean. A median hides what a node spends on first reading a column, or in the background. The median is printed beside it. |
| The loop for timing | Compiled for each form, or interpreted | Compiled, as the stronger rival. It costs 3 to 6 s a search, so libraries are kept by a hash of their source. |
| The loop for the audit | The same, or one general form | General: a phase of traffic has 1,500 searches, which would take two hours of CPU to compile. Each term fills a byte mask, and vetoes are padded to eight. With a lambda for each cut that form took over 20 s to compile; one function now makes them all. |
| Bursts | A shower added to every history, or the detector's own | Its own, with one drawn detector chosen to have a shower. An added one would make `juno` dirtier than it is. |
| Ties | Rounding all times to a tick, or outer triggers that share a time | Outer triggers. At 1 kHz a tick of 25 ns ties 3 events in 100,000, and rounding would change every detector's data. |
| Columns in the roofline | All that a search names, or those that its cuts on single events test | The latter, with a position as one. Directions and modules matter only for the few rows that pair. |
| Checking counts on a real cluster | Rows, or a histogram of the prompt's time | Both. A plain count can't be audited on stretches, and rows at 50 a second overload one client. |

## What failed

- **The loop was too weak on modules.** Walking back from each event that passed the energy cut, before its other cuts, cost
  97 to 122 ms on detector 5. Finishing the cut first costs 74 to 105 ms. On `harsh` the two are level, so the loop has both.
- **Choosing the loop's way on an eighth of the events** picked the slower way in 6 of 14 trials, perhaps since that much fits in
  the processor's cache. Each way now runs in full on the better loop's events.
- **Off-time searches need isolation around each member.** Without it a 30 s shower has about ten billion candidate pairs,
  so every drawn off-time search has it.

## What it can't show

Cut flows, histograms and the rest are held against the count of the same search, which is so asked more than once. That
flatters the count of 0.4.0, and is fair only to an engine that remembers no search. The audit sees about an hour of a
history, so a missing segment elsewhere shows only on `juno`, where a tenth of the standard searches are judged by the truth.

## The method of 0.5.0 in full, moved from the manual

Each detector gets a cluster on ten cores, with 10 bytes of `cache_bytes` an entry. It needs
about 100 bytes of disk and 80 of memory an entry. The first four that are drawn have modules with many muons, radon, a
shower, and a pulse shape. `--programs FOLDER` times another build's `corrowd`.

Every search is drawn afresh, and asked once. Most limits lie 5 to 40% from those below. Searches also differ in their
vetoes, the vetoes' order and the member that each is around; in `<` or `<=`, `or` and `not`; in `energy` or `hits`; in a
sphere or a cylinder; in a box or a curve on `shape` and `rise`; and in writing a veto as a class or a near. Equal modules
stand for a distance where there are no positions.

| `--rows` | |
|---|---|
| `standard` | A prompt of 0.7 to 12 MeV and a capture, within 1.5 m and five capture times. Two to eight vetoes: after a muon, on other flags, isolation, near a track, near a neutron |
| `low-threshold` | Both members from as low as 0.1 MeV, within up to 3 ms |
| `bi-po` | 1.25 to 3.5 MeV, then an alpha within 1 m and 1 ms |
| `singles`, `muon-followers` | Events above 4.5 MeV, with two vetoes; an event within 2 ms of a muon |
| `li-9` | A pair within 1 s of the last muon, and 3 m of its track |
| `off-time`, `shifts` | `standard` at 2 to 4 s or 0.2 to 1.2 s; or with 100 to 1,000 shifts. Modules get a hundredth of the width, and 5 to 20 shifts |
| `dense` | Everything above 0.2 MeV, within 1 ms and the detector's radius |
| `burst` | `standard` or `low-threshold`, with vetoes or without, in the first 2 s of the longest burst |
| `rows` | The cost for each pair of returning up to 2 million, beyond counting them |
| `cut-flow`, `histogram`, `live-time`, `sweep`, `many-shifts` | These outputs of `standard`, a sweep of 100, and live time for 10,000 shifts, against its count |
| `traffic` | Five searches a second of the traffic, without ingest. The dirtiest detectors have over 250 Hz of radioactivity, radon and hot spots |
| `memory` | `standard` again, after restarts with 5 and 2.5 bytes an entry |

A kind's figure is the mean of the nodes' CPU time, by the kernel's clock for each `corrowd`. It runs on until they fall
quiet, so it includes background work of over a third of a core. Only the very first search after a start is shown apart.
The rows from `rows` to `many-shifts` ask one search in several ways, so they mean little for a build that remembers searches.
Scrubbing and rebalancing are off. A search that takes over 15 s is given up, and its row misses its target.

The last table sets the worst detector and the median beside each target. The last line is the geometric mean of the gain
on the better loop, over the detectors and all kinds but `dense` and `burst`.

`--keep FOLDER` leaves `events.parquet` and `searches.jsonl` for each detector. A line of the latter has `kind`, `search`,
`count`, `loop_ms` and `roofline_ms`.

### The loop and the roofline

The C++ loop is event_loop.h, compiled for each form of search and for the machine at hand, and kept in
.cache/. It tests one column of many rows at once, and follows each veto with a moving cursor. Where pairs outnumber events, it
applies vetoes first. It can pair events in three ways, and is timed on the fastest. It runs over all events, and over a skim
made beforehand if that holds every event that the search needs. The skim has those with any flag, or above 0.5 MeV
(0.385 where captures are at 0.55). Live time is checked for the first run, against random probes that the loop vetoes.

The roofline is these bytes, over what one core reads from memory in the same run:

| For each | Bytes |
|---|---|
| Row in scope | 2 for the time, and 1 for each column that a cut on single events tests. A position counts as one column |
| Member of a result, up to the number of rows | 64 |

### DuckDB and Polars

They have the events in memory before they are timed, which takes up to 0.5 GB for each million, and the same cores as
Corrow's nodes and client together. Every window is an equi-join on buckets of time. Each engine is timed on the fastest of
four formulations; counts without vetoes also meet a query written by hand for Polars. Asked for rows, they return only
the two times. The searches of `search` are in searches.py, and their limits move by up to 2%.

### The traffic

Arrivals are Poisson and don't wait for answers. A search is timed from when it was due to its last row, retries
included. Each user has a credential and a connection, and stops a search after 3 million rows.

Searches are drawn as for `detectors`. Ten users send half of them, by scripts that move one limit in 12 to 48 steps. One
search in ten repeats an earlier one, half ask for the latest snapshot, and one in fifteen then fetches tens of records.
Meanwhile a live run appends 63 kB records at 1 kHz. A few searches of each kind are counted before the timing begins.

| Share | Search |
|---|---|
| 50% | `reactor`: `standard` |
| 12% | `low-threshold` and `bi-po` |
| 10% | `off-time` and `shifts` |
| 8% | `muon-followers` and `li-9` |
| 8% | `singles` |
| 7% | Twenty events by run and number |
| 4.9% | The capture peak of one run |
| 0.1% | 200 s of events, and all their records |

Of the first five kinds, a third cover the whole history, a third its last days, and a third a range of runs.

| Option | |
|---|---|
| `--standard-alone` | Only standard searches of the whole history, without scripts or repeats |
| `--output times` | Rows have only the members' times |
| `--output counts` | No rows travel: each search is a histogram of the prompt's time, with a bin for each audited stretch |

### The audit

Answers about any number of entries are checked without generating them all:

- Every answer must be in order and in scope. Picks must be the events asked for.
- Every other answer must equal the C++ loop's on about an hour of stretches that are generated again. They straddle seven
  run edges, end the history, and hold a burst and 48 planted pairs.
- On `juno`, one `reactor` search in ten is that of juno-design.toml. Its rows must have each
  planted reactor and Li-9 pair that passes, and no other of them, in its whole scope.
- The first hundred records of a fetch must be the generator's.

## Details of 0.9.0, moved from docs/benchmarks.md

```sh
./dev bench detectors                                        # 8 new detectors, 300 million entries each
./dev bench detectors --detectors harsh --entries 3e7        # about a minute
./dev bench detectors --baseline OTHER/build/release/bin     # puts the same searches to that build too
./dev bench detectors --detectors 12 --seed 5 --rows standard --keep kept   # keeps events and searches for a profiler
```

Each [detector](../../docs/detector.md#other-detectors) gets a cluster on ten cores, with 10 bytes of cache an entry. The run needs about 100 bytes of disk and 80 of memory an entry.
Every search is drawn afresh, with other limits, vetoes and wording, and is asked once, so that remembering searches gains nothing.
A figure is the mean CPU time of all nodes together. The first search after a start is shown apart.
A search is cut off after `--give-up` seconds, and its kind then gains 0. One whose loop takes four times that is left out. Both are printed, as is the dearest search.
A short history seldom has a burst: `--burst 3` adds one.

| `--rows` | The search |
|---|---|
| `standard` | A prompt of about 0.7 to 12 MeV and a capture, within 1.5 m and five capture times, with two to eight vetoes |
| `low-threshold` | Both members from as low as 0.1 MeV, within up to 3 ms |
| `bi-po` | 1.25 to 3.5 MeV, then an alpha within 1 m and 1 ms |
| `singles`, `muon-followers` | Events above 4.5 MeV, with two to five vetoes; events within 2 ms of a muon |
| `li-9` | A pair within 1 s and 3 m of a muon's track |
| `off-time`, `shifts` | `standard` with a window of 1 or 2 s, or with 100 to 1,000 shifts |
| `fast`, `slow` | The lowest energies within 1 to 10 µs; a large event, then a decay within up to 20 s |
| `hours` | Carbon-11: a veto, near or class of up to five hours, by distance or track |
| `dense`, `burst` | Everything above 0.2 MeV within 1 ms; the first 2 s of a burst |
| `burst-vetoes`, `burst-off-time`, `burst-shifts` | `standard`, `off-time` and `shifts` in those 2 s |
| `wordings`, `picks` | A standard search in five wordings; 1 and 1,000 events by number, in six |
| `rows`, `cut-flow`, `burst-cut-flow`, `histogram`, `live-time`, `sweep`, `many-shifts` | What those outputs cost beyond a count |
| `traffic`, `memory` | Five searches a second of the traffic; `standard` with a half and a quarter of the cache |

### The loop and the roofline

The peer, which also checks every answer, is a [C++ loop](../../bench/event_loop.h) compiled for each form of search, with its events in memory.
It runs over all events, and over those with a flag or above about 0.5 MeV if the search needs no others. The faster time counts.

The roofline is the time that one core needs to read the least bytes from memory. For each row in scope, those are 2 for the time and 1 for each column
that is cut on, counting a position as one. Each member of a result adds 64.
