#include "load/slip.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <ranges>
#include <set>

#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

constexpr size_t kFirstField = 3;
constexpr size_t kLastStretchRows = 8;
constexpr size_t kLeastRows = 6;  // Fewer might match by chance.
constexpr size_t kRowsBetweenFarLooks = 1 << 18;
// A correction is not taken for a slip if that would need one so many times larger.
constexpr long double kFarLarger = 16;

std::string_view bytes_in(const Column& column, size_t first, size_t rows) {
  const size_t size = width(column.field.type);
  return std::string_view(column.data).substr(first * size, rows * size);
}

// Whether each value is below, at or above the one before. A new calibration keeps nearly all of that.
std::vector<int> steps_of(const Column& column, size_t first, size_t rows) {
  std::vector<int> steps;
  visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T>) {
      for (const auto [a, b] : column.values<T>().subspan(first, rows) | std::views::pairwise)
        steps.push_back(static_cast<int>(a < b) - static_cast<int>(b < a));
    }
  });
  return steps;
}

// The steps of a column in a stretch, and in all the stored rows.
struct Shape {
  std::string_view column;
  std::vector<int> given;
  std::vector<int> stored;

  size_t misses(size_t first) const {
    size_t count = 0;
    for (size_t step = 0; step < given.size(); ++step) count += given[step] != stored[first + step];
    return count;
  }

  // Unrelated values miss at about half of the steps.
  bool favours(size_t first, size_t other) const {
    constexpr size_t kLeastSteps = 48;  // Fewer might match by chance.
    return given.size() >= kLeastSteps && 10 * misses(first) <= given.size() &&
           4 * misses(other) > given.size();
  }
};

// Some rows of the upload, and the stored rows that have their numbers.
struct Stretch {
  const Table& events;
  const Table& stored;
  size_t row;
  size_t at;
  size_t rows;

  bool has_stored_numbers() const {
    return at + rows <= stored.rows &&
           std::ranges::equal(numbers_of(events).subspan(row, rows), numbers_of(stored).subspan(at, rows));
  }

  // Null unless it has the same type.
  const Column* before(const Column& given) const {
    const Column* column = stored.find(given.field.name);
    return column != nullptr && column->field == given.field && given.field.name != kAddress ? column
                                                                                             : nullptr;
  }

  bool matches(const Column& given, size_t first) const {
    return bytes_in(given, row, rows) == bytes_in(*before(given), first, rows);
  }

  bool varies(const Column& given) const {
    size_t steps = 0;
    for (size_t next = row + 1; next < row + rows; ++next)
      steps += bytes_in(given, next, 1) != bytes_in(given, next - 1, 1);
    return steps >= std::min(kStretchRows / 4, rows - 1);
  }

  bool never_repeats(const Column& given) const {
    std::set<std::string_view> values;
    for (size_t next = row; next < row + rows; ++next) values.insert(bytes_in(given, next, 1));
    return values.size() == rows;
  }

  // As a count of the rows would, whichever events they are.
  bool rises(const Column& given) const {
    return visit_type(given.field.type, [&]<class T>(T) {
      const std::span<const T> values = given.values<T>().subspan(row, rows);
      return std::ranges::adjacent_find(values, std::greater_equal<T>()) == values.end();
    });
  }

  std::vector<Shape> shapes() const {
    std::vector<Shape> all;
    for (const Column& given : events.columns | std::views::drop(kFirstField)) {
      if (const Column* old = stored.find(given.field.name); old != nullptr && given.field.name != kAddress)
        all.push_back({given.field.name, steps_of(given, row, rows), steps_of(*old, 0, stored.rows)});
    }
    return all;
  }

  // Of the time at that index, if these are the stored rows from `first` on.
  long double correction(size_t first, size_t index = 0) const {
    return static_cast<long double>(times_of(events)[row + index]) - times_of(stored)[first + index];
  }

  // How much the gaps between the times differ from those of the stored rows from `first` on.
  long double misfit(size_t first) const {
    long double sum = 0;
    for (size_t index = 1; index < rows; ++index)
      sum += std::abs(correction(first, index) - correction(first, index - 1));
    return sum;
  }

  // Whether the times, or an unchanged column, show that these are not the stored rows from `first` on.
  bool rules_out(size_t first) const {
    return misfit(first) > 2 * misfit(at) + static_cast<long double>(rows) ||
           std::ranges::any_of(events.columns | std::views::drop(kFirstField), [&](const Column& given) {
             return before(given) && matches(given, at) && !matches(given, first) && !rises(given);
           });
  }

  // Whether the correction breaks somewhere, and would go on to the end if the last row were that of the
  // stretch from `first`.
  bool slips_within(size_t first) const {
    for (size_t index = 0; index + 1 < rows; ++index) {
      const auto change = [&](size_t from, size_t to) {
        return std::abs(correction(from, to) - correction(at, index));
      };
      if (kFarLarger * change(first, rows - 1) < std::min(change(at, index + 1), change(at, rows - 1)))
        return true;
    }
    return false;
  }

  // Whether a column that was unchanged until just before is now changed at both ends, in even times.
  bool stops_matching(const Column& given) const {
    if (std::min(row, at) < 2 * rows) return false;
    const auto part_matches = [&](size_t back, size_t count) {
      return Stretch{events, stored, row + rows - back, at + rows - back, count}.matches(given,
                                                                                         at + rows - back);
    };
    return part_matches(3 * rows, rows) && !part_matches(rows, kLeastRows) &&
           !part_matches(kLeastRows, kLeastRows) && !rules_out(at - 1);
  }

  // The first stored row, up to `reach` away, from which the column has these very values.
  std::optional<size_t> find(const Column& given, size_t reach) const {
    const size_t first = at - std::min(at, reach);
    const std::string_view all = bytes_in(*before(given), first, at - first + reach + rows);
    const std::string_view wanted = bytes_in(given, row, rows);
    const auto* found =
        static_cast<const char*>(memmem(all.data(), all.size(), wanted.data(), wanted.size()));
    const size_t size = width(given.field.type);
    if (found == nullptr || (found - all.data()) % size != 0) return std::nullopt;
    return first + (found - all.data()) / size;
  }
};

// `tells` says whether a column's values are unlikely to match by chance.
std::optional<Slip> slip_in(Stretch stretch, bool (Stretch::*tells)(const Column&) const) {
  auto& [events, stored, row, at, rows] = stretch;
  rows = std::min({rows, events.rows - row, stored.rows - at});
  if (rows < kLeastRows || !stretch.has_stored_numbers()) return std::nullopt;
  for (const Column& given : events.columns | std::views::drop(kFirstField)) {
    if (!stretch.before(given) || stretch.matches(given, at)) continue;
    const bool far = row % kRowsBetweenFarLooks == 0 || stretch.stops_matching(given);
    const std::optional<size_t> other = stretch.find(given, far ? stored.rows : kNearRows);
    if (other && (stretch.*tells)(given) && !stretch.rules_out(*other))
      return Slip{given.field.name, numbers_of(events)[row], numbers_of(stored)[*other]};
  }
  return std::nullopt;
}

}  // namespace

std::optional<Slip> find_slip(const Table& events, size_t row, const Table& stored, size_t at) {
  // A short run has shorter stretches, so that one fits beside its own place.
  const size_t longest = std::clamp(events.rows / 4, kLeastRows, kStretchRows);
  if (row % longest == 0) {
    if (auto slip = slip_in({events, stored, row, at, longest}, &Stretch::varies)) return slip;
  }
  // No long one fits between a slip near the end and the end.
  if (row + 3 * longest < events.rows) return std::nullopt;
  // It is as short as one can be, so a part of it would match by chance.
  if (std::min(events.rows - row, stored.rows - at) < kLastStretchRows) return std::nullopt;
  return slip_in({events, stored, row, at, kLastStretchRows}, &Stretch::never_repeats);
}

Rivals find_rivals(const Table& events, size_t row, size_t rows, const Table& stored, size_t at) {
  const Stretch stretch{events, stored, row, at, rows};
  Rivals rivals;
  if (!stretch.has_stored_numbers()) return rivals;
  const std::vector<Shape> shapes = stretch.shapes();
  for (size_t first = 0; first + rows <= stored.rows; ++first) {
    if (first == at) continue;
    const Slip slip{"", numbers_of(events)[row], numbers_of(stored)[first]};
    if (!stretch.slips_within(first)) {
      if (stretch.rules_out(first) ||
          std::ranges::any_of(shapes, [&](const Shape& shape) { return shape.favours(at, first); }))
        continue;
      for (const Shape& shape : shapes)
        if (!rivals.likelier && shape.favours(first, at)) rivals.likelier.emplace(slip).column = shape.column;
      if (kFarLarger * std::abs(stretch.correction(at)) <= std::abs(stretch.correction(first))) continue;
    }
    if (first < at) rivals.earlier = slip;
    if (first > at && !rivals.later) rivals.later = slip;
  }
  return rivals;
}

}  // namespace corrow::dataset
