# A friend's late values landed on other events

V6 of the list for 0.8. **Found by** a test of the operator's tools.

**How it showed.** A restore on old images lost a live batch, and the scores that had been added to it. The writer went on, and gave those numbers to new events.
When the true disks returned, the batch was kept apart, but the scores came back in place, on the new events.

**Cause.** A friend follows a run by its version's write, and a live run keeps that across a restore, whichever batches it has.

**Fix.** Values for a run that was live hold only if the snapshot that they were added to is of the present history, which its id shows.
Otherwise a late addition does not follow on, and is offered apart. A search with such values is refused wherever they are, since a recovery, or 0.7.0, may have put them in place without their batch.
Datasets now follow in turns, so that a friend can wait for its batch.

**What it broke.** It first refused all values whose snapshot was lost, if their run had ever been live. Its tester showed that this took the scores of a run that was closed long before, since the id depends on the live run's batches.
An addition now keeps its run's newest appender, on which two histories agree only if they have the same batches. One of 0.7.0 has none, and passes if its run was closed by the snapshot's revision and watermark.
A new history may have closed it by then with other events, but 0.7.0 passed that too, and a refusal would leave right values readable nowhere.

**Open.** Values for a batch that is kept apart are kept too, but can't be searched: `main.late-*` does not take a friend of `main`. An expected failure shows it.

**Cost.** In a restored catalog, a search with a friend checks one id for each of its additions to such runs.

**Tests.** `test_a_friends_late_values_*`.
