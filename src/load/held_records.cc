#include "load/held_records.h"

#include <algorithm>
#include <ranges>

#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

constexpr size_t kLeastRowsForEachRun = 4096;
// Laying out a pack takes some 70 bytes a record.
constexpr size_t kMostRowsInPack = 1 << 19;

}  // namespace

bool HeldRecords::suits(RawRecords records, std::span<const uint32_t> runs) {
  size_t stretches = 1;
  for (size_t row = 1; row < runs.size(); ++row) stretches += runs[row] != runs[row - 1];
  return records.size() >= stretches * kLeastRowsForEachRun &&
         raw_bytes(records) <= records.size() * sizeof(Address);
}

HeldRecords::HeldRecords(RawRecords records, std::span<Address> addresses) {
  describe_records(records, addresses);
  for (auto [record, address] : std::views::zip(records, addresses)) {
    if (record) add(*record, address);
  }
}

void HeldRecords::add(std::string_view record, Address& address) {
  address.offset = bytes_.size();
  bytes_ += record;
  any_ = true;
}

void HeldRecords::adopt(const HeldRecords& from, std::span<Address> addresses) {
  for (Address& address : addresses) {
    if (address.volume == kNoVolumeYet)
      add(std::string_view(from.bytes_).substr(address.offset, address.length), address);
  }
}

void HeldRecords::for_each_pack(std::span<const Address> addresses,
                                const std::function<void(size_t, RawRecords)>& store) const {
  std::vector<std::optional<std::string_view>> records;
  for (size_t first = 0; first < addresses.size(); first += records.size()) {
    records.clear();
    size_t bytes = 0;
    for (size_t row = first; row < addresses.size() && records.size() < kMostRowsInPack && bytes < kPackBytes;
         ++row) {
      auto& record = records.emplace_back();
      if (addresses[row].volume != kNoVolumeYet) continue;
      record = std::string_view(bytes_).substr(addresses[row].offset, addresses[row].length);
      bytes += record->size();
    }
    store(first, records);
  }
}

}  // namespace corrow::dataset
