# Live time for 10,000 shifts

## The problem

It took 16 s for 17 million entries, and 80 to 240 s on the dirtier drawn detectors. The targets are 5 times one search, and for plain live time twice the count.

`Exposure` took, for each edge of the live time at the prompt, a step for each edge within the span of the shifts. An isolation veto of 250 Hz and shifts over 10 s make
that 8 million edges times 5,000.

## Options

| Option | Verdict |
|---|---|
| Draw a shift for each probe | Cheap, but an exact figure would get an error bar. |
| Treat the comb of shifts as one even band | A constant cost for each edge, but wrong for vetoes that keep step with the shifts, such as a pulser's. |
| **Split each edge's sum into a polynomial and a term in its phase** | Chosen. It is exact. Running sums give the polynomial, and a Fenwick tree over buckets of phases the rest: about 75 ns an edge. The argument is in `exposure.cc`. |

Uneven shifts, and sparse edges, still walk. Vetoing events were also read once for each side of a veto, each place and each `dt`. `DeadTime` now reads each kind once, and joins windows that touch.

## Results

CPU ms of five nodes, on 16 to 17 million entries, for the two searches that `./dev bench detectors --seed 1 --rows live-time many-shifts` draws, with `dt` given. The machine was overloaded six times over.
0.5.0 has the range of two or three runs, each the median of three warm calls, and reads exact times from the sketch. 0.4.0 has one run, with warm shortlists. The two releases' live times agree to the 12 digits that were printed.

| Detector | Shifts, 0.4.0 | Shifts | Live time, 0.4.0 | Live time | Count | `rates` |
|---|---|---|---|---|---|---|
| harsh | 80,609 | 920 to 958 | 481 | 277 to 398 | 31 to 32 | 264 to 317 |
| harsh | 83,610 | 1,370 to 1,380 | 308 | 452 to 494 | 25 to 37 | 563 to 609 |
| 5 | 175,798 | 886 to 910 | 787 | 139 to 183 | 200 to 249 | 296 to 365 |
| 5 | 242,182 | 1,005 to 1,081 | 688 | 144 to 153 | 115 to 137 | 297 to 368 |
| juno | | 288 to 325 | | 181 to 225 | 22 to 28 | 133 to 173 |
| juno | | 678 to 741 | | 380 to 412 | 10 to 14 | 386 to 417 |

`rates` by three modules took 476 to 670 on detector 5: each module has a live time of its own to pay for.

## What is left

**Both targets are missed** wherever the count is cheap: shifts cost 4 to 60 times the count, and live time 0.7 to 35 times. A count tries its vetoes around a few thousand pairs. Live time needs the exact time of
every vetoing event, which under an isolation veto is up to a quarter of all rows.

| Profile | Largest shares |
|---|---|
| Live time under vetoes by distance, juno | Gathering exact values 22%, and the kernel's reads and faults about 20%. The probes themselves are 1% |
| Shifts, harsh, before the sketch had exact times | The comb 23%; gathering 18% |

Vetoes by distance read exact positions for all their events, since 100,000 probes' windows cover all the time. Verdicts from the sketch's codes would spare most of that.

**Wrong guess:** that the check for a run in which nothing passes cost much. Reading 64 rows first in place of 1,024 gained nothing beyond the noise, and was dropped.
