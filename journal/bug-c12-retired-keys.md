# A retired node's key still opened the catalog

**Found by** the tester of known bugs (K27).

**Showed as** `etcdctl` reading and writing the catalog with the key of a node that had been drained and removed.

**Cause.** Any certificate of the authority was accepted, and nothing recorded which was whose.

**Fix.** Each node records its certificate's serial number in the catalog. Removing a drained node revokes it. Every node keeps the revoked numbers in `data/etcd/revoked.pem`,
which both of etcd's ports read at each handshake, and its own peer port refuses them too. A refused node says why, and `drain --undo` lets it back in.

Revoking at every removal was the first plan. But a machine that dies, is removed and is then mended may come back by just starting, and operators are told so. They can drain it first.

**Left open.** A node that never ran this release has no recorded number. A restore without a memo, from before the removal, forgets the revocation. Connections that are already open stay so.

**Cost.** One more commit at a node's first start, and two new kinds of key in the catalog, which 0.5.0 ignores.

**Test.** `tests/catalog/test_retired_keys.py`.
