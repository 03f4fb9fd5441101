# Two releases in one cluster

## The problem

Both upgrades so far stopped every node. One node left on 0.2.0 made 18 of 18 searches fail with an internal error, while the
status said that all was well. 0.4.0 changes calls and stored formats again, and 0.3.0 has no check that could be asked to refuse.

## Levels

One number stands for a release's calls and formats. The catalog holds the one in force, as CockroachDB's does its cluster version.

| Choice | Rejected, on paper |
|---|---|
| One level, and one gate | A number for each format and call. Their combinations can't be tested |
| A slice call carries the level at which its search began | A fingerprint of the plan. Nodes rightly plan differently, by the shortlists that they have. Two releases that differ in any detail would refuse each other's slices for the whole upgrade |
| `finalise` waits for members that are down | Going on without them. One that only hung would wake up and serve |
| A node that is kept out stays up, and is asked for its release | Exiting, or a note in the catalog. The first can't be named; the second is a change, and 0.3.0 would not make it |

The level's weakness is a developer who changes a call and forgets to raise it. Nothing detects that.

## Keeping 0.3.0 out

It can't be changed, so each barrier is a check that it already makes.

| Barrier | What it leaves open |
|---|---|
| A call's level is in the byte where the method began, so neither side knows the other's methods | The catalog, which 0.3.0 reaches directly |
| etcd's members have new names, and a node uses no member with an unexpected name | An old node's own member. And all nodes going back, since their members would take the old names again |
| The level's record has an inverted checksum. 0.3.0 takes it for damage, and neither loads nor follows past it | Heartbeats, and a commit made on its last view. Its guards make that no worse than a delayed commit from before the upgrade |
| New nodes order an old node's member to stop, once they run the catalog | |

A member without a level never counts as up, whatever its heartbeat says.

The last barrier was not in the first plan. A node that was never stopped keeps its member running, and that member may win the first election.
Its node hears nobody, so no seat would ever change hands again. The names also settle the other direction, with no code: one new node among old ones finds no
member that it trusts, so it converts no disk and can go back.

An old voter's log is not counted in a cold start. Its report could be read, but if its log were the furthest its member would have to run. So with
five voters, one forgotten node costs the quorum until it is upgraded or declared lost. The status names it.

## Checked by hand, against the real 0.3.0

Five runs were loaded under 0.3.0. The node left behind was the catalog's leader, unless the row says otherwise.

| Case | Seen |
|---|---|
| One of 7, or of 12, never stopped | The rest were ready in 2.8 and 2.2 s. Of 7, its member was ordered to stop about a second later |
| One of 9 without a vote, never stopped or paused | Ready in 2.5 and 2.7 s. Its heartbeats were refused |
| One of 7 paused, and woken afterwards | Ready in 5.8 s. Its member ended on waking |
| One of 7 restarted on 0.3.0 | Ready in 1.9 s |
| One of 5 never stopped | No quorum, with the node named. Ready at once after `declare-lost` |
| One new among 7 old | It waited and named the others, who went on loading. It rejoined on 0.3.0 |
| All 7 back to 0.3.0 after the upgrade | None started. On 0.4.0 again, every event was there |

With one old node, 10 of 10 counts were right, and the status named the node. Asked directly, it refused a load, the latest snapshot and pinned ones, each as retryable.

## Under load

`tests/faults/test_upgrade.py` restarts seven nodes eleven times: forth, one back, forth, and after finalising one that is kept out. In its first run, on a machine with
three times more work than cores, none of 1,351 searches, counts and fetches failed, and the longest gap between saved batches was 1.04 s. A second run had 1.02 s,
just as a node stopped, and otherwise at most 0.53 s. With the gate taken out of the stand-in, the test failed: the old nodes refused the dataset.

The stand-in for the next release compiles three patched files and links them ahead of the libraries, in 12 s. A copy of the tree, as for
planted bugs, is as quick only while the compiler's cache holds everything.

## Installing the client of 0.7.0

The suite installs a wheel and a git URL beside the pinned libraries, on Python 3.11. Once, an sdist, a wheel built from it and a `git+file://` URL each went into a new environment
with only the five dependencies, from conda-forge: Python 3.14.8, NumPy 2.5.5, pyarrow 23.0.1. Each searched, fetched and loaded on a cluster, and found the same 664 pairs.
pip has not fetched those dependencies itself, and no later pyarrow was tried.
