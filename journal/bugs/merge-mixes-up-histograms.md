# A compaction mixed up histograms with `per` and `by`

Found by reading, in a search for more like [the later batch](later-batch-changes-histogram.md). 0.7.0 has the same code.

**How it showed.** While a live run was compacted, 6 of about 1,000 histograms with `per="250 ms"` and `by="module"` were refused as making too many histograms. The same mistake can give counts to other intervals, under huge values of `by`.

**Cause.** A tally's key holds the interval and the value. The room for each came from the last segment's last time, which a merge moves beyond the snapshot. A node that knew of the merge made other keys than a gateway that didn't.

**Fix.** For a live run the room comes from the watermark.

**Cost.** During an upgrade, such a histogram on a live run goes only to nodes of its gateway's release.

**Test.** `Histogram.IsTheSameIfOnlySomeNodesKnowOfAMergeInTheLiveRun`.
