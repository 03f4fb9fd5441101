# No cold start if the first node's list lacked a voter

**Found by** the restore tester.

**Showed as** "nodes {4294967295} do not answer" after a power cut, with every node running.

**Cause.** The plan took the voters from one log, named by that node's own list. The order to resume also named all seats, which that node would have refused.
Two unknown voters counted as one absent.

**Fix.** An unknown voter is looked up by its member id in all reports. If none knows it, it is absent, and the status says to hand out the list. An order to resume names no seats.

**Cost.** None.

**Tests.** `StartPlan.KnowsAVoterThatTheFurthestNodeCannotName`; `test_the_catalog_starts_though_the_first_node_has_an_old_list`.
The second at first passed on 0.5.0 too: it cut the power before the logs had settled on the new voters. It now fails there.
