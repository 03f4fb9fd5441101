#include "gateway/fetches.h"

#include <gtest/gtest.h>

#include "base/hex.h"
#include "catalog/restore.h"
#include "support/errors.h"
#include "support/memory_kv.h"

namespace corrow {
namespace {

// The reader of a catalog that knows no address.
struct Unknowing : ObjectReader {
  void read(const Address&, std::span<char>) override { fail(Fault::kInput, "unknown"); }
  void read_many(std::span<const Address>, std::span<const std::span<char>>, const ReadManner&) override {
    meanwhile();
    fail(Fault::kInput, "unknown");
  }
  std::vector<Holders> holders(std::span<const uint64_t>) override { return {}; }

  std::function<void()> meanwhile = [] {};
};

TEST(Fetches, AnUnknownAddressIsBadInputOnlyOnceARecoveryHasEnded) {
  MemoryKv kv;
  Catalog catalog(kv);
  const RestoreReview review(catalog, {.id = 1, .restored = true});
  Unknowing reader;
  const Seal seal("test");
  Fetches fetches(reader, catalog, seal);
  Api api;
  fetches.add_operations(api);
  Table table = Table::zeros({{"address", Type::kAddress}}, 1);
  table.columns[0].values<Address>()[0].volume = 1;
  seal.apply(table);
  const auto fetch = [&] {
    const auto download = api.downloads.at("fetch").run({}, {{"addresses", to_hex(table.columns[0].data)}});
    while (download->next()) continue;
  };

  EXPECT_EQ(fault_of(fetch), Fault::kRetry);
  reader.meanwhile = [&] {
    catalog.transact([](Transaction& transaction) {
      proto::Lineage lineage = get_recovery(transaction);
      lineage.mutable_restore()->set_recovered(true);
      put_recovery(transaction, std::move(lineage));
    });
  };
  EXPECT_EQ(fault_of(fetch), Fault::kRetry);
  reader.meanwhile = [] {};
  catalog.sync();
  EXPECT_EQ(fault_of(fetch), Fault::kInput);
}

}  // namespace
}  // namespace corrow
