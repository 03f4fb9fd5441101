# Times in the future

The first design follows. [The second](#the-second-design) replaced its margin, and lets the watermark go back.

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

## The second design

A day's margin let in the likeliest mistakes: a load in local time, and a batch 59 minutes ahead. Measuring from the watermark also let
each write go a day past the last. Neither could be undone.

| Option | |
|---|---|
| Two minutes, by the nodes' clocks only | Stops the writer when they are all behind. |
| Also allow short steps from the watermark | They add up. Kept only for appends that show no clock, where nothing else tells wrong nodes from a wrong writer. |
| Carry the lead over the nodes' clocks from batch to batch in the catalog | Frozen or alternating clocks stall it or ratchet it. |
| Two minutes, by any of the gateway's, the median and the client's clock | Chosen. The Python writer counts on from its opening by the monotonic clock, so a jump does not vouch for itself. |

No clock can judge a wrong time in a backlog, so there is an undo too. `trim` is a reprocessing fed from the run's own rows. Sharing the
old version's segments would be quicker, but compaction releases them. The watermark goes back only in the one case that used to be
a conflict: a live run's first batch, after every run's end. Doing it at each reprocessing would take it back in ordinary use.

The live run gets a new id at that moment. With the old one, a snapshot taken just before would have gained the new batches' recorded
time, which lies below its watermark.
