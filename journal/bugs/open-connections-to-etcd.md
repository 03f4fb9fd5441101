# A removed node's open connections to etcd last

Half of M10 of the list for 0.8, and the rest of [a mended failure](hung-retired-node.md). Open.

**Showed as** answers from etcd, on a connection that was made with a node's key before that node was removed. The node's own process can commit nothing, and stops by itself. So it takes another program with that key.

**Cause.** etcd reads the list of revoked keys only in a handshake, and has no call that closes a connection.

| Tried on paper | |
|---|---|
| Restart each member in turn when the list grows | It would work. But each removal then costs an election, and five voters can spare only one machine for as long as that goes on. A removal usually follows a failure, so that is the worst time |
| etcd's own users, by the certificate's name | It checks those at each call. But nodes of 0.7.0 are no such users, and each new node would need a commit before it could read |
| Close the sockets from outside | That needs a privilege that `corrowd` does not have |

**Test.** `test_a_removal_ends_the_connections_to_etcd_that_its_key_has_open` is expected to fail.
