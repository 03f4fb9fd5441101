# Live time by value

## The problem

A count evaluates the user's cut. Live time evaluated a rewritten one, to which `table_gaps.cc` had added tests by the cut's syntax, and five functions then judged each clause by its form.
Nine of the bugs of 0.9.0 (B14 to B22) were two spellings of one cut with two live times. The rates were 5 to 30 Hz for 10.

## The decision

Time is cut into stretches on which all that the run, the time and the part decide is constant. Those values go into the unchanged cut, and interval arithmetic says whether any pair could pass. **Only a proof takes time out,** so no counted pair lies in dead time.
A missing proof errs the other way, and events guard that side: they can only refuse.

| Guard | Catches |
|---|---|
| The alarm hears each member's whole cut | Any long stretch that a table shuts |
| Where a table is NaN, 0 or negative, one of the events that it calibrates must pass | Short ones, and those of rare members. For a member, `efficiency` doesn't lift it |

## Choices within that

| Question | Tried or weighed | Chosen |
|---|---|---|
| `energy / 0` | One interval must hold both infinities, and so all numbers | Three cases for each distinct quotient, and for each product with an infinity |
| A map by time and radius | The estimator reads at most 1,024 cells, and can't place a time since 1970 to the nanosecond | Two smaller tables, of the least and greatest cell that the cuts on place allow |
| A gain of -1 as a marker | Refusing always would end programs that followed the manual. Assuming positive energies was B21 | One count of negative energies in the snapshot. With any, the guard decides |
| The witness in odd cells | Pairs are too rare. One for each stretch would refuse every short run of a rare member | A member, for each table, part and kind of cell. Terms of sums are left out, since an offset is often negative. A test on both members has no witness |
| What the alarm excuses | The time in which the member's own cut can't pass. Under shifts that is more than live time takes out, so an outage could hide there | Just what `probe_times` shuts |
| A limit on a table by time | Always a gate, which deletes more code. But the scores of single events would then give the rate of all events | It stays a question, unless the same table calibrates something |
| A calibration without `efficiency` | Refusing it gave no safety: users named it, and that stopped the alarm | Answered, if one event's calibrated column is held against a constant. A threshold by run, or a table by an undeclared part, still needs its name |

Tables by place or part alone still imply cuts (`with_tables_spelled_out`), for the probes' volume and for the parts that a member may lie in. Those now rest on the same proof, of the whole cut.

## One set of needed parts

The parts that a pair needs are worked out when the search is parsed, for every output. The other way was to refuse a count whose live time is shorter, but nothing in a count says that it will be divided.
To make the two agree, the set may not depend on what only rates have. So for pairs across parts, `by` no longer narrows it, which can cost live time but changes no rate's expectation.

## What it cost

Seconds for calibrated rates of a million events in 200 runs, on five nodes that shared three cores of a busy machine, three calls each:

| The scale is by | 0.9.0 | Now |
|---|---|---|
| Run | 0.04 to 0.10 | 0.04 to 0.12 |
| Time, in 2,000 bins | 0.05 to 0.06 | 0.09 to 0.10 |
| Time, in 100,000 bins | 0.6 to 0.7 | 1.7 to 2.1 |

Each stretch is judged again for each trial of `dt`, on each node. The hope that `src/live_time` would shrink failed: it grew by about 200 lines, for the proofs by stretch and the guard on odd cells, which the rules by form had lacked.

Two mistakes showed only in drawn searches with `dt` above 0. The guard looked at the prompts' times for the delayed event too, and missed 4 ns. And it asked for delayed events in the first `dt` after a pause, which no prompt reaches.

## What events can't show

**An outage under `longest_gap`.** Take a live detector whose source comes in bunches, and a steady source seen by a detector that trips between them. The stored events are the same to the byte, and the true rates differ.
No function of the events is right for both, and a refusal of both is what a shorter `longest_gap` gives. So that value is the user's answer to the question, and there is nothing left to infer.

**A kind of event that is missing for under 40 of its mean gaps.** Among n random events, a gap of k mean gaps comes by chance about n e^-k times: 2,000 times in a billion events for k = 13, and twice for k = 20. Such a gap is the same data as an outage of that length.
A lower limit would refuse sound data, and whoever declared those gaps off would bias the rate upward. One outage under the limit costs at most 40 events.

**Events that are only thinned.** Half the efficiency and half the source give the same events, and a change of the source is what a rate is to measure.
The manual's own example was not of this kind, and is [mended](../bugs/dead-tagger-in-a-sum.md): when `top` dies in `top + side > 50`, its column shows that.

**A member that one part lacks throughout.** A muon pool has no prompts, and neither has a module that gives only noise. In a sum over parts the two readings agree, since that part adds nothing either way. In a row of its own, 0 is its count over its time.
