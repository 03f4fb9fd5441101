# `corrow init` overwrote the only keys

**Found by** the upgrade tester.

**Showed as** a new cluster in the old folder, after `nodes.toml` had been moved away.

**Cause.** A folder without `nodes.toml` was taken for new, unless it had a local node's data.

**Fix.** It is refused if it has a `client.toml` or a node's list, and the error says to copy `nodes.toml` back. `secrets.toml` is never written twice: a first try that was cut short goes on with it.

**Cost.** None.

**Test.** `test_init_never_replaces_the_keys`.
