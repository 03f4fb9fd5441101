# The fault `rot_records` took minutes, and so tested no rot

**Found by** the tester of the core.

**Showed as** a fault run that stood still for over six minutes, with one voter paused. That voter lost its seat, so its damaged copy was never read.

**Cause.** The harness searched the whole database once for each key.

**Fix.** One pass finds the records of all keys. The product is unchanged.

**Test.** `tests/catalog/test_rot.py` uses it, and the tester's script timed it.
