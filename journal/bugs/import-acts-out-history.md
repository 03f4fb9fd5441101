# Imports stopped on states that never existed

**Found by** the list for 0.9.0, B78, B79, B81, B83 and B85, and lead N17.

**How it showed.** A tag on a live run, a result that was published again, an expiry or another name stopped all later imports. A refusal was repeated while anyone wrote. A failed import left a mixture in `latest`.

**Cause.** The client acted out the history with users' verbs, and held citations by tags, whose names never come back.

**Fix.** [The import copies state](../decisions/import-switch.md). A friend follows the copy with the latest export. Only a conflict is tried again, twice at most.

**Cost.** A live run's index is stored anew by each import.

**Test.** `test_the_copy_always_equals_one_export`, `tests/second_site/test_friends_and_results.py`.
