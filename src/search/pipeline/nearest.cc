#include "search/pipeline/nearest.h"

#include <algorithm>
#include <bit>

namespace corrow {
namespace {

constexpr size_t kLeafEntries = 32;

// As the language computes it. Each step keeps order, so a box's nearest point gives a true bound.
double distance_between(const NearestTree::Point& a, const NearestTree::Point& b) {
  const double dx = a[0] - b[0], dy = a[1] - b[1], dz = a[2] - b[2];
  return std::sqrt(dx * dx + dy * dy + dz * dz);
}

bool is_finite(const NearestTree::Point& point) {
  return std::ranges::all_of(point, [](double value) { return std::isfinite(value); });
}

}  // namespace

NearestTree::NearestTree(const kernels::Positions& positions, size_t count, size_t usual_span) {
  entries_.reserve(count);
  for (uint32_t index = 0; index < count; ++index)
    if (const Point point{positions[0][index], positions[1][index], positions[2][index]}; is_finite(point))
      entries_.push_back({point, index});
  boxes_.resize(2 * std::bit_ceil(entries_.size() / kLeafEntries + 1));
  if (!entries_.empty()) build(1, entries_, usual_span);
}

void NearestTree::build(size_t box, std::span<Entry> entries, size_t usual_span) {
  Box made{entries[0].point, entries[0].point, entries[0].index, entries[0].index};
  for (const auto& [point, index] : entries) {
    for (size_t axis = 0; axis < point.size(); ++axis) {
      made.low[axis] = std::min(made.low[axis], point[axis]);
      made.high[axis] = std::max(made.high[axis], point[axis]);
    }
    made.first = std::min(made.first, index);
    made.last = std::max(made.last, index);
  }
  boxes_[box] = made;
  if (entries.size() <= kLeafEntries) return;

  const size_t half = entries.size() / 2;
  if (entries.size() <= 2 * usual_span) {
    const size_t widest =
        std::ranges::max({0, 1, 2}, {}, [&](size_t axis) { return made.high[axis] - made.low[axis]; });
    std::ranges::nth_element(entries, entries.begin() + half, {},
                             [&](const Entry& entry) { return std::pair(entry.point[widest], entry.index); });
  }
  build(2 * box, entries.first(half), usual_span);
  build(2 * box + 1, entries.subspan(half), usual_span);
}

Closeness NearestTree::at_best(size_t box, const Query& query) const {
  const auto& [low, high, first, last] = boxes_[box];
  if (last < query.first || first >= query.end) return {};
  Point nearest;
  for (size_t axis = 0; axis < nearest.size(); ++axis)
    nearest[axis] = std::clamp(query.point[axis], low[axis], high[axis]);
  return {distance_between(query.point, nearest), std::min(last, query.end - 1)};
}

void NearestTree::improve(const Query& query, Closeness& best) const {
  if (!entries_.empty() && is_finite(query.point)) search(1, entries_, query, best);
}

void NearestTree::search(size_t box, std::span<const Entry> entries, const Query& query,
                         Closeness& best) const {
  if (entries.size() <= kLeafEntries) {
    for (const auto& [point, index] : entries) {
      const Closeness tried{distance_between(query.point, point), index};
      if (tried.beats(best) && query.first <= index && index < query.end &&
          !std::ranges::contains(query.left_out, index))
        best = tried;
    }
    return;
  }
  const std::array halves{entries.first(entries.size() / 2), entries.subspan(entries.size() / 2)};
  const std::array bounds{at_best(2 * box, query), at_best(2 * box + 1, query)};
  const size_t likelier = bounds[1].beats(bounds[0]);
  for (size_t half : {likelier, 1 - likelier})
    if (bounds[half].beats(best)) search(2 * box + half, halves[half], query, best);
}

}  // namespace corrow
