# A removed node kept its open connections to etcd

**Found by** the known issues of 0.9.0 (N32).

**How it showed.** A connection that was made with a node's key still got answers after `remove-node`.

**Cause.** etcd reads the list of revoked keys only in a handshake, and has no call that ends a connection.

**Fix.** Once its list refuses a new key, each node shuts down every connection that its etcd has accepted, through `pidfd_getfd`. Nothing outside etcd knows which key a connection has, so all go, and the others connect again.

Restarting each member would do the same, but a member may start only when ordered to, one at a time. A proxy in front of etcd would add a hop to every commit.

**Cost.** A removal breaks the commits under way, which are tried again. It needs Linux 5.6. Where the kernel refuses the call, the node's log says to restart it.

**Test.** `test_a_removal_ends_the_connections_to_etcd_that_its_key_has_open` in `tests/catalog/test_retired_keys.py`, which was expected to fail.
