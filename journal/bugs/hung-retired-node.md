# A node that was removed while it hung went on working

**Found by** the restore tester.

**Showed as** users added and runs loaded through a node that no status listed, after it had been paused, removed and resumed.

**Cause.** Keys were checked only at the handshake, and its connections had lasted. The removal left its incarnation in the catalog, so its transactions still counted.

**Fix.** The removal clears the incarnation. The process can then commit nothing, and stops as a replaced one does. The peer port checks the key at each call.
etcd has no way to close a connection, so those end with the process.

**Cost.** A lock for each call between nodes, and a look-up once any key is revoked.

**Tests.** `test_a_node_that_was_removed_while_it_hung_stops_when_it_wakes`; `TlsTransport.ARevokedCallerLosesItsConnection`.
