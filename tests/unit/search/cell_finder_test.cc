#include "search/outputs/cell_finder.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <cmath>
#include <random>

namespace corrow {
namespace {

void expect_edges_counted() {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> share;
  for (int trial = 0; trial < 300; ++trial) {
    const double first = std::array{0.0, -3.3, 1e9, -1e300}[random() % 4];
    const double width = std::array{0.1, 1.0, 1e-3, 1e299}[first == -1e300 ? 3 : random() % 3];
    const double jitter = std::array{0.0, 0.0, 0.05, 0.19, 0.9}[random() % 5];
    std::vector<double> edges(2 + random() % (trial % 2 == 0 ? 20 : 300));
    for (size_t index = 0; index < edges.size(); ++index)
      edges[index] = first + (static_cast<double>(index) + jitter * share(random)) * width;
    if (trial % 7 == 0) edges.back() = INFINITY;
    if (trial % 11 == 0) edges.front() = -INFINITY;

    std::vector<double> values{NAN, INFINITY, -INFINITY, 1e308, -1e308, 0};
    for (const double edge : edges)
      values.insert(values.end(), {edge, std::nextafter(edge, INFINITY), std::nextafter(edge, -INFINITY)});
    for (size_t more = random() % 2000; more > 0; --more)
      values.push_back(first + (share(random) * static_cast<double>(edges.size() + 2) - 1.5) * width);
    values.insert(values.end(), 16, NAN);
    std::vector<uint32_t> cells(values.size(), 2);
    CellFinder(edges).refine(values, cells);
    for (size_t index = 0; index < values.size(); ++index)
      ASSERT_EQ(cells[index],
                2 * (edges.size() + 1) +
                    std::ranges::count_if(edges, [&](double edge) { return !(values[index] < edge); }))
          << "trial " << trial << ", value " << values[index];
  }
}

TEST(CellFinder, CountsTheEdgesUpToEachValueOnEveryProcessor) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    expect_edges_counted();
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace corrow
