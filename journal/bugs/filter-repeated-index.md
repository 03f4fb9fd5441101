# `filter` kept the wrong pairs for a mask whose index has repeats

**Found by** the tester of clients and connectors.

**How it showed.** After `set_index` on the prompt and a sort within each prompt, the mask was applied by position.

**Cause.** An index equal to the result's column was taken as proof of order, also among equal labels.

**Fix.** Among rows with one label the mask must have one value, or it is refused.

**What failed or was turned down.** An unsorted mask with such an index looks just the same, so it can't stay accepted. The older
test that accepted it now uses a unique index.

**Cost.** Such a mask needs `to_numpy()` or a unique index.

**Test.** tests/client/test_offline_cuts.py, the refusal for `prompt_run` as the index.
