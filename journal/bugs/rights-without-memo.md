# A removal was acknowledged without its memo, and a restriction never got one

**Found by** the list for 0.9.0, B66 and B68.

**How it showed.** With all disks full, `remove_user` returned, and a restore let the user in again. With one of five nodes dead and one slow, `restrict` never ended.

**Cause.** One path ignored whether the memo was kept. The other demanded four machines within 0.5 s, where writes fall back on a note of three copies.

**Fix.** `Memos::insist_on` serves `remove_user`, `restrict`, `set_user` and `remove_node`, which had the first mistake too. If the usual memo fails it waits up to 5 s for three machines, which is what a note has, and otherwise the call fails retryably.

**Cost.** With every disk full, a removal takes effect but is not acknowledged until there is room.

**Tests.** `test_no_removal_is_acknowledged_that_a_restore_would_undo` and `test_rights_change_beside_a_dead_machine_and_a_slow_disk` in `tests/faults/test_rights.py`.
