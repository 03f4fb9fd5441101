#pragma once

#include "writing/writing.h"

namespace corrow::dataset {

// Raw records so small that a batch of them is not worth a pack and a commit. They wait with their rows, and
// are stored just before the rows' segment. Until then a row's address is that of describe_records(), with
// an offset into these bytes.
class HeldRecords {
 public:
  // Whether `records` take no more room than their addresses, and are of rows enough for a pack of their own.
  static bool suits(RawRecords records, std::span<const uint32_t> runs);

  HeldRecords() = default;
  HeldRecords(RawRecords records, std::span<Address> addresses);

  // Copies those records of `addresses` that `from` holds, and points the addresses at the copies.
  void adopt(const HeldRecords& from, std::span<Address> addresses);

  // Calls `store` with the first row and the records of each pack in turn. It may replace those rows'
  // addresses.
  void for_each_pack(std::span<const Address> addresses,
                     const std::function<void(size_t, RawRecords)>& store) const;

  // False even if every record has no bytes.
  bool empty() const { return !any_; }
  size_t bytes() const { return bytes_.size(); }

 private:
  void add(std::string_view record, Address& address);

  Bytes bytes_;
  bool any_ = false;
};

}  // namespace corrow::dataset
