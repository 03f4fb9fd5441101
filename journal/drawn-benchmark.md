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
