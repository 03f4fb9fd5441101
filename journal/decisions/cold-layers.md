# Reading a layer, or doing without it

*This was written for [the patches that followed 0.7.0](../../experiments/after-0.7.0/README.md), which are not applied.*

**Problem.** The warm engine beat the loop several times over, but whole nodes hardly did. Call graphs of first askings showed why. A veto around ten pairs read a list of 11 MB, or six columns of a whole sketch, to test a few thousand entries.
With 10 bytes of cache an entry, that pushed out what the next search needed. One new detector read 200 MB for each search, which found 66 pairs.

## Options

| Design | Verdict |
|---|---|
| Map the files, so that only the touched pages are read | On paper. A page that the kernel reads again has no checksum, and a shortened file kills the node |
| A checksum for each page of a layer | On paper. Every kernel takes plain pointers to whole columns |
| No second copy of a skim that is read | On paper. The copy is 1.5 to 3% of a search, since its page faults would only move to the read. It needs another stored layout |
| A skim of each burst | On paper. It would halve what a shower's segment keeps, but a node has only one or two |
| **Leave a few windows to the exact engine, until that has cost as much as the layer** | Built |

The coarse pass may always say maybe, so no answer can change. Each segment notes what its searches have paid in exact rows. Vetoes whose layers are in memory go first, since they may leave no pair for the others.
The exact engine already had such a rule for whole sketches, with no memory of earlier searches. One rule now serves both, for lists too.

## Measured

Five nodes on one core, 10 bytes of cache an entry, 20 drawn standard searches just after a restart, each asked once. The builds ran in turn, and gave the same counts.
The machine was at a load of 90 to 180, so trust the bytes more than the times. The two numbered detectors were drawn for this, and then profiled.

| Mean CPU ms, two turns | `harsh`, 100 million | 811016, 100 million | 819497, 60 million |
|---|---|---|---|
| Before | 114; 77 | 203; 188 | 329; 320 |
| Codes judged in vectors | 102; 86 | 132; 135 | 227; 246 |
| That again, beside the next row | 76; 83 | 146; 121 | 275; 234 |
| And layers left unread | 78; 53 | 131; 91 | 166; 204 |
| MB read by a search: before; after | 13; 8 to 9 | 39; 13 to 19 | 170 to 230; 44 |

**Codes in vectors** is a change of its own. A test of two masks was judged by halving ranges of codes, which settles nothing for flags: 511 single estimates for each column, several times for each segment. Now all codes are estimated, 64 at a time.

A window is priced at 256 rows. At 1,024, which might suit a cold disk, searches read 18, 21 and 61 MB and were no quicker, in one turn.

## A wrong guess about boxes

On 819497, a quarter of the segments have no skim of pairs for a search with a low threshold, though its own box would be tiny. So we weighted each box by how small it is, and then also raised the price of leaving a search to the sketch.
These are millions of rows that a search tested in whole sketches, of 12 million:

| | As it is | By smallness | And the sketch 100 times dearer |
|---|---|---|---|
| 819497, standard | 8.1 | 5.5 | 8.1 |
| 567641, standard | 7.9 | 8.6 | 21.5 |
| 567641, Bi-Po | 0.9 | 18.0 | 13.1 |
| 811016, Bi-Po | 0.3 | 8.8 | 9.3 |

Standard searches of seven other detectors hardly changed. The room is the limit, and a new weight only moves the gap. [The patch](../../experiments/index/weigh-small-boxes.patch) is kept.

## What is left

The profile is flat again. About 30% lies outside the engine, in planning, calls and idle nodes. Making sieves takes 7 to 9%, reading layers 10 to 13%, and no kernel over 3%.
