# A rack that failed stalled a large fetch for 4 s

Part of M8 of the list for 0.8. It was the known price of [going round three holders at most](../measurements/stand-in.md), which keeps an overload from multiplying its reads.

**Cause.** The fourth node of a rack counted as a fourth fault.

**Fix.** If most of the holders that a batch has gone round are silent and in one rack, it goes round that rack's other silent nodes too. Load does not keep to a rack.
Counting racks in place of nodes was rejected on paper: an overload could then rebuild three tenths of all records.

With four of 24 nodes cut off, the whole test takes 0.4 to 0.6 s, where the read alone took over 4.

**Without labels** the fourth node still cost 4 s. But load makes holders late by degrees, where a fault leaves a gap. So a batch also goes round any number of holders once all its other calls are answered,
and those have not answered even a ping for four times as long as the slowest answer took. That test takes 0.3 s. This has not met the 50 jobs on real disks.

**Cost.** None known.

**Tests.** `ReadWrite.ButAroundAWholeRackAtOnce` and `ButSoonIfAllOthersHaveLongAnswered`. The test of the fourth holder had asserted the stall itself, in an idle cluster. Its other holders are now slow, and it demands 4 s in place of 2.
