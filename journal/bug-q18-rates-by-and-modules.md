# `rates` omitted values, and missed a place that shows late

**Found by** the tester of analyses, from the known gaps.

**How it showed.** K11: no row for a module in which nothing passes `prompt`. K12: `module == 1` stood for a place only after the
first 131,072 events; and a module that is off in one run halves that run's rate in a search of all modules. (K6, the backwards
window, has its own file.)

**Cause.** Values came from the events that pass; the volume was judged on one sample at the scope's start.

**Fix.** Values come from all events in scope, less what `prompt` says of that column, run and time. Up to seven more samples,
spread to the scope's end, are judged each by itself. It changes the plan, so it waits for `finalise`. **The module that is off is
still open.**

**What failed or was turned down.** No fix was found for it. The search names no module, so nothing says which integer column is a
part of the detector. Refusing wherever some column lacks a value in some run would refuse every dataset with a trigger type or a
calibration source, and the halved rate is that selection's true one. `by="module"` shows it. A sample for each run would take
8,000 numbers a run.

**Cost.** `by` reads that column of every event. The volume's check reads up to a million events.

**Test.** tests/search/test_live_time_runs.py: `test_rates_go_by_a_quantity_and_have_every_value_that_the_cut_allows`;
`test_a_module_that_is_off_is_noticed_in_a_search_of_all` is expected to fail. tests/search/test_live_time_places.py:
`test_a_cut_that_comes_to_stand_for_a_place_is_noticed`.
