# A retired node's key still opened the catalog

**Found by** the tester of known bugs (K27).

**Showed as** `etcdctl` reading and writing the catalog with the key of a node that had been drained and removed.

**Cause.** Any certificate of the authority was accepted, and nothing recorded which was whose.

**Fix.** Each node records its certificate's serial number in the catalog. Removing a drained node revokes it. Every node keeps the revoked numbers in `data/etcd/revoked.pem`,
which both of etcd's ports read at each handshake, and its own peer port refuses them too. A refused node says why, and `drain --undo` lets it back in.

0.6.0 spared a node that had only died, so that it could come back by just starting, and one that had never recorded its number. Both kept full access after an acknowledged removal.
Now every removal revokes, and answers only once the nodes in reach refuse the key. For a number that the cluster lacks, `corrow remove-node` reads the certificate in `site`.
If that is missing too it says so and fails, and the node gives its own number away when it next starts. etcd can refuse a certificate by nothing but its number.

**Cost.** A machine that was removed as dead needs `corrow drain K --undo` to come back. `drain` and `remove-node` call every node, and wait up to a second for a silent one.

**Test.** `tests/catalog/test_retired_keys.py`.
