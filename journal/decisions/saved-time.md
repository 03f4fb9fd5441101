# An event is its run, number and saved time

A reprocessing without `raw` passes records on by number. Up to 0.6.2, eight checks with 42 constants guessed from gaps and likenesses whether the
numbers had slipped ([the first](same-events.md), [slips](../bugs/slip-with-gaps-in-numbers.md), [trades](../bugs/trades-pass.md)). Each release added one, and a smaller case got past.
The cause was always the same: a corrected time says nothing sure. So the upload now states the saved time, and it must be equal.

`tests/ingest/test_same_events.py` draws reprocessings of 120 events, most with pulsed or tied times. It runs 150. These are the first 300, without `trust_numbers`:

| The numbers are | Draws | 0.6.2 takes | The rule takes |
|---|---|---|---|
| Wrong | 148 | **16** | **0** |
| Right, with times unchanged or stated | 114 | 93 | 75 |
| Right, with times corrected elsewhere and not stated | 38 | 21 | 0 |

The 39 right ones that are refused all have ties. They keep no column, or have their own numbers and a row counter that has moved. The draws are hostile, so that is no rate for real files.
`src/load` lost about 1,450 lines. Ten million events, 4% of them tied, took 7.4 to 8.6 s against 9.9 to 10.8 s, and shuffled 15.5 s in both. The machine was busy.

## Which time

| Option | |
|---|---|
| Each event may match by any of the three times | A pulser that lost an event, shifted by one period, matches before the shift up to the loss, and after it from there on |
| `saved_time` if given, else `time` before the steps, else `time` | Refuses a reprocessing with the first load's own `time = time * 1 us` |
| The same, but `time` after the steps may stand in for the whole run | Misses that pulser if it lost its first event |
| The same, and the time before the steps still counts when ties are sought | Chosen. The same offset in load and reprocessing can then raise a false tie, which `saved_time = time` settles |
| Accept the time of any earlier version | It would let the detector's own times serve for ever. But it has the first option's fault, and reads every version |

## Ties

The first plan gathered each tie's rows, which needs a carry across segments and a cap on a tie's size. It is simpler to say that an event's key is its saved time and its unchanged columns,
and that no saved event of another number may have that key. Stored rows can then come in any order, and the one test also covers a gained event that ties with a saved one, and a renumbered event.

| A column vouches if | |
|---|---|
| The event keeps its value | A refitted flag does so by chance |
| Every event of the run keeps it | So does a copy of the row number |
| And it doesn't just rise with `event` | Chosen |

The time since the last event is kept in a trade too, and has the values that a module's number might have. No rule can tell them apart. But if any other column was kept by the events, it has moved between the numbers, and that is refused.
Refusing each single value that equals a rival's would catch most refitted flags, so a column has moved only if all its changes are of that kind.
**What is left:** a trade in which the only unchanged column follows the rows' order. Its bytes are those of a right upload. Naming the column in the call would end that, at one more option for nearly every run.

Which columns are unchanged is known only at the run's end. So each column's own verdict is kept, and a verdict of several together is void if one of them changes later. That can only refuse too much.

## Costs

At first, records were inherited when rows first came by, since the merge of a scattered run had no saved times. That was quadratic, and [has been mended](../measurements/testing-the-rules.md#a-shuffled-run).

A written-off index leaves no columns to compare. An upload with the saved version's digest therefore passes unchecked, and other ones with ties need `trust_numbers`.
