#include "search/spec/shifts.h"

#include <algorithm>
#include <ranges>

namespace corrow {
namespace {

using expr::Subject;

constexpr size_t kMostShifts = 100'000;

Nanos read_shift(const SpecEntry& entry) {
  const Nanos shift = entry.offset();
  if (shift < 0)
    entry.refuse("this is negative, but a shift looks for the delayed event later. Drop the sign.");
  return shift;
}

std::vector<Nanos> read_steps(const SpecEntry& entry) {
  entry.allow({"from", "step", "count"});
  const Nanos from = read_shift(entry["from"]), step = entry["step"].offset();
  const auto count = static_cast<Nanos>(entry["count"].whole(1, kMostShifts));
  if (step <= 0) entry["step"].refuse("this must be above 0.");
  if (count - 1 > (kMaxOffset - from) / step)
    entry.refuse("the last of these is over the limit of 36 years.");
  return {std::from_range, std::views::iota(Nanos{0}, count) |
                               std::views::transform([&](Nanos index) { return from + index * step; })};
}

std::vector<Nanos> read_list(const SpecEntry& entry) {
  if (!entry.json().is_array() || entry.json().empty())
    entry.refuse_sort(
        R"(a list of one or more times, such as ["2 s", "2.002 s"], or a table of `from`, `step` and `count`)");
  std::vector<Nanos> all;
  for (const SpecEntry& item : entry.items(kMostShifts)) all.push_back(read_shift(item));
  std::ranges::sort(all);
  if (const auto twice = std::ranges::adjacent_find(all); twice != all.end())
    entry.refuse(std::format("{} ns is there twice, and would count the same pairs again.", *twice));
  return all;
}

}  // namespace

Shifts::Shifts(const SpecEntry& entry)
    : all_(entry.json().is_object() ? read_steps(entry) : read_list(entry)) {
  sums_.push_back(0);
  for (Nanos shift : all_) sums_.push_back(sums_.back() + shift);
  const Nanos step = all_.size() > 1 ? all_[1] - all_[0] : 1;
  auto is_uneven = [&](Nanos shift, Nanos next) { return next - shift != step; };
  if (std::ranges::adjacent_find(all_, is_uneven) == all_.end()) step_ = step;
  if (all_.size() > 1)
    per_nanosecond_ = static_cast<double>(all_.size() - 1) / static_cast<double>(all_.back() - all_.front());
}

// Guesses that they are evenly spaced.
size_t Shifts::first_from(Nanos time) const {
  if (time <= all_.front()) return 0;
  if (time > all_.back()) return all_.size();
  const size_t before = std::min(
      static_cast<size_t>(static_cast<double>(time - all_.front()) * per_nanosecond_), all_.size() - 2);
  if (all_[before] < time && time <= all_[before + 1]) return before + 1;
  return std::ranges::lower_bound(all_, time) - all_.begin();
}

size_t Shifts::most_within(Nanos length) const {
  size_t most = 0;
  for (size_t first = 0; first < all_.size(); ++first)
    most = std::max(most, first_from(all_[first] + length + 1) - first);
  return most;
}

std::vector<Offsets> Shifts::stretches(Offsets window, Nanos gap) const {
  std::vector<Offsets> stretches;
  for (Nanos shift : all_) {
    if (stretches.empty() || shift + window.low - stretches.back().high > gap)
      stretches.push_back({shift + window.low});
    stretches.back().high = shift + window.high;
  }
  return stretches;
}

Json Shifts::to_json() const {
  if (!step_) return all_;
  return {{"from", all_.front()}, {"step", *step_}, {"count", all_.size()}};
}

void condense_shifts(Json& request) {
  const auto search = request.find("search");
  if (search == request.end() || !search->contains("shifts")) return;
  if (Json& shifts = (*search)["shifts"]; !shifts.is_null()) shifts = Shifts({shifts, "shifts"}).to_json();
}

std::vector<LookSpec> in_both_places(const std::vector<LookSpec>& vetoes) {
  std::vector<LookSpec> both;
  for (const LookSpec& veto : vetoes)
    for (Subject place : {Subject::kPrompt, Subject::kDelayed}) both.emplace_back(veto).place = place;
  return both;
}

}  // namespace corrow
