# A range in a list, and a mask beside a bool, were taken

**Found by** a tester. `run not in (4100, 4103-4105)` kept the bad runs, and `~(flags & 2) & muon` ignored the flag.

**Cause.** The range was the number -2. Bits were judged before the columns' types were known.

**Fix.** An equality with an ascending `A-B` of two numbers is refused. Bits are judged when the cut is compiled, for `&` and `==`, and a truth beside any mask with higher bits is refused.

**Cost.** None. A column of integers that holds only 0 and 1 still counts as a mask, since its type says no more.

**Tests.** `Mistakes.AreRefusedWithTheirFix`.
