# Checking the promises

## The problem

Planted answers find only the bugs that their author thought of, and natural data almost never puts a pair on an
edge. So searches are compared with a reference on random input, and fault runs record every call for a checker that
knows only the record. [docs/testing.md](../../docs/testing.md) has the parts and the list of claims.

## Decisions

**The reference uses Python's parser and Python's integers.** A second hand-written parser would repeat the engine's
likely mistakes. With NumPy for floats and windows, a search over 60,000 events takes about 15 ms.

**Links are cut by relays on the nodes' own ports.**

| Option | Outcome |
|---|---|
| A preloaded library | Go makes its own system calls, so etcd would never be cut off. Kept for disks and clocks. |
| A list of nodes for each node | etcd keeps one URL for each member, shared by all. Not tried. |
| One relay thread, finding callers in `/proc/net/tcp` | Built first. With 15,000 sockets on the machine a look-up stopped every link for 83 ms or more, and ingest seemed to stall for 8 to 10 s when one node was cut off. |
| A relay process for each node, asking the kernel about one socket | Chosen. The longest stall in 24 such faults was then 3.6 s. |

**A power cut drops what was not synced from each fragment.** SIGKILL alone keeps the page cache, so it could not
expose an acknowledgement before the sync. Syncs are slowed just before the cut, so that some are always under way.

**An episode ends only at full redundancy, and undoes the rot that was not found.** Otherwise one episode's hidden
damage and the next one's two failures add up to more than is promised, and a violation would prove nothing. `storm`
overlaps faults freely, but only two of them destroy anything.

## What it found

| Finding | Cause | Outcome |
|---|---|---|
| After its clock was set back, a node stayed down, and searches hung on it | The toolchain's libstdc++ is built without `pthread_cond_clockwait`, so every wait on the steady clock really waited on the wall clock | Fixed, by a compile definition |
| `tolerates` said 2 while two of the catalog's seven voters were dead, and even with no quorum. Destroying two more then stopped the cluster | It counted volumes only | Fixed: it includes the catalog's margin |
| A restarting writer waited 4.5 to 7.6 s | `open_run` was never raced, and its gateway answered pings but was cut off from the catalog | Fixed: it is raced after 1 s |
| A fetch of 7 MB was read twice | The client repeated it after 25 ms of silence | Fixed: it races a ping first |

No search gave a wrong answer, and no acknowledged write was lost.

## Where the checker was wrong

- It reported "another record's address" for an event that one version dropped and a later one brought back without
  `raw`. The model first gave it no record, then that of the highest version. The product takes it from the version
  that was most recently current. The definition was silent; the rule is now in the manual, and the model follows it.
- The reference rounded an integer to a float before comparing the two. The engine was right: they compare exactly.
- The first clock fault shifted `clock_gettime` only, which strands waits that a real jump would not. The second made
  waits in one-second steps, which hid the real bug above. The third waits as the kernel does; the bug showed with it,
  and went with the fix.

## Outcome

On one 32-core machine, shared, at load averages of 20 to 190. Searches, with `CORROW_SEEDS`: 8,500 random searches,
1,500 live times and 300 searches in bursts all agreed with the reference. All five planted bugs were caught, on two
builds 45 minutes apart.

`python -m tests.faults local`, every run since the relays were replaced:

| Seed | Nodes | Kinds | Faults | Violations | Longest time back to full redundancy |
|---|---|---|---|---|---|
| 3 | 7 | partitions, `kill`, `pause` | 24 | 0 | 3.9 s |
| 4 | 7 | all but `storm` | 23 | 1: no recovery from `clock_jump` | 10.6 s |
| 5 | 12 | all but `storm` and `clock_jump` | 40 | 0 | 19.7 s |
| 4, after the fix | 7 | all but `storm` | 45 | 0 | 29.9 s |
| 6 | 7 | `clock_jump` | 6 | 0 | |
| 7 | 5 | all but `storm` | 46 | 0 | 21.3 s |
| 8, 9 | 7, 9 | `storm` | 16 storms | 0 | 25.7 s |
| 10 | 7 | all | 44 | 0 | 33.3 s |

These runs repair after 2 s, not the default 20 s, and hold a few megabytes. The time back counts from the first
status that shows a loss, so it includes the time for which the fault was held.

With seed 10, the longest ingest stall after one or two machines failed was 2.7 s. Faults of the whole cluster
stalled it for up to 22 s, the outage included.

## On real machines

One run, on commit `5893c44`: twelve one-core machines, 101 faults, then two machines destroyed and, after repair, two
more. There was **no violation** in 45,497 calls.
Here etcd too lost its unsynced writes, which the local harness can't arrange.

The first 85 faults were drawn at random, about 5 s apart, so many met a catalog that was still replacing members.
The draw never gave a power loss of the whole cluster, so the last 16 were listed: five such losses, one of them
during a split, and one 1.5 s into the restart from another.

| Time after two were destroyed | The first pair | The second |
|---|---|---|
| Longest ingest stall | 0.9 s | 1.0 s |
| Both shown as down | 11.6 s | 11.7 s |
| Seven voters again | 11.6 s | 12.2 s |
| `tolerates` 1 | 17.3 s | 17.5 s |
| No degraded volume | 47.1 s | Not within the 69 s watched, nor possible on eight machines |

The longest stall after one or two failures, 3.0 s, came while two machines were cut off from the other nodes but
not from the client. Faults were held for 6 s at most, so the mending may have ended some stalls. Only the destroyed
pairs show a recovery with no help.

| Finding | Cause | Outcome |
|---|---|---|
| The manual promised two more failures whenever five nodes remain. Eight tolerated one | 7+3 records need a node for each of nine fragments, and are never recoded as copies | The manual now says so |
| `tolerates` read 2 for about 2 s while two machines were gone | The catalog had dropped its dead voters after 9 s, and volumes count a node as down only after 10 s | Open; a known gap |
| A script that only asked for the status ended in SIGSEGV, 4 times of 24, with four machines gone | A raced call outlived the second that `workers.py` waited at exit. gRPC's exit handler then waited for it, and it returned into a finalized interpreter (`PyGILState_Ensure`) | Fixed after the run: a connection gets 4 s, and the exit waits up to 6 s. On a second cluster with four machines destroyed, 16 of 48 scripts crashed before and 0 of 144 after. No test in the suite covers it |

## The code against its libraries' limits

A second reading of `etcd`, `net`, `store`, `catalog` and `gateway` looked at message sizes, deadlines, paged ranges,
compacted watches, lease expiry and transaction limits. It found nothing that loses data or gives a wrong answer.
Where reading left a doubt, the limit was tried on five local nodes:

| Doubt | Outcome |
|---|---|
| etcd takes 4,096 keys in a commit | A load of 50,000 runs is staged in several, and published whole. It took 37 s on a RAM disk. On a busy disk the client gave up after 60 s, because a gateway said nothing between a load's last byte and its answer. |
| Nodes exchange messages of up to 256 MiB, and Flight takes 512 MiB | 17 records of 16 MiB, an append of 500 MiB and a load of one 600 MiB chunk all work. An append of 600 MiB is refused by name. |
| An error travels in gRPC's headers, three times over | Errors of the greatest length, in multi-byte and control characters, arrive as input errors. |
| The manual's 1,000,000 `times` and 2,000,000 `events` | Neither fitted a request's 32 MiB; 600,000 `times` did. The error is clear, and the manual now names both limits. |
| A holder that restarts between two parts of a fragment would finish a file with a hole | Such a write can't be committed; `tests/unit/cluster` has the case. |

## After the work on speed

A new transport, hedging, pair lists, resident edges, packed rows and pipelined appends all came after the runs above.
The workload reached few of them. It had one batch in flight, and events so dense that a skim would hold most of a
segment. So it was extended before anything was run.

- **Pipelines.** The writer submits up to 11 batches at once. At times it opens the run again while they travel, or
  spoils one in the middle. After a fence it goes on with *other* rows for the same times. With the same rows, a fenced
  batch that landed would have looked like a resend. The checker takes a failed batch as saved only if the next
  writer's watermark covers it, and allows a conflict only if an `open_run` began while the batch was under way.
- **Large runs** have their own clients and lie apart in time. Making every run large would have lost the many edges of
  200-row segments, and slowed every short test. A test asks `explain` whether each of the five skims serves a search.
- **Tiny records.** We first made a quarter of the small writes tiny, and took the new path for covered. It needs 4,096
  rows of a run in one batch, so only the large runs reach it.
- **`columns`.** The columns left out are filled in from the reference, so that an address is still held against its
  event when the result names none.

`python -m tests.faults local`, on four builds up to commit `a8bfa50`, at load averages of 35 to 220:

| Seeds | Nodes | With `--large` | Kinds | Faults | Longest stall after one or two failed | Longest time back to full redundancy |
|---|---|---|---|---|---|---|
| 201, 213, 233 | 7 | no | all | 82 | 3.1 s | 24.6 s |
| 204, 223 | 12 | no | all | 56 | 3.1 s | 17.3 s |
| 202, 205, 211, 232 | 7 | yes | all | 104 | 3.4 s | 20.0 s |
| 203, 212, 231 | 12 | yes | all | 82 | 4.3 s | 21.3 s |
| 214 | 12 | yes | partitions, `kill`, `crash`, `pause` | 60 | 2.1 s | 9.6 s |
| 222, 234 | 7, 12 | yes | mostly disks and power | 56 | 3.1 s | 10.2 s |
| 221 | 12 | yes | `storm` | 12 storms | | 25.4 s |

There was **no violation** in 158,849 calls. Faults of the whole cluster stalled ingest for up to 19 s, the outage
included. The simulation passed 600 new seeds, and 105 more under ThreadSanitizer; 300 and 60 of them had
pipelined appends. All six planted bugs were caught. The new one, batches saved out of turn, first counted as missed:
we expected promise 1, and the checker reported rows lost from searches, which is promise 2.

| Finding | Cause | Outcome |
|---|---|---|
| A program got `KeyboardInterrupt` during a rolling restart, twice | A ping was Flight's `list_actions`. pyarrow takes any cancellation of that call for Ctrl-C, and interrupts the main thread. A node that stops cancels its calls | Fixed: a ping is `get_schema`. `test_ping.py` shows the interrupt with a gateway that cancels; no real node was caught in the act |

Our first guesses for that one were a signal to the wrong process group, and pytest's workers interrupting themselves.

## After lanes

Since `a8bfa50` came lanes, a new thread pool, and rarer dialling of the catalog. The workload would have opened no
lane: they need over 8 MiB sent at 200 MB/s, and a gateway with four cores. Uploads that large, all the time, would
fill the disks, and would be over before a fault came. So `lane_loads.py` lowers the client's two thresholds, and
stretches a 4 MB load to 2 s. The gateway numbers its events, so that a batch out of turn changes the answer, and every
version is read back. The checker needed no change. It caught a planted bug that drops one batch of a lane; the
other six planted bugs were not run again.

**Real machines,** on commit `0d224ac`: 55 faults, then two and two machines destroyed. There was **no violation** in
61,825 calls. The longest ingest stall after one or two failed was 1.6 s. We had planned twelve one-core
machines, which offer no lanes, and gave four of them four cores. So the stalls can't be compared with the earlier run's.
The first 39 faults were drawn at random, and the last 16 listed. Four of those held two machines away for 15 s, beyond
the time after which a node counts as down. To hit the leader often, a script called etcd's `move-leader` whenever all
nodes answered.

**Local schedules** on the same server and client: seeds 301 to 308, on 5, 7 and 12 nodes, all but one with `--large`.
They had 207 faults, of every kind, and no violation. Faults of the whole cluster stalled ingest for up to 17 s, the
outage included.

| Finding | Cause | Outcome |
|---|---|---|
| We took 18 uploads "cut short" for lanes that faults had broken. 17 were the swaps that the client abandons | The report counted both alike | It now tells them apart. A fault broke off one load on real machines, and one in seeds 307 and 308; the earlier seeds were not counted so |
| etcd panicked twice: `failed to find local ID in cluster members` | Both times in a call to a member whose node had been cut off. It seems to have lost its seat meanwhile | `corrowd` started a new member within a second, and no client's call failed. Left as it is |
| `tolerates` read -4 for a second after a power loss of the whole cluster | Seven nodes were still listed as down | The manual now says that it can be negative |

## Direct writes and floods

Since `0d224ac` came a new allocator, a lane for floods, direct writes of large segments, encoding while rows arrive, a
new fetch in the client and key changes between nodes. The workload's segments are too small for the direct writes. Its
checker holds every row in memory, so `full_runs.py` is separate, and asks the generator what each run must hold.
Encoding overlaps only where `load_bytes` is 6 GiB, which by default takes eight cores. Three nodes got them.

**Real machines,** on commit `2d4ee1c`: 30 listed faults, then two machines destroyed. There was **no violation** in
90,646 calls, 35 full-size writes and 58,335 scans of a flood. The longest ingest stall after one or two failed was 1.4 s.
etcd again panicked twice with `failed to find local ID in cluster members`. No second pair was destroyed.

**Planted bugs:** all seven were caught.

**Local schedules,** on 12 nodes with `--large`:

| Seed | Faults | Outcome |
|---|---|---|
| 401 | 58 | **Failed** in episode 37, `deafen` of the leader with `flip_bytes`: no recovery in 180 s, and four writers gave up. No answer was wrong, and the audit read everything back |
| 402, with the relay mended | 24 | No violation. At most 10.4 s back to full redundancy |

In seed 401 the catalog had a quorum and a new leader, but all twelve nodes stayed down for 14 minutes, until we
stepped in. The harness set it off, and a weakness of the product spread it to every node. The leader's relay was at its limit of 20,000 open files and used two
cores, while the etcd behind it was idle. Thousands of connections to etcd's ports had been closed by their callers, and
still waited in the relay. It scanned the nodes' open files once for each connection, and waiting ones made that scan longer.
We take the callers to be members that pass lease renewals on to the leader, and dial again after a timeout.

We replaced that one relay and restarted no node. All twelve were up within 3 s, and at full redundancy within 7 s.
Now one scan serves all the connections that waited for it. A benchmark had started on other cores 9 s before that episode, and
may have helped. The real machines have no relay, and came through four one-way partitions of the leader, one of which deafened it.

A second reading found the mended relay as strict as the old. Seed 401 was then run once more: 40 episodes, 62 faults, no
violation, at most 21.5 s back to full redundancy, and a longest ingest stall of 17.4 s. No backlog formed, so that does not show that the relay would drain one.

**Blaming the harness alone was wrong.** On a fresh cluster of twelve, new connections to the leader's two etcd ports were held
back while the old ones lived, with eight cuts of 0.33 s. In that one trial eight nodes went down and stayed so until the hold
ended 40 s later. Raft stays healthy, so there is no election, but lease renewals fail. A full connection-tracking table could do
this on a real network. The leader now [passes its lead on](catalog-client.md#a-leader-that-accepts-no-new-connections).

## Closing the harness's holes

**Firewalls.** A relay can now hold back new connections, or silence all that one side made. The test asks more than an
episode does: that the other nodes are up and serve *while* the fault lasts.

| Fault | Before the fix | After it |
|---|---|---|
| The leader accepts no new connections, on all ports or on etcd's | 6 of 8 trials failed, with healthy nodes down for the 45 s watched | 0 of 9, one of them on twelve nodes with default settings |
| It makes no new ones; all its inbound or all its outbound connections are silent; the same on followers | 0 of 6 | 0 of 6 pairs of such faults, one of them with a dead node. The longest ingest stall was 3.2 s |
| The short cuts spare the follower through which the leader probes | | 0 of 2 |
| A third node restarts meanwhile | | 0 of 5. It was ready after 0.5 to 21 s, the longest when a voter accepted no new connections |

We expected that silencing all of the leader's inbound connections would show the stall for certain. It did not show it at
all, so the test keeps the short cuts, which showed it three times in four. The suite has two such cases. Putting the new kinds
into the shuffled deck would have changed every seed's draws, so they come after a seed's other episodes.

**Direct writes.** A power cut only shortened files, and a fragment's checksums lie at its end. So after the first part's sync
nothing inside a large file could be lost, direct or not. The shim now logs each write, and the cut zeroes those that no
sync covered. The log also knew a file by its inode alone, so a new file could inherit a deleted one's synced size.
The planted bug, direct writes made after the last sync, was caught; with files only shortened, the same build passed.

**Write-off.** Three holders of a volume are given up under load, the rest lose power, and the three return. A bug
planted in the sweeper was missed twice, in two places. The sweeper has two guards, and by our reading each hid the loss of the other: a
returning node offers its fragments, and spare ones stay while the holders lack any. With both removed, the audit failed.

**Users.** The manual lets a node that is cut off take a removed user's token. So the checker demands a refusal only while no fault is
under way, or once that node has answered `latest` since the removal.

| Finding | Cause | Outcome |
|---|---|---|
| `remove_user` failed with "there is no user", though it had removed them. Seed 502 met this once in 90 removals | The gateway died after its commit, and the client's second try found no user | Fixed: the client names the account, and removing one that is gone succeeds |
| A try that had been stuck in a paused gateway removed the user who had been added again since | The request named only the user, not the account | Fixed with it. `test_removals.py` has both. By our reading `drain` and `write-off` can also land late; a known gap |

**Local schedules,** as the code changed:

| Seeds | Nodes | Kinds | Faults | Violations |
|---|---|---|---|---|
| 501, 504, 506, 507 | 7, 12, 7, 12 | all, with `--large` | 176 | 0 |
| 502 | 5 | ten kinds: power, pauses, cuts and old disks | 40 | 1: `remove_user` |
| 505, after the fix | 5 | the same | 40 | 0 |
| 503 | 12 | firewalls | 40 | 0 |

Faults broke off 25 loads in their lanes, and 273 fetches to a file resumed. The longest ingest stall was 18 s, in a run with faults
of the whole cluster, and 2.0 s under firewalls alone. Full redundancy was back within 25 s. All twelve planted bugs were caught.

## Long scopes, and a learner that blocked a cold start

Since `2d4ee1c` came cached rows for `times`, long scopes across runs of different types, unordered tallies and the leader's handing
over. Every scope of the workload had one interval, so it reached few of these. `long_scopes.py` adds a reader and a writer. They come
last among the clients, so no seed's faults changed.

| Commit | Real machines | Calls | Violations | Longest stall after one or two failed | With two slow disks |
|---|---|---|---|---|---|
| `0caa070` | 26 faults, 21 full-size writes | 48,999 | 0 | 3.1 s | 4.0 s |
| `a77580e`, [in full](../measurements/checking-0.4.md#on-real-machines) | 25 faults, 18 full-size writes | 42,463 | 0 | 2.7 s | 5.8 s |

In each run etcd panicked once with `failed to find local ID in cluster members`. We did not look for the cause of the stall with slow disks.

Local schedules, on 16 cores at load averages of 30 to 80:

| Commit | Seeds | Nodes | Kinds | Faults | Outcome |
|---|---|---|---|---|---|
| `0caa070` | 401, with the earlier workload | 12 | all, with `--large` | 102 | No violation |
| | 602, 603, 604 | 12, 5, 5 | all; the last with `--large` | 115 | No violation |
| | 601 | 7 | all, with `--large` | 4 | **Failed** in episode 3, a `storm`: no quorum for nine minutes, until the clients gave up. No answer was wrong |
| `a77580e` | 601 | 7 | the same | 41 | No violation |
| | 401, with the earlier workload | 12 | the same | 102 | No violation |
| | 611, 612, 613 | 7, 5, 12 | `storm` | 30 storms | No violation |

Faults of the whole cluster stalled ingest for up to 24 s, the outage included. Full redundancy was back within 46 s.

In seed 601 a bare quorum had resumed after a power cut, and one node had just joined as a learner, when the leader was restarted. The three
voters that still ran knew no leader. The learner went on naming the old one, so no node began a cold start.
`test_learner.py` holds a node as a learner by freezing the leader's `corrowd`. It failed at its first try, and passes since
[the fix](catalog-restarts.md#a-learner-that-names-a-dead-leader). A seed does not fix the timing, so that test is better evidence than seed 601's second run.

**Planted bugs:** 11 of 12 were caught on `0caa070`, and 10 of 12 on `a77580e`. The records of the three misses hold no violation.

| Missed | Why |
|---|---|
| The trusted token, on both | A node must have seen the token and then miss the removal's broadcast. In 107 removals a node took a removed token once, which the manual allows, and refused it the next time. A separate run of 40 episodes, in place of 8, had 12 violations |
| The skipped batch, on `a77580e` | The bug lies in a load's second try. Both loads that the faults broke ended without lanes, as a third try does, and had all their rows |

## Arranged trials, lacking columns, and the status

**Trials.** More episodes would only have made a miss rarer. So each of those two trials now arranges its situation, and the bugs and the checker's
rules for them are unchanged. Two more trials had passed by as little as one or two violations, and got the same treatment.

| Bug | The situation | Violations |
|---|---|---|
| The trusted token | Only the nodes' own port is blocked, between the removing gateway and one that took the token. No other client adds or removes users, since that makes a node reread them | 3 of 3 removals |
| The skipped batch | The gateway loses power at the tenth batch in lanes, and the client goes on only after the cluster has recovered | 7, from 3 loads |
| A retried page counted twice | Each node in turn loses power just before a count. We first paused it, and missed the bug: a hedged slice is no retried one | 6 and 7 of 7 counts |
| A resumed fetch that checks no checksum | A draft in each format gets a hole at 10 MiB | 2 of 3 files |

A second reader objected that a script fitted to a bug shows that the checker sees it, but not that the schedules would find it. So the four
seeded trials stay beside the arranged ones, unchanged. In one run on `2a54f84` they caught three, with 3, 2 and 3 violations, and missed the trusted token.

**Lacking columns.** The reference has no nulls, so the checker gives it zeros, and puts the nulls back into the expected rows. A search
that could depend on those zeros must have been refused, which is checked apart.

**The status.** The truth is taken from the disks and processes before and after each call, and the better of the two counts.
A first version flagged an answer whose learner had been promoted during the call. Learners now count as voters where that helps the answer.

**Late orders.** `test_late_orders.py` first shows that a held-up order does land if nothing opposes it. With `CORROW_ROUNDS=6`, none of 120
overruled its opposite, from gateways that were paused, cut off or both, or whose commit was held in the network.

| Finding | Cause | Outcome |
|---|---|---|
| The first status after a fault said "can lose 2" where the truth was 1 or 0 | Silent nodes counted as lost for the volumes, but the catalog's margin was that of the leader's last step. It shows if the failed voters share no volume | Fixed: silent voters are left out |
| `corrow wait` neither gave up at `--timeout` nor said what it waited for | | Fixed: it does both |
| After that fix, one status of 5,060 said 2 for 1 | A voter had restarted between two steps of the leader. It answered, but had no member yet | Fixed: it has no vote until the leader has seen it again |
| The manual did not say what a result holds for a run that lacks a column | | It now does |

Since `a77580e` also came a cached top of the low band, and long scopes for live time. `low_band.py` and `live_times.py` reach for them. We did not count
how often the first is served from that cache.

**No run on real machines.** None could be had for this check. Firewall faults and `lose` were ready for it, and have run only
locally. So the final check is local, on 20 shared cores:

| Commit | Seeds | Nodes | Faults | Calls | Violations | Longest stall after one or two failed |
|---|---|---|---|---|---|---|
| `fe38c6e` | 401, 601, 701, 702, 703 | 12, 7, 7, 5, 12 | 297 | 173,608 | 0 | 4.3 s |
| | `status`: 3 (`--empty`), 4, 6 | 7, 5, 12 | 100 | 7,973 statuses | 0 | |
| `2a54f84`, [in full](../measurements/checking-0.4.md#on-one-machine) | 401, 601, 704, 705 | 12, 7, 7, 12 | 219 | 120,769 | 0 | 2.3 s |
| | `status`: 7 | 7 | 32 | 2,882 statuses | 0 | |

The two commits differ in one line. A reading of the code found that live time in a long scope which reaches no event was refused, if runs differ in their columns.
The workload has no such scope. Faults of the whole cluster stalled ingest for up to 29 s, the outage included, and full redundancy was back within 51 s.
etcd panicked twice with `failed to find local ID in cluster members`. On `2a54f84` too, none of 120 late orders overruled its opposite.

**Planted bugs:** the twelve were caught in each of three runs. So was the search of a run that lacks a column. The other new one, a status that counts a silent node
as sound, was missed on `fe38c6e`. Its trial failed two machines at once, and since the fix above the catalog's margin then gives the right figure by itself.
It now fails one at a time, and was caught in both runs since.

## Not covered

- No commit after `a77580e` has been checked on real machines.
- The truth for the status knows nothing of rot that no node has found, and takes no data that is being written.
- Live time under faults has no veto by distance.
- No run under faults is known to have had lanes at full speed.
- From 20 nodes on, nodes dial a lost catalog less often. None of the runs here had so many; [the one on 300
  machines](../../docs/scale.md) never lost its quorum on purpose.
- etcd's own syncs and clock are never disturbed by the local harness, and no directory entry is ever lost.
- No run under faults has a full cache, or enough nodes for many stragglers.
- The schedules' segments are too small for direct writes, so only `test_full_runs.py` drops any. We did not count the full-size loads whose gateway had
  eight cores, and `full` reads back only each run's last version.
- The real machines had no firewall faults. A leader there gave up its lead once, and the rest of that evidence is from the local relays.
- Write-off and NumPy times were not tried on real machines.
