# A repair under way went on yielding after a second failure

**Found by** the list for 0.9.0, B13.

**How it showed.** Beside searches, the first copy of a volume with one copy left was rebuilt at half the rate of the second, or less.

**Cause.** Whether a job was pressing was settled when it was planned.

**Fix.** A job asks at each step, both whether to give way and how large a step to take.

**Cost.** None.

**Tests.** `Repair.AJobUnderWayStopsGivingWayOnceItsVolumeCanLoseNoMore`.
