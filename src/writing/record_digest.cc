#include "writing/record_digest.h"

#include <ranges>

#include "base/mix.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

constexpr size_t kRecordsAtOnce = 1 << 14;

// A pointer with this bit of its length ends in its record's digest.
constexpr size_t kFlagByte = 19;
constexpr char kFlag = 0x40;
constexpr size_t kDigestBytes = 8;

}  // namespace

uint64_t print_of(std::optional<std::string_view> record) {
  if (!record) return 0;
  if (!record->starts_with(kPointerMark) || record->size() <= kFlagByte) return hash_bytes(*record) | 1;
  std::string place(*record);
  uint64_t digest = 0;
  if ((place[kFlagByte] & kFlag) != 0) {
    place[kFlagByte] ^= kFlag;
    place.resize(place.size() - kDigestBytes);
    digest = (hash_bytes(record->substr(place.size())) & kDigestBits) | 1;
  }
  return std::max(hash_bytes(place) & ~kDigestBits, kDigestBits + 1) | digest;
}

bool is_same_record(uint64_t print, uint64_t other) {
  return print == other || print == (other & ~kDigestBits) || (print & ~kDigestBits) == other;
}

std::vector<uint64_t> read_prints(ObjectReader& reader, std::span<const Address> addresses) {
  std::vector<uint64_t> prints(addresses.size());
  Bytes bytes;
  for (size_t row = 0; row < addresses.size();) {
    std::vector<Address> wanted;
    std::vector<size_t> rows;
    size_t size = 0;
    for (; row < addresses.size() && size < kPackBytes && wanted.size() < kRecordsAtOnce; ++row) {
      if (addresses[row].volume == 0) continue;
      size += wanted.emplace_back(addresses[row]).length;
      rows.push_back(row);
    }
    if (wanted.empty()) break;
    bytes.resize(size);
    std::vector<std::span<char>> rooms;
    for (char* next = bytes.data(); const Address& address : wanted)
      rooms.emplace_back(std::exchange(next, next + address.length), address.length);
    reader.read_many(wanted, rooms, {.bulk = true});
    for (const auto& [own, room] : std::views::zip(rows, rooms))
      prints[own] = print_of(std::string_view(room.data(), room.size()));
  }
  return prints;
}

uint64_t records_digest(std::span<const uint64_t> numbers, std::span<const uint64_t> prints) {
  uint64_t sum = 0;
  for (const auto& [number, print] : std::views::zip(numbers, prints))
    sum += print == 0 ? 0 : mix(mix(number) ^ (print | kDigestBits));
  return sum;
}

uint64_t records_digest(std::span<const uint64_t> numbers, RawRecords records) {
  return records_digest(numbers, std::vector(std::from_range, records | std::views::take(numbers.size()) |
                                                                  std::views::transform(print_of)));
}

uint64_t read_records_digest(ObjectReader& reader, const Table& events) {
  return records_digest(numbers_of(events), read_prints(reader, events.columns.back().values<Address>()));
}

}  // namespace corrow::dataset
