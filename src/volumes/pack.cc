#include "volumes/pack.h"

#include <algorithm>
#include <ranges>

#include "store/erasure.h"

namespace corrow::cluster {
namespace {

// Parity takes the data as padded with zeros to the longest fragment. The padding is not stored.
void add_parity(std::vector<Bytes>& fragments, Code code) {
  const auto lengths = fragments | std::views::transform(&Bytes::size) | std::ranges::to<std::vector>();
  fragments.resize(code.width());
  std::vector<KnownFragment> data;
  std::vector<WantedFragment> parity;
  for (unsigned i = 0; i < code.width(); ++i) {
    fragments[i].resize(std::ranges::max(lengths));
    if (i < code.data) {
      data.push_back({i, fragments[i]});
    } else {
      parity.push_back({i, fragments[i]});
    }
  }
  derive_fragments(data, parity);
  for (unsigned i = 0; i < code.data; ++i) fragments[i].resize(lengths[i]);
}

}  // namespace

PackLayout lay_out_pack(std::span<const std::string_view> records, Code code) {
  size_t total = 0;
  size_t longest = 0;
  for (const std::string_view record : records) {
    total += record.size();
    longest = std::max(longest, record.size());
  }
  const size_t share = total / code.data + 1;
  PackLayout pack{.fragments = std::vector<Bytes>(code.data)};
  for (Bytes& fragment : pack.fragments) fragment.reserve(std::min(total, share + longest));

  size_t before = 0;
  for (const std::string_view record : records) {
    // A record goes where its middle would, were the pack cut into equal shares.
    const auto index = static_cast<uint32_t>((before + record.size() / 2) / share);
    pack.addresses.push_back({.fragment = index,
                              .offset = static_cast<uint32_t>(pack.fragments[index].size()),
                              .length = static_cast<uint32_t>(record.size()),
                              .checksum = checksum(record)});
    pack.fragments[index] += record;
    before += record.size();
  }
  if (code.data > 1) add_parity(pack.fragments, code);
  return pack;
}

}  // namespace corrow::cluster
