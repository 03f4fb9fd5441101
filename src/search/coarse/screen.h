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

// Holds one anchor at a time against a list of visitors.
class Screen {
 public:
  // Keeps references to its arguments.
  Screen(Pass& pass, const Match& match, const Anchors& anchors, const Entries& visitors);

  void aim_at(size_t anchor);
  // Of `count` visitors, at most a word's, from `first` on.
  Mask passes(size_t first, size_t count) const;

 private:
  // Holds an event's values in three of the tube's columns.
  Lines::Ball ball_of(const Event& event, size_t first_column) const;
  void add_lines(const Entries& visitors);

  Sketch& sketch_;
  const Match& match_;
  const Anchors& anchors_;
  const Kernels& kernels_ = Kernels::best();
  const CloseTest close_;
  CloseTest::Gathered visitors_;
  std::array<uint8_t, 4> own_{};
  std::array<size_t, 9> tube_columns_{};
  std::optional<Lines> lines_;
  Lines::Ball point_{};
};

}  // namespace corrow::coarse
