# A removed user's sweep raised the wrong error

**Found by** the tester of upgrades.

**How it showed.** `InputError` in place of `DeniedError`.

**Cause.** The error was made anew to renumber its search.

**Fix.** Its text is changed, and the same error is raised.

**Cost.** None.

**Test.** tests/client/test_operating.py: `test_a_users_role_holds_and_removal_is_at_once`.
