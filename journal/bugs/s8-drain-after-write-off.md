# Retiring a machine destroyed what was left of written-off objects

**Found by** the tester of leads. `drain --wait` returned without moving a sound holder's fragment, so a later `write-off --undo` had too few.

**Cause.** Repair and the census took written-off objects for released.

**Fix.** A holder that is up and has such fragments counts as holding the volume. If it or its disk is leaving, an heir copies them directly, even when too few nodes are up to rebuild anything. A holder that is down still doesn't count, so that dead machines can be removed.

Kin: a disk with such fragments stayed `retiring` for good, even once they had moved, since a write-off deletes nothing. They now stay on it, and it leaves the status.

**Cost.** None. A spare copy on a node that holds no slot was [mended later](last-spare-retired.md).

**Tests.** `WriteOff.WhatIsLeftMovesAwayFromANodeThatIsRetired` and `SeveralDisks.OneWithWhatIsLeftOfAWriteOffCanBeRetired`.
