// The first half of `rates`: the pairs of each row of live time, for each value of the prompt's column `by`.
#include <algorithm>
#include <map>
#include <set>

#include "search/live_time/live_cells.h"
#include "search/live_time/probe_dt.h"
#include "search/outputs/output.h"
#include "search/spec/shifts.h"

namespace corrow {
namespace {

constexpr size_t kMostValues = 1000;
// A key of the tally holds a value, less the least, above a cell's index.
constexpr int kCellBits = 24;
constexpr int64_t kValueLimit = int64_t{1} << 36;

// A count's variance over its mean. Where the windows of m shifts overlap, a pair counts m times and adds m^2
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

class CountsByCell : public Output {
 public:
  explicit CountsByCell(const Plan& plan)
      : search_(plan.request.search), by_(plan.request.by), cells_(plan, {kAllTime}) {
    check(cells_.indices() >> kCellBits == 0, "a cell's index fits its key");
    if (!by_) return;
    value_ = plan.compile(*by_);
    if (value_->type() == Type::kFloat64)
      by_->root().span.refuse(
          "this is a float, but rates go by an integer column, such as `module`. For bins, make a "
          "histogram.");
  }

  size_t bins() const override { return cells_.all().size() + cells_.rows(); }

  void add(const Tuples& pairs, Page& page) const override {
    const std::span<const Nanos> times = pairs[expr::Subject::kPrompt].times();
    const std::vector<double> values = value_ ? pairs.evaluate(*value_) : std::vector<double>();
    std::map<uint64_t, int64_t> counts;
    for (size_t first = 0, end = 0; first < times.size(); first = end) {
      const auto cell = cells_.within({times[first], times[first] + 1});
      end = first + 1;
      if (cell.empty()) continue;
      end = std::ranges::lower_bound(times, cell.front().times.back().end) - times.begin();
      if (!value_) counts[key_of(0, cell.front())] += static_cast<int64_t>(end - first);
      std::map<double, int64_t> own;
      for (size_t pair = first; value_ && pair < end; ++pair) ++own[values[pair]];
      require_few(own.size());
      for (const auto& [value, count] : own) {
        if (std::abs(value) >= kValueLimit)
          by_->root().span.refuse(std::format("its value {} is beyond the limit of 36 bits.", value));
        counts[key_of(static_cast<int64_t>(value), cell.front())] += count;
      }
    }
    page.tally.append_range(counts);
  }

  // For each value, the rows of live time with a `count` in place of their figures.
  void report(const Tally& total, Json& report) const override {
    std::set<int64_t> values;
    if (!by_) values.insert(0);
    for (const auto& [key, count] : total)
      if (key >= kFirstOutputKey)
        values.insert(static_cast<int64_t>((key - kFirstOutputKey) >> kCellBits) - kValueLimit);
    require_few(values.size());
    report["variance_per_count"] = variance_per_count(search_);
    Json& all = report["counts"] = Json::array();
    for (int64_t value : values) {
      std::vector<int64_t> before{0};
      for (const LiveCells::Cell& cell : cells_.all())
        before.push_back(before.back() + total.at(key_of(value, cell)));
      Json rows = Json::array();
      for (size_t row = 0; row < cells_.rows(); ++row) {
        const auto [first, end] = cells_.cells_of(row);
        rows.emplace_back(cells_.keys_of(row))["count"] = before[end] - before[first];
      }
      all.push_back({{"value", value}, {"rows", std::move(rows)}});
    }
  }

 private:
  static uint64_t key_of(int64_t value, const LiveCells::Cell& cell) {
    return kFirstOutputKey + (static_cast<uint64_t>(value + kValueLimit) << kCellBits) + cell.index;
  }

  void require_few(size_t values) const {
    if (values > kMostValues)
      by_->root().span.refuse(std::format(
          "this has over the limit of {} values. Ask for some at a time, by a cut.", kMostValues));
  }

  const SearchSpec& search_;
  const std::optional<expr::Expression>& by_;
  const LiveCells cells_;
  std::optional<expr::Program> value_;
};

}  // namespace

std::unique_ptr<Output> counts_by_cell_output(const Plan& plan) {
  return std::make_unique<CountsByCell>(plan);
}

}  // namespace corrow
