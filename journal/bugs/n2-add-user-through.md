# `through(n).add_user()` listed one node

**Found** in the review before this round.

**Showed as** a user's configuration with a single node, and so no failover.

**Cause.** `through` narrows the configuration, from which `add_user` copied the nodes.

**Fix.** A `Database` remembers all nodes. It costs nothing.

**Test.** `test_a_user_who_is_added_through_one_node_gets_them_all`.
