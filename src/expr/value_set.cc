#include <algorithm>

#include "expr/analysis.h"

namespace corrow::expr {

ValueSet unite(const ValueSet& left, const ValueSet& right) {
  std::vector<Range> all;
  std::ranges::merge(left.ranges, right.ranges, std::back_inserter(all), {}, &Range::low, &Range::low);
  ValueSet united{.nan = left.nan || right.nan, .bits = left.bits | right.bits};
  for (const Range& range : all) {
    if (!united.ranges.empty() && range.low <= united.ranges.back().high)
      united.ranges.back().high = std::max(united.ranges.back().high, range.high);
    else
      united.ranges.push_back(range);
  }
  return united;
}

ValueSet intersect(const ValueSet& left, const ValueSet& right) {
  ValueSet common{.nan = left.nan && right.nan, .bits = left.bits & right.bits};
  auto a = left.ranges.begin();
  auto b = right.ranges.begin();
  while (a != left.ranges.end() && b != right.ranges.end()) {
    Range overlap{std::max(a->low, b->low), std::min(a->high, b->high)};
    if (overlap.low <= overlap.high) common.ranges.push_back(overlap);
    ++(a->high < b->high ? a : b);
  }
  return common;
}

}  // namespace corrow::expr
