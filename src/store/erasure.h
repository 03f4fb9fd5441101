#pragma once

#include <span>
#include <string_view>
#include <vector>

namespace corrow {

// Reed-Solomon over GF(256) with a Cauchy matrix: fragments 0 to k - 1 are the data, later ones are parity,
// and any k give all others. It works byte by byte, so a range of a fragment needs only that range of k.
inline constexpr unsigned kMostFragments = 32;

struct KnownFragment {
  unsigned index = 0;
  std::string_view bytes;
};
struct WantedFragment {
  unsigned index = 0;
  std::span<char> bytes;
};

// Encodes or rebuilds. `known` is k distinct fragments; all, known and wanted, have the same size.
void derive_fragments(std::span<const KnownFragment> known, std::span<const WantedFragment> wanted);

}  // namespace corrow
