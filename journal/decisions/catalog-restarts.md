# Restarting etcd's members without losing commits

All figures are from one 32-core machine on loopback, shared with other work (load average 65 to 140, and over 200 for the founding times).

## The problem

Raft assumes that a disk never forgets. Corrow promises to survive two machines that come back on old or empty
disks, and etcd lets such a member vote.

`experiments/catalog/trap.py` shows it with plain etcd 3.4.16: a write on four of seven members, a power cut, two
of the four back on old disks beside the three that missed it, the other two last. **The acknowledged write was
lost in 8 of 8 tries.** Corrow goes through the same in `tests/catalog/test_cold_start.py` and keeps it.

## The design

A member never starts by itself. Its node reports, and obeys orders from one of two deciders. Both are pure
functions with unit tests.

- **With a leader,** the leader's node runs `next_change`: remove, add as a learner, promote. etcd has already
  elected that node, so no second election is needed.
- **Without one,** any node with a log runs `plan_start`.

Each order quotes a ticket from the node's last report, and changes it. That one rule stops a delayed "erase and
join" from wiping a voter, and lets several nodes attempt a cold start at once: one's stop voids the other's start.

### How many must answer a cold start

A commit is on q disks, a majority. Two of those may be wiped or old, so one good holder is sure to answer only if
at most q - 3 voters are absent.

The starting design said "all voters but one". That is right for six or seven voters, and **wrong for five**, where
the absent one and two old disks can be all the holders. Five voters wait for all five.

The starting design also said "a bare quorum that includes the furthest". That is not enough if the absent voter
turns up running: it and the three others could elect without the furthest. Taking the *top* q closes it. A test
checks this on 50,000 random cases.

Members that tie with the furthest lack nothing, so they start too. After most power cuts that is all of them, and
nobody has to rejoin.

| Option | Why not |
|---|---|
| Start etcd and ask it how far its log goes | It serves no client before it has a quorum, and by then it has voted. So `log_reader.cc` parses the log. |
| `--force-new-cluster` on the furthest | It drops entries beyond the commit index on that disk, which trails acknowledged writes; and it commits on one disk until others join. |
| Record the voters in a file of our own | It could not change atomically with etcd's log. Replaying the log's membership changes can't disagree with etcd. |
| Trust a disk after a clean stop | Last week's disk was also stopped cleanly. |

None of these four was built.

### Five voters, and four

Dead voters are dropped down to five, so that a seven-node cluster that has lost two can lose two more. The
starting design said "never fewer than five", but then a five-node cluster could never restart a member: a node has
one peer address, so it must leave before it rejoins. Four voters still commit on three disks, and four live of
four tolerate one failure, as four live of five do. So the floor is four, only to readmit a node at once.

etcd's strict reconfiguration check is off. It refuses a learner while any voter is down, which is when one is needed.

### A draining node gives up its seat

At first a drain moved only data. A voter that was then switched off counted as failed until it had been dead for 5 s and
another had caught up, so planned work used up one of the two failures that a cluster of five voters allows. Now its node
reports that it is leaving, and the leader moves the seat while the old member still votes. With more than five voters it is
removed first; with five the new one is added first. This happens only while all voters follow, so it never adds to a fault,
and a leader passes the lead on before it goes. A leaving node takes a seat only if fewer than five voters follow.

`corrow drain --wait` at first looked at the data alone, and on a node with little data returned up to 3 s before the seat had
moved. It now waits for both.

## What measuring found

`experiments/catalog/failover.py`, seven nodes, under constant commits. Median, and worst, in seconds.

| Until every restarted node votes | First version (3 rounds) | Now (5 rounds, load 77) | Again (5 rounds, load 140) |
|---|---|---|---|
| One restarted | 1.4, 6.7 | 0.85, 1.3 | 1.2, 1.6 |
| Two restarted | 2.7, 7.1 | 1.2, 3.1 | 1.4, 4.1 |
| One restarted while another is paused | 18.8, 22.1 | 5.6, 5.6 | 5.3, 5.8 |
| All, after a power cut | 1.1, 1.5 | 1.1, 2.4 | 1.6, 2.5 |

- **Joins that took 6 s.** They began once the log was long enough for a learner to get a snapshot. A new member
  announces itself through the log, and serves clients only after seeing that entry applied. Our reading is that the
  entry arrives inside the snapshot, so it waits out a 6 s timeout. We had promoted only members that answered. Now
  the leader's node just tries, and etcd refuses until the log has caught up.
- **A paused member cost each learner 10 s,** in a handshake at its start. If the paused one was evicted meanwhile,
  the learner died of the changed membership, and began again. Now silent voters are dropped before a learner is
  admitted. With only five voters they can't be, and the wait remains.
- **Founding seven members took 7.4 s** (one run). Each new member asks the others in order of URL whether it has been started
  before, and one that is itself still asking costs a second. Starting the first URL alone, until its log exists, took
  `corrow up` to 0.8-1.0 s (four runs).

With a 410 MB catalog of 500,000 keys and three voters (two runs): replacing a member took 4.4 and 6.2 s, and a cold
start 7.6 and 3.8 s.

## Rot

etcd checksums its log but not its database. Values therefore carry a CRC, which protects readers but not the
outcome of a guarded commit on the rotten member. So the leader's node compares hashes and replaces the odd one out.

The first version compared once on taking the lead, and its test failed: the rotten member had not yet started
following. Thinking that through showed something worse. A rotten leader after a cold start would have copied its
database to three learners, and the four would have outvoted the three sound ones. Hashes are now compared before every
admission, and a leader that differs hands over first.

Left open: a cold start may run a rotten member for a moment before the first comparison (0.6 s in the test's log),
and rot under a running member goes unseen by the comparison for up to ten minutes.

## Restore

A restore uses etcd's own snapshot, because that keeps revisions, and so snapshot ids and guards. The replaced
catalog's logs have higher terms than the restored one's and would win the next cold start. So each node records a
generation beside its log, and generations rank first.

### A restore that hung

One of seven restores in [the check](checking.md) never finished. Two nodes gave orders at once, and the second one's stop voided all of the
first one's orders but one. That founder restored and deleted its `restore.db`, so the others waited for ever for it to have the file. We had
assumed that tickets made a race harmless. They make it safe, but an order that uses something up could not be given twice. A power cut between
two founders' orders had the same effect.

| Option | |
|---|---|
| Keep `restore.db` until the catalog has worked | Dropped on paper. After a power cut between the first commit and the deleting, every founder has the file, and the commit is undone. |
| Record the restored file's checksum in `marks` | Dropped on paper. It can't tell a leftover from the same backup given again, and `no backup` is always the same. |
| Let the other founders finish the same try | Dropped on paper. Each node would have to store the order, and a founder with a half-written folder needs a new try anyway. |
| Rename it to `restoring.db`, and let the logs say whether the catalog has worked | Chosen. |

A restored log is in term 1, and a commit needs a later term on a majority. So if all founders are stopped and no log of the latest generation is
past term 1, nothing is lost by restoring again, from either name. Otherwise `restoring.db` counts for nothing, and a `restore.db` holds up a cold start
only if it lies beside a log of that generation, where only an operator can have put it.

A try that never had a leader is not resumed without an absent founder, though that would lose nothing. The absent one may have obeyed a later try, and
its generation would outrank the working catalog at the next cold start.

## A start that never ended

Three clusters started on one busy core had no catalog after 125 s. Alone on the core, three clusters of five start in
4.5 s, and beside 8 spinning processes in 8 to 11 s. With more, the logs showed the first founder ordered to start, and
stopped again, every 3 s for ever.

That founder gets a head start. The other nodes saw one member running without a quorum, took it for a start that had been
given up, and after 1.5 s began their own. Patience did double, but only once a quorum was running, and only on the node that
had tried. Now each member reports how often it has been started since it last had a leader, and every node doubles its
patience by that. The head start ends after 0.75 s.

| Three clusters of seven, and 14 spinning processes, on one core | Ready after |
|---|---|
| Before | 0 of 9 within 127 s |
| After | 8 of 9, in 56 to 73 s. The ninth had a leader, but not all its nodes were ready |

Beside 30 spinning processes all three now get a leader, and none gets ready: calls to the members keep timing out.

## Ready before the vote was counted

A test failed once in many runs: `corrow wait` had returned, and the status did not say that two machines could be lost. The
status takes the number of working voters from the leader's node, which looks four times a second and knows of none before its first look.
A loop of cold starts showed "can lose 0" after `wait` in 9 of 60, for up to 0.2 s.

Asking every voter for each status would cost a paused one's timeout, and seven calls for each scrape. So a voter's node now calls
itself ready only once the leader's has counted it: 0 of 60. `wait` also needs two machines to spare, as the runbook always did.

The same count erred the other way. For a second after a voter without data died, the status still gave two. Silent nodes are now taken out of it.
That left one in 6,863 statuses wrong: a node that restarted between two looks answered, but ran no member. A status with counters now asks those
that answered, which costs no timeout.

## A learner that names a dead leader

A random storm in [the check](checking.md) left the catalog without a quorum for nine minutes, with every node running. A cold start begins only
when no member knows a leader. A voter forgets its leader when it campaigns, but a learner never campaigns. So if the quorum was lost in the half
second in which some node was a learner, that node held up every cold start, and `declare-lost` too. We had assumed that etcd's `leader` means
the same for both.

| Option | |
|---|---|
| Ignore what learners say about the leader | Dropped on paper. A report that names a leader has no log, and a learner may already be a voter in the others' logs. It would count as a lost disk. Reading its log for every report would slow its catching up. |
| A learner's node believes it only while a read through the voters works | Chosen. Everything that uses reports is then right without knowing of learners. The cold start begins 4 s later than it otherwise would. |

## Details of 0.9.0, moved from docs/catalog.md

The catalog records what exists: runs, snapshots, volumes, nodes and users. It lives in [etcd](https://etcd.io) 3.4.16, which `corrowd`
starts and repairs by itself. Never start etcd by hand, or change its members with `etcdctl`.

Nine nodes vote. A smaller cluster has as many voters as it began with, up to seven. A commit is acknowledged once a majority has synced it, which is at least three disks.
etcd's database has no checksums, so a listing or a commit is believed only when three members report the same.
`latest` needs no leader: it asks all members but two, and waits for the highest revision.

| When | Corrow |
|---|---|
| The leader fails, is cut off, has a slow disk, or answers far more slowly than other voters | Picks another. Commits wait for about a second. If only its `corrowd` hangs, it does so once that node is down |
| A voter restarts | Erases its copy, which might be old, and lets it vote again once it has caught up |
| A voter is away for 5 s, or is drained or removed | Gives its seat to another node that is listed in the leader's `nodes.toml`. With none to spare, the voters shrink to five |
| A machine or rack has more seats than it need have | Admits a node elsewhere, and then frees the most crowded seat |
| A seat is on a machine of under eight cores, and a larger one has none | The same, where that crowds no machine or rack. Sizes count as 1, 2, 4 and 8 cores |
| A copy or a log is damaged | Passes it over, and replaces it once it has been checked: every few seconds, or up to ten minutes for a large catalog. A new member copies only a leader that most voters confirm |
| A file of a running member is deleted, replaced or cut short | Stops that member within seconds, and gives it a new copy. `marks` is just written again |
| The catalog is full | Refuses commits retryably, until dropping old history has made room |

The commands below need the administrator's `client.toml`, which works without a quorum. [Backups and restores](../../docs/restore.md) have a page of their own.

### Relays

Every node keeps the catalog in memory. The voters' nodes get it from etcd, and each is a *relay* for the others, so etcd's work does not grow with the cluster.
If a relay is dead, slow or behind, a node also asks the next, after 40 ms for a read or 0.25 s for a commit. It never takes an old copy for the current one.
While the catalog is busy, appends go ahead of other commits. A node that falls 32 MiB behind lists the catalog again.
