#include "catalog/restore.h"

#include <gtest/gtest.h>

#include "support/errors.h"
#include "support/memory_kv.h"

namespace corrow {
namespace {

class Restore : public testing::Test {
 protected:
  Json start_node(Kv::Lineage lineage) { return RestoreReview(catalog, lineage).status({0, 1}); }

  MemoryKv kv;
  Catalog catalog{kv};
};

TEST_F(Restore, IsNoticedOnlyWhenTheStoreIsAnother) {
  EXPECT_EQ(start_node({.id = 1}), nullptr);
  EXPECT_EQ(start_node({.id = 1}), nullptr);
  EXPECT_FALSE(disk_awaits_review(catalog.view(), 0));
  EXPECT_EQ(start_node({.id = 2})["nodes"], Json({0, 1}));
  EXPECT_TRUE(disk_awaits_review(catalog.view(), 0));
}

TEST_F(Restore, IsNoticedInABackupThatDoesNotNameItsStore) {
  EXPECT_EQ(start_node({.id = 1, .restored = true})["users"], true);
}

TEST_F(Restore, ALateAgreementDoesNotCoverTheNextOne) {
  const Json first = start_node({.id = 1, .restored = true});
  RestoreReview second(catalog, {.id = 2, .restored = true});
  Api api;
  second.add_operations(api);
  const auto agree = std::bind_front(api.actions.at("agree_to_restore").run, Caller());
  EXPECT_EQ(fault_of([&] { agree(first); }), Fault::kConflict);
  EXPECT_TRUE(disk_awaits_review(catalog.view(), 0));
  EXPECT_EQ(fault_of([&] { agree(second.status({0, 1})); }), Fault::kRetry);
  catalog.transact([](Transaction& transaction) {
    proto::Lineage lineage = get_recovery(transaction);
    lineage.mutable_restore()->set_recovered(true);
    put_recovery(transaction, std::move(lineage));
  });
  agree(second.status({0, 1}));
  EXPECT_EQ(second.status({0, 1}), nullptr);
}

}  // namespace
}  // namespace corrow
