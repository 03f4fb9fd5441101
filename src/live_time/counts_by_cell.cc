// The first half of `rates`: the pairs of each row of live time, for each value of the prompt's column `by`.
#include <algorithm>
#include <map>
#include <mutex>
#include <set>

#include "live_time/live_cells.h"
#include "live_time/outputs.h"
#include "search/spec/probe_dt.h"
#include "search/spec/shifts.h"
#include "search/sweep/ladders.h"

namespace corrow {
namespace {

constexpr size_t kMostValues = 1000;
// A key of the tally holds a value, less the least, above a cell's index.
constexpr int kCellBits = 24;
constexpr int64_t kValueLimit = int64_t{1} << 36;
// Added to that for the sum of the squares of the pairs' numbers of rows, given a near that picks all.
// Without `by` the keys stay short, so that they fit a slot of a sweep.
constexpr uint64_t kSquares = uint64_t{1} << 62, kShortSquares = kFirstOutputKey;

struct CountingSink : Sink {
  void add(const Tuples& pairs, Page& page) override { count(pairs, page); }
  void add_sets(const Tuples& pairs, const RowSets& sets, size_t variants, Page& page) override {
    for (size_t variant = 0; variant < variants; ++variant) {
      Page own;
      add(pairs.take(sets.rows(variant)), own);
      for (const auto& [key, number] : own.tally) page.count(key_for(variant, key), number);
    }
  }
  std::function<void(const Tuples&, Page&)> count;
};

}  // namespace

std::unique_ptr<Sink> counting_sink(std::function<void(const Tuples&, Page&)> count) {
  auto sink = std::make_unique<CountingSink>();
  sink->count = std::move(count);
  return sink;
}

// Where the windows of m shifts overlap, a pair counts m times and adds m^2
// to the variance. Accidental pairs lie evenly, so it is the integral of m^2 over that of m.
double variance_per_count(const SearchSpec& search) {
  if (!search.shifts) return 1;
  const std::vector<Nanos>& shifts = search.shifts->all();
  const Offsets dt = possible_dt(search);
  const expr::Wide length = expr::Wide{dt.high} - dt.low + 1;
  expr::Wide shared = 0, sum = 0;  // The sum is of the shifts from `first` to before `last`.
  for (size_t first = 0, last = 0; last < shifts.size(); sum += shifts[last++]) {
    while (shifts[last] - shifts[first] >= length) sum -= shifts[first++];
    shared += (length - shifts[last]) * static_cast<int64_t>(last - first) + sum;
  }
  return 1 +
         2 * static_cast<double>(shared) / static_cast<double>(length) / static_cast<double>(shifts.size());
}

namespace {

class CountsByCell : public Output {
 public:
  explicit CountsByCell(const Plan& plan)
      : search_(plan.request.search), by_(plan.request.by), cells_(plan, {kAllTime}) {
    check(cells_.indices() >> kCellBits == 0, "a cell's index fits its key");
    if (search_.every_third) ordinals_ = plan.near[*search_.every_third].first_column;
    if (!by_) return;
    value_ = plan.compile(*by_);
    if (value_->type() == Type::kFloat64)
      by_->root().span.refuse(
          "this is a float, but rates go by an integer column, such as `module`. For bins, make a "
          "histogram.");
  }

  size_t bins() const override {
    return (by_ ? most_values() : 1) * (ordinals_ ? 2 : 1) * (cells_.all().size() + Tally::kGroupKeys) +
           cells_.rows();
  }

  std::unique_ptr<Sink> sink() const override {
    return counting_sink(std::bind_front(&CountsByCell::count, this));
  }

  void count(const Tuples& pairs, Page& page) const {
    const std::span<const Nanos> times = pairs[expr::Subject::kPrompt].times();
    const std::vector<double> values = value_ ? pairs.evaluate(*value_) : std::vector<double>();
    if (std::ranges::any_of(values, [](double value) { return std::isnan(value); }))
      by_->root().span.refuse(
          "this is null for some events. Leave them out, by a cut such as `not isnan(NAME)`.");
    std::map<uint64_t, int64_t> counts;
    std::set<double> seen;
    for (size_t first = 0, end = 0; first < times.size(); first = end) {
      const auto cell = cells_.within({times[first], times[first] + 1});
      end = first + 1;
      if (cell.empty()) continue;
      end = std::ranges::lower_bound(times, cell.front().times.back().end) - times.begin();
      if (!value_) counts[key_of(0, cell.front())] += static_cast<int64_t>(end - first);
      std::map<double, int64_t> own;
      for (size_t pair = first; value_ && pair < end; ++pair) ++own[values[pair]];
      for (const auto& [value, count] : own) {
        seen.insert(value);
        if (std::abs(value) >= kValueLimit)
          by_->root().span.refuse(std::format("its value {} is beyond the limit of 36 bits.", value));
        counts[key_of(static_cast<int64_t>(value), cell.front())] += count;
      }
      for (size_t row = first; ordinals_ && row < end; ++row)
        counts[squares_key() + key_of(value_ ? static_cast<int64_t>(values[row]) : 0, cell.front())] +=
            2 * pairs.near.columns[*ordinals_].values<int64_t>()[row] - 1;
    }
    if (value_) note_values(seen);
    page.tally.append_range(counts);
  }

  void check_so_far(const Tally& total) const override { require_few(values_in(total).size()); }

  // The keys of the rows of live time, and for each value its count in each of them.
  void report(const Tally& total, Json& report) const override {
    const std::set<int64_t> values = values_in(total);
    require_few(values.size());

    Json& rows = report["rows"] = Json::array();
    for (size_t row = 0; row < cells_.rows(); ++row) rows.push_back(cells_.keys_of(row));
    Json& all = report["counts"] = Json::array();
    for (int64_t value : values) {
      all.push_back({{"value", value}, {"counts", by_row(total, value, 0)}});
      if (ordinals_) all.back()["squares"] = by_row(total, value, squares_key());
    }
  }

 private:
  std::vector<int64_t> by_row(const Tally& total, int64_t value, uint64_t first_key) const {
    std::vector<int64_t> before{0};
    for (const LiveCells::Cell& cell : cells_.all())
      before.push_back(before.back() + total.at(first_key + key_of(value, cell)));
    std::vector<int64_t> counts;
    for (size_t row = 0; row < cells_.rows(); ++row) {
      const auto [first, end] = cells_.cells_of(row);
      counts.push_back(before[end] - before[first]);
    }
    return counts;
  }

  uint64_t squares_key() const { return by_ ? kSquares : kShortSquares; }
  uint64_t key_of(int64_t value, const LiveCells::Cell& cell) const {
    if (!by_) return kFirstOutputKey + cell.index;
    return kFirstOutputKey + (static_cast<uint64_t>(value + kValueLimit) << kCellBits) + cell.index;
  }

  std::set<int64_t> values_in(const Tally& total) const {
    if (!by_) return {0};
    std::set<int64_t> values;
    for (const auto& [key, count] : total)
      if (key >= kFirstOutputKey && key < kSquares)
        values.insert(static_cast<int64_t>((key - kFirstOutputKey) >> kCellBits) - kValueLimit);
    return values;
  }

  size_t rows_per_value() const { return std::max({cells_.rows(), cells_.all().size(), size_t{1}}); }
  size_t most_values() const { return std::clamp<size_t>(kMostRateRows / rows_per_value(), 1, kMostValues); }

  // A node's tally has the values of all its pages.
  void note_values(const std::set<double>& values) const {
    std::lock_guard lock(mutex_);
    seen_.insert_range(values);
    require_few(seen_.size());
  }

  void require_few(size_t values) const {
    if (values <= most_values()) return;
    if (most_values() == kMostValues)
      by_->root().span.refuse(std::format(
          "this has over the limit of {} values. Ask for some at a time, by a cut.", kMostValues));
    by_->root().span.refuse(std::format(
        "this has over {} values, each in {} runs or intervals, which is over the limit of {} rates. Ask for "
        "some at a time, by a cut or by `times`, or make `per` longer.",
        most_values(), rows_per_value(), kMostRateRows));
  }

  const SearchSpec& search_;
  const std::optional<expr::Expression>& by_;
  const LiveCells cells_;
  std::optional<expr::Program> value_;
  std::optional<size_t> ordinals_;  // The near column that numbers each pair's rows: see third_events.h.
  mutable std::mutex mutex_;
  mutable std::set<double> seen_;
};

}  // namespace

std::unique_ptr<Output> counts_by_cell_output(const Plan& plan) {
  return std::make_unique<CountsByCell>(plan);
}

}  // namespace corrow
