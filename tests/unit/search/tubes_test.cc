#include <gtest/gtest.h>

#include <random>

#include "search/coarse/kernels.h"

namespace corrow::coarse {
namespace {

using Vector = std::array<double, 3>;

double length(const Vector& of) { return std::hypot(of[0], of[1], of[2]); }

double line_distance(const Vector& point, const Vector& through, const Vector& u) {
  const Vector d{point[0] - through[0], point[1] - through[1], point[2] - through[2]};
  return length({d[1] * u[2] - d[2] * u[1], d[2] * u[0] - d[0] * u[2], d[0] * u[1] - d[1] * u[0]}) /
         length(u);
}

// The true values lie on the surfaces of their balls, and the point on that of the true tube.
TEST(Tubes, PassEveryPointWithinTheRadiusAndFewFarOutside) {
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal;
  auto draw = [&] { return Vector{normal(random), normal(random), normal(random)}; };
  auto blurred = [&](const Vector& truth) {
    Lines::Ball ball{truth,
                     random() % 2 ? 0 : length(truth) * std::ldexp(1, -static_cast<int>(random() % 9))};
    const Vector off = draw();
    for (size_t axis = 0; axis < 3; ++axis) ball.centre[axis] += off[axis] / length(off) * ball.radius;
    return ball;
  };
  constexpr int kTrials = 20'000;
  int dropped = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    const Vector point = draw(), through = draw(), along = draw();
    const double distance = line_distance(point, through, along);
    const size_t at = trial % kWordEntries;
    auto passes = [&](double radius) {
      Lines lines(at + 1);
      lines.set(at, blurred(through), blurred(along), radius);
      const Lines::Ball ball = blurred(point);
      uint32_t anchor = 0, first = 0, end = at + 1;
      Kernels::Hits hits;
      Kernels::best().meet({.lines = &lines, .points = &ball}, {&anchor, 1}, &first, &end, {1, true}, hits);
      return std::ranges::contains(hits.visitors, at);
    };
    ASSERT_TRUE(passes(distance)) << trial;
    dropped += !passes(distance / 2);
  }
  EXPECT_GT(dropped, kTrials / 3);
}

}  // namespace
}  // namespace corrow::coarse
