#include "load/crowds.h"

#include <algorithm>
#include <ranges>

#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

constexpr size_t kLeastPairs = 16;  // Fewer might be in the same order by chance.

// Whether the two columns order the pairs all alike or all oppositely, both as stored and as uploaded.
bool order_alike(const SharedColumn& one, const SharedColumn& other,
                 std::span<const std::pair<Match, Match>> pairs) {
  size_t alike = 0;
  size_t opposite = 0;
  const auto count = [&](double product) {
    alike += product > 0;
    opposite += product < 0;
  };
  for (const auto& [a, b] : pairs) {
    count((one.stored_number(a.at) - one.stored_number(b.at)) *
          (other.stored_number(a.at) - other.stored_number(b.at)));
    count((one.given_number(a.row) - one.given_number(b.row)) *
          (other.given_number(a.row) - other.given_number(b.row)));
  }
  return std::min(alike, opposite) == 0 && alike + opposite >= 2 * kLeastPairs;
}

}  // namespace

Crowds::Crowds(const StretchJudge& judge, Stretch matches, double close)
    : judge_(judge),
      matches_(matches),
      close_(close),
      rows_(judge.stored().rows, kNoRow),
      rearranged_(judge.stored().rows),
      likenesses_(judge.columns().size()),
      follow_position_(judge.columns().size()),
      rank_by_measurement_(judge.columns().size()) {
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

std::vector<std::pair<Match, Match>> Crowds::closest_pairs(const SharedColumn& column) const {
  std::vector<std::pair<Match, Match>> pairs;
  for (const Crowd& crowd : crowds_) {
    for (const auto [a, b] : crowd.matches | std::views::pairwise)
      if (column.stored(a.at) != column.stored(b.at)) pairs.emplace_back(a, b);
  }
  const std::span<const Nanos> times = times_of(judge_.stored());
  std::ranges::stable_sort(pairs, {}, [&](const auto& pair) {
    return static_cast<long double>(times[pair.second.at]) - times[pair.first.at];
  });
  pairs.resize(std::min(pairs.size(), std::max(kLeastPairs, pairs.size() / 2)));
  return pairs;
}

bool Crowds::ranks_by_measurement(size_t column) {
  std::optional<bool>& known = rank_by_measurement_[column];
  if (known) return *known;
  const SharedColumn& ranks = judge_.columns()[column];
  const auto pairs = closest_pairs(ranks);
  const auto kept = std::ranges::count_if(
      pairs, [&](const auto& pair) { return ranks.keeps(pair.first) && ranks.keeps(pair.second); });
  const auto is_its_measurement = [&](size_t index) {
    return index != column && order_alike(ranks, judge_.columns()[index], pairs) && likeness(index).follows();
  };
  return known.emplace(
      2 * kept > std::ssize(pairs) &&
      std::ranges::any_of(std::views::iota(size_t{0}, judge_.columns().size()), is_its_measurement));
}

Crowds::Testimony Crowds::hear(Match match, uint32_t other) {
  Testimony testimony;
  size_t unique_kept = 0;
  size_t columns_for_other = 0;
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
    const bool may_be_own = !is_copy && !column.rises_around({&match, 1});
    const bool can_vouch = may_be_own && !follows_position(index);
    testimony.keeps_own |= may_be_own && is_exact;
    unique_kept += can_vouch && is_exact && scale.is_unique(match.at);
    testimony.differs |= can_vouch;
    if (weight > 0) {
      if (moves_with_position(index, match.at)) continue;
      ++columns_for_other;
      is_measured_as_other |= !scale.is_label(other);
      testimony.copies += is_copy && scale.is_unique(other);
    } else {
      if (!can_vouch) continue;
      testimony.is_refitted |= !is_exact && scale.follows() && misfit(match.at) == tolerance;
    }
    testimony.for_other += weight;
  }
  testimony.is_refitted &= !is_measured_as_other;
  testimony.has_new_neighbours =
      rearranged_[match.at] && unique_kept > std::max<size_t>(1, columns_for_other);
  return testimony;
}

}  // namespace corrow::dataset
