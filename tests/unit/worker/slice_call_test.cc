#include "worker/slice_call.h"

#include <gtest/gtest.h>

#include <random>

#include "base/plain.h"
#include "support/errors.h"

namespace corrow {
namespace {

const Schema kSchema = {
    {"time", Type::kInt64}, {"noise", Type::kUInt64}, {"good", Type::kBool}, {"address", Type::kAddress}};

Table result_rows(uint32_t rows) {
  std::mt19937_64 random(1);
  Table table = Table::zeros(kSchema, rows);
  for (uint32_t row = 0; row < rows; ++row) {
    table.columns[0].values<int64_t>()[row] = 1'767'225'600'000'000'000 + row * 1000LL + random() % 1000;
    table.columns[1].values<uint64_t>()[row] = random();
    table.columns[2].data[row] = static_cast<char>(random() % 2);
    table.columns[2].valid += static_cast<char>(row % 2);
    table.columns[3].values<Address>()[row] = {.volume = 7, .offset = 100 * row, .length = 50, .seal = row};
  }
  return table;
}

TEST(SliceCall, EffortsAreUnderstoodAcrossReleases) {
  const Duration work = 7ms;
  const uint32_t backlog = 0;
  const Bytes counted = Bytes(bytes_of(std::span(&work, 1))) + Bytes(bytes_of(std::span(&backlog, 1)));
  for (const bool busy : {false, true}) {
    const Bytes sent = encode(EffortReply{work, busy, {30ms, 2.5}, {3, {1ms, 2s}}});
    EXPECT_TRUE(sent.starts_with(counted));
    EXPECT_EQ(sent.back() == 'B', busy);
    EXPECT_EQ(decode_effort(sent).work, work);
    EXPECT_EQ(decode_effort(sent).busy, busy);
    EXPECT_EQ(decode_effort(sent).pace.stretch, 3);
    EXPECT_EQ(decode_effort(sent).pace.waits[1], 2s);
    EXPECT_EQ(decode_effort(sent).disk.delivered, 30ms);
    EXPECT_EQ(decode_effort(sent).disk.slowness, 2.5);
  }
}

TEST(SliceCall, OneThatWasPlannedAtAnotherLevelIsRefused) {
  const auto at = [](int level) { return encode(SliceCall{.query = {.level = static_cast<Level>(level)}}); };
  const Release& own = this_release();
  EXPECT_EQ(decode_call(at(own.oldest)).query.level, own.oldest);
  for (const int level : {0, own.oldest - 1, own.level + 1})
    EXPECT_EQ(fault_of([&] { decode_call(at(level)); }), Fault::kRetry);
}

TEST(SliceReply, RowsTravelPackedAndComeBackUnchanged) {
  for (const uint32_t rows : {1, 3, 20'000}) {
    const Table table = result_rows(rows);
    const Bytes sent = encode(SliceReply{.spans = {{{0, 0}, rows}}, .rows = table});
    EXPECT_LT(sent.size(), 200 + table.bytes() / 3);
    const Table got = decode_reply(sent, kSchema).rows;
    ASSERT_EQ(got.rows, rows);
    for (size_t c = 0; c < kSchema.size(); ++c) {
      EXPECT_EQ(got.columns[c].data, table.columns[c].data);
      EXPECT_EQ(got.columns[c].valid, table.columns[c].valid);
    }
  }
}

TEST(SliceReply, DecoderSurvivesMalformedBytes) {
  constexpr uint32_t kRows = 40;
  const Table table = result_rows(kRows);
  std::mt19937_64 random(2);
  size_t refused = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    SliceReply reply{.spans = {{{0, 0}, kRows}}, .rows = table};
    if (trial % 10 == 0) reply.spans.push_back({{1, 0}, random() >> random() % 64});
    if (trial % 10 == 1) reply.rows.columns[2].valid.resize(random() % kRows);
    Bytes bytes = encode(std::move(reply));
    for (size_t hits = random() % 4; hits > 0; --hits)
      bytes[random() % bytes.size()] = static_cast<char>(random());
    try {
      const Table got = decode_reply(bytes, kSchema).rows;
      for (const Column& column : got.columns) {
        ASSERT_EQ(column.data.size(), got.rows * width(column.field.type));
        ASSERT_TRUE(column.valid.empty() || column.valid.size() == got.rows);
      }
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace corrow
