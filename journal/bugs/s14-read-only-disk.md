# A read-only disk stopped the sweep of the others

**Found by** the storage tester. Released segments stayed on a sound disk, and the read-only one was `retiring` for good.

**Cause.** The first failed deletion ended each pass, and its files kept the disk in use.

**Fix.** A failure costs only its volume, unless the catalog is out of reach. Files that are of no use but can't be deleted don't keep a disk from retiring. Kin: the deletion of spare copies on a second disk stopped in the same way.

**Cost.** None.

**Tests.** `SeveralDisks.OneThatIsReadOnlyCanBeRetiredAndStopsNoSweep`.
