#include "writing/record_digest.h"

#include <ranges>

#include "base/mix.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

constexpr size_t kRecordsAtOnce = 1 << 14;

uint64_t term_of(uint64_t number, std::string_view record) { return mix(mix(number) ^ hash_bytes(record)); }

}  // namespace

uint64_t records_digest(std::span<const uint64_t> numbers, RawRecords records) {
  uint64_t sum = 0;
  for (const auto& [number, record] : std::views::zip(numbers, records))
    sum += record ? term_of(number, *record) : 0;
  return sum;
}

uint64_t read_records_digest(ObjectReader& reader, const Table& events, const std::function<void()>& step) {
  const std::span<const Address> addresses = events.columns.back().values<Address>();
  uint64_t sum = 0;
  Bytes bytes;
  for (size_t row = 0; row < events.rows;) {
    std::vector<Address> wanted;
    std::vector<uint64_t> numbers;
    size_t size = 0;
    for (; row < events.rows && size < kPackBytes && wanted.size() < kRecordsAtOnce; ++row) {
      if (addresses[row].volume == 0) continue;
      size += wanted.emplace_back(addresses[row]).length;
      numbers.push_back(numbers_of(events)[row]);
    }
    if (wanted.empty()) break;
    bytes.resize(size);
    std::vector<std::span<char>> rooms;
    for (char* next = bytes.data(); const Address& address : wanted)
      rooms.emplace_back(std::exchange(next, next + address.length), address.length);
    reader.read_many(wanted, rooms, {.bulk = true});
    for (const auto& [number, room] : std::views::zip(numbers, rooms))
      sum += term_of(number, {room.data(), room.size()});
    step();
  }
  return sum;
}

}  // namespace corrow::dataset
