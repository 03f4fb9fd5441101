#include <algorithm>
#include <cmath>
#include <format>
#include <ranges>

#include "base/release.h"
#include "expr/fine_times.h"
#include "search/outputs/exact_sums.h"
#include "search/outputs/output.h"
#include "search/outputs/pair_groups.h"
#include "search/spec/bins.h"
#include "search/sweep/ladders.h"

namespace corrow {
namespace {

bool reads_near(const expr::Program& program) {
  return std::ranges::contains(program.inputs(), expr::Source::kNear, &expr::Input::source);
}

// Release 0.8.0 moved `dt` to the ticks of a clock that it took from the bins, or from rounded times.
bool was_binned_by_ticks(const AxisSpec& axis, const Timeline& timeline) {
  const auto is_time = [](const expr::Input& input) {
    return input.source == expr::Source::kDt || input.name == "time";
  };
  if (!std::ranges::all_of(axis.of.inputs(), is_time)) return false;
  const std::vector<double> widths = expr::widths_in_time(axis.of.root(), axis.edges);
  return std::ranges::any_of(timeline.runs, &Timeline::Run::rounded) ||
         (!widths.empty() && widths[0] < 1e9 && widths[0] != std::round(widths[0]));
}

class Axis {
 public:
  Axis(const AxisSpec& spec, const Plan& plan)
      : spec_(spec),
        program_(plan.compile(spec.of)),
        doubted_(spec.bare && !spec.bare->meet_events(*plan.timeline)) {
    if (plan.request.level < kLevel8 && was_binned_by_ticks(spec, *plan.timeline))
      throw NeedsUpgrade("a histogram of times that were rounded, or whose bins are no whole nanoseconds,");
  }

  // The underflow, the bins and the overflow.
  size_t cells() const { return spec_.edges.bins() + 2; }
  bool needs_near() const { return reads_near(program_); }

  // Takes each pair's cell among the axes so far to its cell with this one added.
  void refine(const Tuples& pairs, std::span<uint32_t> places) const {
    auto place_among = [&](const auto& edges, const auto& values) {
      const expr::BinFinder cell_of(edges);
      for (size_t i = 0; i < places.size(); ++i) places[i] = places[i] * cells() + cell_of(values[i]);
    };
    if (spec_.edges.whole.empty() || program_.type() == Type::kFloat64)
      return place_among(spec_.edges.real, pairs.evaluate(program_));
    std::vector<expr::Wide> values(pairs.size());
    program_.evaluate(pairs.bind(program_), values);
    place_among(spec_.edges.whole, values);
  }

  // `counts` are of all cells, and this axis moves on every `stride` of them. Edges that miss nearly every
  // pair were not meant in mm or ns.
  void check_unit(std::span<const int64_t> counts, size_t stride) const {
    constexpr int64_t kMostMissedForEach = 100;
    if (!doubted_) return;
    int64_t inside = 0;
    int64_t outside = 0;
    for (const auto [cell, count] : std::views::enumerate(counts)) {
      const size_t own = cell / stride % cells();
      (own == 0 || own == cells() - 1 ? outside : inside) += count;
    }
    if (outside > kMostMissedForEach * inside) spec_.bare->refuse();
  }

  Json describe() const {
    Json::array_t edges;
    for (size_t index = 0; index <= spec_.edges.bins(); ++index) {
      const expr::Number edge = spec_.edges[index];
      edges.push_back(
          edge.integer && std::in_range<int64_t>(edge.whole())    ? Json(static_cast<int64_t>(edge.whole()))
          : edge.integer && std::in_range<uint64_t>(edge.whole()) ? Json(static_cast<uint64_t>(edge.whole()))
                                                                  : Json(edge.real));
    }
    return {{"of", spec_.of.text()},
            {"unit", expr::unit_name(spec_.of.root().kind)},
            {"edges", std::move(edges)}};
  }

 private:
  const AxisSpec& spec_;
  expr::Program program_;
  bool doubted_;
};

// For each cell, the sum of the weights and that of their squares. They are exact, so a tally adds them up to
// the same bits however the search is sliced.
class WeightSums {
 public:
  explicit WeightSums(size_t cells) : cells_(cells), sums_(2 * cells) {}
  static uint64_t keys_for(size_t cells) { return 2 * cells * ExactSums::kPlanes; }
  WeightSums(size_t cells, const Tally& total) : WeightSums(cells) {
    for (const auto& [key, count] : total)
      if (key >= first_key())
        sums_.entry((key - first_key()) / (2 * cells), (key - first_key()) % (2 * cells)) = count;
  }

  void add(std::span<const uint32_t> cells, std::span<const double> weights) {
    for (auto [cell, weight] : std::views::zip(cells, weights)) {
      sums_.add(cell, weight);
      sums_.add(cells_ + cell, weight * weight);
    }
  }

  void move_to(Page& page) {
    sums_.carry();
    for (size_t plane = 0; plane < ExactSums::kPlanes; ++plane)
      for (auto [sum, digit] : std::views::enumerate(sums_.plane(plane)))
        if (digit != 0) page.count(first_key() + plane * 2 * cells_ + sum, digit);
    sums_ = ExactSums(2 * cells_);
  }

  // JSON has no NaN and no infinity, so those are text.
  void report(Json& histogram) const {
    for (size_t sum = 0; sum < 2 * cells_; ++sum) {
      const double value = sums_[sum];
      histogram[sum < cells_ ? "sums" : "squares"].push_back(
          std::isfinite(value) ? Json(value) : Json(std::format("{}", value)));
    }
  }

 private:
  uint64_t first_key() const { return kFirstOutputKey + cells_; }

  size_t cells_;
  ExactSums sums_;
};

// Takes one page's pairs. Their cells are saved up, since those that repeat can then be counted together.
class PageFiller : public Output {
 public:
  PageFiller(const std::vector<Axis>& axes, size_t cells, const std::optional<expr::Program>& weight)
      : axes_(axes), cells_(cells), weight_(weight), sums_(cells) {}

  bool needs_near() const override {
    return std::ranges::any_of(axes_, &Axis::needs_near) || (weight_ && reads_near(*weight_));
  }

  void add(const Tuples& pairs, Page& page) const override {
    saved_.resize(saved_.size() + pairs.size());
    for (const Axis& axis : axes_) axis.refine(pairs, std::span(saved_).last(pairs.size()));
    if (weight_) sums_.add(std::span(saved_).last(pairs.size()), pairs.evaluate(*weight_));
    if (saved_.size() >= kMostSaved) flush(page);
  }

  void add_sets(const Tuples& pairs, const RowSets& sets, size_t variants, Page& page) const override {
    Indices cells(pairs.size());
    for (const Axis& axis : axes_) axis.refine(pairs, cells);
    const std::vector<double> weights = weight_ ? pairs.evaluate(*weight_) : std::vector<double>();
    for (size_t variant = 0; variant < variants; ++variant) {
      saved_ = sets.rows(variant);
      if (saved_.empty()) continue;
      std::vector<double> own;
      if (weight_)
        own.assign_range(saved_ | std::views::transform([&](uint32_t pair) { return weights[pair]; }));
      for (uint32_t& pair : saved_) pair = cells[pair];
      if (weight_) sums_.add(saved_, own);
      const size_t before = page.tally.size();
      flush(page);
      for (auto& [key, number] : std::span(page.tally).subspan(before)) key = key_for(variant, key);
    }
  }

  void flush(Page& page) const {
    if (saved_.size() < cells_) {
      page.tally.append_range(
          saved_ | std::views::transform([](uint32_t cell) { return Increment{kFirstOutputKey + cell, 1}; }));
    } else {
      std::vector<uint32_t> counts(cells_);
      for (uint32_t cell : saved_) ++counts[cell];
      for (size_t cell = 0; cell < cells_; ++cell)
        if (counts[cell] > 0) page.count(kFirstOutputKey + cell, counts[cell]);
    }
    saved_.clear();
    if (weight_) sums_.move_to(page);
  }

 private:
  static constexpr size_t kMostSaved = 1 << 22;

  const std::vector<Axis>& axes_;
  size_t cells_;
  const std::optional<expr::Program>& weight_;
  // Unlike other outputs, this one belongs to a single thread.
  mutable Indices saved_;
  mutable WeightSums sums_;
};

// The same for each group of the pairs.
class GroupFiller : public Output {
 public:
  GroupFiller(const PairGroups& groups, PageFiller empty) : groups_(groups), empty_(std::move(empty)) {}

  bool needs_near() const override { return empty_.needs_near(); }

  void add(const Tuples& pairs, Page& page) const override {
    for (const auto& [group, own] : groups_.part(pairs)) {
      const PageFiller& filler = fillers_.try_emplace(group, empty_).first->second;
      groups_.check_size(fillers_.size());
      in_group(group, page, [&] { filler.add(pairs.take(own), page); });
    }
  }

  void flush(Page& page) const {
    for (const auto& [group, filler] : fillers_) in_group(group, page, [&] { filler.flush(page); });
  }

 private:
  void in_group(uint64_t group, Page& page, auto count) const {
    const size_t before = page.tally.size();
    count();
    for (auto& [key, number] : std::span(page.tally).subspan(before)) key = groups_.key_in(group, key);
  }

  const PairGroups& groups_;
  const PageFiller empty_;
  mutable std::map<uint64_t, PageFiller> fillers_;
};

class Histogram : public Output {
 public:
  explicit Histogram(const Plan& plan) {
    for (const AxisSpec& spec : plan.request.axes) cells_ *= axes_.emplace_back(spec, plan).cells();
    if (plan.request.weight) weight_ = plan.compile(*plan.request.weight);
    groups_.emplace(plan, cells_ + (weight_ ? WeightSums::keys_for(cells_) : 0), bins_of_one());
  }

  size_t bins() const override {
    return groups_->are_several() ? std::max(bins_of_one(), kMaxBins) : bins_of_one();
  }
  size_t bins_of_one() const {
    // A bin's count, and the digits that its two exact sums usually take.
    constexpr size_t kCountsWithWeight = 16;
    return cells_ * (weight_ ? kCountsWithWeight : 1);
  }
  bool needs_near() const override { return PageFiller(axes_, cells_, weight_).needs_near(); }

  void add_sets(const Tuples& pairs, const RowSets& sets, size_t variants, Page& page) const override {
    PageFiller(axes_, cells_, weight_).add_sets(pairs, sets, variants, page);
  }

  Page run(const Slice& slice, const PageLimits& limits, Reader& reader) const override {
    auto fill = [&](const auto& filler) {
      Page page = filler.run(slice, limits, reader);
      filler.flush(page);
      return page;
    };
    const PageFiller filler(axes_, cells_, weight_);
    return groups_->are_several() ? fill(GroupFiller(*groups_, filler)) : fill(filler);
  }

  void check_so_far(const Tally& total) const override { groups_->check_size(total); }

  void report(const Tally& total, Json& report) const override {
    Json& histogram = report["histogram"];
    std::vector<int64_t> counts;
    auto append = [&](const Tally& own) {
      const size_t first = counts.size();
      counts.resize(first + cells_);
      for (const auto& [key, count] : own)
        if (key >= kFirstOutputKey && key - kFirstOutputKey < cells_)
          counts[first + key - kFirstOutputKey] = count;
      if (weight_) WeightSums(cells_, own).report(histogram);
    };
    if (weight_) histogram["sums"] = histogram["squares"] = Json::array();
    if (groups_->are_several())
      std::ranges::for_each(groups_->split(total, histogram["groups"]), append);
    else
      append(total);
    for (size_t stride = cells_; const Axis& axis : axes_) {
      axis.check_unit(counts, stride /= axis.cells());
      histogram["axes"].push_back(axis.describe());
    }
    histogram["counts"] = counts;
  }

 private:
  std::vector<Axis> axes_;
  size_t cells_ = 1;
  std::optional<expr::Program> weight_;
  std::optional<PairGroups> groups_;
};

}  // namespace

std::unique_ptr<Output> histogram_output(const Plan& plan) { return std::make_unique<Histogram>(plan); }

}  // namespace corrow
