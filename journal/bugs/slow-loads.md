# A load that could never end on slow disks

`test_a_full_run_outlives_a_power_cut...` failed once at a load average of 250. For five minutes every node answered "storage kept moving while the data was written", as a retryable error. Nothing had been
acknowledged, so nothing was lost. The test has syncs of 150 ms and a `sweep_grace_seconds` of 4. With syncs of 500 ms it failed every time.

A holder seals a volume when one of its objects has lain uncommitted for the grace period, so that a dead writer's files can go. That also hit writers that were making progress, in two ways.

| Cause | Fix |
|---|---|
| A draft's grace period ran from its first part, and a full segment has dozens of parts | Each part starts it again, and that of the volume's idleness too |
| A segment's tiny records make eight or more packs. They were written in turn and committed together, so the first had to outlast all the others, and one seal cost them all | Each pack is committed as it is written |

Only the first was guessed. The second showed once a seal was logged, since the volumes' ids were odd. Single runs of that test's load, at load averages of 85 to 250:

| Syncs | Neither fix | The first | The second | Both |
|---|---|---|---|---|
| 500 ms | Not done in 150 s | Not done in 150 s | Not done in 70 s | 22 s |
| 1 s | | | Not done in 70 s | 41 s |

A longer grace period in the test would have hidden both. With the default of ten minutes they need a far slower disk.

Still bound by the grace period: the lag between a write's quickest holder and its slowest, and the up to 32 short segments that a load commits together. Either ends in the same retryable error, which now names the setting.
