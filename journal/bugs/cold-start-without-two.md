# After a power cut the catalog could not start without two machines

M5 of the list for 0.8. **Found by** a test of the core, and admitted in the README.

**Showed as** `NO QUORUM` until an operator declared them lost, if two of the seven voters did not come back, in a cluster of any size. The same happened if the two with the longest logs had disks too slow to vote.
A cluster that began with five machines kept five voters however large it grew, and so needed every one of them.

**Cause.** A commit is on a majority: four of seven. Two of those may return with old disks, and nodes may start in any order. So two absent voters may be the only ones that still hold it.

| Option | |
|---|---|
| Count an absent voter as one of the two failures, after a wait | Dropped on paper. Two old disks and two machines that boot late are two failures, and the commit would be lost |
| Declare the absent lost after a wait | Dropped for the same reason. The recovery can't read disks that are away |
| Acknowledge only what five of seven have applied | Not built. Seven voters would then stall at a third slow disk, and shrink to five when two fail, where it can't hold |
| Eight voters | Enough, since their majority is five. But a seat moves by way of seven, and a network can split them evenly |
| Nine founders | Dropped. A restore needs every founder, so one with a machine away would newly be refused. Nor would it help a cluster that exists |
| Nine voters, once nine machines are listed | Chosen |

**Fix.** The leader's node fills nine seats if the nodes that may vote lie on nine machines. The rules of a cold start are unchanged: five holders, less two old and two absent, leave one.
The furthest three logs are sure to hold every commit, so any two may be too slow as well. A node without a seat is ready once the leader wants no more. A leader of 0.7.0 wants as many as there were founders, so nobody waits for it.

**Its flaw** (Y5), found by a test of the catalog. With three of nine machines drained, the nine seats were filled from the rest, four of them on one machine. That and one more then ended the quorum, which seven seats had borne.
A seat beyond the founders' number now goes only to a machine that has none: `test_further_votes_do_not_gather_on_one_machine`.

**What has no fix.** With five or six machines a commit must go through while two are away, so it may be on only three or four disks. Two of those come back old, and the other holders are late.
The disks that answer are then exactly those of a cluster in which the commit never happened and the late ones are dead. Starting in one case loses it in the other.
Seven machines could do it only by the third option. Eight could, with eight voters; they keep seven.

**Cost.** Two more members of etcd, and five syncs instead of four before a commit counts. `latest` asks seven members instead of five. A first start admits two more voters, which took 1.5 s each on two cores at a load of 200.

**Tests.** `test_nine_machines_start_without_any_two`, also with two old disks and from five founders, and `test_the_voters_start_though_the_furthest_cannot_vote[9-2]`. All four found no quorum in 90 s before.
`StartPlan.NoQuorumWithoutACommitCanEverRun` now draws up to nine voters, and needs a plan for every draw of nine. Tests that need nodes without a vote got two more nodes.
