# A vouch by key through a node of 0.9.0 had no effect

**Found by** a tester of 0.10.0's fixes, which caused it. It was never released.

**Cause.** A new node marks a reprocessing's numbering as final, and nothing without that mark could replace it.

**Fix.** A link of 0.9.0 replaces the version's own refusal, but no final finding. If the version has its own records, those are then checked, as for any such link.

**Test.** The last part of tests/faults/test_mixed_numberings.py.
