# Parts that nobody named, and clauses on both members

**Problem.** Three kinds of lost time still gave a wrong rate without an error: a part that two columns name together, single events of over 255 stations, and a column that stands for the time in a clause on both members.

## Over 255 stations

[An earlier entry](../bugs/silent-clauses.md) argued that no fix can exist, since stations that are off and a spectrum that moves are the same data under the same request. That shows only that no *answer* suits both.
It holds just as well for three stations, which are refused with the option that settles it. The limit of 255 was one of cost. It is now that of the parts themselves, 16,384.

## Combinations

| Considered | Why not |
|---|---|
| One combination of all the columns | Each further column thins it. With a flag and a quadrant, an outage must be some eight times as long to show |
| Each two columns, and all together | It misses a crate, slot and channel once all together have too many values |
| Hashing wide columns into 255 values | A bucket is silent only if all its stations are |
| Refusing every dataset that has two integer columns | It refuses all of the hundred ordinary requests |

**Decision.** Every set of integer columns whose values make at most 16,384 combinations is asked about, the shortest first, so the refusal names just the columns that are needed. `parts` takes a list.
Beyond 64 sets the call is refused until `parts` is given, which is believed. This replaced the special case for modules that are numbered within halls, and those now get a sum in one call.

## Clauses on both members

A column that stands for the time has one value on both members. So a clause that reads nothing else is watched with each event as both members, and one that reads only its difference tells no time.
With anything else in it that fails: no event passes `prompt.energy - delayed.energy > prompt.least` as both members, and all pass `abs(prompt.psd - delayed.psd) < prompt.most`.
The silences of the pairs themselves would miss any outage that costs under 40 pairs. So such a clause needs `efficiency`.

Looking for kin found three more, which are now watched: the `with` of a class that is asked for, the `events` of such a near, and `sun > 0 or energy > 100`, whose muons hid the members' silence.

A fourth showed once wide columns were counted. A clause's census was skipped if none of the values that pass it was silent alone, but 120 rare values can be silent together.
It is now skipped only if one value's longest gap is within 40 of the mean gaps of them all.
