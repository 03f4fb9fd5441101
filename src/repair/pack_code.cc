#include "repair/pack_code.h"

#include <algorithm>
#include <ranges>

#include "base/plain.h"
#include "store/erasure.h"
#include "volumes/pack.h"

namespace corrow::cluster {

uint32_t data_fragments_in_head(std::string_view start) {
  PackHead head;
  start.copy(room_in(std::span(&head, 1)).data(), sizeof(head));
  return checksum(start.substr(0, sizeof(head))) == PackHead::kResidue ? head.data_fragments : 0;
}

// It tries each number, until one rebuilds a head. In a pack without a head, the further fragments must
// follow from the first. But an empty data fragment adds nothing to the parity, so other codes fit such a
// pack too. Any but the usual number must therefore have bytes in its last data fragment and in its first
// parity.
uint32_t infer_data_fragments(const std::map<uint32_t, Bytes>& starts, uint32_t usual) {
  const auto has_bytes = [](std::string_view start) { return start.find_first_not_of('\0') != Bytes::npos; };
  std::vector<KnownFragment> known;
  for (const auto& [index, bytes] : starts) known.push_back({index, bytes});
  std::vector<uint32_t> consistent;
  for (uint32_t data = 2; data <= known.size(); ++data) {
    const auto derive = [&](unsigned index) {
      Bytes bytes(known.front().bytes.size(), '\0');
      const WantedFragment wanted{index, bytes};
      derive_fragments(std::span(known).first(data), {&wanted, 1});
      return bytes;
    };
    if (const uint32_t stated = data_fragments_in_head(derive(0)); stated > 1) return stated;
    const auto further = std::span(known).subspan(data);
    const auto follows = [&](const KnownFragment& other) { return derive(other.index) == other.bytes; };
    const bool is_certain =
        starts.contains(data) && has_bytes(starts.at(data)) && has_bytes(derive(data - 1));
    if ((is_certain || data == usual) && std::ranges::any_of(further, has_bytes, &KnownFragment::bytes) &&
        std::ranges::all_of(further, follows))
      consistent.push_back(data);
  }
  return consistent.size() == 1 ? consistent.front() : 0;
}

}  // namespace corrow::cluster
