# `rates` omitted values, and missed a place that shows late

**Found by** the tester of analyses, from the known gaps.

**How it showed.** K11: no row for a module in which nothing passes `prompt`. K12: `module == 1` stood for a place only after the
first 131,072 events; and a module that is off in one run halves that run's rate in a search of all modules. (K6, the backwards
window, has its own file.)

**Cause.** Values came from the events that pass; the volume was judged on one sample at the scope's start.

**Fix.** Values come from all events in scope, less what `prompt` says of that column, run and time. Up to seven more samples,
spread to the scope's end, are judged each by itself. It changes the plan, so it waits for `finalise`.

The module that is off was fixed later. Each run or interval is sampled at eight times. Live time is refused if a value of `module` that the cuts allow is missing
from a stretch of samples, where both its share and its rate elsewhere say that 50 events are due (src/search/live_time/module_check.h). That also finds a module that trips in mid-run.

**What failed or was turned down.** Judging every integer column. Take the failing case and call its column `beam`, or `source`: the halved rate is then the
true one, and is what the analyst came to see. The events and the search are the same bits, so only the name can decide, as it does for `energy` and `x`.
**A part of the detector under another name is therefore still not noticed.** `prompt.k == delayed.k` is no evidence either, since `k` may number spills.
Counting every event's module would make live time read the whole column.

**Cost.** `by` reads that column of every event. The volume's check reads up to a million events. With a column `module`, live time reads up to 16,000 events of each run or
interval, and a scope in which modules come and go must be asked for in parts. A node of 0.6.0 takes no samples, which can only hide a module.
A calibration trigger with a `module` of its own is refused too, though a cut on `flags` drops it, until a cut on `module` does.

**Test.** tests/search/test_live_time_runs.py: `test_rates_go_by_a_quantity_and_have_every_value_that_the_cut_allows`, `test_a_module_that_is_off_is_noticed_in_a_search_of_all`
and the two after it; `test_a_module_is_missed_under_any_name` is expected to fail. tests/search/test_live_time_places.py: `test_a_cut_that_comes_to_stand_for_a_place_is_noticed`.
