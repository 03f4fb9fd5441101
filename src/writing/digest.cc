#include "writing/digest.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/mix.h"
#include "snapshots/events.h"
#include "snapshots/records.h"

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "writing/digest.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::dataset::HWY_NAMESPACE {
namespace {

template <class T>
uint64_t bits_of(T value) {
  if constexpr (std::floating_point<T>) {
    return std::bit_cast<uint64_t>(static_cast<double>(value)) | -uint64_t{std::isnan(value)};
  } else {
    return static_cast<uint64_t>(+value);
  }
}

template <class T>
void mix_values(const T* __restrict values, uint64_t salt, std::span<uint64_t> hashes) {
  for (size_t i = 0; i < hashes.size(); ++i) hashes[i] = mix((hashes[i] + salt) ^ bits_of(values[i]));
}

// Mixes the column's values, from row `first` on, into their rows' hashes.
void mix_column(const Column& column, size_t first, std::span<uint64_t> hashes) {
  const uint64_t salt = hash_bytes(column.field.name, std::to_underlying(column.field.type));
  visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T>) mix_values(&column.values<T>()[first], salt, hashes);
  });
}

}  // namespace
}  // namespace corrow::dataset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow::dataset {

HWY_EXPORT(mix_column);

uint64_t fields_digest(const Table& events) {
  constexpr size_t kRowsInCache = 2048;
  std::map<std::string_view, const Column*> by_name;
  for (const Column& column : events.columns) by_name[column.field.name] = &column;
  uint64_t sum = 0;
  std::vector<uint64_t> hashes;
  for (size_t first = 0; first < events.rows; first += kRowsInCache) {
    hashes.assign(std::min(kRowsInCache, events.rows - first), 0);
    for (const auto& [name, column] : by_name) HWY_DYNAMIC_DISPATCH(mix_column)(*column, first, hashes);
    sum += std::reduce(hashes.begin(), hashes.end());
  }
  return sum;
}

uint64_t raw_digest(const Table& events) {
  const Column* column = events.find(kAddress);
  if (column == nullptr) return 0;
  uint64_t sum = 0;
  for (const auto& [event, address] : std::views::zip(numbers_of(events), column->values<Address>())) {
    const uint64_t record = (uint64_t{1} << 63) | (uint64_t{address.length} << 32) | address.checksum;
    if (address.volume != 0) sum += mix(mix(event) ^ record);
  }
  return sum;
}

uint64_t named_raw_bytes(const Table& events) {
  const Column* column = events.find(kAddress);
  if (column == nullptr) return 0;
  return std::ranges::fold_left(column->values<Address>() | std::views::transform(&Address::length),
                                uint64_t{0}, std::plus());
}

}  // namespace corrow::dataset
#endif
