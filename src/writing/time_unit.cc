#include "writing/time_unit.h"

#include <algorithm>
#include <array>

// journal/time-units.md gives the reasons for these bounds.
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

// Just after 10^9 s, since made-up times like to start at a power of ten.
constexpr Nanos kEarliestDate = nanoseconds(sys_days(2002y / January / 1).time_since_epoch()).count();
constexpr Nanos kLongestUsualRun = nanoseconds(days(31)).count();
constexpr Nanos kLeastUsualGap = 1000;  // Between a run's events, on average.
constexpr Nanos kDay = nanoseconds(days(1)).count();
constexpr Nanos kEndOf1970 = nanoseconds(days(365)).count();

// The unit in which the span starts between kEarliestDate and tomorrow, and also ends there unless it ends in
// nanoseconds. Null if there is none.
const Unit* unit_of_dates(Interval span, Nanos tomorrow) {
  const Nanos last = span.end >= kEarliestDate ? span.start : span.end;
  const auto found = std::ranges::find_if(kUnits, [&](const Unit& unit) {
    return span.start >= kEarliestDate / unit.length && last <= tomorrow / unit.length;
  });
  return found == kUnits.end() ? nullptr : &*found;
}

bool is_early(Interval span) { return span.start < kEndOf1970; }

}  // namespace

void refuse_coarse_times(std::span<const RunTimes> runs, const RunTable& table, Nanos now) {
  const Nanos tomorrow = std::min(now, INT64_MAX - kDay) + kDay;
  const auto suspect = std::ranges::find_if(runs, [&](const RunTimes& run) {
    const Unit* unit = unit_of_dates(run.span, tomorrow);
    if (unit == nullptr) return false;
    if (run.span.end >= kEarliestDate) return true;
    const Nanos length = run.span.end - run.span.start;
    return length * unit->length <= kLongestUsualRun || std::cmp_less(length / kLeastUsualGap, run.rows);
  });
  if (suspect == runs.end()) return;
  // A simulation that counts from 0 passes through such times on its way.
  const auto counts_from_zero = [&](Interval span) {
    return is_early(span) && unit_of_dates(span, tomorrow) == nullptr;
  };
  if (std::ranges::any_of(runs, counts_from_zero, &RunTimes::span) ||
      std::ranges::any_of(table.closed, is_early, &RunTable::Entry::span)) {
    return;
  }
  const Unit& unit = *unit_of_dates(suspect->span, tomorrow);
  if (suspect->span.end >= kEarliestDate) {
    fail(Fault::kInput,
         "run {} ends in nanoseconds, but starts at {}, which looks like Unix {}; "
         "give every 'time', 'since' and 'live' in nanoseconds",
         suspect->run, suspect->span.start, unit.name);
  }
  fail(Fault::kInput,
       "'time' must be in nanoseconds, but run {} starts at {}, which is in January 1970 "
       "and looks like Unix {} ({:%F %R} UTC); give --set 'time = time * 1 {}', "
       "or if nanoseconds are meant, --set 'time = time * 1 ns'",
       suspect->run, suspect->span.start, unit.name,
       sys_seconds(floor<seconds>(nanoseconds(suspect->span.start * unit.length))), unit.symbol);
}

void refuse_undated_times(std::span<const RunTimes> runs, const RunTable& table) {
  const auto is_undated = [](Interval span) { return span.start < kEarliestDate; };
  const auto suspect = std::ranges::find_if(runs, is_undated, &RunTimes::span);
  if (suspect == runs.end() || std::ranges::any_of(table.closed, is_undated, &RunTable::Entry::span)) return;
  fail(Fault::kInput,
       "run {} starts at {}, which as nanoseconds since 1970 is before 2002, so 'time' may count clock ticks "
       "or another unit; state it, as in --set 'time = time * 4 ns', "
       "or if nanoseconds are meant, --set 'time = time * 1 ns'",
       suspect->run, suspect->span.start);
}

}  // namespace corrow::dataset
