# Catalog tests that failed now and then

**Found by** runs of the suite on a busy machine.

| Test | Cause | Fix |
|---|---|---|
| `Members.AFullCatalogTakesCommitsAgainOnceItHasRoom` | Under an alarm the member is stopped for defragmenting again and again, and the test's one `etcdctl compact` met that | The test compacts until the history is gone. What it then demands is unchanged |
| Tests that the status is right at once | The status said "no quorum" after 1.5 s without an answer, and counted no voters under a leader whose node had not yet looked | The product: it goes on asking for up to 5 s while most members run and have lately had a leader |
| `test_a_member_whose_database_has_rotted_is_replaced` | It could kill etcd before the page with the name was committed | It waits for a later commit to reach the file |

**Cost.** A node that reaches the voters' nodes, but none of their members, takes 5 s to give its status.

**Test.** `test_the_status_bears_with_members_that_freeze_for_a_moment`.
