# Live time and errors, checked by the pairs

Three figures of 0.9.0 rested on an assumption that nothing tested: that pairs fill the volume, that one `dt` stands for the window, and that the rate is even within a row. Only the chosen options were built. The others were dropped on paper.

## The volume

| Option | Why not |
|---|---|
| A histogram of the pairs against the volume | It refuses unevenness that changes no answer, and a coarse grid misses a cut that is 10% too wide |
| Put the probes at the pairs, and answer | Events would then change a number. With few pairs it is noisy, and with none there is no answer |
| Compare with the pairs that pass the vetoes | An empty region looks like one that is always vetoed, which is the case of a module that the muons miss |
| **Compare with the pairs before the vetoes by position** | Chosen. It tests just what matters, and its power grows with the count as the rate's precision does |

The first try refused two of the examples on a minute of simulated data, at 86.4% for 89.0%: each muon's products lie in that muon's own veto. The second allowed for the longest veto's share of the scope, and a long veto then hid 35%.

| For the products | Why not |
|---|---|
| No allowance | Sound searches of short scopes are refused, and their cure switches the whole check off |
| Forgive what the events near a pair's own time cost | It also forgives that share of a true unevenness |
| **Leave those events out, at the pair's place and in the volume alike** | Chosen. Under evenness the two agree exactly. In a scope shorter than the veto little is left to compare, so there only a cost that is too low shows |

One example, without its cut on `distance`, is still refused at 86.5% for 89.1%. Half of its pairs then lie along the track of one shower, which lasts 3 s under a veto of 1.2 s. That is an uneven background, and `efficiency` settles it.

Each run or interval is tested, and so are their twos, fours and so on. A row may have one pair, where four sigmas would be wrong, so the limit is Chernoff's bound, with the logarithm of the rows' number added.
Background that the veto is there to remove can still raise this alarm, if it crowds where the muons always pass. `efficiency=["volume"]` settles that.

## `dt`

The exact mean is a cross-correlation only if each veto goes by one member. A veto from prompt to delayed, or a gate on both runs, is not of that form. A `dt` for each probe would make exact live times noisy.
So there are 16 exact trials. Even steps would be in step with some pulser, so each lies at a random place in its quantile.

A given `dt` can't mean even pairs, or a capture in 30 us within 1 ms would pay for 500 us. The exponential is the law that assumes least beyond its mean. It is even for a mean in the middle, and a single value for one at an end.
Its slope is fitted so that the 16 have exactly that mean, and a cost that is linear in `dt` comes out as before.

The first try gave the even mean whenever `dt` was not given. A window of 1 ms then took 0.5 ms from each run's end, and some 30 tests that hold a live time to its round figure failed, as users' checks would.
So the least `dt` still answers for each cell in which it is within 0.1% of the mean, and `error` covers the difference.

## Pairs that share events

For Poisson events, the variance of a count of pairs is the count plus the sum of d(d - 1), where an event is in d pairs. The hard part is that a delayed event's pairs lie in several slices, and an answer must not depend on how rows are split.

| Option | Why not |
|---|---|
| Count within a page | It depends on the split |
| Search a window's length before each page again | Under shifts, each page of 30 ms would search hours |
| Count the members around each event, and scale by the share that pairs | Wrong where a burst passes `where` more often than other events, as at one point |
| A sketch of the second moment, in the first pass | With 64 counters, a third of the variance is noise even where nothing is shared |
| **A second pass, with a key for each sampled event** | Chosen. It is exact up to 131,072 pairs, and sweeps share it |

A tally gives 128 neighbouring keys one array, which would be a kilobyte for each event. So keys with `Tally::kSparse` stand alone. The same sample carries the places for the volume's check.
An event's pairs are counted within one run and between two edges of `per`. Beyond 131,072 pairs the sample thins, and may miss a burst. A sketch misses none, but is noisy where the sample is exact. So the sample's figure is kept within four sigmas of the sketch's: 9% with up to 512 rows, 25% with 4,096, and a factor of 2.4 with 131,072.
