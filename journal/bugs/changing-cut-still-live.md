# Many forms of a changing cut left shut time or places live

**Found by** the tester of the fixes to searches, and by its fixer for places. 0.6.0 has it too, and the fixes of [earlier forms](cut-shuts-time.md) and [of maps](map-shuts-place.md) left these.

**How it showed.** Rates of 50 and 75 Hz for 100, under `prompt.energy + delayed.energy > prompt.least` with 99 in one run, `lo <= energy <= hi` where `lo` rises while `hi` falls,
and `abs(energy - 2.2) < 0.3 - (time - T0) // 300 s`. Limits on `dt` or `distance` by run, a table within a tag, and the same forms by place went unnoticed too.

**Cause.** Both checks took the cut apart. They saw one member at a time, and guessed the cut's other states by setting the parts that they knew to some of their values.

**Fix.** Nothing looks into the cut any more, beyond which clauses read the time or the place (src/search/live_time/shut_check.h). At about 1,000 moments a node runs the real search, without vetoes, until its first pair.
The pair's values go to the gateway in the tally. That moves the pairs to the other times and places, and evaluates the real cut. A part is shut if next to none passes there, and the waits there found next to none.
The same is done for each member's own cuts, since pairs may be rare. It replaces both earlier checks. In a sweep, each search is judged with its own limits: the first one's had served for all.

A class or near can't be moved with its pair. If a pair needs one whose cuts read the time, a long stretch without pairs is enough.

**What failed or was turned down.**

- Trying each sample's events at a few other times misses a cut that is open for only a short while, and a node with a narrowed scope doesn't know the other times.
- Pairs mixed from sampled events have no true `dt`, distance or correlation.
- Asking that no pair at all passes lets one stray muon hide a shut run. With the limit at a thousandth of the moved pairs, two strays in 10,000 still did, so it is a hundredth.
- A pair must not vouch for its own moment, or `abs(time - spill) < 1 us` seems to shut all others.
- With only `time` moved, `time - spill < 1 us` was refused once a source had stopped. Other columns of dates now move with it.

**Still open.** A stretch in which under about 20 pairs are due is not noticed, since the data can't tell it from chance. One that holds none of the moments has [a later fix](shut-between-samples.md).

**Cost.** Such a live time took 70 ms for 41 ms on 6 million events, and 210 ms for 35 ms without skims. If pairs are rare it costs up to a count, on at most 500,000 events for each moment.
`find_pairs` asks its output once for each batch whether it has enough. A threshold by run that costs over 99.9% of the pairs is now refused, and so is a calibrated tag whose pairs truly stop for long. Nodes of 0.6.0 do no waits, and their part is not judged.

**Test.** tests/search/test_shut_cuts.py. The tests of the two earlier fixes pass unchanged. `test_a_cut_that_shuts_for_a_while_is_noticed_however_few_its_pairs` is expected to fail.
