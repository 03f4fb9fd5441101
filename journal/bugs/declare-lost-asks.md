# `declare-lost` beside one old disk lost a run unasked

**Found by** the list for 0.9.0, B3.

**How it showed.** Two machines were declared lost, and a third had an old disk. A run was gone, and no restore awaited a review.

**Cause.** The recovery asked only with over two machines lacking. No disk shows that it is old.

**Fix.** It also asks with two lacking, since nothing is then to spare. Asking always was weighed: every declaration follows the status "may hold the latest commits". But one dead machine after a power cut is the ordinary case, in which writes are promised to go on (B7, B8), and a write can then hide only behind two old disks, with three failed machines in all.

**Cost.** Writes wait for an administrator after two machines are declared lost, and files for a second review. The tests that declare two lost now agree.

**Tests.** `RecoveryOnNodes.WithTwoDeclaredVotersItAsksSinceOneOldDiskCouldHideAWrite`.
