# Shortlists: derived data that follows the searches

## The problem

0.3.0 had six skims, fixed when a segment was written. On drawn detectors its standard search with vetoes took 4 to 15
times the CPU of a C++ loop over a skim ([drawn detectors](drawn-detectors.md)). Each cause was a cliff of the same
design: a few fixed subsets, each all or nothing, chosen for one detector.

Unless it says otherwise, a figure here is CPU nanoseconds for each entry of the history, from one thread on segments in
memory: `harsh` at 21 million entries with one 10 s shower, and detector 18 at 12 million. The machine's load average
was 35 to 85 on 32 cores, and the same run varied by up to 1.7 times. On it the loop over all events takes about 2, and the
loop over a skim 1.5. docs/performance.md has the figures from a quiet machine.

## Options

| Option | What a later search costs | Verdict |
|---|---|---|
| A sketch of 5 bytes for every row | At least a pass over the sketch: about 0.5 to read it, before any join | **Not built.** It does not fit 4 bytes an entry, and its floor is 3 times the target of 0.15. Its exact check also needs a new layout in small units. It remains the best idea for a search that is first of its kind. |
| More and finer bands, with vector tests | 9.4 (`harsh`), 16 (18) | Built, as the floor. Alone it is 6 to 10 times dearer than the loop. |
| A list of events for each role, and a join each time | Not built for members. A tenth of the rows at 28 bytes fills the cache with one search. | Built for vetoes; see below. |
| A list of the pairs of a wider search | About 1, where neutrons make 1% as many pairs as entries | Built: the list without vetoes. |
| That, less the pairs that weaker vetoes drop, with witnesses | **0.02 (`harsh`), 0.035 (18)** | Chosen. |
| Lists that an operator declares | The same, and no dear first search | **Not built.** Running a search once does the same, and 400 analysts' cuts can't be declared. It would help after a restart. |

The last but one wins because its size follows the answer's. On `harsh` a segment of 4 million rows has 50,000 close
pairs, of which 16 survive the weaker vetoes, and 2 of those are in doubt.

It is not a cache of answers: each search tests its own limits on each listed pair. But it does rest on analysts asking
the like again, as physics.md says they do. **A search that is first of its kind gains nothing, and on the default detector
it is far slower than in 0.3.0,** whose skims were made for it at load time.

## What made it simple

- **The builder is the search.** An envelope is an ordinary search, so its list is made by the same code, and from
  any wider list that exists. That is how the list with vetoes comes from the one without.
- **Widening is a guess; only the proof is trusted.** `envelope.cc` may be as crude as it likes. A list serves only
  by `implication.cc`, which is a hundred lines and is tested against every row of a table. A search that can't prove itself inside its own
  envelope makes no list.
- **Witnesses check themselves.** The first plan was to prove how far nested classes can reach. Instead each list of
  witnesses says which cut and which times it covers, and a scan that asks for more reads the bands.
- **A list names its neighbours.** Skims assumed nothing of other segments, and so needed resident edges, with their own
  limits. A list holds the borrowed rows, and is passed over when a segment in its reach changes.

## Bottlenecks, in the order met

| Seen | Cause | Change | After |
|---|---|---|---|
| The standard search from the bands: 14 and 20 | Every flag test widened its column to 64 bits, on gathered rows | A sieve of vector tests on stored values. A band's summary drops tests that all its rows pass | 10 and 16 |
| A first search read 19 and 33 bytes an entry | Each veto, and each pass of the builder, read the same pieces again | A page keeps the pieces of its vetoes | 10 and 22 |
| A count of 100 million pairs in a shower: 63 | Each pair was formed to be counted | Count the kernel's matches | 9.5 |
| Each analyst's first search made its own pairs | Their cuts differ in the flags that they shut out | The list without vetoes leaves those cuts out | A second analyst's first search: 5.5, not 17 |
| A long window in a shower: 23 when repeated, 1.2 with no lists | After each crowd came a list of a few rows, so the crowd's length never grew: 120 lists | A lull shorter than the crowd before it is no list | 1.3 |
| A first search cost 1.5 to 2 times one with no lists | **A margin of 8% on `r` takes in the wall,** where nearly all the background is | Margins are tried on a sample | 8.8 against 9.4 |
| Mixed traffic at 300 million: p99 12.6 s | Three off-time lists of 3 bytes an entry pushed each other out, and each was made again at 8 times the cost of a plain search | A large list that had to go rests for a minute, and result columns go first | 3.2 s, at a load average of 99 |

## On real machines it collapsed

Everything above held on one machine with ten cores. On twelve machines of one core and 207 million entries each, five
standard searches a second had a median of 47 to 75 s in three runs, even with every list made beforehand.
It was the design's own doing. Work at home now costs a hundredth of work anywhere else, so every rule that moved work had
become a way to multiply it. [Scale](scale.md) has the runs, and what each change did.

| Cause | Change |
|---|---|
| The trial of margins counted pairs before the vetoes, for 5 ms. On one to three nodes of twelve it cut the margins below the analysts' 3%, and those made all their lists again. | It counts the pairs that the vetoes leave. |
| A part that a node handed back went to an idle spare, and a call with a poor share of a core was hedged. The spares made lists too, and slowed down in turn. | Parts stay at home. A node whose cores are busy is never judged poor. |
| A busy node of one core misses a ping for 40 ms, and counted as silent. | A search bears with a node for about what a move would cost, up to 0.5 s. |
| After a restart the node never caught up. By reading: every waiting search began making lists, and most were dropped after 60 ms for want of a place. | One search at a time makes a kind's lists. The others wait outside the lanes. |
| Two slow disks set off 9,500 lists where 600 were needed. By reading: a spare that makes lists from a cold disk looks slow itself. | A node whose disk delivers is busy too, and at most two nodes' work is moved. |

I had foreseen the restart, and had let like searches share a segment's list. That was not enough, since each then took
another segment.

## Lists of vetoes' events, for every search

A muon list could serve every analyst. I built it for all searches, and ran seven kinds twice on one cache, twice each way.

| | First standard search | All fourteen | Live time |
|---|---|---|---|
| `harsh`, with; without | 18.2, 19.1; 12.5, 12.8 | 71, 74; 73, 76 | 3.6; 6.2 |
| 18, with; without | 33.8, 31.0; 21.7, 22.1 | 129, 119; 124, 128 | 21; 25 |

It made the first search half as dear again, and saved nothing overall: the time goes into looking around each pair, not
into reading the muons. Only live time, which reads all of a veto's events, keeps it.
[experiments/engine/role-lists-everywhere.patch](../experiments/engine/role-lists-everywhere.patch) has the other way.

## Wrong guesses

- I expected the bands to come within 2 times of the loop over all events. They are 4 to 10 times dearer. Reading and checking
  18 bytes an entry alone costs 2.2 here, which is the loop's whole time, and the rest of the profile is flat: no function has over 8%.
- I took a share of a value to be a harmless margin. It is for energies and windows, and not for a radius.
- I took eviction by worth to be enough. It protects the small lists, but nothing stopped large ones being made again.

## Not solved

- **First of a kind,** and so each step of a sweep that is sent one search at a time and leaves the margins.
- **Answers of over 0.3% of the entries.** A listed pair takes 80 bytes, and such lists don't fit side by side.
  Keys of 16 bits for each limit, with the exact values left on disk, would take about 12.
- A crowd's end is guessed from its length so far, so a cluster of neutrons can leave a fifth of a segment unlisted in the list
  without vetoes.
- Lists are not stored, and nothing makes them ahead of a search.
- Pieces still have 8,192 rows, so one window costs a whole piece.
