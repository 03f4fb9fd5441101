# One bad block in each copy could not be repaired

**Found by** the storage tester, from a known issue. Each copy of a segment had one flipped byte, in a different block. No copy was ever mended.

**Cause.** Repair read 4 MiB at a time, and a holder fails a whole range for one bad block.

**Fix.** A range that no holder gives is cut in 32, and again down to blocks. Each piece comes from any holder, or is rebuilt.

The first test still failed after that. It cut the power before the damage, which lost the tables' rows, and a damaged frame without a row looks like an unfinished write: it was unreadable, and the sweep would have deleted it. Repair now reads such drafts by blocks, and the sweep keeps them while any slot lacks something.

**Cost.** None, unless a read fails.

**Tests.** `Repair.CopiesThatAreAllDamaged...`, `Repair.CodedFragmentsThatAreAllDamaged...` and `Repair.DamagedCopiesAreMendedThoughTheirTablesLackThem`.
