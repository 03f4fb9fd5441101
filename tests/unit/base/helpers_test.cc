#include <gmock/gmock.h>

#include <fstream>

#include "base/read_file.h"
#include "base/text.h"

namespace corrow {
namespace {

using testing::Property;
using testing::Throws;

TEST(Text, AnIpv6HostStandsInBrackets) {
  EXPECT_EQ(host_and_port("node-3", 7420), "node-3:7420");
  EXPECT_EQ(host_and_port("::1", 7420), "[::1]:7420");
}

TEST(Text, ANumberEndsWhereItsDigitsDo) {
  EXPECT_EQ(leading_number<uint32_t>("4101/0000"), 4101);
  EXPECT_EQ(leading_number<uint64_t>("ffffffffffffffff/", 16), ~uint64_t{0});
  EXPECT_EQ(leading_number<uint32_t>("owner"), 0);
}

TEST(ReadFile, GivesEveryByteOrTheCallersFault) {
  const auto folder = std::filesystem::path(testing::TempDir()) / std::to_string(random_id());
  create_directory(folder);
  for (const Bytes& content : {Bytes(), Bytes("a\0\r\n", 4)}) {
    std::ofstream(folder / "file", std::ios::binary) << content;
    EXPECT_EQ(read_file(folder / "file", Fault::kInput), content);
  }
  for (const auto& path : {folder, folder / "absent"}) {
    EXPECT_THAT([&] { read_file(path, Fault::kMissing); },
                Throws<Error>(Property(&Error::fault, Fault::kMissing)));
  }
  remove_all(folder);
}

}  // namespace
}  // namespace corrow
