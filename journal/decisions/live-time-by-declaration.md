# Live time by declaration

## The problem

Up to 0.8.0, live time inferred outages from the events. Each round found a case that the inference got wrong, and mended it with a finer one. `src/live_time` had 7,935 lines, and these were still open:

| Bug | Gave | Because |
|---|---|---|
| K1 | 70 Hz for 100 | Outages under 40 mean gaps can't be told from chance |
| K2 | 75 Hz for 100 | A part with no event does not exist, to the data |
| K3, K4 | 35 for 50; 28 for 20 | Only noise for a while; a tagger dead throughout |
| K5 to K8 | 30 for 21; 410 for 1,000; 1.4 for 30; no live time at all | Close trips and bunches give the same events, and `max_silence` chose between them |
| K9 | 3% high | The volume was fitted to the pairs, on a grid |
| K10 | A dead part stayed live | The search for parts had a threshold and a limit |
| K46 | Off by 12 times its `error` | A change with `dt` of under 2% was passed over |

No finer inference can end K1, K2 or K5: two different truths give the same events.

## The decision

Only declarations change a number, and events can only cause a refusal. A person gives `longest_gap`, the parts, and what was `off` or `quiet`. Clauses go by their form alone.

## Choices within that

**A gap includes the events at its ends.** The natural edges lie just inside them. But `quality scan --off` would then keep two events for each trip, and drop the time in which they were awaited.
In a stretch of length T at rate r, the first and last event lie T - 2/r apart, with rT - 2 between them. So leaving both out has no bias, and keeping them is 11% high with 20 events to a stretch, which is K6 again.
0.8.0 dropped such events in `rates` alone. With declared edges, that would drop an event that lay on a round time by chance, and `count` would disagree.

**Pieces of one gap add up.** Judging each stretch of recorded time alone is simpler, but blind to a part that is dead through many runs, each shorter than `longest_gap`. Gaps are clipped to the scope first, or `times`
that end at the true start of a trip would be refused for the last mean gap before it. A short scope that lies wholly inside a long gap is still refused.

**The alarm has `longest_gap` as a floor.** Without it, every short outage at a high rate would be refused, against the contract that those are live.

**Its mean gap is not the plain mean alone.** A source burst with ten times the run's events makes 40 mean gaps four true ones, which flags 2% of all gaps. For random events, the gaps below the mean fill 26% of the time, and
a burst fills next to none. So the alarm takes the longer of the mean and the gap at a quarter of the time. The ten longest are left out of that, or one outage of over 75% would hide itself.
A source that is on for over a quarter of the time still raises it, and `efficiency` settles that. A median by time would bear longer sources, but miss repeated outages of over half the time, and a miss is the worse fault.

**It is settled by a name of its own.** Naming a column in `efficiency` also changes how other clauses are taken, and naming a class that acts as a veto makes it free. So the refusal advises `prompt`, `delayed` or `NAME.events`, which change no number.

**A veto needs every part that its cuts allow.** 0.8.0 asked the events whether a part ever gave such muons. By form alone, more time may be lost, but the rate stays right, since pairs in that time are not counted either.

**`error` takes the greatest change over four `dt`.** A strict bound stretches each veto over the whole window, which for accidentals at 2 to 4 s gives an error of 100%. The ends are exact where the cost grows with `dt`.
Two inner points at irrational shares catch a pulser whose period divides the window. Gates are now followed for each `dt` too, since one on the delayed event can open time that the least `dt` has shut.
The four do not bound the chance ripple between them: over 20 s of `accidentals.toml`, the live time at 3 s lay 257 ms off, for an error of 220 ms.

**Kept:** the refusal of undeclared runs of under 200 events, which only refuses, and the census on the sketch's codes, without which the alarm would read every member's exact time.

**Dropped without a successor:** the refusal of a clause on both members whose column might stand for the time, the trial of each tagger in an `or`, and the check that events fill the volume. They are in the contract.

## What it cost

Milliseconds for a call, on seven nodes that shared three cores of a busy machine: the first call, and the best of two more. The first two rows have 4 million events with a burst, a trip and a pause, and the others 2 million steady ones.

| | 0.8.0 | Now |
|---|---|---|
| Rates of `daya-bay-gd.toml` | 1,848; 1,004 | 115; 73 |
| Live time of `juno-design.toml` | Refused for the burst | 52; 36 |
| The same, steady | 153; 53 | 68; 29 |
| A sweep of 50 thresholds on it | 450; 402 | 471; 265 |
| A sweep of 50 thresholds on `energy` alone, first try | 32; 25 | 374; 116 |
| The same, as it is now | | 29; 21 |

0.8.0 did not watch a cut on `energy` alone, and the alarm took a census for each threshold. Now a cut needs none if a stricter one had no gap over `longest_gap`, and a sweep's last search is judged second.
A sweep over cuts that pass only rare events still takes one for each.

The folder went from 7,935 lines to about 5,000, and not to the 3,500 that was hoped for. What is left was never a guess: probes, exact dead time, exposure under shifts, gates, counts and the rates' errors.

## What an independent check found

The paragraphs above on four `dt`, and on what was kept and dropped, no longer hold. Each case below has a test that failed first.

| Case | Gave | Now |
|---|---|---|
| One of two taggers in an `or` dies | False pairs counted, and no refusal | The alarm also hears each alternative, as if it were a veto of its own. `top + side > 50` has no alternatives by form, and stays in the contract |
| Ten events in 4 s of 100, and then none | 0.1 Hz for 2.5 | The outage had counted in its own mean gap. The mean now leaves the longest silence out. By chance, two events raise the alarm once in 600, and five once in 25,000. One never does |
| `prompt.volts + delayed.volts > 1000` shuts for a while | That time stayed live | Refused by form until `efficiency` names the column. 0.8.0 watched some such clauses with one event as both members, which was a second rule for one job |
| Delayed events fall silent where shifts take them from, outside the scope | Not looked at | The alarm judges the members' whole reach, if that is over `longest_gap` |
| `kind == 0` then `kind == 1`, under shifts or in a long window | Refused for a cut that nobody wrote | The error's count of events that are both no longer meets the check for slips |
| Two refusals showed `efficiency` without the names already given | Following them undid earlier advice | One function writes that option |
| A part is off, and pairs may cross parts | `count` over `live_time` 5% high | `rates` was right. `live_time` now warns |

With a pair at every nanosecond, a count must equal its live time. It did in 400 drawn searches with margins, off time by part and run, gates, shifts, `per`, `by` and a live run.

**`error` is now a bound (K46).** No set of sample points covers the ripple. Stretching every veto over the window does, but was far too wide in two common cases, so each has its own bound, chosen by form:

| Vetoes | Stretching would give | Bound |
|---|---|---|
| All around the delayed event, as at Daya Bay | Their rate times the window, where the truth is next to 0 | They slide as one, so only the window's length at each edge of the scope |
| Briefer than the window, as for accidentals | 100% | Their whole cost, since at worst they overlap nothing else |
| Others | The true range, if the cost grows with `dt` | Stretched |

It still overstates where a frequent veto is around the delayed event and only a rare one around the prompt, and `dt` cures that. The exact range is a cross-correlation with a corner for each two edges within a window, which slices can't sum.
A drawn test tries every `dt` of 150 searches with gates, shifts and `per`. Not bounded: a veto's `where` that reads the delayed event's time, which is tried at the two ends, and probed vetoes beyond their sampling error.

**One census.** That on the sketch's codes had rough times and a sampled histogram, so a refusal could depend on the segments. A scan of the cut's own role replaces it.
CPU ms of five nodes on 8 million events, on a busy machine, as the median of four calls that each have a new cut:

| Rates of | 0.8.0 | On codes | By a scan |
|---|---|---|---|
| `juno-design.toml` | 192 | 134 | 139 (of three) |
| `daya-bay-gd.toml` | 115 | 38 | 80 |
| `juno-isolated.toml` | 167 | 98 | 94 |
| Singles over a threshold | 110 | 89 | 138 |
| A sweep of 50 thresholds | 1,766 | 910 | 867 |

**Sparse runs go by form.** An undeclared run of under 200 events was refused only if it held 1% of the time, or had a count whose error it passed. Now it is whenever its end is in scope, as the manual always said.

The folder is still far over 3,500 lines. The comb for many shifts (110 lines, 100 times quicker), the nodes' memory of censuses and the sweep's sharing stay, since without them live time is far dearer than in 0.8.0.
