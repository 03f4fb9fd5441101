# An unfinished import aged the latest snapshot, and showed a restricted dataset's figures

**Found by** a tester of the new import.

**How it showed.** An import began on Friday and ended on Monday. `expire --older-than "1 d"` then freed the snapshot that had been the latest until that moment. And until a first import ended, anyone could ask `usage` and `changes` of a restricted dataset's copy.

**Cause.** Unseen changes were dated as if they had superseded something. The restriction was set only before the switch.

**Fix.** Unseen changes get the date of the switch. A first import restricts before it stores.

**Tests.** `tests/second_site/test_unfinished.py`.
