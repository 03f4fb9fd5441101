#include "expr/edges.h"

#include <cmath>
#include <ranges>

namespace corrow::expr {

Edges Edges::of(const std::vector<Number>& edges) {
  Edges made;
  double largest = 0;
  for (const Number& edge : edges) largest = std::max(largest, std::abs(made.real.emplace_back(edge.real)));
  if (largest < kExactInFloat || largest >= 0x1p63) return made;
  for (auto [edge, real] : std::views::zip(edges, made.real)) {
    made.whole.push_back(edge.integer ? static_cast<int64_t>(edge.whole()) : std::llround(std::ceil(real)));
    if (edge.integer && static_cast<Wide>(real) < edge.whole()) real = std::nextafter(real, INFINITY);
  }
  return made;
}

Number Edges::operator[](size_t index) const {
  const bool is_coarse = !whole.empty() && std::abs(real[index]) >= kExactInFloat;
  return is_coarse ? Number::of(Wide{whole[index]}) : Number::of(real[index]);
}

}  // namespace corrow::expr
