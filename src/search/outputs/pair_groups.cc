#include "search/outputs/pair_groups.h"

#include <algorithm>
#include <map>
#include <set>

#include "search/spec/bins.h"
#include "search/spec/scope.h"

namespace corrow {
namespace {

using expr::floor_divide;

// An answer, with its underflows and overflows, where each group counts as a tally holds it.
constexpr size_t kMostCells = 4 * kMaxBins;

}  // namespace

PairGroups::PairGroups(const Plan& plan, uint64_t keys, size_t cells)
    : plan_(plan), keys_(keys), cells_(cells) {
  const SearchRequest& request = plan.request;
  const Timeline& timeline = *plan.timeline;
  if (request.per_run)
    for (const Timeline::Run& run : timeline.runs) ends_.push_back(run.number);
  if (request.per)
    for (const auto& [start, end] : request.per->intervals) ends_.insert(ends_.end(), {start, end});
  std::ranges::sort(ends_);
  uint64_t slots = ends_.size() + 1;
  if (request.per && request.per->step != 0 && !timeline.segments.empty()) {
    first_step_ = floor_divide(timeline.segments.front().stored.first_time, request.per->step);
    // All nodes must make the same keys, though some may know of a merge that goes beyond the snapshot.
    const Timeline::Segment& last = timeline.segments.back();
    slots = time_between(first_step_, floor_divide(end_of_events(timeline, last) - 1, request.per->step)) + 1;
  }
  const uint64_t room = INT64_MAX / keys / slots;
  if (room < 2) fail(Fault::kInput, "options.per: this makes too many intervals. Make them longer.");
  if (!request.by) return;
  by_ = plan.compile(*request.by);
  if (by_->type() == Type::kFloat64 && !timeline.segments.empty())
    request.by->root().span.refuse("this is a float. Name an integer, or make it an axis.");
  values_ = room;
}

void PairGroups::check_size(size_t groups) const {
  if (are_several() && groups > kMostCells / std::max(cells_, Tally::kGroupKeys))
    fail(Fault::kInput,
         "options: `per` and `by` make over {} histograms of this size. Ask for fewer bins, intervals or "
         "values.",
         kMostCells / std::max(cells_, Tally::kGroupKeys));
}

void PairGroups::check_size(const Tally& total) const {
  if (!are_several()) return;
  std::set<uint64_t> groups;
  for (uint64_t last = UINT64_MAX; const auto& [key, count] : total)
    if (const uint64_t group = (key - kFirstOutputKey) / keys_; key >= kFirstOutputKey && group != last)
      groups.insert(last = group);
  check_size(groups.size());
}

std::pair<uint64_t, Interval> PairGroups::slot_at(Nanos time_or_run) const {
  const std::optional<PerSpec>& per = plan_.request.per;
  if (per && per->step != 0) {
    const Nanos step = floor_divide(time_or_run, per->step);
    const Nanos start = shifted(time_or_run, -expr::floor_modulo(time_or_run, per->step));
    return {step - first_step_,
            {start, shifted(time_or_run, per->step - expr::floor_modulo(time_or_run, per->step))}};
  }
  const uint64_t slot = std::ranges::upper_bound(ends_, time_or_run) - ends_.begin();
  const bool is_first = slot == 0, is_last = slot == ends_.size();
  return {per && (is_first || is_last) ? kNone : slot,
          {is_first ? kAllTime.start : ends_[slot - 1], is_last ? kAllTime.end : ends_[slot]}};
}

void PairGroups::number(const Tuples& pairs, Numbers& met, std::span<uint32_t> numbers) const {
  auto number_of = [&](uint64_t group) {
    const auto [known, is_new] = met.of_group.try_emplace(group, met.all.size());
    if (is_new) {
      met.all.push_back(group);
      check_size(met.all.size() - met.of_group.count(kNone));
    }
    return known->second;
  };
  if (!are_several()) return void(number_of(0));
  const Events& prompts = pairs[expr::Subject::kPrompt];
  const Nanos* places = plan_.request.per_run ? prompts.keys(kRunColumn)
                        : plan_.request.per   ? prompts.stored_times().data()
                                              : nullptr;
  std::vector<expr::Wide> values(by_ ? pairs.size() : 0);
  if (by_) by_->evaluate(pairs.bind(*by_), values);
  const auto half = static_cast<int64_t>(values_ / 2);
  auto [slot, shared] = slot_at(places ? places[0] : 0);
  // Neighbours mostly share their slot, and have few values.
  std::array<std::pair<std::optional<uint64_t>, uint32_t>, 64> recent{};
  for (size_t pair = 0; pair < pairs.size(); ++pair) {
    if (places && (places[pair] < shared.start || places[pair] >= shared.end))
      std::tie(slot, shared) = slot_at(places[pair]);
    if (by_ && (values[pair] < -half || values[pair] >= half))
      plan_.request.by->root().span.refuse(std::format(
          "for some pair this is null, or beyond {} in size. Cut such pairs, or make it an axis.", half));
    const uint64_t group =
        slot == kNone ? kNone : slot * values_ + (by_ ? static_cast<int64_t>(values[pair]) + half : 0);
    auto& [known, number] = recent[group % recent.size()];
    if (known != group) known = group, number = number_of(group);
    numbers[pair] = number;
  }
}

std::vector<PairGroups::Row> PairGroups::rows() const {
  const Timeline& timeline = *plan_.timeline;
  const std::optional<PerSpec>& per = plan_.request.per;
  auto slot_after = [&](Nanos end) -> uint64_t {
    return std::ranges::upper_bound(ends_, end) - ends_.begin();
  };
  std::vector<Row> rows;
  if (plan_.request.per_run) {
    for (const auto& [run, times] : std::views::zip(timeline.runs, plan_.scope.by_run(timeline)))
      if (!times.empty()) rows.push_back({run.number, slot_after(run.number), slot_after(run.number) + 1});
  } else if (!per) {
    rows.emplace_back();
  } else if (per->step == 0) {
    for (const auto& [start, end] : per->intervals)
      rows.push_back({{start, end}, slot_after(start), slot_after(end)});
  } else {
    Nanos step = kAllTime.start;
    for (const auto& [start, end] : plan_.scope.all_times(timeline)) {
      for (step = std::max(step, floor_divide(start, per->step)); step <= floor_divide(end - 1, per->step);
           ++step) {
        const uint64_t slot = step < first_step_ ? 0 : step - first_step_;
        rows.push_back(
            {{step * per->step, shifted(step * per->step, per->step)}, slot, slot + (step >= first_step_)});
        check_size(rows.size());
      }
    }
  }
  return rows;
}

std::vector<Tally> PairGroups::split(const Tally& total, Json& groups) const {
  std::map<uint64_t, std::map<uint64_t, std::vector<Increment>>> by_slot;
  std::map<uint64_t, size_t> places;  // Of the values.
  for (const auto& [key, count] : total) {
    if (key < kFirstOutputKey) continue;
    const uint64_t group = (key - kFirstOutputKey) / keys_;
    by_slot[group / values_][group % values_].emplace_back(key - group * keys_, count);
    places[group % values_];
  }
  if (!by_) places[0];
  const std::vector<Row> all = rows();
  check_size(all.size() * places.size());
  if (plan_.request.per_run || plan_.request.per)
    groups.push_back(
        {{"of", plan_.request.per_run ? "run" : "time"},
         {"values", all | std::views::transform(&Row::label) | std::ranges::to<Json::array_t>()}});
  Json::array_t values;
  for (auto& [value, place] : places) {
    place = values.size();
    values.emplace_back(static_cast<int64_t>(value - values_ / 2));
  }
  if (by_) groups.push_back({{"of", plan_.request.by_name}, {"values", std::move(values)}});

  std::vector<Tally> tallies(all.size() * places.size());
  for (const auto& [index, row] : std::views::enumerate(all))
    for (auto slot = by_slot.lower_bound(row.first_slot); slot != by_slot.end() && slot->first < row.end_slot;
         ++slot)
      for (const auto& [value, counts] : slot->second)
        add(tallies[index * places.size() + places.at(value)], counts);
  return tallies;
}

}  // namespace corrow
