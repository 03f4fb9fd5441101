# A second look at restrictions, the second site and joined tables

Someone who wrote none of them used them on local clusters, and looked where two features meet.

## Found

| What happened | Mended by | Other option |
|---|---|---|
| After tied events traded numbers, a joined table passed by its addresses and gave a twin. `trust_numbers` leaves a number its record, and two records may be alike | Only the checksum counts | Ask the server whether records were inherited. That would still refuse the common case, a run that 0.8.0 reprocessed |
| A joined result with times but no addresses fetched a twin's record | The same rule | |
| Files of records, a saved `why` and pairs with only the prompt's columns were refused in such a run | The checksum covers whichever numbers a table has | |
| An import gave a published comparison or joined result new addresses by number: other events' records, or an `ArrowIndexError` | A result whose checksum fails loses its addresses | Leave it the first site's snapshot. Then a list that was merely filtered can't be fetched |
| The second site did not know of a renumbering that no exported snapshot showed, so an older table gave other events | The run's first copy says so, and each import brings that up to date | Doubt every copy above version 1. That refuses plain tables after a mere calibration |
| A friend, result or late copy that is hidden only with its source was open after an import, if that source was open there | The manifest names such sources, and the import refuses | Restrict it to nobody, which shuts out the source's readers |

What an import says later of a renumbering has no note on the disks, like a vouch. After a restore from an earlier backup, import again.

## Held

- **Restrictions.** A user who is no reader tried each reading action, searches by the hidden snapshot's id, a hidden friend in every form and in a sweep, repeated JSON keys, hidden versions' ids in `arrange` and `copies`, `holds`, earlier addresses, listings, `requests` and export.
  Running searches and fetches end. Late copies, the doubts in the status and the metrics show nothing. Formats 1 and 2 refuse a restriction, and format 3 keeps one.
- **Raw files in place** gave the same records through a reprocessing, trim, friend, citation, live run, deletion, expiry and import, also a record that starts like a pointer.
- **A restore** with and without a backup kept runs that `arrange` had brought back.
- **Export and import** gave the same answers after each was killed 18 times, six of them with two nodes. Many of those kills came before the first file.
- **The request log** kept line ends, terminal codes, NULs and long text as text. No C++ test reaches it or `pointers.cc`, so Python tests drove a `corrowd` under ASan, with `detect_container_overflow=0` as for the C++ tests. It found nothing.

## Not tried

Addresses into the stripes of an unfinished recoding, and a resumed fetch of raw files beyond its author's test.

In a renumbered run, the table that `Snapshot.why` returns and a pandas frame name no snapshot. So they are refused as `events`, as the manual says.
