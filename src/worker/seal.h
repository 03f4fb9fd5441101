#pragma once

#include <xxhash.h>

#include "base/table.h"

namespace corrow {

// Marks the addresses that a cluster hands out. An address that was altered, or that comes from another
// cluster, is then refused as bad input instead of passing for a damaged record.
class Seal {
 public:
  explicit Seal(std::string_view cluster_id) : key_(XXH3_64bits(cluster_id.data(), cluster_id.size())) {}

  void apply(Table& table) const {
    for (Column& column : table.columns) {
      if (column.field.type != Type::kAddress) continue;
      for (Address& address : column.values<Address>()) {
        if (address.volume != 0) address.seal = of(address);
      }
    }
  }

  bool holds(const Address& address) const { return address.volume != 0 && address.seal == of(address); }

 private:
  uint32_t of(const Address& address) const {
    return XXH3_64bits_withSeed(&address, offsetof(Address, seal), key_);
  }

  uint64_t key_;
};

}  // namespace corrow
