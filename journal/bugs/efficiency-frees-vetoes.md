# The advised `efficiency` settled more than its doubt

E11 of the list for 0.8, found by a test of rates that followed a refusal's advice.

**How it showed.** A calibration flag came and went, so the advice was `efficiency=["flags"]`. Then `not after_muon` cost no time, and the rate was 34% low. Looking for the same mistake found two more:

- `efficiency=["module"]` made every veto by module free: 14.4 Hz for 20.
- The name of a column also hid its other silent values, such as a dead muon tagger beside a source.

**Cause.** A class is written out as its `events` cut and its own input, so a clause was named by any column in that cut. And nothing finer than a column could be declared.

**Fix.**

- A class or a near is freed only by its own name, or that of something that holds it (`Clause::unnamed_looks`).
- A veto by the pair's part keeps its cost in each part, whatever `efficiency` names.
- `efficiency` takes a value, `"flags == 4"`. Refusals advise that for a part, and wherever the column has other silences. Their advice repeats the names already given, so it can replace the option.

**A wrong guess.** The first of these alone made the case a refusal, whose advice `efficiency=["after_muon"]` gave the same wrong rate. The reader of vetoes knew only ranges of columns, so it missed that `not muon` beside `not after_muon` makes the class hold for every pair. It now takes the other clauses as given.

**Cost.** A clause such as `psd < 0.3 or mu_count == 0`, which `efficiency=["psd"]` freed, now needs `"mu"`. Nodes of 0.7.0 take no share in the live time of a search that cuts on a class or a near.

**Tests.** `tests/search/test_advised_rates.py`: `test_naming_a_column_does_not_make_a_veto_free`, `test_what_truly_comes_and_goes_hides_no_outage_in_the_same_column`, and the drawn one.
