#pragma once

#include <optional>

#include "base/address.h"
#include "base/types.h"
#include "catalog/kv.h"

// etcd's database has no checksums, so a value is stored with the CRC-32 of its key and itself at its end.
namespace corrow::etcd {

inline Bytes sealed(std::string_view key, std::string_view value) {
  uint32_t sum = checksum(value, checksum(key));
  if (key == Kv::kLevelKey) sum = ~sum;  // Earlier releases take it for damaged, and go no further.
  return Bytes(value).append(reinterpret_cast<const char*>(&sum), sizeof(sum));
}

// nullopt if it is damaged.
inline std::optional<Bytes> unsealed(std::string_view key, std::string_view stored) {
  const std::string_view value = stored.substr(0, stored.size() - sizeof(uint32_t));
  return sealed(key, value) == stored ? std::optional<Bytes>(value) : std::nullopt;
}

}  // namespace corrow::etcd
