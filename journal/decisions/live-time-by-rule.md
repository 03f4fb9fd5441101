# Live time by rule

**Problem.** Release 0.6.2 judged cuts and modules on samples of events. Each round of checks let a smaller case through: 7 of 12 outages of an hour lay between the
samples, and so did a cut that shut a thin slab, or a time with under 20 pairs. The same checks refused 28 of one analyst's 100 rates, and took ten minutes for 1,000 modules.

**Decision.** A clause is sorted by its form, and whatever needs the data is counted exactly. [The manual](../../docs/live-time.md) has the rules. The gateway now answers by several
searches in turn (`live_time/inquiry.h`), so no node runs a search within a search.

## Silences

| Question | Considered | Chosen, and why |
|---|---|---|
| How do facts reach the gateway? | A tally only adds, and an outage crosses segments | Rows of bytes, which already come in order. The gateway joins them, so the verdict is the same for any split |
| Where are they stored? | In the footer, which every search reads and caches: up to 35 kB a column | In a piece that the footer addresses. A segment of one block has none, since that scan is cheap |
| What is a mean gap? | Time over events: a burst shortens it, and ordinary gaps become outages. The 32 neighbours of 0.6.2 can't be joined across segments | A histogram of gaps by octave. The mean weighted by length ignores bursts and bunches. The longest eight are left out, or one outage would hide the next |
| Leave outages out unasked? | It would save a refusal | No: `by="beam"` would then get a wrong rate, and `count` would not match `live_time` |

Asking about every silent value of every integer column was too eager. Two wrong guesses showed at once:

- On `juno` with one source burst of 2 s, all three trial searches were refused for `flags` 16. A value that is on for under 1% of the time is now a burst. And once the members' cuts drop a value, only a veto that reads the column needs it.
- The fault tests' `edition` is constant in each run, and refused most of their live times. Such a column labels runs, and is not asked about.

Eleven other drawn detectors, of 1.2 million events each, gave no false silence.

## Calibrations

The plan was to take the stricter cut from `expr/bracket.cc`. That limits one input at a time, so it has nothing for `sqrt((x - x0)**2 + ...) < R`, or for a cut on both members.
`Estimator` would work row by row, and knows no powers. Trying each table at its two ends is wrong for `abs(energy - peak)`.
So `changes.cc` does interval arithmetic on the expression itself, and the engine counts the result like any cut. An event is kept only if *each changing test* comes out alike for all values.
Asking only that the clause holds would have accepted `tank != 7 or energy > k`, which keeps nine tenths.

- One member's count missed a limit that kept only events which never pair. The pairs are now counted too, if a clause on both members reads the same column.
- I first deleted the proof that a cell of 0 shuts a cut, since the count refuses those anyway. But it is a proof, and 0.6.2 answered rightly with it, so it came back.
- A hot spot cut from one run was first judged by its share of the volume, which needs a bounded volume. Counting what passes either way needs none, and replaced it.
- `efficiency=["run"]` at first named every table by run too. The property test found a station that was then live in a run in which its gain was 0.
- A limit on a table by time can't be a gate even if its stretches are long: scores that hold until the next candidate would double a rate.

An independent trial of 100 ordinary rates had 7 refusals. One was a right gain of 0.95 to 1.04 under a window of 2.1 to 2.3. If a limit changes with the run alone, each run's own count
shows whether it is shut, so that now suffices, and saves the second count.

It still costs some honest work an option: a gain by time or place that moves a narrow window by more than half its width, and a calibrated cut that nothing passes.

## The sum over parts

A row's rate is the sum of each part's count over its own time. If a part is never live in a row, the row could be scaled up by that part's rate elsewhere. That would invent a figure, so the row has the others' sum, and a warning.
A part that was live for a few ms of a row, and had no pair, made the sum a third too low with a small error. Its share of the error now comes from its own rate in all rows. Taking the other parts' rate made the error 30% too wide beside a muon pool.

## During an upgrade

Running all slices on the gateway, or keeping the old checks until `finalise`, would each have needed code. Instead a new gateway asks at level 7, which old nodes refuse as "try again", and new nodes refuse live time at level 6.
Slices then find a holder of the gateway's own release, or stay with it.

## Cost

CPU ms of all five nodes for one call of `rates`, on 12 million entries of `juno` with modules. Each is the mean of ten calls, on a busy machine.

| | 0.6.2 | Now |
|---|---|---|
| Plain cuts | 95 | 64 |
| A gain by run on both members | 255 | 521 |
| `max_silence` | 1,620 | 47 |

The calibration was measured with two counts for each member, before one sufficed for a gain by run. Rates by 1,000 modules take 5 s. What the presences add to a load was lost in the machine's noise, and nothing was measured at full size.
