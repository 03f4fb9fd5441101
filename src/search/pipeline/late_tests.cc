#include "search/pipeline/late_tests.h"

#include <algorithm>

namespace corrow {
namespace {

// To look for a member's partners: in nanoseconds, and in bytes of its tile for the times.
constexpr double kPerMember = 40, kBytesOfTime = 4;

}  // namespace

LateTests::LateTests(Reader& reader, size_t role, Interval times, double windows_length)
    : early(reader.plan().roles[role].own_cut) {
  const std::vector<EventRole>& roles = reader.plan().roles;
  if (!ScanCost(reader, role, times).reads_store() || !roles[role].class_cut.passes_all() ||
      !roles[1 - role].class_cut.passes_all())
    return;
  // The partners' cut is taken to read the same columns, for those that pass its first step.
  const ScanCost others(reader, 1 - role, times);
  const Filter::Route partners =
      roles[1 - role].own_cut.route(others.reads_store() ? Filter::kStore : Filter::kMemory);
  const double with_partner = std::min(1.0, others.entries() * windows_length / length_of({{times}}) *
                                                (partners.steps.empty() ? 1 : partners.steps[0].passing));

  const Filter::Route route = early.route(Filter::kStore);
  auto cost_with = [&](size_t before) {
    double cost = 0, left = 1;
    for (size_t step = 0; step <= route.steps.size(); ++step) {
      if (step == before)
        cost += left * kPerMember + cost_of_reading(kBytesOfTime, left), left *= with_partner;
      if (step < route.steps.size()) cost += route.steps[step].cost(left), left *= route.steps[step].passing;
    }
    return cost;
  };
  constexpr size_t kMostEarly = 8;
  size_t best = route.steps.size();
  for (size_t before = 1; before < std::min(route.steps.size(), kMostEarly); ++before)
    if (cost_with(before) < cost_with(best)) best = before;
  late = Filter(std::span(route.steps).subspan(best));
  early = Filter(std::span(route.steps).first(best));
}

bool finish_tests(Members& members) {
  if (const Filter late = std::exchange(members.untested, {}); !late.passes_all())
    members.events =
        members.events.take(Tuples(expr::Subject::kEvent, members.events).select(late, Filter::kStore));
  return members.events.size() > 0;
}

}  // namespace corrow
