# Fetching after an offline cut, and in parts

## The problem

A fetch needed a result that Corrow had saved, with its times and addresses. A file that pandas or ROOT had filtered had
lost the origin, and often the addresses. Two hundred batch jobs needed as many hand-made files, and then fetched a tenth of the
records twice, since pairs share events and windows overlap.

## Which part gets a shared record

These were weighed on paper. Only the last was built.

| Option | Outcome |
|---|---|
| Each job lists the whole fetch's events, and takes a slice | Even parts. But each of 200 jobs looks up all the windows, and a part's records are not those of its rows. |
| Each part owns a stretch of time | Cheap. But in an off-time search the members of many pairs land in different jobs, though no other pair needs them. |
| A record goes to the first part whose rows need it | Chosen. A part fetches only what its own rows need, and loses only what is truly shared. It holds for rows in any order. |

All windows have one width, so only the nearest earlier member on each side of an own member can take anything from its window. That makes the
subtraction two binary searches, and lets a saved part carry just those neighbours, whatever `around` is used later.

The first idea was for a filtered part to keep its neighbours. But if the earlier job filters too, a shared record is then fetched by neither.
A filtered part therefore fetches all that it needs: a record twice is a cost, and a missing one is a wrong answer.

## Addresses in a foreign table

They are ignored. Using them would save the look-up, but nothing says which snapshot they and the times came from, and a time may have been a float.
`./dev bench offline-cuts`, on 8 cores of a machine with a load of 30, so single figures vary by a fifth:

| Records | Pairs | Python, from a table | Plain | Command, from a table | Plain |
|---|---|---|---|---|---|
| 20 kB, of 40,000 | 20 | 12 ms | 9 ms | 309 ms | 292 ms |
| | 10,000 | 261 ms | 285 ms | 1,205 ms | 1,071 ms |
| | 10,000, 1 ms around | 329 ms | 365 ms | 1,292 ms | 1,055 ms |
| 50 bytes, of 5 million | 20 | 7 ms | 4 ms | 276 ms | 254 ms |
| | 10,000 | 64 ms | 36 ms | 401 ms | 282 ms |
| | 300,000 | 777 ms | 535 ms | 1,377 ms | 961 ms |
| | 300,000, 1 ms around | 2,271 ms | 2,073 ms | 3,002 ms | 2,365 ms |

The look-up costs 3 ms and about a microsecond an event, which shows only where records are tiny. In every case the parts together read 1.00 times
the bytes of the whole. With `around`, a part of a table must also send the earlier rows' numbers, to learn which are near:
271 ms a part against 159 ms for a result, at 300,000 pairs in 20 parts.

## Numbers that were floats

Looking for missing events does not find them: with dense numbering, a rounded number is another event's. So a float column is refused
once it reaches 2^24 or 2^53. That misses a float32 written to CSV, `%g`, and `astype(int)` afterwards. These leave only round numbers, so a column is
also refused if exact numbers would look so round less than once in a million.

For integers that was a warning at first, since a detector may number its events in steps. The snapshot can tell the two apart, so it is asked
for the events beside a sample, and the warning became an error. Even integers count for nothing, because prompts at 2i and delayed events at 2i + 1
are too natural. A table of a few rounded integers still passes.

## `around` with two ends

It is a window as everywhere else, with a sign. `["1 ms", "5 ms"]` could be meant as before and after, so a window that leaves out the member is refused.

## The circle of imports

Every call took a `Database`, which imported the calls. They now take a `Connection`. One circle is in the interface itself: a snapshot gives results,
and a result gives its snapshot. A type parameter or `Any` would have hidden it at the cost of users' type checks. So `Pairs` has everything but that
property, and `Result` stands beside `Snapshot`. The imports that remain inside functions are there for the command's start-up time, and
tests/client/test_imports.py counts them like any other.

## The refusals of 0.5.0 in full, moved from the manual

These are input errors, raised before any record is read. `trust_numbers=True` (`--trust-numbers`) lifts the last two.

| The table has | |
|---|---|
| An event that the snapshot lacks | The message counts them and names the first. |
| `event` without `run`, a null, a NaN or a fraction | |
| Floats of 2<sup>24</sup> or more in float32, or 2<sup>53</sup> in float64 | They may have been rounded to another event's number. |
| No `time`, and numbers that are all round, as float32, float64 or printing 6 or 15 digits would leave them | The same, converted back. They pass if the snapshot's own numbers are as round. |
| A `time` to which another event is nearer | The events were numbered afresh. A Corrow result is held against its own snapshot too: an event with the same record passes, and one with another record must be the only nearest. |
