# A replaced machine took its node back, and stopped its repair

**Found by** the tester of known bugs. The replacement died, and the old machine booted. No node could reach it, but its heartbeat kept the node up.

**Cause.** A starting node asked only whether another process answered at its address.

**Fix.** It also asks three nodes which incarnation answers there. If all three find none or another, it does not enrol. If they can't tell, as after a power cut, it enrols and goes on asking, and withholds its heartbeat once they say no. One yes ends the checks, so that a busy cluster never drops a working node for this.

**Cost.** One more round of calls at each start, of at most a second. A node whose peer port is closed to all doesn't start until it is opened. The calls need level 6.

**Tests.** `DeadSuccessor` (two tests).
