# A wider benchmark

Three engines in turn were fast on the benchmark and slow on a new detector's searches. So the detectors and analysts were widened from the physics and
the manual, without study of the engine. `juno` and `harsh` keep their events: 300 s of each is the same, byte for byte, as from 0.6.2.
Numbered detectors and all drawn searches changed, those of the traffic too. **Earlier figures of them can't be compared with new ones**: use `--baseline`.

## Choices

- Quirks of the readout are applied last, from random streams of their own. That is what keeps the named detectors.
- A corrected cut is written once, and translated to C++. The loop first tries the plain range that it implies, as a skilled analyst would.
- For a window of hours, the loop puts the rare events in a grid once. Its usual cursor would read those hours again for each chunk. That way was not timed.
- A wording is a substitution in the search's text, so the loop is the same for each.
- bench/second is deleted. Its isomer pairs, long windows, ticks and lack of `energy` are taken over. Its float64 and signed columns, trigger codes and uneven runs are not.

## Where the engine of 1234e9f stands

From a very busy machine (load 60 to 200 on 32 cores), and one search of each kind on each of three detectors. At 4 million entries a search's fixed cost
weighs much, and there is one run of 4,000 s, so no table by run varies and no window spans hours. All answers were the loop's.

```sh
./dev bench detectors --detectors 841235 18 4 --seed 1 --entries 4e6 --searches 1 --nodes 5 --burst 3 --give-up 8 --cores 32    # with the rows below
```

```
  Candidate        median gain  worst gain ns an entry    worst ns      worst on
  standard               0.331      0.0231        11.2         259            18
  low-threshold          0.222      0.0408        23.5         271             4
  bi-po                  0.175      0.0147        25.8         595        841235
  singles               0.0036     0.00129       1,179       1,431             4
  muon-followers         0.336       0.165        4.11        17.1        841235
  li-9                   0.186       0.127        9.48        25.7        841235
  off-time              0.0866      0.0373        75.4         716            18
  shifts                0.0177     0.00734         936         986             4
  fast                   0.233      0.0379        14.5        71.8            18
  slow                   0.107      0.0749        41.6        54.9        841235
  burst-vetoes           0.368      0.0643        7.93        29.9             4
  burst-off-time         0.343      0.0465        11.2        44.1             4
  burst-shifts          0.0179     0.00528         213         345             4
  hours                0.00211    0.000624       6,893       7,817             4

Dearest, at 1,602 times its loop: hours on detector 4
Candidate, standard, median gain: 0.331
Candidate, standard, worst gain: 0.02315
Candidate, standard, median ns an entry: 11.22
Candidate, standard, worst ns an entry: 258.6
Candidate, worst kind, median gain: 0.002109
Candidate, worst kind, worst gain: 0.0006241
Candidate, dearest finished search by its loop: 1602
Candidate, searches asked: 44
Candidate, searches cut off: 0
Candidate, wordings, worst ratio: 2.405
Candidate, picks of 1, worst ms: 638.9
Candidate, picks of 1000, worst ms: inf
```

A gain of 0, or a cost of inf, means that a search was cut off after 8 s. Picks are dear when written as a cut on `event`.

## Not drawn

Classes by track; windows of hours in modules or around pairs; pairs of seconds with neither distance nor module.
