# Tied events traded records behind a column that follows the rows' order

**This fix did not land, and the bugs are open.** It is in [a patch](../experiments/friends/ties-drifts-and-old-steps.patch) on `2cab26d4`. A test of it found this:

- Right uploads were refused though unchanged integers settle each tie: a fine time with new cable delays, two gains that change places, a mirrored `z`. `Trades::found` has no floor, and `Witness::is_measured` takes no integers.
- One NaN among 2,000 fits still let tied events trade, since `Trades` goes by the greatest change.

M3's ties, of the list for 0.8. **Found by** the author of [the rule](saved-time.md), and admitted in the manual.

**How it showed.** Events of one time came in another order, under the same numbers. The time since the last event, a place in the trigger, or an entry number that restarts in each file was unchanged, and so vouched for them.
If every true column had been calibrated, none had "only moved", and the events got each other's records.

**Fix.** Two checks, which cover each other's gaps.

- `RowOrder` knows such columns by their values: even steps from row to row, a count within each time, or a value that is 0 in ties and goes up and down with the gap.
- `Trades` compares a changed column by ranks, which a calibration keeps. It refuses if a tie fits in another order, and misses in the given one by over twice the tie's size times the run's greatest other change.
  That needs no idea of how the unchanged column was made. Only an unchanged float that goes both ways within ties outvotes it.

| Left | Why |
|---|---|
| No column counts that goes the same way in every tie | Events of one trigger are mostly sorted by module |
| Compare by value | One muon's calibration hides the trades of all small events, and a new unit hides all |
| A fixed margin for `Trades` | Among 1,000 tied channels, some order fits any column that is drawn afresh |

**What has no fix.** Let every trigger have two events, with a column 0, 1, 0, 1, and let no other column resemble its saved values. If that is `module` the upload is right, and if it is the place in the trigger it may be wrong.
The saved and the uploaded bytes are the same in both, so any rule errs in one. The same holds for a column made from the order by an unknown formula. It is taken, as the right one is the ordinary one.
A trade also passes such a column if some fits fail wildly, since `Trades` goes by the greatest change.

**Cost.** A pass over each unchanged column. In a run with ties and no unchanged measurement, two sorts of each changed column. It was not timed.
A right upload whose only unchanged column is one of these now needs `trust_numbers`.

**Test.** tests/ingest/test_row_order.py, where the case without a fix is expected to fail.
