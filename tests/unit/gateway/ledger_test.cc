#include "gateway/ledger.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace corrow {
namespace {

using testing::ElementsAre;

const Schema kSchema = {{"n", Type::kInt64}};

SliceReply reply(std::vector<Span> spans, const std::vector<int64_t>& numbers) {
  SliceReply result{.spans = std::move(spans),
                    .tally = {{0, numbers.size()}},
                    .rows = Table::zeros(kSchema, numbers.size())};
  std::ranges::copy(numbers, result.rows.columns[0].values<int64_t>().begin());
  return decode_reply(encode(std::move(result)), kSchema);
}

std::vector<int64_t> take(Ledger& ledger) {
  const Table rows = ledger.take(kSchema, 1 << 20);
  return std::ranges::to<std::vector>(rows.columns[0].values<int64_t>());
}

TEST(Ledger, HoldsRowsBackUntilAllBeforeThemAreIn) {
  Ledger ledger(40);
  const auto first = ledger.open({{0, 0}, 10});
  ledger.settle(std::array{ledger.open({{20, 0}, 30})}, reply({{{20, 0}, 2}}, {4, 5}));
  EXPECT_THAT(take(ledger), ElementsAre());

  const auto left = ledger.settle(std::array{first}, reply({{{0, 0}, 1}, {{3, 7}}, {{6, 0}, 1}}, {1, 3}));
  ASSERT_EQ(left.size(), 1);
  EXPECT_EQ(left[0]->slice.from, (Cursor{3, 7}));
  EXPECT_EQ(left[0]->slice.end, 6);
  EXPECT_THAT(take(ledger), ElementsAre(1));
  EXPECT_EQ(ledger.cursor(), (Cursor{3, 7}));
  EXPECT_FALSE(ledger.complete());

  ledger.settle(left, reply({{{3, 7}, 1}}, {2}));
  EXPECT_THAT(take(ledger), ElementsAre(2, 3, 4, 5));
  EXPECT_TRUE(ledger.complete());
  EXPECT_EQ(ledger.cursor(), (Cursor{40, 0}));
  EXPECT_EQ(ledger.tally().at(0), 5);
  EXPECT_EQ(ledger.held_bytes(), 0);
}

TEST(Ledger, RefusesRepliesThatDoNotTileWhatWasAsked) {
  const std::vector<std::vector<Span>> bad = {{},
                                              {{{0, 0}, 0}},
                                              {{{1, 0}, 0}, {{10, 0}, 0}},
                                              {{{0, 0}, 0}, {{0, 0}, 0}, {{10, 0}, 0}},
                                              {{{0, 0}, 0}, {{10, 0}, 0}, {{20, 0}, 0}}};
  for (const std::vector<Span>& spans : bad) {
    Ledger ledger(30);
    EXPECT_THROW(
        ledger.settle(std::array{ledger.open({{0, 0}, 10}), ledger.open({{10, 0}, 20})}, reply(spans, {})),
        Error);
    Ledger bundled(30);
    EXPECT_THROW(
        bundled.settle(std::array{bundled.open_bundle({{{0, 0}, 10}, {{10, 0}, 20}})}, reply(spans, {})),
        Error);
  }
}

TEST(Ledger, ABundleHoldsBackOnlyTheRowsAfterItsFirstSlice) {
  const std::vector<Slice> even = {{{0, 0}, 10}, {{20, 0}, 30}, {{40, 0}, 50}, {{60, 0}, 70}};
  Ledger ledger(70);
  const auto first = ledger.open_bundle(even);
  const auto odd = ledger.open_bundle({{{10, 0}, 20}, {{30, 0}, 40}});
  SliceReply terse =
      reply({{{0, 0}, 1}, {{20, 0}, 0}, {{25, 0}, 0}, {{40, 0}, 1}, {{60, 0}, 0}, {{65, 0}}}, {1, 3});
  leave_out_empty(terse, even);
  EXPECT_EQ(terse.left_out, 1);
  const auto left = ledger.settle(std::array{first}, decode_reply(encode(std::move(terse)), kSchema));
  ASSERT_EQ(left.size(), 1);
  EXPECT_EQ(left[0]->slice.from, (Cursor{65, 0}));
  EXPECT_THAT(take(ledger), ElementsAre(1));
  EXPECT_EQ(ledger.cursor(), (Cursor{10, 0}));

  const auto parts = ledger.unbundle(odd);
  ledger.settle(std::array{parts.at(0)}, {.left_out = 1});
  EXPECT_EQ(ledger.cursor(), (Cursor{30, 0}));
  ledger.settle(std::array{parts.at(1)}, reply({{{30, 0}, 1}}, {2}));
  EXPECT_THAT(take(ledger), ElementsAre(2, 3));
  EXPECT_THROW(ledger.settle(left, {.left_out = 2}), Error);
}

}  // namespace
}  // namespace corrow
