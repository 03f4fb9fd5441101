# What live time can't know

*This was written for [the patches that followed 0.7.0](../../experiments/after-0.7.0/README.md), which are not applied. A part that gives only noise is [now noticed](../bugs/silent-tagger.md) if another is sound.*

**Problem.** Three kinds of wrong rate remained after [the rules](live-time-by-rule.md). Can a rule end each?

A rule sees only the events, the recorded time and the search. If two detectors can give the same three, and their live times differ, then no rule is right for both. It can only refuse both.

## Short outages: no fix can exist

A part that is off for five mean gaps leaves the events of a sound part with one gap of five, which comes once in 150 events. A part that is off for 25 gaps in each 100 leaves those of a sound part under a pulsed source.
Refusing both would refuse every detector.

The limit of 40 could be lower in a small scope. Among n events the longest gap is about ln n mean ones, so a limit of ln n + 14 would refuse one sound scope in a million: 28 for a million events, and 39 for 95 billion.
That moves the edge and does not remove it, and a run's verdict would then depend on the other runs in scope.

## A dead part that gives noise: no fix can exist

Its events are those of a sound part whose source is off, as beside a stopped reactor. There the missing pairs are the measurement, and taking that time out would hide it.

## Pairs that don't fill the volume evenly: no fix for live time; one for rates is not built

This matters only with a veto by position. Each place then has its own live time, and Corrow gives the mean over the volume.

The manual said that the check of places lets only 3% of the volume be shut. That was wrong. It holds for a shell or a cap, but the check sees a hole only by the whole cells, of 512, that it empties.
These figures are for the 200,000 events of `test_live_time_places.py`, whose muons all pass near one spot and take 36% of the time. Each cut is on a column of the user's. None was refused.

| The cut drops | Share of the events | Rate over the truth |
|---|---|---|
| Nothing | 0 | 0.999 |
| A cap; a shell | 2%; 2% | 0.988; 0.990 |
| A ball around the muons | 0.8%; 3%; 10% | 1.008; 1.030; 1.109 |
| A slab through them | 3%; 28% | 1.007; 1.098 |
| Nine in ten of the upper half | 45% | 1.262 |

If a share s is shut, live time is off by at most s of the recorded time. It is not off at all if the vetoes cost every place the same.

The last row has no cure in the data. A cut that drops nine in ten of the upper half's *pairs* needs the lower half's live time. One that drops a background there, and no pair, needs the whole volume's.
With a handful of pairs among the singles, both give the same events. A cut on energy, or a source of pairs near the wall, has the same effect without any column of the user's.

| Option | Why not |
|---|---|
| Finer cells, or comparing the cells' shares that pass | It would see the ball and the slab, but a thinner slab always gets by. It is one more check that is right only if the events happen to show the fault |
| Put the probes where the events that pass lie | Singles crowd at the walls, and pairs don't. Rates that are right now would become wrong |
| Refuse if such cuts drop over 3% of the events, by an exact count | No proof: the heart of a detector is much of its volume and few of its events |
| With such a veto, refuse every cut on a user's column until `efficiency` or `volume` is given | It is a rule, and costs none of [the hundred rates](../measurements/hundred-rates.md), of which only two have such a veto. But it refuses the usual search, with flags and a veto around tracks, which 0.6.2 answers. The user would only declare what is now assumed, and energy cuts and uneven sources would stay |
| For rates, weigh each pair by the live time at its own place | Right for any cut and source, where no place is always dead. It needs thousands of probes for each pair, gives `live_time` no meaning, and makes a rate other than the count over the live time. Not built |

**Decision.** Live time stays defined for pairs that fill the volume evenly, and the manual says so without a bound. A test of the slab is expected to fail.
