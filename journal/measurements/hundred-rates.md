# A hundred ordinary requests for rates

## The question

The checks of 0.6.2 refused 28 of one analysis's 100 requests for rates. Do the rules that replaced them refuse at most five, and are their answers true?

Eight detectors with known rates (`known_detectors.py`) and 100 new requests (`ordinary_rates.py`) were written from the search language and the options' names, without sight of the rules'
code or page. The list was fixed before any was run. It was not run on 0.6.2, so its score can't be held against the 28. Of its 20 requests on detectors with an outage,
eleven give `max_silence` from the start, as someone who knows of the trip would.

Each row's live time is held to 0.3% of the truth plus a few gaps between events, its rate to four standard deviations, and `low` and `high` to the Poisson tails.
The check fails for 98 of the 100 if every live time is made 2% longer. The other two are sums over parts.

## The score

| | Refused at first | Of those, right with the named option | Wrong |
|---|---|---|---|
| First | 7 | 7 | 1 interval; no rate or live time |
| Last | 4 | 4 | 0 |

The last score follows fixes that these requests prompted, so only the first is blind.

- Still refused: three that meet an outage without `max_silence`, and an isolation veto that needs `dt`.
- No longer refused: a hot spot cut from one run, a narrow peak with a gain by run, and a sound station while another tripped.
- The wrong interval was 30% too wide, in a sum over modules and a muon pool. A part without pairs was credited with the other parts' rate.
  Crediting it with its own rate mended that, but a module that was live for only 0.1 s then gave 5.02 +- 0.11 Hz for a true 7.95. Its own rate with one pair more serves both.

## Trying for a wrong answer

Over a hundred awkward wordings of gates, nears, classes and vetoes gave no silently wrong rate. Awkward data did. Figures are the rate over the truth.

| Case | At first | Now |
|---|---|---|
| A bool that marks good time | 0.55 | Refused |
| Modules numbered within halls, one tripped | 0.56 | Right for one hall; otherwise refused |
| `x` is NaN for a run, and only `distance` reads it | 0 | Refused |
| A class that touches 0.3% of 200 runs, but 69% of one | 0.33 | Refused. It is judged by run, not by interval of `per` |
| One bit of bad time, in flags of over 255 values | 0.55 | Open |
| A float or a counter that stands for the time | 0.52 to 0.62 | Open |
| Energy is NaN for part of a run | 0.55 | Open |
| Half of 300 stations are off, without `parts` | 0.61 | Open |
| A module is off for 25 mean gaps in each 100 | 0.75 | Open |

[Silent clauses](../bugs/silent-clauses.md) takes up the open ones, and those below.

Lesser faults:

- With 1,000 shifts at 2 Hz, `low` to `high` held the true rate in 35% of 200 runs, and with 5,000 in 15%. Each event is in many pairs. The mean is right.
- A column such as `subrun`, which no cut reads, makes every request need `efficiency`. None of the eight detectors has one. The message also offers `parts`, which gave 20 times the singles' rate, with warnings.
- In `0.3 s < mu_gap < 0.8 s`, the upper limit is reported as a gate, though it costs no time.
- A part that is live for 2 ms of a row, with one pair, made that row's sum 60 times too high. Its error covers that.
- Since the narrow peak is answered, so is a mistaken gain of 2 in one run. It moves singles into the cuts, and that run's rate of pairs is 0.
