#pragma once

#include <vector>

#include "base/address.h"
#include "base/release.h"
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

// With a label, the pack starts with a table of its contents, so its records can be found without addresses.
PackLayout lay_out_pack(std::span<const std::string_view> records, std::string_view label, Code code);

// The first bytes of a labelled pack. They end in their own checksum.
struct PackHead {
  uint32_t data_fragments = 0;  // When it was written.
  uint32_t records = 0;
  uint32_t contents_length = 0;
  uint32_t contents_checksum = 0;
  uint32_t checksum = 0;

  // In place of `records`, from level 7: the contents only list the pieces of a table that is spread over the
  // fragments.
  static constexpr uint32_t kSpread = ~uint32_t{0};
  // The checksum of any bytes that end in their own. So the head has an address that needs no index.
  static constexpr uint32_t kResidue = 0x2144df1c;
};

struct PackContents {
  Bytes label;
  std::vector<Address> addresses;  // One for each record.
};

// `pack` is any address in a labelled pack. Throws as `source` does.
PackContents read_pack_contents(ByteSource& source, Address pack);

}  // namespace corrow::cluster
