# `corrow wait` gave up after a minute, and `init` ignored new racks

**Found by** the tester of the operator's tools.

**Cause.** The status call's own timeout ended the wait. `init` skipped every line whose address it knew.

**Fix.** Without `--timeout`, the wait says that no node answers, and goes on. `init` writes a changed rack into `nodes.toml`, and the node takes it up at its next start. Neither costs anything.

**Tests.** `test_wait_has_no_time_limit_of_its_own`; `test_init_spreads_votes_over_machines_and_takes_up_new_racks`.
