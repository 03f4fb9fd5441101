# `finalise` during a recovery is carried out (open)

**Found by** a tester of the fourth batch.

**How it showed.** It exited with 75, yet the cluster was finalised while a node still had 0.5.0.

**Cause.** The action commits before it looks for a recovery.

**Fix.** None yet.

**Cost.** None.

**Test.** None yet.
