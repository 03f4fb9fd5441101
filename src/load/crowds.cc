#include "load/crowds.h"

#include <algorithm>
#include <ranges>

#include "snapshots/events.h"

namespace corrow::dataset {

Crowds::Crowds(const StretchJudge& judge, Stretch matches, double close)
    : judge_(judge),
      matches_(matches),
      close_(close),
      rows_(judge.stored().rows, kNoRow),
      rearranged_(judge.stored().rows),
      likenesses_(judge.columns().size()),
      follow_position_(judge.columns().size()) {
  for (const Match match : matches) rows_[match.at] = match.row;
  while (!matches.empty()) {
    const Crowd crowd = at_start(matches);
    matches = matches.subspan(crowd.matches.size());
    if (crowd.first + 1 == crowd.end) continue;
    crowds_.push_back(crowd);
    const auto is_broken = [](Match a, Match b) { return a.row + 1 != b.row; };
    if (crowd.matches.size() < crowd.end - crowd.first ||
        std::ranges::adjacent_find(crowd.matches, is_broken) != crowd.matches.end())
      std::fill(rearranged_.begin() + crowd.first, rearranged_.begin() + crowd.end, true);
  }
}

Crowd Crowds::at_start(Stretch matches) const {
  const std::span<const Nanos> times = times_of(judge_.stored());
  const auto follows = [&](size_t at) {
    return at > 0 && at < times.size() && static_cast<long double>(times[at]) - times[at - 1] <= close_;
  };
  uint32_t first = matches.front().at;
  uint32_t end = first + 1;
  while (follows(first)) --first;
  while (follows(end)) ++end;
  return {first, end, {matches.begin(), std::ranges::find_if(matches, [&](Match m) { return m.at >= end; })}};
}

std::optional<Match> Crowds::match_at(uint32_t at) const {
  return rows_[at] == kNoRow ? std::nullopt : std::optional(Match{rows_[at], at});
}

const Likeness& Crowds::likeness(size_t column) {
  std::optional<Likeness>& known = likenesses_[column];
  return known ? *known : known.emplace(judge_.columns()[column], matches_, judge_.stored().rows);
}

// Such a column goes the same way from the first to the last of nearly every crowd.
bool Crowds::follows_position(size_t column) {
  constexpr size_t kLeastCrowds = 8;
  constexpr size_t kCrowdsPerException = 50;
  std::optional<bool>& known = follow_position_[column];
  if (known) return *known;
  const SharedColumn& values = judge_.columns()[column];
  size_t rises = 0;
  size_t falls = 0;
  for (const Crowd& crowd : crowds_) {
    rises += values.stored_number(crowd.first) < values.stored_number(crowd.end - 1);
    falls += values.stored_number(crowd.first) > values.stored_number(crowd.end - 1);
  }
  const auto [fewer, more] = std::minmax(rises, falls);
  return known.emplace(more >= kLeastCrowds && fewer * kCrowdsPerException <= more);
}

bool Crowds::moves_with_position(size_t column, uint32_t at) {
  return rearranged_[at] && follows_position(column);
}

Crowds::Testimony Crowds::hear(Match match, uint32_t other) {
  Testimony testimony;
  bool is_measured_as_other = false;
  for (const auto [index, column] : judge_.columns() | std::views::enumerate) {
    if (column.stored(match.at) == column.stored(other)) continue;
    const Likeness& scale = likeness(index);
    // A very value speaks even in a column that follows nothing.
    const bool is_copy = column.keeps(Match{match.row, other});
    const bool is_exact = is_copy || column.keeps(match);
    const double place = is_exact ? scale.stored(is_copy ? other : match.at) : scale.given(match.row);
    const double tolerance = is_exact && !scale.follows() ? 0 : scale.tolerance();
    const auto misfit = [&](uint32_t at) { return std::max(std::abs(place - scale.stored(at)), tolerance); };
    const double weight = std::log((misfit(match.at) + 1) / (misfit(other) + 1));
    const bool can_vouch = !is_copy && !follows_position(index) && !column.rises_around({&match, 1});
    testimony.differs |= can_vouch;
    if (weight > 0) {
      if (moves_with_position(index, match.at)) continue;
      is_measured_as_other |= !scale.is_label(other);
      testimony.copies += is_copy && scale.is_unique(other);
    } else {
      if (!can_vouch) continue;
      testimony.is_refitted |= !is_exact && scale.follows() && misfit(match.at) == tolerance;
    }
    testimony.for_other += weight;
  }
  testimony.is_refitted &= !is_measured_as_other;
  return testimony;
}

}  // namespace corrow::dataset
