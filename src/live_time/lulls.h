#pragma once

#include "base/time_set.h"

// Tells the outages among one part's silences from the gaps of a lull, in which its rate is just lower.
namespace corrow {

// A silence, and the stretch from there to the next. What is `due` are the events that the mean rate gives.
struct Lapse {
  TimeSet silence;
  double due = 0;
  struct Stretch {
    double time = 0, due = 0;
    double count = 0;
    double events = 0;  // That count, but at most one more than the full rate gives in the time.
  } after;
};

struct Verdict {
  TimeSet off;
  // The silences that may as well be trips as the gaps between bunches, and the lulls that have them.
  std::vector<TimeSet> doubted;
  TimeSet lulls;
  double live_from = 0;  // The least `max_silence` that keeps them all live. Infinite if none does.
};

// What a `max_silence` of `longest` makes of `lapses`, which are in order.
Verdict judge_lapses(std::span<const Lapse> lapses, const TimeSet& recorded, Nanos longest);

}  // namespace corrow
