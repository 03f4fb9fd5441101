# A new user's analysis

Someone who wrote none of it used friends, owners, quotas, deleting, `why`, `compare`, `watch` and the additions to the language, from the manual alone.
That took about 200 calls and commands, over half of them with odd or bad input, on five local nodes with 120,000 events. **No call gave a wrong answer or a traceback.**

## Mended

Each but the last has a test that failed before.

| Found | Now |
|---|---|
| `corrow watch`, stopped while it printed, named a `--since` that gave those pairs again | It prints the rest first. Only a second interrupt cuts that short |
| `replace="no"` replaced values. Text also switched on `drop_events`, `trust_numbers`, `future` and `standard_units` in a load | Text is refused |
| A filtered pandas table, saved as Parquet, gave the friend a column `__index_level_0__`. Two jobs then clashed in its values | A friend leaves it out. A load keeps it, since runs of 0.6.2 may have it |
| `why` refused `{4100: [17]}` and sets, which `events=` takes | It takes them, and a `zip` |
| `of=snapshot.id` said that a first load would make that dataset | It asks for `DATASET@ID` |
| `energy in (1, 5)` advised `1 <= energy <= 2` | The advice has no numbers |

Flushing each line of a watch, and resuming at the next prompt, was not built: `columns` may leave the time out, and pairs share prompts.

## Left as it is

| Found | Why |
|---|---|
| A sparse friend's bool, used bare, passes every event that has no value: 120,386 where 130 were true | Null acts as NaN, by design. The manual now names bools. Refusing the bare form would be safer |
| A column added as uint64, and then replaced by -1, is accepted. Searches that return it are then refused | Nothing is lost, and the manual says so. The addition should be refused instead |
| A dry run passes though the load would pass the quota | The manual says so |
| `usage` of a mistyped dataset shows 0 bytes | It must show the quota before the first load |
| `--of TAG` and a mistyped friend say that a first load makes that dataset | They do name the dataset that is missing |
| The language has `acos`, but no `pi` or degrees | |

## A second reading of late copies

`late_copy.cc` and `late_additions.cc` were read for ways to lose an acknowledged write. Two remote cases came of that. Both were [later reproduced and fixed](../decisions/late-gaps.md#two-cases-that-a-reading-suspected).

- `was_refused` tests a try's event numbers against the last batches, though those may never have been acknowledged. With over two machines lacking, an acknowledged batch could so be dropped without a doubt.
  That needs a writer who took over and numbered events anew, sent batches ahead, and whose batch before is on no disk.
- `save_copies` reads every earlier part that the catalog has. If one of those is unreadable, and another is gone, it may retry for ever. Nothing is deleted meanwhile.
