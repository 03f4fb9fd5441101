#include <algorithm>
#include <ranges>

#include "search/output.h"

namespace corrow {
namespace {

class Axis {
 public:
  Axis(const AxisSpec& spec, const Plan& plan)
      : spec_(spec),
        program_(plan.compile(spec.of)),
        bins_per_unit_(static_cast<double>(spec.edges.size() - 1) /
                       (spec.edges.back() - spec.edges.front())) {}

  // The underflow, the bins and the overflow.
  size_t cells() const { return spec_.edges.size() + 1; }
  bool needs_near() const {
    return std::ranges::contains(program_.inputs(), expr::Source::kNear, &expr::Input::source);
  }

  // Takes each pair's cell among the axes so far to its cell with this one added.
  void refine(const Tuples& pairs, std::span<uint32_t> places) const {
    std::vector<double> values(pairs.size());
    program_.evaluate(pairs.bind(program_), values);
    for (size_t i = 0; i < values.size(); ++i) places[i] = places[i] * cells() + cell_of(values[i]);
  }

  Json describe() const {
    return {{"of", spec_.of.text()}, {"unit", expr::unit_name(spec_.of.root().kind)}, {"edges", spec_.edges}};
  }

 private:
  // Guesses that the bins are even, but lets the edges decide.
  size_t cell_of(double value) const {
    const std::vector<double>& edges = spec_.edges;
    if (value < edges.front()) return 0;
    if (!(value < edges.back())) return edges.size();
    auto last = static_cast<double>(edges.size() - 2);
    auto guess = static_cast<size_t>(std::min(last, (value - edges.front()) * bins_per_unit_));
    if (edges[guess] <= value && value < edges[guess + 1]) return guess + 1;
    return std::ranges::upper_bound(edges, value) - edges.begin();
  }

  const AxisSpec& spec_;
  expr::Program program_;
  double bins_per_unit_;
};

// Takes one page's pairs. Their cells are saved up, since those that repeat can then be counted together.
class PageFiller : public Output {
 public:
  PageFiller(const std::vector<Axis>& axes, size_t cells) : axes_(axes), cells_(cells) {}

  bool needs_near() const override { return std::ranges::any_of(axes_, &Axis::needs_near); }

  void add(const Tuples& pairs, Page& page) const override {
    saved_.resize(saved_.size() + pairs.size());
    for (const Axis& axis : axes_) axis.refine(pairs, std::span(saved_).last(pairs.size()));
    if (saved_.size() >= kMostSaved) flush(page);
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
  }

 private:
  static constexpr size_t kMostSaved = 1 << 22;

  const std::vector<Axis>& axes_;
  size_t cells_;
  mutable Indices saved_;  // Unlike other outputs, this one belongs to a single thread.
};

class Histogram : public Output {
 public:
  explicit Histogram(const Plan& plan) {
    for (const AxisSpec& spec : plan.request.axes) cells_ *= axes_.emplace_back(spec, plan).cells();
  }

  Page run(const Slice& slice, const PageLimits& limits, Reader& reader) const override {
    PageFiller filler(axes_, cells_);
    Page page = filler.run(slice, limits, reader);
    filler.flush(page);
    return page;
  }

  void report(const Tally& total, Json& report) const override {
    std::vector<int64_t> counts(cells_);
    for (const auto& [key, count] : total)
      if (key >= kFirstOutputKey) counts.at(key - kFirstOutputKey) = count;
    for (const Axis& axis : axes_) report["histogram"]["axes"].push_back(axis.describe());
    report["histogram"]["counts"] = counts;
  }

 private:
  std::vector<Axis> axes_;
  size_t cells_ = 1;
};

}  // namespace

std::unique_ptr<Output> histogram_output(const Plan& plan) { return std::make_unique<Histogram>(plan); }

}  // namespace corrow
