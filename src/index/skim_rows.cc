#include "index/skim_rows.h"

#include <bit>
#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "base/plain.h"
#include "index/footer.h"
#include "index/times.h"

namespace corrow {
namespace {

// A bit for each row.
using RowBits = std::vector<uint64_t>;
constexpr size_t kRowsInWord = 64;

// A row with so many others within a rule's span is taken to pair with them all, which bounds the work.
constexpr uint32_t kCrowdedRows = 48;
// A search's `distance` is rounded, but by far less.
constexpr double kReachMargin = 1 + 1e-9;

// Calls `visit` with the values of a column that holds numbers.
void with_numbers(const Column& column, auto visit) {
  visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T>)
      visit(column.values<std::conditional_t<std::is_same_v<T, bool>, uint8_t, T>>());
  });
}

template <std::floating_point T>
void bound(std::span<const T> values, ValueLimits& limits) {
  // Side by side, so that the compiler may use vectors.
  constexpr size_t kSide = 32;
  std::array<T, kSide> low, high, nan{};
  low.fill(INFINITY), high.fill(-INFINITY);
  auto take = [&](size_t lane, T value) {
    low[lane] = value < low[lane] ? value : low[lane];
    high[lane] = value > high[lane] ? value : high[lane];
    nan[lane] = std::isnan(value) ? 1 : nan[lane];
  };
  for (; values.size() >= kSide; values = values.subspan(kSide))
    for (size_t lane = 0; lane < kSide; ++lane) take(lane, values[lane]);
  for (const T value : values) take(0, value);
  limits.low = std::ranges::min(low), limits.high = std::ranges::max(high);
  limits.has_nan = std::ranges::max(nan) > 0;
}

template <std::integral T>
void bound(std::span<const T> values, ValueLimits& limits) {
  T low = values[0], high = low, all = low, any = low;
  for (const T value : values)
    low = std::min(low, value), high = std::max(high, value), all &= value, any |= value;
  limits.low = static_cast<double>(low), limits.high = static_cast<double>(high), limits.has_nan = 0;
  if (low >= 0) limits.ones = static_cast<uint64_t>(all), limits.zeros = ~static_cast<uint64_t>(any);
}

template <class T>
void mark_where(std::span<const T> values, RowBits& marks, auto holds) {
  for (uint64_t& word : marks) {
    std::array<uint8_t, kRowsInWord> each{};
    const size_t count = std::min(values.size(), kRowsInWord);
    for (size_t at = 0; at < count; ++at) each[at] = holds(values[at]);
    // The product moves the lowest bit of each byte into the top byte.
    for (size_t shift = 0; const uint64_t eight : std::bit_cast<std::array<uint64_t, 8>>(each))
      word |= (eight * 0x0102'0408'1020'4080 >> 56) << std::exchange(shift, shift + 8);
    values = values.subspan(count);
  }
}

template <class T>
void mark_outside(std::span<const T> values, const ValueLimits& limits, RowBits& marks) {
  if constexpr (std::is_same_v<T, float>) {
    // Rounded inward. Comparing floats is twice as quick.
    auto low = static_cast<float>(limits.low), high = static_cast<float>(limits.high);
    if (low < limits.low) low = std::nextafter(low, INFINITY);
    if (high > limits.high) high = std::nextafter(high, -INFINITY);
    mark_where(values, marks, [=](T value) { return (value < low) | (value > high); });
  } else if (limits.low > -INFINITY || limits.high < INFINITY) {
    mark_where(values, marks, [low = limits.low, high = limits.high](T value) {
      return (static_cast<double>(value) < low) | (static_cast<double>(value) > high);
    });
  }
  if constexpr (std::is_floating_point_v<T>) {
    if (!limits.has_nan) mark_where(values, marks, [](T value) { return std::isnan(value); });
  } else if (const uint64_t known = limits.ones | limits.zeros; known != 0) {
    check(std::in_range<T>(limits.ones), "a column can have the bits that a box asks for");
    mark_where(values, marks, [mask = static_cast<T>(known), ones = static_cast<T>(limits.ones)](T value) {
      return (value < 0) | (static_cast<T>(value & mask) != ones);
    });
  }
}

bool is_marked(const RowBits& marks, uint32_t row) {
  return (marks[row / kRowsInWord] >> row % kRowsInWord & 1) != 0;
}

void unmark(RowBits& marks, size_t first, size_t end) {
  for (size_t count = 0; first < end; first += count) {
    count = std::min(end - first, kRowsInWord - first % kRowsInWord);
    marks[first / kRowsInWord] &= ~(~uint64_t{0} >> (kRowsInWord - count) << first % kRowsInWord);
  }
}

size_t count_marked(const RowBits& marks) {
  return std::transform_reduce(marks.begin(), marks.end(), size_t{0}, std::plus(), std::popcount<uint64_t>);
}

void for_marked(const RowBits& marks, auto visit) {
  for (size_t word = 0; word < marks.size(); ++word)
    for (uint64_t left = marks[word]; left != 0; left &= left - 1)
      visit(static_cast<uint32_t>(word * kRowsInWord + std::countr_zero(left)));
}

class RuleFollower {
 public:
  RuleFollower(const Table& segment, const SkimRules& rules, ThreadPool* helpers)
      : segment_(segment),
        times_(segment.columns[kTimeColumn].values<Nanos>()),
        positions_(segment),
        edges_(rules.edges),
        outside_(rules.boxes.size(), RowBits(parts_for(segment.rows, kRowsInWord))) {
    for_each_index(helpers, rules.boxes.size(), [&](size_t box) {
      for (const ValueLimits& limits : rules.boxes[box])
        with_numbers(segment.columns[limits.column],
                     [&](auto values) { mark_outside(values, limits, outside_[box]); });
    });
  }

  std::vector<uint32_t> rows_of(const SkimRule& rule) const {
    RowBits marks = marks_of(rule.rows);
    for (size_t stretch = 0; stretch <= edges_.size(); ++stretch)
      if (!rule.covers(stretch % 2 == 1))
        unmark(marks, stretch > 0 ? edges_[stretch - 1].row : 0,
               stretch < edges_.size() ? edges_[stretch].row : segment_.rows);
    std::vector<uint32_t> rows;
    if (rule.is_list()) {
      rows.reserve(count_marked(marks));
      for_marked(marks, [&](uint32_t row) { rows.push_back(row); });
      return rows;
    }
    for (auto [from, to, row] : stretches_of(rule)) {
      while (row > 0 && times_[row - 1] >= from) --row;
      for (; row < times_.size() && times_[row] <= to; ++row)
        if (is_marked(marks, row)) rows.push_back(row);
    }
    return rows;
  }

 private:
  struct Stretch {
    Nanos from;
    Nanos to;      // Included.
    uint32_t row;  // Any that lies in it.
  };

  RowBits marks_of(const RowSet& set) const {
    RowBits marks(parts_for(segment_.rows, kRowsInWord), ~uint64_t{0});
    marks.back() >>= marks.size() * kRowsInWord - segment_.rows;
    for (const uint16_t box : set.without)
      if (box != RowSet::kNoBox) std::ranges::transform(marks, outside_[box], marks.begin(), std::bit_and());
    return marks;
  }

  bool are_close(const SkimRule& rule, uint32_t row, uint32_t other) const {
    if (rule.key != SkimRule::kNoKey && !are_equal(segment_.columns[rule.key], row, other)) return false;
    if (rule.reach == INFINITY) return true;
    const double squared = positions_.squared_distance(row, other);
    return std::isnan(squared) ? rule.nan_is_close != 0 : squared <= rule.reach * rule.reach * kReachMargin;
  }

  // Ascending and disjoint. They hold the times around every pair, and those that a pair reaches which has a
  // member in another segment. That one lies no later than the first row, or no earlier than the last.
  std::vector<Stretch> stretches_of(const SkimRule& rule) const {
    std::vector<Stretch> stretches;
    auto add = [&](uint32_t row, Nanos from, Nanos to) {
      Stretch own{shifted(from, -rule.around), shifted(to, rule.around), row};
      for (; !stretches.empty() && stretches.back().to >= own.from; stretches.pop_back())
        own = {std::min(own.from, stretches.back().from), std::max(own.to, stretches.back().to), row};
      stretches.push_back(own);
    };
    const auto last = static_cast<uint32_t>(times_.size() - 1);
    const RowBits prompts = marks_of(rule.prompts), delayed = marks_of(rule.delayed);
    // From each of the rarer members, to its farthest partner.
    auto look = [&]<int kStep>(const RowBits& anchors, const RowBits& partners) {
      for_marked(anchors, [&](uint32_t row) {
        const Nanos time = times_[row], limit = shifted(time, kStep * rule.span);
        auto is_within = [&](uint32_t other) {
          return other <= last && (kStep > 0 ? times_[other] <= limit : times_[other] >= limit);
        };
        uint32_t farthest = row;
        if (is_within(row + kStep * kCrowdedRows))
          return add(row, std::min(time, limit), std::max(time, limit));
        for (uint32_t other = row + kStep; is_within(other); other += kStep)
          if (is_marked(partners, other) && are_close(rule, row, other)) farthest = other;
        if (farthest != row) add(row, times_[std::min(row, farthest)], times_[std::max(row, farthest)]);
      });
    };
    add(0, times_[0], shifted(times_[0], rule.span));
    count_marked(prompts) < count_marked(delayed) ? look.template operator()<1>(prompts, delayed)
                                                  : look.template operator()<-1>(delayed, prompts);
    add(last, shifted(times_[last], -rule.span), times_[last]);
    return stretches;
  }

  const Table& segment_;
  std::span<const Nanos> times_;
  Positions positions_;
  std::span<const SkimRules::Edge> edges_;
  std::vector<RowBits> outside_;  // By box.
};

}  // namespace

Positions::Positions(const Table& segment) {
  const std::array axes{segment.find("x"), segment.find("y"), segment.find("z")};
  if (std::ranges::all_of(axes, [](const Column* axis) { return axis && is_float(axis->field.type); }))
    axes_ = axes;
}

std::vector<ValueLimits> bounds_of(const Table& segment, ThreadPool* helpers) {
  std::vector<ValueLimits> bounds(segment.columns.size());
  for_each_index(helpers, bounds.size(), [&](size_t column) {
    bounds[column].column = column;
    with_numbers(segment.columns[column], [&](auto values) { bound(values, bounds[column]); });
  });
  return bounds;
}

std::vector<std::vector<uint32_t>> rows_by_rules(const Table& segment, const SkimRules& rules,
                                                 ThreadPool* helpers) {
  const RuleFollower follower(segment, rules, helpers);
  std::vector<std::vector<uint32_t>> rows(rules.all.size());
  for_each_index(helpers, rows.size(), [&](size_t skim) { rows[skim] = follower.rows_of(rules.all[skim]); });
  return rows;
}

}  // namespace corrow
