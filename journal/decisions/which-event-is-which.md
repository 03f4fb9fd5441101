# Which event is which

## The problem

A reprocessing passes raw records on by event number, a friend's values hang on numbers, and so does `events=result`. All three go wrong if a number comes to mean
another event. With `event = row`, that takes only two events of one time in another order. Release 0.8.0 judged this from the other columns: which were unchanged, which
looked like a row count, whether changed values had moved between neighbours, whether times lay on a line. That took `ties`, `trades`, `row_order`, `drift`, `slips`, `descent`, `own_records`,
`pedigree`, `old_steps`, `renumbering` and `run_versions.py`, 1,500 lines. Each round had added a finer test, and a smaller case had got past it:

| Bug | What got past |
|---|---|
| K11 | An unchanged column that was the place in a trigger. In one trial 200 of 200 tied events traded records |
| K12 | A renumbering by 0.7.0 whose versions were freed, taken for a calibration |
| K13 | A trade beside a new fit of all columns, which looks like chance |
| K14 | One corrected value under a new number, taken for a whole new list |
| K43 | A table of another dataset, whose times were never compared |

The stored values of a trade and of a new fit can be equal. So no test on them can be right, and the user has to say which columns identify an event.

## The rule

An event is its run, number, saved time and a declared key. Each reprocessing stores one link, `same_as`, and the links give each version a numbering.

| Question | Options | Chosen, and why |
|---|---|---|
| Where the key is kept | In each version; in the dataset's head; in a change | A change. Notes hold all changes, so a restore from the disks has it, and neither an expiry nor a revert touches it. A load that only declares it makes a change without runs |
| A number for the numbering, or a link | A number is one comparison | A link. Versions of earlier releases are checked later, and may be vouched for. Their heirs must then follow, and versions never change |
| When "gains after losing" is judged | At the write; when the links are followed | The second. At the write, an earlier step may still be unchecked. It needs only row counts: each kept step only loses, or only gains from a largest version, so the largest has every number |
| Own `raw` | Only to break ties; a part of the key | A part of the key. Otherwise an event that replaces another at the same tick and number takes its values, though the records show that they differ. So would all events after a slip, if times are made from the row. 0.8.0 did the same, so no program changes. The price is one `vouch` after the records are encoded anew |
| `trust_numbers` | Always a new numbering; only where the rule is broken | The second. A script that always says it would cut off all friends at each calibration, though the rule shows the events to be the same |
| A run without records that breaks the rule | Refuse; start a new numbering | The first, after a time with the second. That spared pipelines without friends one `key`. But the owner's upload succeeded in silence, and it was the analysts who met the refusals, which only the owner can lift |
| Declared recorded time | Moved and stretched by ten mean gaps, as before; never moved; moved only by a shift that all events share | The last. Events beyond it are refused until `live` is given |

## Holes in the first design

- **"A table's times must be the events' own" is not enough.** After a trade, or the loss of one twin, the other has the same number and time. A data frame names no snapshot, so it would pass.
  Looking for ties in the searched snapshot misses the lost twin. Refusing every such table for a renumbered run is safe, but turns away right ones. So the comparison notes `times_mislead` when a matched event shares its time
  or has another key, and only then are times not believed. A renumbering that lands by chance on the same number and time in another tick is left to the contract.
- **Removing the guess behind K14 still dropped values.** Old values waited only for numbers that the new version has. After `event + 1000` it has none, so one corrected value replaced all. Now every event of the run must be named in that case.
- **Vouching for one step is unsafe.** If it lost and gained events, a later version may have used a lost number again. So the owner vouches for all versions since one, and after that no gain keeps the numbering.
- **A cached refusal outlived the vouching.** Joined timelines are cached, so a refusal is now worked out when a search reaches the run, and only a pass is kept.

## What a second look found

Each gave other events in silence, and has a test in `tests/client/test_other_numberings.py` that failed first.

- **`compare` matched pairs across numberings.** After a slip, an unchanged pair was one lost and one gained, and `changed_from` was another pair. A refusal was built first. It turned away six of 0.8.0's own tests, whose answers were right: corrected clocks, mended records, an added twin.
  A comparison is how one looks at a doubtful reprocessing, and it promises only to match numbers. Telling the right cases by their records would be a new guess. So it was made to answer and warn. But a warning leaves the misleading counts, and in the end it refuses until `trust_numbers` is given, as `fetch` does. Those six tests give it.
- **A result forgot whose numbers its `events` were.** A table is checked and turned into numbers, which the saved search keeps. `corrow search RESULT --snapshot latest` and `search(**result.search)` then took them on trust. They now carry their snapshot.
- **A joined table passed for its first part.** Arrow keeps the first table's origin, and after a trade the second part's rows have the same numbers and times. Where times can't tell, the rows' values are now compared with the named snapshot's, and bare numbers with their checksum.
  A checksum on every result was the other way, but it would refuse each table that was merely filtered. That comparison still passed twins that are equal in all of a table's columns, and any table whose snapshot had expired. It was one more inference from values, and is deleted.
  Every result now has the checksum. In a run whose times mislead, a table passes only if that is intact. Addresses [could not stand in for it](../measurements/second-look-at-0.9.0.md). The price: there, a table
  that another program has filtered, or that 0.8.0 saved with times or addresses, is refused. Repeating the named search to check the rows would have spared those, but fails once the snapshot has expired.

Nothing was found in live runs, deleting and loading again, changed keys, or three writers that reprocess and revert one run at once.
A vouch stays in the catalog alone. Losing it brings back a refusal that shows the command, and never another answer, so it has no note on the disks.

## Earlier releases

Saved times were never stored, so an old correction of times can't be checked again. But 0.7.0 and 0.8.0 wrote `numbered_by` for an upload without `raw` only if each saved time matched, which was no guess.
That much is believed, and only the ties are checked. An old trim of tied events can't be told from a guess by its record, so it is compared with all columns as its key. What is left needs `vouch`:
ties, corrections beside `raw` or `trust_numbers`, and runs whose earlier version has expired.
The fixture `owners-6` is such a case: a calibration of 2,500 events, of which two share a time by chance. Their positions are unchanged and differ, but so did K11's places in a trigger. Its test now vouches with the position as key.

Before `finalise`, a kept numbering is also written as 0.8.0's `descent`, and a new one is not, so those nodes agree on what 0.9.0 made. What they make has no `Numbering`, and is checked like any old step.
They refuse the request key `key`, so none ignores a declaration that comes with the call.

## Checking

`tests/ingest/test_drawn_reprocessings.py` draws 24 histories of eight steps, with clocks of 6, 30 and a million ticks. It follows each refusal's advice, and compares records, friends, results and data frames with a model's true ids.
`tests/formats/test_numberings.py` opens eleven histories that 0.8.0 wrote.

Two fault tests changed, and were reviewed by someone who had not changed them.

| Test | Verdict |
|---|---|
| `harsh.py` gives `key="event"` | As strict, and its test passes. Its events keep the generator's numbers and times, so the key is true. Faults, seeds and limits are the same, and the checker still compares every record with its event's. But the upgrade scenario shares this workload, and nodes of 0.8.0 refuse `key`. It now says `trust_numbers` until `finalise`, under the same checker; that scenario was not run again |
| `test_old_slips.py` is gone | Rightly. It had no faults, and asserted that the deleted guesses told five slips from seven corrections. Now all twelve are refused until vouched for, which is safe. Its slip, expiry and adding again are in `tests/formats/test_numberings.py`, on data that 0.8.0 wrote. The last was missing, and is added |
