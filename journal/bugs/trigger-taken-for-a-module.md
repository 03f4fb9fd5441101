# A calibration trigger with its own `module` made live time refused

**Found by** the fixer of modules that are off, as a lead. No release has it.

**How it showed.** With events of `module` 99 in one run, `not led` or `energy > 1` was refused: "module 99 seems to be off in run 1".

**Cause.** A module counted unless a test of `module` alone left it out.

**Fix.** A module is not judged if some cut passes none of its sampled events, though 20 should pass by the other modules' share. For pairs that must hold for each member, or for one if they share a module.

**Cost.** The samples are read with the columns of the members' cuts. If only a very rare cut drops the trigger, the search is still refused, with a cut on `module` as the cure.

**Test.** tests/search/test_live_time_runs.py: `test_a_trigger_with_its_own_module_may_come_and_go_if_the_cuts_drop_it`.
