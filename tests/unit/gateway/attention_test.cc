#include "gateway/attention.h"

#include <gtest/gtest.h>

namespace corrow {
namespace {

Norm norm_among(const std::vector<Attention>& calls) {
  std::vector<double> shares;
  shares.reserve(calls.size());
  for (const Attention& call : calls) shares.push_back(call.share());
  return norm_of(shares, calls.size(), kWorthAMove);
}

constexpr Attention kQuick{5ms, 3ms};
constexpr Attention kHung{500ms, 0ms};

TEST(Attention, TwoHungNodesStandOutEvenAmongThree) {
  EXPECT_TRUE(kHung.is_poor(norm_among({kHung, kQuick, kHung})));
  EXPECT_TRUE(kHung.is_poor(norm_among({kHung, kHung})));
  EXPECT_TRUE(kHung.is_poor(norm_among({kHung})));
}

TEST(Attention, ADenseSliceIsNoFaultOfItsNode) {
  EXPECT_FALSE(Attention(500ms, 300ms).is_poor(norm_among({kQuick, kQuick, kQuick})));
}

TEST(Attention, AShortWaitIsNotWorthAMove) {
  EXPECT_FALSE(Attention(30ms, 0ms).is_poor(norm_among({kQuick, kQuick, kQuick})));
  EXPECT_FALSE(Attention(100ms, 0ms).is_poor(norm_among({kQuick})));
}

TEST(Attention, WhereAllWaitForDisksOnlyAFarSlowerOneStandsOut) {
  const Attention cold{500ms, 40ms};
  const Norm norm = norm_among({cold, kHung, cold, cold, kHung});
  EXPECT_FALSE(Attention(500ms, 20ms).is_poor(norm));
  EXPECT_TRUE(Attention(500ms, 3ms).is_poor(norm));
}

TEST(Attention, WhereAllDisksAreSlowOnlyOneThatFallsBehindThemStandsOut) {
  const Norm norm{.share = 1, .patience = kWorthAMove, .slowness = usual_slowness({3, 1, 3, 3, 3})};
  const auto is_poor = [&](Duration took, Duration delivered) {
    return Attention{.took = took, .disk = {delivered}}.is_poor(norm);
  };
  EXPECT_FALSE(is_poor(2 * kWorthAMove, 0s));  // A move takes three times as long too.
  EXPECT_TRUE(is_poor(4 * kWorthAMove, 0s));
  EXPECT_FALSE(is_poor(9s, 3s));
  EXPECT_TRUE(is_poor(9s, 450ms));
  EXPECT_EQ(usual_slowness({20, 1, 20}), 1);
}

TEST(Attention, NorIsAWaitForADiskThatDelivers) {
  const Attention reading{.took = 500ms, .disk = {400ms}};
  EXPECT_FALSE(reading.is_poor(norm_among({kQuick, kQuick, kQuick})));
}

TEST(Attention, TheFirstOfManyToAnswerAreNotJudged) {
  EXPECT_FALSE(kHung.is_poor(norm_of({1, 1}, 12, kWorthAMove)));
}

TEST(Attention, ANodeIsBorneWithForAsLongAsASpareWouldRead) {
  const Attention hiccup{.took = 400ms};
  auto is_poor = [&](uint32_t rows) { return hiccup.is_poor(norm_of({1, 1, 1}, 4, worth_a_move(rows))); };
  EXPECT_TRUE(is_poor(1000));
  EXPECT_FALSE(is_poor(1 << 22));
}

}  // namespace
}  // namespace corrow
