#include "volumes/number_set.h"

#include <algorithm>

namespace corrow::cluster {
namespace {

// The numbers for which keep(in a, in b) holds. That can change only at a bound of either.
NumberSet combine(const NumberSet& a, const NumberSet& b, bool (*keep)(bool, bool)) {
  std::vector<uint32_t> bounds;
  std::ranges::set_union(a.bounds(), b.bounds(), std::back_inserter(bounds));
  NumberSet result;
  for (const uint32_t bound : bounds) {
    const bool inside = result.bounds_size() % 2 == 1;
    if (keep(contains(a, bound), contains(b, bound)) != inside) result.add_bounds(bound);
  }
  return result;
}

}  // namespace

NumberSet set_of(std::vector<uint32_t> numbers) {
  std::ranges::sort(numbers);
  NumberSet set;
  for (const uint32_t number : numbers) {
    const int last = set.bounds_size() - 1;
    if (last >= 0 && set.bounds(last) >= number) {
      set.set_bounds(last, number + 1);
    } else {
      set.add_bounds(number);
      set.add_bounds(number + 1);
    }
  }
  return set;
}

std::vector<uint32_t> numbers_in(const NumberSet& set) {
  std::vector<uint32_t> numbers;
  for (int i = 0; i + 1 < set.bounds_size(); i += 2) {
    for (uint32_t number = set.bounds(i); number < set.bounds(i + 1); ++number) numbers.push_back(number);
  }
  return numbers;
}

bool contains(const NumberSet& set, uint32_t number) {
  return (std::ranges::upper_bound(set.bounds(), number) - set.bounds().begin()) % 2 == 1;
}

NumberSet operator|(const NumberSet& a, const NumberSet& b) {
  return combine(a, b, [](bool in_a, bool in_b) { return in_a || in_b; });
}

NumberSet operator&(const NumberSet& a, const NumberSet& b) {
  return combine(a, b, [](bool in_a, bool in_b) { return in_a && in_b; });
}

NumberSet operator-(const NumberSet& a, const NumberSet& b) {
  return combine(a, b, [](bool in_a, bool in_b) { return in_a && !in_b; });
}

}  // namespace corrow::cluster
