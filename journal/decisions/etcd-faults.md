# Living with the faults of etcd 3.4.16

Later releases mend these, but Debian's 3.4.23 has stale reads. Each was reproduced with the guard taken out, unless it says otherwise.
The tests are `tests/unit/etcd/upkeep_test.cc` and `names_test.cc`.

## Compaction at the latest revision

On an idle catalog etcd's own compaction reaches the latest revision. `HashKV` refuses that revision, so the check for rot got no
answers and said nothing: planted rot was not found in 60 s, against under 2 s now. And if that revision is an erasure, a kill during
the compaction takes the member's revision back. We did not reproduce that one, whose window is one disk write.

| Option | |
|---|---|
| Hash at revision 0, "the latest" | Members differ on a busy catalog, and the second fault stays. |
| Write a marker every period, and compact at the one before | A full catalog refuses the marker, just when compaction is needed. |
| The leader's node compacts, one short of a revision that it saw a period ago | Chosen. It writes nothing, and removes the cause of both. |

A member now counts as checked only if a majority's hashes could be compared with its own. Thirty failures in a row are logged.

## Erasures lost at a compaction

We believed that starting each watch one revision early was enough. It is not for a watch that is catching up: etcd sends a thousand
revisions at a time, and a compaction exactly at the start of the next batch takes that revision's erasures. The test got one change of
two. Now each such batch is followed by a read of the revision before it. If that is gone, the node reloads its copy.

## Defragmenting

A running member that defragments can rename its old database over one that the leader has just sent, and crashes if the disk
fills. We took both from etcd's reports, and reproduced neither.

| Option | |
|---|---|
| Defragment only a member that is up to date | It can fall behind meanwhile. |
| Watch its folder, and kill it if a database arrives | A race that we would only usually win. |
| Replace the member | The new one gets the leader's file, free pages and all. |
| Stop it, run `etcdctl defrag` on the folder, and start it again | Chosen. Nothing can arrive, and a failure leaves the old file. Calls to it fail at once, where they used to hang. |

A node needs room for twice the data, and 128 MB more. After a failure it declines for ten minutes.

## A leader that wakes and revokes every lease

`experiments/catalog/paused_leader.py` pauses the leader of five for longer than a lease. With more voters it would be dropped first.

| | Rounds in which sound nodes seemed down |
|---|---|
| Before | 2 of 8; in one, all four |
| After | 0 of 16 |

| Option | |
|---|---|
| Write the heartbeat again at once | Every node still seems down for a moment. |
| Endless leases, which the leader's node revokes itself | A second implementation of expiry, with the same trap to avoid. |
| Move the key to a new lease after each election | Chosen. The old leader revokes leases that hold nothing. It costs one commit for each node and election. |

## A dead voter's name

A joining member resolves every member's name, and gives up after 30 s. With five voters the dead one can't be dropped first: beside
a restarting one that would leave three, who commit on two disks. Peer URLs with IP addresses would not match the certificates.

So the joiner's node is asked about the silent voters' names. One that fails gets the address of a Unix socket, which etcd does not resolve,
until the learner votes. The test's rejoin never came in 60 s before, and the whole test now takes 2.5 s.

Parking every silent voter would need no question, and would save the learner's 10 s wait for a paused one. But a parked member can't be sent
a database. If it came back just as another failed, there would be no quorum to undo the parking.

## Details of 0.5.0, moved from the manual

| Event | What Corrow does |
|---|---|
| The leader fails | The others elect a new one. Commits and `latest` wait for about a second. |
| The leader keeps its connections but accepts no new ones | Heartbeats can't reach it. Once they fail through three members in a row, it passes the lead on. |
| The leader's disk is slow | Once three syncs in a row take over 100 ms, it passes the lead to a voter whose syncs take under 50 ms. |
| A node or its member restarts | The member's disk may be old, so it is erased. The member is removed, added as a learner, and promoted once it has caught up; one member at a time. The node serves meanwhile, but is `ready` only afterwards. |
| A voter is dead or cut off for 5 s | Another node takes its seat, from the racks with the fewest seats. With none to spare the voters shrink to five, so two more may fail. |
| A voter is drained | Once all voters follow, it gives up its seat, to another node if there is one. It stays if fewer than five would remain, and `corrow drain --wait` waits until it can go. |
| The catalog is full | Commits get a retryable error. They work again once dropped history and defragmenting have freed a sixteenth of the space. |
| A learner stalls | It is evicted after 30 s (plus 0.2 s for each MB of catalog), and another node gets a turn. |
| No member has a leader | A cold start. Each try gets twice as long as the last. |
| A member's database rots | Each value carries a checksum, so a reader moves to another member. The leader's node compares all databases every ten minutes and around each change of members, and replaces a member that differs. |
| History grows | The leader's node drops all but two to four minutes of it. A node that falls further behind reloads its copy. |
| A database has over 64 MiB, and over half, of free space | Its member is stopped, defragmented with `etcdctl` and started again, one follower at a time. That waits until its disk has room for twice the data, and 128 MiB more. |
| A dead voter's name no longer resolves | etcd would let nobody join, so that voter has a dummy address while a learner starts. |
| A paused leader wakes | It may revoke the leases that it knew. Heartbeats move to new ones after each election, so no node seems down. |

Where only five nodes can vote, a restarting one leaves four voters until it has caught up. Their majority is
still three.

Only nodes in the leader's `nodes.toml` are given a seat, because a cold start must find the voters without the
catalog. After adding nodes, give every node the new list; none needs a restart. The number of seats stays that of
the founders, so an added node gets one when a voter is lost.

Both of a member's ports use TLS, demand a certificate from the cluster's authority, and listen on the node's
`listen` address only. A node also checks that a member's name carries this cluster's id before it sends it a
request, and that every answer comes from the etcd cluster that it first met.
