#include "writing/time_unit.h"

#include <algorithm>
#include <array>
#include <chrono>

#include "base/bare_time.h"
#include "base/error.h"

namespace corrow::dataset {
namespace {

using namespace std::chrono;

struct Unit {
  std::string_view name;
  std::string_view symbol;
  Nanos length;
};
constexpr std::array<Unit, 3> kUnits{
    {{"seconds", "s", 1'000'000'000}, {"milliseconds", "ms", 1'000'000}, {"microseconds", "us", 1'000}}};
constexpr Nanos kDay = nanoseconds(days(1)).count();

// The unit in which it lies between kEarliestBareTime and tomorrow. Null if there is none.
const Unit* unit_as_date(Nanos time, Nanos now) {
  const Nanos tomorrow = std::min(now, INT64_MAX - kDay) + kDay;
  const auto found = std::ranges::find_if(kUnits, [&](const Unit& unit) {
    return kEarliestBareTime / unit.length <= time && time <= tomorrow / unit.length;
  });
  return found == kUnits.end() ? nullptr : &*found;
}

}  // namespace

void refuse_undated_events(uint32_t run, Nanos first_event, Nanos now) {
  if (first_event >= kEarliestBareTime) return;
  if (const Unit* unit = unit_as_date(first_event, now)) {
    fail(Fault::kInput,
         "'time' must be in nanoseconds, but run {} has an event at {}, which is in January 1970 "
         "and looks like Unix {} ({:%F %R} UTC); give --set 'time = time * 1 {}', "
         "or if nanoseconds are meant, --set 'time = time * 1 ns'",
         run, first_event, unit->name, sys_seconds(floor<seconds>(nanoseconds(first_event * unit->length))),
         unit->symbol);
  }
  fail(Fault::kInput,
       "run {} has an event at {}, which as nanoseconds since 1970 is before 2002, so 'time' may count clock "
       "ticks or another unit; state it, as in --set 'time = time * 4 ns', "
       "or if nanoseconds are meant, --set 'time = time * 1 ns'",
       run, first_event);
}

void refuse_coarse_start(uint32_t run, Nanos start, Nanos first_event, Nanos now) {
  if (const Unit* unit = unit_as_date(start, now); unit != nullptr && first_event >= kEarliestBareTime) {
    fail(Fault::kInput,
         "run {} has events in nanoseconds, but starts at {}, which looks like Unix {}; "
         "give 'since' and 'live' in nanoseconds",
         run, start, unit->name);
  }
}

}  // namespace corrow::dataset
