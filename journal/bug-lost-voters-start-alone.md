# Voters that were given up can start by themselves

L2. **Found by** a test of declarations, which failed once in a few runs. Open.

**Showed as** the loss of a commit made after `declare-lost`. Five of eight machines were away, and had become all the voters, which the other three did not know, since one was on an old disk. After the declaration and another power cut,
the five were up first. Their logs show that they ordered a start before the three answered.

**Cause.** They are a whole membership, and nothing on their disks tells of the declaration. To them the other three may be dead.

| Tried on paper | |
|---|---|
| Wait for all founders | A cluster could then never start without a founder that it has replaced |
| Wait a little for them | It only moves the race |
| Let the three stop a leader that lacks their fork | By then both histories have acknowledged commits. If the three come back after months, it would undo those months |

So there is no fix without giving up a start that is promised. It takes six faults.

**Test.** The test had started all eight at once, and so passed only when the three were quick. It now starts either group first. The five first is expected to fail.
