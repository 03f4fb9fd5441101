# An earlier holder's copy was not found

**Found by** the storage tester. All holders of a volume were destroyed. A machine that had held it before came back, and the data stayed unreadable.

**Cause.** A node offered its spare copy only for objects that a slot had reported missing, and a dead holder reports nothing. Nor was anything planned with too few holders up.

**Fix.** A node offers stranded objects for the slot of a holder that is gone, and marks them missing there. A slot with a former holder that is up may be inherited and mended.

Kin: a former holder on record blocked all other offers, though it was dead or had only a damaged copy. A dead one is now replaced at once, and one that is up after 10 s. The first try let any node do that, and nodes with damaged copies took the place back before the repair had run. Now a node must verify a fragment first.

**Cost.** None.

**Tests.** `WriteOff.AnUndoFinds...` (two tests) and `Repair.AnEarlierHolderIsHeardThoughAnotherWasAskedInVain`.
