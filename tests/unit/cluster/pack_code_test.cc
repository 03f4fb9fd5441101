#include "repair/pack_code.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "volumes/pack.h"

namespace corrow::cluster {
namespace {

// The starts of `count` fragments from `first` on.
std::map<uint32_t, Bytes> starts_of(Code code, std::string_view label, uint32_t first, uint32_t count) {
  std::mt19937 random(code.data);
  std::vector<Bytes> records(40, Bytes(100, '\0'));
  for (Bytes& record : records) std::ranges::generate(record, random);
  PackLayout pack = lay_out_pack(std::vector<std::string_view>(std::from_range, records), label, code);
  std::map<uint32_t, Bytes> starts;
  for (uint32_t index = first; index < first + count; ++index)
    (starts[index] = pack.fragments[index]).resize(64);
  return starts;
}

TEST(PackCode, IsToldFromAsFewFragmentsAsRebuildTheHead) {
  for (uint32_t data = 2; data <= 12; ++data) {
    for (uint32_t first = 1; first <= 3; ++first) {
      EXPECT_EQ(infer_data_fragments(starts_of({data, 3}, "label", first, data), 7), data);
      EXPECT_EQ(infer_data_fragments(starts_of({data, 3}, "label", first, data - 1), 7), 0);
    }
  }
}

TEST(PackCode, TakesOneFragmentMoreWithoutAHead) {
  for (uint32_t data = 2; data <= 12; ++data) {
    EXPECT_EQ(infer_data_fragments(starts_of({data, 3}, "", 2, data + 1), 7), data);
    EXPECT_EQ(infer_data_fragments(starts_of({data, 3}, "", 2, data), 7), 0);
  }
}

TEST(PackCode, IsNeverWrongForAPackWithEmptyFragments) {
  for (const std::string_view label : {"", "label"}) {
    for (const std::vector<std::string_view>& records :
         {std::vector<std::string_view>{"one"}, {"one", "two"}}) {
      const PackLayout pack = lay_out_pack(records, label, {7, 3});
      for (uint32_t found = 0; found < 1 << 10; ++found) {
        std::map<uint32_t, Bytes> starts;
        for (uint32_t index = 0; index < 10; ++index) {
          if ((found >> index & 1) != 0) (starts[index] = pack.fragments[index]).resize(64);
        }
        const uint32_t data = infer_data_fragments(starts, 7);
        ASSERT_TRUE(data == 7 || (data == 0 && starts.size() < 8)) << data << " from " << found;
      }
    }
  }
}

}  // namespace
}  // namespace corrow::cluster
