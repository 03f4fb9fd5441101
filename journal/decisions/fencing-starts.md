# Fencing starts

## The problem

Two expected failures of 0.8.0 had one cause: a start believed whoever answered.

| Bug | Showed as |
|---|---|
| K21 | Five voters that had been declared lost started first after a power cut, answered from their history, and took writes that were then lost |
| K22 | Emptied founders, alone, founded an empty catalog |

[The first](../bugs/lost-voters-start-alone.md) had been called unfixable, because the five see just what they would see if the others were dead. That is true. So the promise has to go that such five start by themselves.

## Options

| Option | Outcome |
|---|---|
| An epoch that each write checks at a fixed majority of the machines | Breaks the promise that two more may fail after a repair |
| The same, with a quorum that shrinks by itself | It can shrink to the five lost machines |
| Reports from Q = min(N - 2, N/2 + 2) machines at each start, and a mark on Q **after** the new history has a leader, before it serves | The first plan. It has a hole: see below |
| The same, with the mark on Q machines **before** any member starts | Chosen |

Two sets of Q share 2Q - N machines: one of five, two of six, and three or four from seven up.

**The hole.** A declaration elects a leader, and the power fails before its mark has spread. The old voters start with Q reports that show nothing, and serve. At the next power cut the declared logs answer, outrank them, and acknowledged writes are lost.
A mark that comes first closes that. It also leaves the path on which a node joins as it was.

**Its price** is a mark whose history never began. A start can't tell that from a history whose voters are off.

| Tried on paper | |
|---|---|
| Refuse until the operator declares again | If all nodes are back, there is nobody to declare lost |
| Let a leader clear such marks | A leader of the history that was given up would clear true ones |
| Record that the mark is void | One more thing to spread, and to lose with a disk |
| The mark names the nodes that were to start. If they answer and show nothing, the start makes the fork itself | Chosen. It costs a recovery that the operator had asked for anyway |

At first a restore's mark was treated alike. The drawn test refuted that in its 691st sequence: one founder had restored, it was declared lost, the old catalog went on, and that founder's higher generation then blocked a later start. So a restore that has been marked must be carried out.
Its 6,341st showed a mark from a try that was cut short above the number of a later restore. So a round before the mark now reserves the number on Q machines.
The 7,542nd failed likewise, with all clocks at zero. A repair does not bring a reservation back, so over time more than two disks can lose it. Then only the clocks order the two. With most of them wrong too, a start is refused, and nothing is lost. The model now allows for that.

Each node also records the history in which it last served, now after a restore too. That covers machines that were added later, and those whose marks went with a disk.

## What N is

`nodes.toml` lists every node that there ever was. With five of ten retired, Q would be 7 and the cluster could never start. So N leaves out those that the node's own book of keys shows as removed.
If too many die unremoved, `declare-lost` can't help, since it needs Q itself. Were it to shrink N, three of thirteen could declare, and their marks would fence nothing. So that is a separate promise by the operator, `unlisted`, which also serves a restore.
A machine counts only if all its nodes answer, since each has marks of its own.

Founding needs Q too. That replaced the rule that one refused key stops a founding or a restore, by which one old disk had held up a restore for good.

## The rest

| Bug | Fix |
|---|---|
| K23 | Reports name the cluster, and one that names another counts as silence |
| K24 | `declare-lost` first asks the named nodes, and fails beside a leader |
| K25 | A node claims its kernel's boot id in the catalog before it enrols. [That had been dropped](../bugs/two-names-for-a-machine.md) for the sake of containers and trials. Loopback addresses are now exempt, and a container can be given an id |
| K47 | A new inode for `db` must be among those that etcd has open, by the next look. etcd renames first and opens second |

The folder of the database is synced when etcd has replaced it, before a resume, and before a promotion. No test cuts the power beneath etcd, so that and the bound of 3.5.37 rest on reading alone.

Keeping apart from an overtaken leader stays, although the contract rules its case out. A paused machine looks powered off, and without it the others would take their files for garbage.

## Tests

`DrawnStarts` gives the real starter's orders to a model of 7 to 15 machines, with power cuts in the middle of a start, old and empty disks, declarations and restores. In half of the sequences all clocks stand at zero.
The suite runs 1,000 sequences of 40 steps. One run of 30,000 passed too, with 479,195 starts, 65,088 declarations and 52,784 restores.
With marks ignored, an overtaken history serves in the 183rd. Without Q, a promised start fails in the 890th.

The 14,688th had shown a fault of the model: it took an earlier restore that served late for the last one asked for.

A cluster of 0.8.0 was moved node by node, started cold with three and with four new nodes of seven, given a declaration in mixed releases, and taken back to 0.8.0. It kept its commits.

## The check

It was made by someone who wrote none of the above.

| Changed test | Verdict |
|---|---|
| `test_lost_voters.py`, 13 nodes | As strict. Eight machines can't declare five lost any more, so 13 is the least that can. The five must now name their reason, and still refuse beside two empty disks and one true one. The 60 s of silence became that reason and twice 5 s |
| The same, with paused voters | As strict. Killed voters can no longer start, so pausing is the only way left to the same state. The last start has the lost voters first, which is harder |
| `unlisted` there and in `test_second_catalog.py` | Needed: 3 of 6, or 5 of 10, may no longer start a history. Only the set-up changed |
| `outcome_at` | As strict. The one weaker use became a wait for a quorum |
| `DrawnStarts` | Strictness had been lost, and is back. It hid no bug |

Both relaxations had reached too far. The first kept a repaired machine among the two that may fail, so with stopped clocks fewer disks were harmed, and "nothing is lost" was not tested there.
Now the harm goes on, and only the promise to start is dropped once three disks may lack a number. The second owed no start while a restore was due, nor was one owed after a declaration that was cut short.
With all machines on, the repeated restore must now serve, and so must the start after such a declaration. The 21,333rd sequence refuted that, rightly: two disks were harmed beside two machines declared lost. Those now count as failed, and 30,000 sequences pass, with 276,914 starts that were owed.

Running nodes showed four faults. Each has a test that failed first.

| Mistake | Was | Is |
|---|---|---|
| A running voter's `snap/db` has its first two pages overwritten, while no commit comes | The status promised two failures. A power cut with two then needed a restore | The scrub checks those pages, and the member is replaced |
| A running voter's `marks` are damaged, or `data/etcd` is deleted | The marks stayed so. After a restore, a log counts only beside them | Each node compares the file when it looks for the voters, and writes it again |
| `data/etcd` is lost everywhere, and a script gives `found` again | An empty catalog was founded. The nodes then exited, so no data was lost | `data/keys` shows a past too |
| A slip in the `unlisted` line | The status asked for the line again | It quotes the error |

These held: three `found` at once, after `corrow init`; a power cut at four moments of a declaration; a database, log or folder that was zeroed, deleted or swapped for a copy.
Of twelve machines with three dead but listed, a power cut without two more waits, and says why. Once the three are removed, it starts by itself. The guarantee had not said so.
