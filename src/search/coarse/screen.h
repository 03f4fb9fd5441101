#pragma once

#include "search/coarse/looks.h"

// Tests of many events at once, which pass at least those that a Match may pass.
namespace corrow::coarse {

// The sphere and the equality of a Match, as a test of codes.
class CloseTest {
 public:
  // The codes of some entries, side by side, and padded to whole words.
  struct Gathered {
    std::array<std::vector<uint8_t>, 4> codes;
    Closeness::Columns columns{};
  };

  CloseTest(Pass& pass, const Match& match);

  const Bounds& bounds() const { return bounds_; }
  size_t same() const { return same_; }
  const Closeness& closeness() const { return closeness_; }
  bool has_sphere() const { return has_sphere_; }
  bool has_same() const { return same_ != Bounds::kNoCodes; }
  Closeness::Columns columns_of(Layer& layer) const;
  void gather(const Entries& entries, Gathered& out) const;

 private:
  const Bounds& bounds_;
  Closeness closeness_;
  bool has_sphere_ = false;
  size_t same_ = Bounds::kNoCodes;
};

// Holds anchors against the visitors in their spans. Anchors go by their places in `among`.
class Screen {
 public:
  // Both keep references to their arguments. The visitors are all entries of a layer, or those of a list.
  Screen(Pass& pass, const Match& match, const Anchors& anchors, std::span<const uint32_t> among,
         Selection& visitors);
  Screen(Pass& pass, const Match& match, const Anchors& anchors, std::span<const uint32_t> among,
         const Pass::Found& visitors);
  Screen(const Screen&) = delete;

  // Only these anchors will be asked for.
  void aim(std::span<const uint32_t> open);
  // See Kernels::meet().
  size_t meet(std::span<const uint32_t> open, Spans& spans, Kernels::Round round, bool only_sure,
              Kernels::Hits& hits);

 private:
  // Each holds an entry's values in three of the tube's columns.
  std::vector<Lines::Ball> balls_of(Layer& layer, std::span<const uint32_t> entries,
                                    size_t first_column) const;

  Sketch& sketch_;
  const Match& match_;
  const Anchors& anchors_;
  const std::span<const uint32_t> among_;
  const CloseTest close_;
  Kernels::Test test_{close_.closeness()};
  std::array<CodeSet, 2> sets_;  // Of the codes that may pass, and that may surely pass.
  CloseTest::Gathered own_, visitors_;
  std::vector<uint8_t> verdicts_;
  std::array<size_t, 9> tube_columns_{};
  std::optional<Lines> lines_;
  std::vector<Lines::Ball> points_;
};

}  // namespace corrow::coarse
