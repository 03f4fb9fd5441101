# Skims that hold exact values

**Problem.** The skims of 0.7.0 held codes. A search on them left maybes, and each maybe read a unit of all columns for 3 to 5 us. Their rules were stated in codes too, so the proof needed each segment's books,
and a segment cost 0.13 ms before any row was tested. With [one pipeline on exact columns](../../docs/architecture.md#the-pipeline), a skim must hold exact values, and its rule must be stated in them.

## The rule, and its proof

A skim holds "all rows but those in these one or two **boxes**". A box is a range, some known bits and perhaps NaN for each of a few columns. A role is served if interval arithmetic shows that its cut fails throughout each box.

| Other ways | Why not |
|---|---|
| Work out the cut's range in each column once, and compare numbers in each segment | A table by run then counts at its worst over all runs: 18% on `balloon`. And `shower or (ls_muon and ...)` limits no single column, though it fails where all sizes are small |
| Skims with some of the columns | The writer can't tell a pulse shape from an unused column. Each column is read by itself, so unused ones cost only disk |

Choosing for all roles takes 10 to 25 us a segment, and making the proofs ready 10 to 28 us a plan. The segment's bounds go into each proof, so a role that nothing in the segment passes reads nothing.

Three proofs failed at first on searches as analysts write them:

- `1 <= e and not e >= 9` passed in a box of huge values and NaN, by the numbers in its first half and by NaN in its second. Now one column is tried as a number and as NaN in turn, and the box of huge values has no NaN.
- `energy / (1 - 0.07 * (r / 6.5 m)**3) > 2 and r < 5.6 m` has a pole outside the volume. `r` is now read as `min(r, 5.6 m)`. Without a volume no proof exists.
- `not energy < 0.9` passes NaN. Keeping NaN in every skim made `harsh` 17 times dearer by the measure below, since a failed fit is close to everything. So one skim comes twice, with and without.

## What the writer chooses

It proposes rules from one row in 64, and a separate routine follows them for every row. Only that routine can change an answer.

A probe (experiments/skims/probe.cc) gives each search's layers in one segment of 4 million rows. The **measure** is the rows tested, in % of the segment: 0.1, plus 0.6 of the shorter member's layer, 0.4 of the longer's and 0.2 of the longest veto's.
It is the mean over a detector's standard searches, and the table has the geometric mean over `balloon`, `modules`, `juno`, `harsh` and eight drawn detectors. **The choice was tuned on these, so they flatter it.**

| Step | Measure |
|---|---|
| Limits on size by steps of value and not by octaves of rows; a likely threshold for each member; the surroundings as one more limit | 21.6 |
| Wide skims with no surroundings at all, and a price on looking elsewhere | 18.6; 14.4 with a higher price |
| The first proof above; an upper limit on the delayed event only where muons are over 1%; distances about 1.5 m, or 0.4 of the detector's size | 6.5 |
| Narrow and wide skims in turn | 4.9 to 5.4 |

- **A fall to all rows costs as much as fifty served searches,** so the mean is set by the few that fall. The first choice minimised the logarithm of the cost and spent its places on near-twins. It now minimises the root. Powers of 0.7 and 0.9 were no better.
- **The choice is touchy.** A small change to a weight moves one detector's measure by two to four times, as one wide skim gives way to another. More weight on long windows, a dearer fall, another scale for the thresholds and spare room for short skims each gained nothing overall.
- **Likely limits are physics, and are not hidden.** A prompt's threshold is taken to lie near a third of the size that one event in 64 exceeds, and a delayed event's near 0.7 of it. Windows go up to 6.5 ms. A wrong guess costs only time.
- **Muons may be 6% of the rows.** On `modules` the rarest sixteenth by energy starts at 24 MeV, so no tail of the spectrum serves a capture at 8 MeV. A valley in the spectrum sets an upper limit, and the list falls from 12% to 1.8%.
- **The key** is the column that is equal more often than by chance in large events that come together. It first picked the trigger's type, which follows from the energy; and a muon seen in two modules at once hid `module`.

## Bursts

| Design | Outcome |
|---|---|
| A burst lies whole in each skim | With 8% of a segment of `balloon` in a burst, only four skims of pairs fitted. The measure was 21.9, against 2.6 to 3.7 in its neighbours |
| The same, with more room | 16.6, with skims of 95% of the rows |
| A burst as a segment of its own | Not built. Compaction and conversion replace segments by exactly one, and would merge it again. Each writer would need the rule |
| **A burst as a stretch of its segment, with its own lists** | 2.6 outside the burst, as in its neighbours. A scan changes its layer at the stretch's edges, in 15 lines, and every writer has it |

On `balloon` a burst of 1.5% of the rows then cost as much as the rest of a standard search: its prompts are too common for a list. But four fifths of it fails one check that every search makes, so a burst also has a list of the rows without each such flag.
That took such a search of 20 million entries from about 26 ms to 17, and what it read from 0.5 bytes an entry to under 0.1, in one run each on a busy machine.

A burst is still placed with its segment.

## What it costs

Choosing and following the rules took 140 to 190 ns a row at first, on a busy machine. Half of it was a walk from each member to its partners, once for each rule.
It now takes 64 prompts at a time, lag by lag, and tests the boxes a piece of the segment at a time: about 0.6 of that, in runs side by side on three detectors. Both ways gave skims of the same lengths.
A segment also costs some milliseconds however short it is, so one under 8,192 rows has no skims of pairs but the followers.

Through five nodes, a load of `modules` took 1,360 ns and 68 bytes an entry a copy, and one of `balloon` 66 bytes. 0.8.0 took 1,400 to 1,550 ns and 67 to 70 bytes. Loads of `balloon` on a machine at a load of 200 took 1,850 ns.

## Tests

`Skims.ChangeNoAnswerAtTheLimitsOfTheirRules` reads each segment's rules, and writes searches that fit one exactly or miss it by a nanosecond, a millimetre or one value. The events lie on the same limits.
With the tests of live time and of neighbours it caught all 30 planted mistakes: each limit off by one, each condition of the proof left out, the wrong run, the wrong column, and the edges of words, stretches and segments.
Its first form missed two real ones, NaN in a distance and the run's number.

## What is left

| Gap | Evidence | Idea |
|---|---|---|
| A capture at 0.55 MeV, told by its pulse shape | Most standard searches of detector 767003 fall to all rows | A limit on a shape, chosen by which column marks the delayed events of true pairs |
| The wide skims of a segment hold much the same rows | On `modules`, 4 skims of 3 to 9% leave no room for a window of 2 ms, which then tests all rows | One skim for several rules |
| Long lists | Four of `balloon`'s 30 standard searches find no short skim. Each takes 80 to 110 ms where the others take 11 to 28, and reads 2 to 6 bytes an entry | The same |
| Single events in the bulk of the spectrum | They test all rows, and read 13 to 34 bytes an entry. That is about six times what the sketch cost | |
| Isolation in small, dirty detectors | Skims with surroundings would have 10 to 25% of the rows, so that veto looks in all rows | Leave out pairs near the wall |
| Pairs that follow a muon | They are most of `modules`' skims, and every search vetoes them | Leave them out, where a veto provably covers them |
| Cut flows | They count pairs at any distance, so they use lists | |
| A flag with a second column that says whether it was tried | It is not rare in its own column | |
| A skim that is damaged in all three copies | At first the search failed, though derived data may only save time | The page now runs again on all rows |
