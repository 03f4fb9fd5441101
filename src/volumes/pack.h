#pragma once

#include <vector>

#include "base/address.h"
#include "base/types.h"

namespace corrow::cluster {

// How a volume keeps its objects. With one data fragment, the parity fragments are copies of it.
struct Code {
  uint32_t data = 1;
  uint32_t parity = 2;
  uint32_t width() const { return data + parity; }
  auto operator<=>(const Code&) const = default;
};

// Raw records, laid out in order over the data fragments, each whole within one.
struct PackLayout {
  std::vector<Bytes> fragments;    // Just one for copies.
  std::vector<Address> addresses;  // Without their volume and object.
};
PackLayout lay_out_pack(std::span<const std::string_view> records, Code code);

}  // namespace corrow::cluster
