# Liveness from pings, judged by the voters

## The problem

On 240 machines, a load of small runs made 163 sound nodes seem down: their leases' renewals queued behind commits. Leases had three more faults.
Each election rewrote all of them, and gave a dead node its time again. A node whose peer port was dead kept its lease. And after a power cut, old leases showed as `up`.

[The rules](../../docs/formats/liveness.md) that replace them keep the key `alive/NODE` and its meaning, so nothing that reads it had to change.

## Who may say that a node is down

Only the last was built. The others were dropped on paper, for these reasons.

| Option | Why not |
|---|---|
| Its three neighbours, if all agree | With the peer network cut in two and etcd in reach of both sides, each side takes down the other's nodes. Their neighbours then change, and two waves chase each other round the ring |
| An observer and a few random witnesses, as in SWIM | A node that half the cluster reaches is tried again and again, so it flaps. Three nodes that are cut off together can take down all others |
| A majority of all nodes | N calls for each failure, and no verdict once half are dead |
| A doubt in the catalog, which the accused may strike out | A slow catalog again makes sound nodes seem down |
| **Most of the catalog's voters** | Chosen. A commit needs them anyway, so no verdict is lost that could have been committed. Majorities overlap, so a lasting cut has one outcome. A voter hears of all failures, and commits them together |

The voters are the busiest machines. But `corrowd` answers and counts the pings without etcd, a late answer still counts, and silence is counted in the voter's own rounds.

## What it gains by itself

0.6.2 against 0.6.2 with only this change, at default settings. Single runs on a machine with a load of 50 to 150, so trust the counts and not the times.

| | Leases | Pings |
|---|---|---|
| A dead node is down after | 9 s | 11 s |
| The same, with an election every 7 s | Still up after 40 s | 11 s |
| One election among 7, 14 and 28 nodes: commits | 7, 14, 28 | 0, 0, 0 |
| Its watch events | 223, 723, 2,400 | 56, 90, 153 |
| 30 nodes at rest: etcd's requests a second | 114 | 92 |
| Their `corrowd`s' cores in all | 0.47 | 0.54 |
| 30 nodes restart: etcd's requests; proposals; watch events | 3,386; 579; 111,000 | 2,898; 414; 115,000 |

So it does nothing for a restart, whose cost is in the volumes. Of the requests that remain at rest, only the leader's probe of renewals, 3 a second at any size, has to do with leases. The collapse on 240 machines was not repeated.
With relays, a rack of 10 among 100 real processes on ten cores was down after 11.6 s.

In simulated time (`tests/simulation/vigil_test.cc`), at 10, 40 and 1,000 nodes: a node sends 3.2 pings a round, and a voter six more. One failure costs one commit and under 300 calls.
A fifth of the cluster goes down in at most 10 commits, and half in at most 20. Even 996 of 1,000 are down within 19 rounds.

## Wrong guesses and traps

- Voters first counted eight rounds, since the observer had counted two. But a voter that was already watching a node then needed only eight in all: pauses of nine rounds, two apart, took it down in the simulation.
  Now only a watch that a report begins gets the two rounds.
- "Peers reach it, so it is up" would let a node that can call no voter keep a slot that it had claimed for a repair. So each node also pings one voter every few rounds, and says when none answers.
  When all voters are away, all nodes say so. The ring must not widen past those, or all would ping all.
- Calls through `Peers` teach it how long calls take. Three quick pings a second would have made every search after a rest seem slow, so they go round it.
- If each node took its own key off its lease after `finalise`, that would be N commits, each racing a lease. One commit now rewrites all keys, and the members' records that guard a late beat. Without it, four of five nodes went down in the test.
- One node went down without a fault, in a test with `down_after_seconds` = 2 on 32 cores with a load of about 180. etcd's calls timed out just then too, so the test's network had probably stalled.
- A machine without power refuses nothing, so it can't be told from a slow one. A starting node therefore marks others down only if no recorded incarnation at all answers.
  That costs a start 2 s, and up to 5 s more if only nodes with high ids return. If even one node survives, the dead go down in the usual time.

## Details of 0.9.0, moved from docs/formats/liveness.md

A node is up while the catalog's `alive/NODE` names its [incarnation](../../docs/formats/storage.md). Nodes find out by [pings](../../proto/liveness.proto) on the peer port, and commit only changes.
So etcd has no work while nothing fails, and a busy or absent catalog marks nobody down.

Time is counted in **rounds**: tenths of `down_after_seconds`, and a second at most. Each node counts its own, so a paused node holds nothing against others.

1. The nodes that are up form a ring, round which each rack is spread evenly. Each pings the next three, and three more for each that is silent.
2. After two rounds of silence it tells the catalog's voters, which then ping that node too.
3. Once most voters have found it silent for `down_after_seconds`, one of them erases its key, together with all others that are due. Time counts only while a voter hears from most voters.
4. A node that finds itself down asks the voters to ping it. It writes its key again once most of them reach it.

The voters judge because a commit needs most of them anyway, and because two sides of a cut can't both have a majority.

| A node that | Is |
|---|---|
| Is dead or paused, takes no calls, or can make none | Down within twice `down_after_seconds` |
| Can call others, but no voter | Down within three times that. Its answers say that it is cut off, which counts as silence |
| Reaches a voter, but gets no answer from the catalog | Up. Its data can be read, and it can't tell its own trouble from the catalog's |
| Is cut off from some nodes, but not from most voters | Up. Those nodes [go round it](../../docs/operations.md#health) |

### Starting

A starting node asks three others whether its address leads to it, and does not enrol if they all say no. It writes its key once it has checked its disks.

If most voters answer it, but none of the incarnations that are up on record does, the whole cluster has been stopped. It then erases all their keys before it serves.
