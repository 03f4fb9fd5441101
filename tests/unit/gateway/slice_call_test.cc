#include "gateway/slice_call.h"

#include <gtest/gtest.h>

#include <random>

namespace corrow {
namespace {

TEST(SliceReply, RowsTravelPackedAndComeBackUnchanged) {
  const Schema schema = {
      {"time", Type::kInt64}, {"noise", Type::kUInt64}, {"good", Type::kBool}, {"address", Type::kAddress}};
  std::mt19937_64 random(1);
  for (const uint32_t rows : {1, 3, 20'000}) {
    Table table = Table::zeros(schema, rows);
    for (uint32_t row = 0; row < rows; ++row) {
      table.columns[0].values<int64_t>()[row] = 1'767'225'600'000'000'000 + row * 1000LL + random() % 1000;
      table.columns[1].values<uint64_t>()[row] = random();
      table.columns[2].data[row] = static_cast<char>(random() % 2);
      table.columns[2].valid += static_cast<char>(row % 2);
      table.columns[3].values<Address>()[row] = {.volume = 7, .offset = 100 * row, .length = 50, .seal = row};
    }
    const Bytes sent = encode(SliceReply{.spans = {{{0, 0}, rows}}, .rows = table});
    EXPECT_LT(sent.size(), 200 + table.bytes() / 3);
    const Table got = decode_reply(sent, schema).rows;
    ASSERT_EQ(got.rows, rows);
    for (size_t c = 0; c < schema.size(); ++c) {
      EXPECT_EQ(got.columns[c].data, table.columns[c].data);
      EXPECT_EQ(got.columns[c].valid, table.columns[c].valid);
    }
  }
}

}  // namespace
}  // namespace corrow
