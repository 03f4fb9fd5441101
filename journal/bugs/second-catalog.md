# Machines that had been left behind ran a second catalog

Z3-1, Z3-2 and Z3-4. **Found by** a test of the operator's tools. 0.7.0 has them all.

| | Showed as | Cause |
|---|---|---|
| Z3-1 | All founders were retired, emptied and started again. They founded an empty catalog, and acknowledged a load. Real nodes that restarted believed it, and exited | The real nodes refused their keys, which passed for absence. A first start needs only the founders |
| Z3-2 | All five voters hung through a restore on other founders. They woke, and went on with the old catalog for good | Generations were compared only while no member had a leader |
| Z3-4 | A restore on founders that were all retired seemed to work. Writes then hung, or were lost when those stopped | The real nodes refused their orders, so kept the old catalog and got no seat |

**Fix.** Only a founder whose key no listed node refuses may order a founding or a restore, and it waits a second for listed nodes that don't answer.
The leader's node erases any unseated member of an earlier generation, or on a retired node, as it does [after a declaration](lost-voters-not-fenced.md). It keeps a call open to a node that hangs.

**Left,** for the reason of [L2](lost-voters-start-alone.md). Emptied founders that reach no other node see just what they saw at the first start. Woken voters answer until the leader reaches them.

**Turned down.** A first start that needs every listed node would newly refuse a site with one machine still in its box. A member that stops itself after a pause would need `declare-lost` where three of five pause beside two dead ones.

**Cost.** The leader's node calls each retired node once a second.

**Tests.** `tests/catalog/test_second_catalog.py`, of which one is expected to fail.
