# Very long times in the settings overflowed

**Found by** the tester of leads. With `down_after_seconds = 1e9` every node counted as down.

**Cause.** Nanoseconds were multiplied before they were divided.

**Fix.** They are divided first. Kin: the same overflow in `repair_delay_seconds`, `sweep_grace_seconds` and `abandon_after_seconds`. And the checks of the disks, their report and the notice of a drain ran at a fraction of `down_after_seconds`, so a long one stopped them. Those periods are now no longer than by default.

**Cost.** None.

**Tests.** `Repair.TheLongestTimesThatTheSettingsAllowMeanNever` and `Brake.HoldsForTheLongestDelayThatTheSettingsAllow`.
