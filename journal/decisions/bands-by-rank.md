# Bands by rank (stored format 8)

**Problem.** One search in ten took seven eighths of the mixed traffic's CPU. Its prompts began at 0.5 to 0.6 MeV, just below the longest list, so it read all rows to keep a twentieth.
Lists competed with pairs for room by tuned prices, so with wide rows even `energy > 1.5` could test all rows. And a role took one skim, so `kind > 0 or charge > 7000` did too.

## Options

| Design | Verdict |
|---|---|
| Longer nested lists | Measured earlier: a fifth off the mix, for a third more disk |
| Bands in place of layer 0, as in [format 3](energy-bands.md) | On paper. It would save the copies, but every scan of all rows, pick and conversion would merge |
| One merged layer over several bands, behind the interface of a layer | On paper. It merges every entry before any is tested, and a window costs a tile of each band |
| **Bands as copies. A scan has a branch for each, and merges what passes** | Built. The same merge serves an `or`, also on 0.9.0's segments |

## The rule

The largest 30% of the calm rows always lie in bands. Their limits are the values at four ranks, 1.6 times apart, so no spectrum and no other skim can move them. Nested lists go on from there, each 0.35 of the last.
A threshold thus tests at most 1.6 times the rows above it within the bands, and about three times below or above them.
A band whose rows crowd at the wall is halved at its median radius, and a cut's volume then shuts out the outer half. The proof is the usual one, with `r` as one more column.

Other skims get room in a fixed order of claims. The prices, the three levels of doubt and the two factors for muons are gone. The guesses that choose skims of pairs, in `skim_pairs.cc`, are as they were.

## What each change gained

[The rig](../../experiments/standard/README.md), on 8 million entries of each detector, with 16 drawn off-time and shifted searches. Every count equalled 0.9.0's.
The machine's load was 90 to 380, and one build's time varied by a half. **Trust the rows and the bytes.** With 3 bytes of cache an entry, and [these options](../../experiments/standard/band-options.patch):

| Rows tested; bytes read an entry | `harsh` | 17 columns, muons by an `or` | 128459 |
|---|---|---|---|
| 0.9.0 | 51%; 13.3 | 28%; 6.8 | 67%; 18.1 |
| Three bands, 2 apart, none by radius | 29%; 5.3 | 12%; 2.5 | 32%; 6.9 |
| And by radius | 24%; 4.6 | 9.5%; 2.1 | 32%; 6.9 |
| Two bands, 2 apart | 23%; 5.5 | 16%; 4.3 | 32%; 7.2 |
| Two bands, and three shells of radius | 20%; 4.6 | 16%; 4.4 | 32%; 7.2 |
| Three bands, 1.42 apart | 21%; 4.3 | 16%; 4.1 | 25%; 5.2 |
| **Four bands, 1.6 apart** | 21%; 3.8 | 10%; 2.0 | 27%; 6.0 |

The times of the banded forms lay within each other's noise, at 0.5 to 0.8 of 0.9.0's. Where the bands end early, the first nested list is too far off, which the middle column shows.

| Then | By itself |
|---|---|
| A limit on a pair's midpoint limits each member's `r` | The code meant to, but its proof saw only inputs that the test named. These searches had been the dearest, with all the wall's radioactivity as prompts |
| A long list of flags stores only `time` and its own columns | It takes a fifth of the room. Outer muons at 17% of the rows got a list on 902117 |
| One list for the few rows that have a track | Lists by size held only `ux > 0`, so a veto on `uz < -0.1` read all rows. With the row above, 902117's off-time searches went from 143% and 17 bytes to 26% and 4.5, and its single events from 1.2 bytes to 0.4 |
| No skim stores events that count up | `harsh`: 38.2 to 36.8 bytes an entry, with the longer lists |
| A band of wide rows keeps 72 bytes | Without it, rows of 130 bytes would have bands of 17% |

## Whole nodes

The mix's 200 searches on 59 million entries of `harsh`, scaled to a machine of 193 million. Two clusters of five nodes answered each search in turn, on four cores at a load of 120, and their counts agreed.
This is one run, with a seed that had been looked at, and before the changes to reading and merging that came next.

| | 0.9.0 | Its segments, on this build | Bands |
|---|---|---|---|
| Cores for five searches a second | 1.20 | 1.17 | 1.00; 0.97 |
| Off-time: mean CPU ms; MB read | 1,903; 1,790 | 1,852; 1,805 | 1,485; 650 |
| Standard: ms | 60 | 59 | 64; 60 |
| Disk, GB | 7.03 | | 7.13 |

**Bands alone miss the targets** of 0.4 cores, 500 ms and 400 MB.

## Wrong guesses

- **That reading was the cost.** A third of the bytes gave only 0.7 of the time. Searches that had a list in 0.9.0 already cost 4 to 8 ns an entry: in picks from memory, in vetoes around each member, and in the join.
- **That a chunk could end whenever one branch had found enough.** Another branch had then not begun, so the chunk ended at its first row, and a page made no progress. Each branch now reads at least a block.
- **That bands could take half the room.** With 60 unused columns the standard search then lost its skims of pairs. And without a reserve, pairs left none for short lists of flags.
- **That only the newest format counts as converted.** Before `finalise` an older segment becomes format 7, and nodes then went on reading its swept object. `tests/formats/test_friends.py` showed it.
- **That one more proved limit is harmless.** The new limit on `r` displaced the analyst's own length in the proof of a correction with a pole, and one search of `balloon` fell to all rows.

## What it costs, and what is left

| Gap | Evidence |
|---|---|
| Disk | 1.03 to 1.12 times 0.9.0's on nine detectors, and 1.17 on one whose room 0.9.0 had not filled. Measured with 3% more room than there is now |
| A window is sought in each band | An isolation veto with a low threshold and no volume has up to eight |
| Upper limits prune only where there is one size | With `energy` and `hits`, a row of any band may be small in one of them |
| A second size dilutes the ranks | On `modules` the pool's triggers have a `charge`, so the bands begin at 1 MeV, and prompts from 0.7 MeV read all rows' tiles |
| Cuts that pass NaN | No band has those rows |
| Before `finalise`, segments have no bands | They are converted with the rest, at the cost of a load. Those too short for skims are left as they are |
