# Picks and rows

CPU ms of five nodes, on a machine at a load of 45 to 125, which about doubles every figure. Runs had 4 million events.

## Picks

`event` has no code, so a cut on it read the exact values of every row in scope. `events=` used the blocks' bounds, but read each block whole: 160 to 400 kB for one number.

Now a prompt's cut gives boxes of runs and numbers (`spec/picks`), whatever its wording. Segments outside them get no slice. In a block, the row is guessed from the number.
Numbers are unique in a run, so if each is found where it was guessed, the rest of the block is not read. Otherwise all of it is.

| | Before | Boxes and guesses | And the two changes below |
|---|---|---|---|
| One event, by `events=` | 2.6 to 6.6 | 2.0 | |
| One event, by a cut | 620 to 1,080 | 2.5 | |
| 1,000 by `events=` | 79 to 214 | 7.0 | |
| 1,000 by `or` | Cut off at 5 s | 33 | 22 |
| The same, each with its own interval in `times` | 103 to 125 | 77 | 41 |

A list of 64 integers or more is compiled to one look-up, and the check for swapped `and` and `or` no longer compares each `==` with all before it. What is left is spread over parsing and planning 3,000 nodes twice.
The row of a time was found by bisecting its block, which read seven units. It now starts where even times would put it.
A search that finds nothing in no segment costs 0.8, so one event is within three times the floor.

The benchmark then asked once in each wording on a detector that had not been looked at (`--detectors 4 --seed 7 --entries 1.6e7`, load 235). One event took 2.0 to 2.7, and once 12. A thousand took 2.7 as a range,
10 by `events=`, 26 to 28 by `or`, and 80 with `times`. Its dense rows cost 4 µs a pair more than their count, its single rows 6, and a histogram 1.2 times its count.

## Rows

Reading scattered rows spent 40% in `UnitSource::gather`, and two thirds of that on two loads: a unit's length, and a lane's first byte. Each says where the next is, and a block that the kernel has just copied is not in the cache.
It now asks for 6 kB ahead. An address's offset is also no longer added up row by row where the unit stores no differences. The two were measured together:

| 16 million entries | The count | Rows before | Rows after | µs more for each row |
|---|---|---|---|---|
| 58,000 single events | 24 | 154 | 127 | 1.8 |
| 255,000 | 92 | 296 | 243 | 0.6 |
| 2.8 million | 140 | 2,017 | 1,886 | 0.6 |
| 950,000 pairs | 260 | 1,954 | 1,663 | 1.5 |

The client adds 0.1 µs for an event and 0.2 for a pair. **That misses 0.5 µs a pair.** For a dense result nothing stands out: copies take 10%, reading units 10%, Zstandard 10%, page faults 14%, and the calls between nodes most of the rest.
LZ4 or no compression changed the sum by under a tenth. A result that the client cuts into parts read 4.0 million rows to give 2.8 million, since what the first stream had prepared is lost. Through one gateway it cost a quarter less.
