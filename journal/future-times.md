# Times in the future

A live run must start at or after the watermark, and the watermark never goes back. So one load in a wrong unit, reaching
the year 2185, shut the live run out of its dataset for good. Reprocessing mended the run but not that.

| Option | |
|---|---|
| Let the watermark go back when the run is mended | It breaks what clients may rely on: a later snapshot never ends earlier. |
| Refuse by the gateway's clock, with a margin of over a month | It outlasts the clock jumps that the fault model allows, but a mistake within the margin stops the detector's writes for weeks. |
| Let the client send its own time | A DAQ whose clock is wrong stamps its events and its request alike. |
| Refuse a write that is a day past the watermark, the gateway's clock and the median clock | Chosen. |

The three tests go from cheap to dear, and any one lets the write in. A live run that follows its own watermark needs no
clock at all. The other nodes are asked only when the gateway would refuse, so one or two slow clocks refuse nothing. A
gateway whose clock is ahead can let a mistake through; asking always would put a broadcast, and the wait for a dead node,
into every load of a new stretch of time.

The margin of a day also covers clocks that are set to local time. No search reads a clock.

`corrow-sim` always says that the future is meant: three years of runs from its fixed start pass today's date.
