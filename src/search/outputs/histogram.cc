#include <algorithm>
#include <cmath>
#include <format>
#include <numeric>
#include <ranges>

#include "base/release.h"
#include "expr/fine_times.h"
#include "search/outputs/cell_finder.h"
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

class Axis {
 public:
  Axis(const AxisSpec& spec, const Plan& plan)
      : spec_(spec),
        program_(plan.compile(spec.of)),
        finder_(spec.edges.real),
        doubted_(spec.bare && !spec.bare->meet_events(*plan.timeline)) {}

  // The underflow, the bins and the overflow.
  size_t cells() const { return spec_.edges.bins() + 2; }
  bool needs_near() const { return reads_near(program_); }

  // Takes each pair's cell among the axes so far to its cell with this one added.
  void refine(const Tuples& pairs, std::span<uint32_t> places) const {
    if (spec_.edges.whole.empty() || program_.type() == Type::kFloat64) {
      return program_.evaluate(pairs.bind(program_), pairs.size(), [&](size_t first, auto values) {
        finder_.refine(values, places.subspan(first, values.size()));
      });
    }
    std::vector<expr::Wide> values(pairs.size());
    program_.evaluate(pairs.bind(program_), values);
    const expr::BinFinder cell_of(spec_.edges.whole);
    for (size_t i = 0; i < places.size(); ++i) places[i] = places[i] * cells() + cell_of(values[i]);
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
  CellFinder finder_;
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

  void add(size_t cell, double weight) {
    sums_.add(cell, weight);
    sums_.add(cells_ + cell, weight * weight);
    if (++terms_ % (1 << 30) == 0) sums_.carry();
  }

  // Its keys are this much higher.
  void count_in(Page& page, uint64_t offset) {
    sums_.carry();
    for (size_t plane = 0; plane < ExactSums::kPlanes; ++plane)
      for (auto [sum, digit] : std::views::enumerate(sums_.plane(plane)))
        if (digit != 0) page.count(offset + first_key() + plane * 2 * cells_ + sum, digit);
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
  size_t terms_ = 0;
};

// A count waits for the last one in its cell, so few cells are counted in several copies.
void add_counts(std::span<const uint32_t> places, std::span<int64_t> counts) {
  constexpr size_t kCopies = 4, kMostCells = 512;
  if (counts.size() <= kMostCells && places.size() >= 2 * kCopies * counts.size()) {
    std::array<std::array<uint32_t, kCopies>, kMostCells> copies;
    std::fill_n(copies.begin(), counts.size(), std::array<uint32_t, kCopies>{});
    for (; places.size() >= kCopies; places = places.subspan(kCopies)) {
#pragma GCC unroll 4
      for (size_t copy = 0; copy < kCopies; ++copy) ++copies[places[copy]][copy];
    }
    for (auto [count, own] : std::views::zip(counts, copies)) count += std::reduce(own.begin(), own.end());
  }
  for (const uint32_t place : places) ++counts[place];
}

struct Binning {
  std::vector<Axis> axes;
  size_t cells = 1;
  std::optional<expr::Program> weight;
  std::optional<PairGroups> groups;
};

// Fills a histogram for each group of a page's pairs, or for each search of a sweep. Their cells lie end to
// end.
class Filler : public Sink {
 public:
  explicit Filler(const Binning& binning)
      : Sink(nullptr, std::ranges::any_of(binning.axes, &Axis::needs_near) ||
                          (binning.weight && reads_near(*binning.weight))),
        binning_(binning),
        cells_(binning.cells) {}

  void add(const Tuples& pairs, Page& /*page*/) override {
    places_.assign(pairs.size(), 0);
    binning_.groups->number(pairs, groups_, places_);
    for (size_t group = offsets_.size(); group < groups_.all.size(); ++group)
      offsets_.push_back(binning_.groups->first_key(groups_.all[group]));
    place(pairs);
    count(places_, values_);
  }

  void add_sets(const Tuples& pairs, const RowSets& sets, size_t variants, Page& /*page*/) override {
    while (offsets_.size() < variants) offsets_.push_back(key_for(offsets_.size(), 0));
    places_.assign(pairs.size(), 0);
    place(pairs);
    std::vector<double> weights;
    for (size_t variant = 0; variant < variants; ++variant) {
      Indices own = sets.rows(variant);
      if (binning_.weight)
        weights.assign_range(own | std::views::transform([&](uint32_t pair) { return values_[pair]; }));
      for (uint32_t& pair : own) pair = variant * cells_ + places_[pair];
      count(own, weights);
    }
  }

  void finish(Page& page) override {
    auto add_count = [&](size_t place, int64_t count) {
      if (const uint64_t offset = offsets_[place / cells_]; offset != PairGroups::kNone)
        page.count(offset + kFirstOutputKey + place % cells_, count);
    };
    for (const uint32_t place : few_) add_count(place, 1);
    for (size_t place = 0; place < counts_.size(); ++place)
      if (counts_[place] > 0) add_count(place, counts_[place]);
    for (auto [offset, sums] : std::views::zip(offsets_, sums_))
      if (offset != PairGroups::kNone) sums.count_in(page, offset);
  }

 private:
  // Leaves the weights in `values_`.
  void place(const Tuples& pairs) {
    for (const Axis& axis : binning_.axes) axis.refine(pairs, places_);
    if (binning_.weight) values_ = pairs.evaluate(*binning_.weight);
  }

  // Most pages of a large histogram have far fewer pairs than it has cells.
  void count(std::span<const uint32_t> places, std::span<const double> weights) {
    constexpr size_t kCellsForEachListed = 8;
    const size_t all = offsets_.size() * cells_;
    if (counts_.empty() && (few_.size() + places.size()) * kCellsForEachListed < all) {
      few_.append_range(places);
    } else {
      counts_.resize(all);
      add_counts(places, counts_);
    }
    if (!binning_.weight) return;
    sums_.resize(offsets_.size(), WeightSums(cells_));
    for (const auto [place, weight] : std::views::zip(places, weights))
      sums_[place / cells_].add(place % cells_, weight);
  }

  const Binning& binning_;
  const uint32_t cells_;
  PairGroups::Numbers groups_;
  std::vector<uint64_t> offsets_;  // Of each histogram's keys.
  Indices few_;
  std::vector<int64_t> counts_;
  std::vector<WeightSums> sums_;
  Indices places_;  // These two are of the latest pairs.
  std::vector<double> values_;
};

class Histogram : public Output {
 public:
  explicit Histogram(const Plan& plan) {
    for (const AxisSpec& spec : plan.request.axes)
      binning_.cells *= binning_.axes.emplace_back(spec, plan).cells();
    if (plan.request.weight) binning_.weight = plan.compile(*plan.request.weight);
    binning_.groups.emplace(
        plan, binning_.cells + (binning_.weight ? WeightSums::keys_for(binning_.cells) : 0), bins_of_one());
  }

  size_t bins() const override {
    return binning_.groups->are_several() ? std::max(bins_of_one(), kMaxBins) : bins_of_one();
  }
  size_t bins_of_one() const {
    // A bin's count, and the digits that its two exact sums usually take.
    constexpr size_t kCountsWithWeight = 16;
    return binning_.cells * (binning_.weight ? kCountsWithWeight : 1);
  }
  std::unique_ptr<Sink> sink() const override { return std::make_unique<Filler>(binning_); }

  void check_so_far(const Tally& total) const override { binning_.groups->check_size(total); }

  void report(const Tally& total, Json& report) const override {
    Json& histogram = report["histogram"];
    std::vector<int64_t> counts;
    auto append = [&](const Tally& own) {
      const size_t first = counts.size();
      counts.resize(first + binning_.cells);
      for (const auto& [key, count] : own)
        if (key >= kFirstOutputKey && key - kFirstOutputKey < binning_.cells)
          counts[first + key - kFirstOutputKey] = count;
      if (binning_.weight) WeightSums(binning_.cells, own).report(histogram);
    };
    if (binning_.weight) histogram["sums"] = histogram["squares"] = Json::array();
    if (binning_.groups->are_several())
      std::ranges::for_each(binning_.groups->split(total, histogram["groups"]), append);
    else
      append(total);
    for (size_t stride = binning_.cells; const Axis& axis : binning_.axes) {
      axis.check_unit(counts, stride /= axis.cells());
      histogram["axes"].push_back(axis.describe());
    }
    histogram["counts"] = counts;
  }

 private:
  Binning binning_;
};

}  // namespace

std::unique_ptr<Output> histogram_output(const Plan& plan) { return std::make_unique<Histogram>(plan); }

}  // namespace corrow
