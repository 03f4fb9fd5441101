# A rack that failed stalled a large fetch for 4 s

Part of M8 of the list for 0.8. It was the known price of [going round three holders at most](stand-in.md), which keeps an overload from multiplying its reads.

**Cause.** The fourth node of a rack counted as a fourth fault.

**Fix.** If most of the holders that a batch has gone round are silent and in one rack, it goes round that rack's other silent nodes too. Load does not keep to a rack.
Counting racks in place of nodes was rejected on paper: an overload could then rebuild three tenths of all records.

With four of 24 nodes cut off, the whole test takes 0.4 to 0.6 s, where the read alone took over 4. Without labels for racks the fourth node still costs 4 s.

**Cost.** None known.

**Test.** `ReadWrite.ButAroundAWholeRackAtOnce`.
