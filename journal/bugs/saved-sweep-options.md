# A saved sweep repeated with another weight

C8 of the list for 0.8.

**Found by** the tester of clients and connectors.

**How it showed.** The repeat used the search's weight for that of its changes, or was refused for a brace.

**Cause.** The options were split off before the sweep was expanded and factored.

**Fix.** They are split off afterwards. Files saved earlier stay as they are.

**Cost.** None.

**Test.** tests/client/test_reused_results.py, `test_a_saved_sweep_repeats_with_its_own_weights`.
