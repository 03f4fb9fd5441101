# Voters that were given up can start by themselves

L2. **Found by** a test of declarations, which failed once in a few runs. The loss is fixed. The start has no fix.

**Showed as** the loss of a commit made after `declare-lost`. Five of eight machines were away, and had become all the voters, which the other three did not know, since one was on an old disk. After the declaration and another power cut,
the five were up first. Their logs show that they ordered a start before the three answered.

**Cause.** They are a whole membership, and nothing on their disks tells of the declaration. To them the other three may be dead.

| Tried on paper | |
|---|---|
| Wait for all founders | A cluster could then never start without a founder that it has replaced |
| Wait a little for them | It only moves the race |
| Let the three stop a leader that lacks their fork | By then both histories have acknowledged commits. If the three come back after months, it would undo those months |
| Let `declare-lost` refuse if those who don't answer could be a membership | One old disk among the survivors hides any move of the seats, and a declaration is needed just when that can't be ruled out. So it would be refused whenever five machines are gone. It could only advise a restore, after which the five start alone too |
| Keep a seat among any who could declare | They are any quorum of any earlier voters, so three dead founders of five would keep a seat for good. Then five voters could never start again after a power cut |
| Need most listed nodes for a start, and for a declaration | It would work. But a start is promised once the voters are back, and a declaration whenever enough logs remain |

The five have the same disks, and hear the same, as in a cluster whose other three are dead. There the start is promised. So it can't be prevented, and until the others return the five answer from the old history. It takes six faults.

**Fix of the loss.** The three used to join the five, who erased their logs, and took their files for garbage. Each node now records in `marks` under which declaration it serves. If the catalog that it finds was overtaken by that one,
it keeps apart, gets no seat, and says what to do. After a restart of all, the declared history goes on, and the five's loads come back as late writes. Their changes of users are lost.
It is left to the operator because the five may have run for months.

**Its flaw** (Q2-2), found by the fix's tester. After any declaration, a node's start had to reach the leader's node, so one cut link kept it out. It now must only while a seat has missed the declaration, or it would keep apart:
`test_a_node_then_starts_though_the_leaders_node_does_not_answer`.

**Tests.** `test_if_they_do_the_others_keep_apart_and_lose_nothing`. `test_they_do_not_start_it_alone` is expected to fail.
