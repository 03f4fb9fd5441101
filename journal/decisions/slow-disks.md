# Disks that are slow, but work

## The problem

In the check on real machines, ingest stalled for 5.8 s while two disks were capped at 20 operations a second, one of them the
catalog leader's. No machine was down, so nothing reacted.

To trace it, twelve one-core virtual machines took three live runs, each through its own gateway: a slow node, another voter, and a
node without a vote. Each run appended 50 records of 3 kB up to 20 times a second, and searched `latest` as often, with every answer's size
checked. The leader's disk and another voter's were capped for 35 s. Each trial had a new cluster, and the variants took turns.
Healthy, an append took 45 to 76 ms and a search 20 to 37 ms. The machines' processors vary, and their traffic passes through tunnels.
The ranges below are over three gateways and three trials.

**The first guess, the leader, was wrong for that fault.** At 20 operations a second etcd's heartbeats stop, and it elects another
leader within 2.4 s. But appends stayed at 2 s each for as long as the cap lasted. A write left a holder only if it missed pings or took
3 s, and a coded pack goes to nearly every node.

## Holders

| At 20 operations a second | Appends in 35 s | Median | Longest |
|---|---|---|---|
| Before | 15 to 20 | 1.7 to 2.2 s | 4.7 to 8.8 s |
| Wait for a laggard, then avoid it for 30 times as long | 359 to 589 | 40 to 82 ms | 1.9 to 3.9 s |
| Leave it at once, and avoid it for 30 s (chosen; two trials) | 535 to 598 | 46 to 56 ms | 1.0 to 2.0 s |

A laggard has taken 0.3 s, and four times as long as the write's third slowest node. The third, because two may be slow at once, and a cluster
that is slow throughout has none. A shorter fixed timeout was rejected on paper: [it moved one segment in seven](patient-writes.md) in the
full-size load. For the same reason a write of over 8 MiB a node only notes a laggard, and waits for it.

Laggards are left out only if enough nodes remain. They do not count against Reed-Solomon coding, since records that are stored as copies stay so.

## The leader

The guess was right for a disk that is less slow. At 60 operations a second the heartbeats get through, the leader stays, and every
commit and every `latest` waits for its syncs. Both rows have the fix above.

| At 60 operations a second | Searches: median | p99 | Longest | Appends: median | Longest |
|---|---|---|---|---|---|
| The leader stays | 138 to 399 ms | 0.5 to 1.4 s | 0.9 to 1.8 s | 300 to 761 ms | 1.2 to 3.5 s |
| It hands over, after 2.3 to 2.9 s (chosen) | 18 to 32 ms | 49 to 262 ms | 0.8 to 1.6 s | 39 to 59 ms | 1.2 to 2.5 s |

Each voter's node times one sync twice a second. The leader hands over if three in a row took over 100 ms, and some other voter's last three
each took under 50 ms. So nodes that share a stalled disk don't pass the lead around. etcd's own figures for its syncs would need an HTTP client and
a parser, and the time of a commit does not say whose disk is slow.

A second reader broke the first version in two ways, on local clusters:

| Fault | First version | Now |
|---|---|---|
| The leader is slow and the next voter's disk hangs | A hung disk ends no sample, so it stayed quick. 52 hand-overs to it failed, and commits fell from 1,102 to 90 in 30 s | A sample that is late takes back the verdict, and tries come ever more seldom |
| The only quick voter is draining | It handed over to be removed, and got the lead straight back: 275 times in 40 s | A draining voter is no heir |

## What remains

The rule for holders has since become [a ranking by health](peer-health.md).

The first two or three seconds of such a fault are still slow. Every 30 s each gateway tries a laggard again, which costs one append 0.4 s.
A holder that takes under 0.3 s is not avoided, nor is one that a coded pack needs: with one of twelve nodes dead and two
at 1 s a sync, appends took 2 s.
