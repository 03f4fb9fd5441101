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

// It tries each number. The right one rebuilds a head that names it. In a pack without a head, it is the only
// one by which the further fragments follow from the first.
uint32_t infer_data_fragments(const std::map<uint32_t, Bytes>& starts) {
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
    if (data_fragments_in_head(derive(0)) == data) return data;
    const auto further = std::span(known).subspan(data);
    const auto follows = [&](const KnownFragment& other) { return derive(other.index) == other.bytes; };
    if (!further.empty() && std::ranges::all_of(further, follows)) consistent.push_back(data);
  }
  return consistent.size() == 1 ? consistent.front() : 0;
}

}  // namespace corrow::cluster
