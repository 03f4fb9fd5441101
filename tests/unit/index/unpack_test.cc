#include "index/unpack.h"

#include <gtest/gtest.h>
#include <hwy/highway.h>

#include <random>

#include "index/buffer.h"

namespace corrow {
namespace {

TEST(Unpack, EveryWidthOnEveryInstructionSet) {
  std::mt19937 random(1);
  for (int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (unsigned bits = 1; bits <= 32; ++bits) {
      std::vector<uint32_t> expected(48 + random() % 32);
      Buffer packed((expected.size() * bits + 7) / 8);
      for (char& byte : packed.as<char>()) byte = static_cast<char>(random());
      for (size_t bit = 0; bit < expected.size() * bits; ++bit)
        expected[bit / bits] += (packed.as<uint8_t>()[bit / 8] >> bit % 8 & 1U) << bit % bits;
      std::vector<uint32_t> unpacked(expected.size());
      unpack_fields(packed.data(), bits, unpacked);
      EXPECT_EQ(unpacked, expected) << hwy::TargetName(target) << ", " << bits << " bits";
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace corrow
