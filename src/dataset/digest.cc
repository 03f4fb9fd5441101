#include "dataset/digest.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/mix.h"
#include "dataset/events.h"
#include "dataset/records.h"

namespace corrow::dataset {
namespace {

template <class T>
uint64_t bits_of(T value) {
  if constexpr (std::floating_point<T>) {
    return std::isnan(value) ? ~uint64_t{0} : std::bit_cast<uint64_t>(static_cast<double>(value));
  } else {
    return static_cast<uint64_t>(+value);
  }
}

}  // namespace

uint64_t fields_digest(const Table& events) {
  std::map<std::string_view, const Column*> by_name;
  for (const Column& column : events.columns) by_name[column.field.name] = &column;
  std::vector<uint64_t> hashes(events.rows);
  for (const auto& [name, column] : by_name) {
    const uint64_t salt = hash_bytes(name, std::to_underlying(column->field.type));
    visit_type(column->field.type, [&]<class T>(T) {
      if constexpr (std::is_arithmetic_v<T>) {
        std::ranges::transform(hashes, column->values<T>(), hashes.begin(), [salt](uint64_t hash, T value) {
          return mix((hash + salt) ^ bits_of(value));
        });
      }
    });
  }
  return std::reduce(hashes.begin(), hashes.end());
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

}  // namespace corrow::dataset
