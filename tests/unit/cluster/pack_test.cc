#include "volumes/pack.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>

#include "base/error.h"

namespace corrow::cluster {
namespace {

class Fragments : public ByteSource {
 public:
  explicit Fragments(const PackLayout& pack) : pack_(pack) {}
  void read(const Address& address, std::span<char> out) override {
    const Bytes bytes = pack_.fragments.at(address.fragment).substr(address.offset, address.length);
    check(checksum(bytes) == address.checksum, "an address has its bytes' checksum");
    bytes.copy(out.data(), bytes.size());
  }

 private:
  const PackLayout& pack_;
};

// Checks that the pack tells its own contents, and returns its bytes for each record.
double stored_bytes(size_t count, size_t least, size_t most, Code code) {
  std::mt19937 random(count);
  std::vector<Bytes> records(count);
  for (Bytes& record : records) {
    record.resize(least + random() % (most - least + 1));
    std::ranges::generate(record, std::ref(random));
  }
  Bytes label(5 * count + 1, 0);  // As long as that of events a millisecond apart.
  std::ranges::generate(label, std::ref(random));
  const PackLayout pack = lay_out_pack(std::vector<std::string_view>(std::from_range, records), label, code);
  Fragments source(pack);
  const PackContents contents = read_pack_contents(source, {});
  EXPECT_EQ(contents.label, label);
  EXPECT_EQ(contents.addresses, pack.addresses);
  for (const auto& [record, address] : std::views::zip(records, contents.addresses))
    EXPECT_EQ(pack.fragments[address.fragment].substr(address.offset, address.length), record);
  return std::ranges::fold_left(pack.fragments | std::views::transform(&Bytes::size), 0., std::plus()) /
         static_cast<double>(count);
}

TEST(Pack, TinyRecordsPayForTheirTableOnlyAsForAnyBytes) {
  EXPECT_LT(stored_bytes(20'000, 2, 6, {7, 3}), 25);
}

TEST(Pack, TellsItsContentsAtAnySizeAndCode) {
  for (const Code code : {Code{1, 2}, Code{2, 3}, Code{7, 3}, Code{12, 3}}) {
    for (const size_t count : {1, 2, 300, 400, 1000}) {
      for (const size_t most : {0, 3, 200, 3000}) stored_bytes(count, 0, most, code);
    }
  }
}

}  // namespace
}  // namespace corrow::cluster
