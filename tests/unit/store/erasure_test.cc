#include "store/erasure.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>

#include "base/types.h"

namespace corrow {
namespace {

std::vector<Bytes> encode(std::vector<Bytes> fragments, unsigned parity) {
  const unsigned data = fragments.size();
  fragments.resize(data + parity, Bytes(fragments[0].size(), 0));
  std::vector<KnownFragment> known;
  std::vector<WantedFragment> wanted;
  for (unsigned i = 0; i < data; ++i) known.push_back({i, fragments[i]});
  for (unsigned i = data; i < data + parity; ++i) wanted.push_back({i, fragments[i]});
  derive_fragments(known, wanted);
  return fragments;
}

TEST(Erasure, AnySixOfNineGiveAnyRangeOfAnyFragment) {
  std::mt19937 random(1);
  std::vector<Bytes> data(6, Bytes(300, 0));
  for (Bytes& fragment : data) std::ranges::generate(fragment, std::ref(random));
  const std::vector<Bytes> all = encode(data, 3);
  for (unsigned chosen = 0; chosen < 1 << 9; ++chosen) {
    if (std::popcount(chosen) != 6) continue;
    const size_t offset = random() % 100;
    Bytes out(random() % 200, 0);
    std::vector<KnownFragment> known;
    for (unsigned i = 0; i < 9; ++i) {
      if (chosen >> i & 1) known.push_back({i, std::string_view(all[i]).substr(offset, out.size())});
    }
    for (unsigned i = 0; i < 9; ++i) {
      derive_fragments(known, std::array{WantedFragment{i, out}});
      ASSERT_EQ(out, all[i].substr(offset, out.size()));
    }
  }
}

// Parity is a stored format. Row i has 1 / (i xor j) for data fragment j, in GF(256) modulo 0x11d.
TEST(Erasure, TheMatrixIsTheDocumentedOne) {
  const std::vector<Bytes> all = encode({{1, 0}, {0, 1}}, 2);
  EXPECT_EQ(all[2], "\x8e\xf4");
  EXPECT_EQ(all[3], "\xf4\x8e");
}

}  // namespace
}  // namespace corrow
