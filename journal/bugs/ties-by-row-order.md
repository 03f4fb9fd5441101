# Tied events traded records behind a column that follows the rows' order

M3's ties, of the list for 0.8. **Found by** the author of [the rule](../decisions/saved-time.md), and admitted in the manual.

**How it showed.** Events of one time came in another order, under the same numbers. The time since the last event, a place in the trigger, or an entry number that restarts in each file was unchanged, and so vouched for them.
If every true column had been calibrated, none had "only moved", and the events got each other's records.

**Fix.** The old rule stays. `RowOrder` then sorts the unchanged columns by their values, and that decides who bears the burden of proof.

| An unchanged column | Then |
|---|---|
| Surely follows the order: it counts in steps of 1, or is 0 in ties and goes with the gap | Some other column must keep the ties' order, and none may show a trade |
| May follow it: it has other even steps, or one value in each tie's second place, and is otherwise level or goes with the gap | None may show a trade |
| Neither | None may show a trade in which no other rank has changed at all |

`Trades` compares a changed column by ranks, which a calibration keeps. A tie has traded if two of its events fit each other's saved ranks, and both miss their own by over twice the tie's size times the run's other changes.
The k-th greatest miss is held against the k-th greatest change. A column that does not follow the order, has kept all its own, and tells the two apart, outvotes that, unless no other rank has changed.

**The first fix did not land.** A tester of it found these:

| Find | Cause | Now |
|---|---|---|
| A fine time with new cable delays was refused | One rank was enough | The margin has a floor |
| So were two gains that changed places, and a mirrored `z` | Two values fit each other exactly | A value's width in ranks counts against it. A mirrored column shows no trade |
| An unchanged 16-bit `adc` did not help | Only floats outvoted | Any type does, also if calibrated |
| `detector` 0, sometimes with a veto's 1, was refused | It looks like the place in a tie | That only "may follow" |
| One NaN in 2,000 fits let all ties trade | The greatest change set the margin | NaN is left out, and a wild fit hides only one trade |

A tester of the second fix found a refusal of an upload that dropped one event of each tie. No tie was then whole, so no column had kept one's order. That is now asked only if the suspect column has told two uploaded events apart.
It also traded ties behind a live-time counter and `row % 4`, with a plain gain. No list of such columns can be whole, so the table's last row was added.
At first any even steps were taken as sure. That failed an older unit test, whose only witness goes in steps of 7.

| Left | Why |
|---|---|
| No column counts that goes the same way in every tie | Events of one trigger are mostly sorted by module |
| A column that surely follows the order never counts | It refuses right uploads whose calibrated energy shows the order |
| Compare by value | One muon's calibration hides the trades of all small events, and a new unit hides all |
| A fixed margin | Among 1,000 tied channels, some order fits any column that is drawn afresh |
| Let nothing outvote `Trades` | It would catch a seeded random split beside a new fit. But an angle that is turned by half a circle looks like a trade of hits back to back |

**What has no fix.** Let every trigger have two events, with a column 0, 1, 0, 1, and let no other column resemble its saved values. If that is `module` the upload is right, and if it is the place in the trigger it may be wrong.
The saved and the uploaded bytes are the same in both, so any rule errs in one. The same holds for a column made from the row by an unknown formula. It is taken, as the right one is the ordinary one.

**What still passes.** In drawn uploads, trades passed a column that only may follow the order if the new fit differed by 20% or had Cauchy's tails. A single trade can pass any, if the fit's noise is near the two events' difference.

**Cost.** In a run with ties, a pass over each column. If one is suspect, also two sorts of each in which a tie has turned.
Three million events in pairs, with four columns fitted again, took 89 s against 46 s with a suspect column, and 20 s against 22 s without. That is one run each, on an overloaded machine, before the last row of the table.
Some right uploads now need `trust_numbers`. Of several hundred drawn ones whose only unchanged column was suspect, at least six had at most four ties and one noisy column, and one had both fits of some ties drawn afresh. That trial was cut off by its time limit, so these are no rates.

**Test.** tests/ingest/test_row_order.py, where the case without a fix is expected to fail.
