#include "load/trades.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace corrow::dataset {
namespace {

struct Rank {
  int64_t less = 0;  // So many values are.
  int64_t equal = 0;
};

// By row, among those of `rows`.
std::vector<Rank> ranks_of(const Values& values, std::vector<uint32_t> rows) {
  std::ranges::sort(rows, {}, [&](uint32_t row) { return values[row]; });
  std::vector<Rank> ranks(values.size());
  for (const auto equal :
       rows | std::views::chunk_by([&](uint32_t a, uint32_t b) { return values[a] == values[b]; }))
    for (const uint32_t row : equal) ranks[row] = {equal.begin() - rows.begin(), std::ssize(equal)};
  return ranks;
}

// A calibration does, however the ties have traded. It needs no sort.
bool keep_order_of_least(auto& ties, const Values& before, const Values& now) {
  std::pair<long double, long double> last(NAN, NAN);
  for (const auto tie : ties) {
    const auto least_of = [&](const Values& values) {
      return values[std::ranges::min(tie, {}, [&](uint32_t row) { return values[row]; })];
    };
    const std::pair least(least_of(before), least_of(now));
    if ((least.first - last.first) * (least.second - last.second) < 0) return false;
    last = least;
  }
  return true;
}

// How the new ranks of one time's events lie to the saved ones.
struct Fit {
  Fit(std::span<const uint32_t> tie, std::span<const Rank> before, std::span<const Rank> now) {
    std::vector given(std::from_range, tie), saved = given;
    std::ranges::sort(given, {},
                      [&](uint32_t row) { return std::tuple(now[row].less, before[row].less, row); });
    std::ranges::sort(saved, {},
                      [&](uint32_t row) { return std::tuple(before[row].less, now[row].less, row); });
    const auto distance = [&](uint32_t row, uint32_t other) {
      return std::abs(now[row].less - before[other].less);
    };
    for (const auto [row, fitting] : std::views::zip(given, saved)) {
      change = std::max(change, distance(row, fitting));
      // One fit that fails moves only one of the two. And the more events tie, the better some order fits.
      const int64_t both = std::min(distance(row, row), distance(fitting, fitting)) / (2 * std::ssize(tie));
      // A value that many events have is none's own.
      const int64_t beyond = both - std::max(before[row].equal, before[fitting].equal);
      if (beyond > miss) std::tie(miss, missed) = std::pair(beyond, std::pair(row, fitting));
    }
  }

  int64_t change = 0;  // The greatest, in the order that fits best.
  int64_t miss = 0;    // What chance can't explain, in the order that was given.
  Trades::Pair missed;
};

}  // namespace

std::optional<Trades::Pair> Trades::compare(std::span<const Nanos> times, const Values& before,
                                            const Values& now, bool bears_noise) {
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < times.size(); ++row)
    if (!std::isunordered(before[row], now[row])) rows.push_back(row);
  const uint64_t turned = within_ties_.failed;
  for (const auto [a, b] : rows | std::views::pairwise) {
    if (before[a] != before[b] && now[a] != now[b])
      (times[a] == times[b] ? within_ties_ : between_times_)
          .add((before[a] < before[b]) == (now[a] < now[b]));
  }
  if (within_ties_.failed == turned || between_times_.opposite().is_rule()) return std::nullopt;
  auto ties = rows | std::views::chunk_by([&](uint32_t a, uint32_t b) { return times[a] == times[b]; });
  if (!bears_noise && !keep_order_of_least(ties, before, now)) {
    is_noisy_ = true;
    return std::nullopt;
  }

  const std::vector saved_ranks = ranks_of(before, rows), new_ranks = ranks_of(now, rows);
  std::vector<int64_t> changes;
  std::vector<Fit> traded;
  for (const auto tie : ties) {
    const Fit fit(tie, saved_ranks, new_ranks);
    changes.push_back(fit.change);
    if (fit.miss > fit.change) traded.push_back(fit);
  }
  std::ranges::sort(changes, std::greater());
  std::ranges::sort(traded, std::greater(), &Fit::miss);
  is_noisy_ |= changes.front() > 0;
  // So each fit that fails wildly hides one trade, and not all.
  for (const auto& [fit, change] : std::views::zip(traded, changes))
    if (fit.miss > change) return traded.front().missed;
  return std::nullopt;
}

}  // namespace corrow::dataset
