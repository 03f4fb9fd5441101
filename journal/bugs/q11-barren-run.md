# A barren run was live if the selection was rare

**Found by** the tester of analyses.

**How it showed.** With a selection of 0.2%, a run whose module was off got all its time, and the rate was 25% low.

**Cause.** The usual share came from 1,024 events of each run, less 3. And bounds gave up on powers and on tables by run and
place.

**Fix.** A run's events are read until 16 pass, and the passes are tallied in stretches that double, which gives a share that does
not depend on how rows are split. A table's zeros are followed through products and powers, and spelled out as a cut. Zeros by run
and place that move are refused, as NaN is. It changes the plan, so it waits for `finalise`.

**What failed or was turned down.** Counting to the first pass would depend on the layout, and counting all would read every
event. Setting calibrated energies aside as plain limits would have hidden a threshold of 9999.

**Cost.** The check reads 16 times as far for a rare selection, and its share is low by up to a half. The tally has 32 more
numbers for each run.

**Test.** tests/search/test_live_time_runs.py: `test_a_barren_run_is_noticed_however_rare_the_selection`, and the two tests of
tables.
