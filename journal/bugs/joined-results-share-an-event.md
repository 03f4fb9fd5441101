# An event that two joined results shared lost its second record

**Found by** a tester's lead.

**How it showed.** Results from before and after a reprocessing were joined into one file. Where both had a run and event number, a fetch gave only the first one's record, though the second was another record or another event.

**Cause.** Every check began by keeping the first row of each number. A result with times but no addresses, or the reverse, was not checked at all.

**Fix.** `members.versions` keeps each row that gives an event another time or address, and the checks of `Result.fetch`, of its parts, of `around` and of `Snapshot.fetch` see them all. Two records for one number are refused. A result with only times or only addresses must agree with its snapshot.

**What failed or was turned down.** Giving both records would break "each event comes once". A joined file with neither times nor addresses holds nothing that could tell. That stays open: `test_a_joined_result_of_bare_numbers_does_not_lose_a_record` is expected to fail.

**Cost.** A fetch sorts its members once more in the client. Records whose addresses differ only in their place are read to compare them.

**Test.** tests/client/test_other_events.py: the four tests from `test_an_event_of_two_snapshots_does_not_lose_its_second_record` on. All failed before.

## Bare numbers, in 0.7.0

The rows can't tell, but the origin can say which rows it is about.

| Option | |
|---|---|
| Refuse every saved result without times or addresses | Breaks a documented use |
| Ask whether the runs ever had another version | Misses rows of another dataset |
| A count of rows in the origin | Misses a join that was then filtered |
| A sum of the rows' hashes in the origin | Chosen. Sorting keeps it, and `filter` and `part` renew it only if it held |

Bare results from earlier releases, those that another program filtered, and streamed Arrow files of over 32 MB, whose origin is written first, now need their snapshot named.
A saved comparison had the same fault: its lost pairs' bare numbers were fetched from the later snapshot. That is refused too.
