#include "expr/edges.h"

#include <cmath>
#include <ranges>

namespace corrow::expr {
namespace {

constexpr double kBeyondWide = 0x1p127;

Wide rounded_up(double real) {
  if (std::abs(real) < kBeyondWide) return static_cast<Wide>(std::ceil(real));
  return real < 0 ? std::numeric_limits<Wide>::min() : std::numeric_limits<Wide>::max();
}

}  // namespace

Edges Edges::of(const std::vector<Number>& edges) {
  Edges made;
  double largest = 0;
  for (const Number& edge : edges) largest = std::max(largest, std::abs(made.real.emplace_back(edge.real)));
  if (largest < kExactInFloat) return made;
  for (auto [edge, real] : std::views::zip(edges, made.real)) {
    made.whole.push_back(edge.integer ? edge.whole() : rounded_up(real));
    if (edge.integer && rounded_up(real) < edge.whole()) real = std::nextafter(real, INFINITY);
  }
  return made;
}

Number Edges::operator[](size_t index) const {
  const double size = std::abs(real[index]);
  return size >= kExactInFloat && size < kBeyondWide ? Number::of(whole[index]) : Number::of(real[index]);
}

}  // namespace corrow::expr
