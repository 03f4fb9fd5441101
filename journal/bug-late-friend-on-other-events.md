# A friend's late values landed on other events

V6 of the list for 0.8. **Found by** a test of the operator's tools.

**How it showed.** A restore on old images lost a live batch, and the scores that had been added to it. The writer went on, and gave those numbers to new events.
When the true disks returned, the batch was kept apart, but the scores came back in place, on the new events.

**Cause.** A friend follows a run by its version's write, and a live run keeps that across a restore, whichever batches it has.

**Fix.** Values for a run that was live hold only if the snapshot that they were added to is of the present history, which its id shows.
Otherwise a late addition does not follow on, and is offered apart. A search with such values is refused wherever they are, since a recovery, or 0.7.0, may have put them in place without their batch.
Datasets now follow in turns, so that a friend can wait for its batch.

**Turned down.** Passing a run that was closed before that snapshot's revision: a new history may have closed it at the same revision, with other events.

**Cost.** Right values are refused too if their snapshot was lost for another reason. Adding them again mends that. In a restored catalog, a search with a friend checks one id for each of its additions to such runs.

**Test.** `test_a_friends_late_values_come_back_only_with_their_batch`.
