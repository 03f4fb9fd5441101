# A refused setting was saved

**Found by** the upgrade tester.

**Showed as** nodes that no longer started after a mistyped `--setting`.

**Cause.** Only a starting node checked settings.

**Fix.** `init` and `up` check them before they write anything. `init` may run where there is no `corrowd` to ask, so Python has the ranges too, and a test holds the two tables together.

**Cost.** A new setting goes in two places.

**Tests.** `test_a_wrong_setting_is_refused_and_changes_nothing`; `test_the_tools_and_the_node_take_the_same_settings`.
