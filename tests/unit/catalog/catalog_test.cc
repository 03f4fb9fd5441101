#include "catalog/catalog.h"

#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>

#include <thread>

#include "base/mandate.h"
#include "catalog/rights_fence.h"
#include "support/memory_kv.h"

namespace corrow {
namespace {

using Number = google::protobuf::Int64Value;

Number number(int64_t value) {
  Number message;
  message.set_value(value);
  return message;
}

void put(Catalog& catalog, const std::string& key, int64_t value) {
  catalog.transact([&](Transaction& transaction) { transaction.put(key, number(value)); });
}

TEST(Catalog, ACommitThatOnlyItsReplicaReportsIsMadeAgain) {
  // Its first answer names a revision that the others gave to another commit.
  struct Misled : MemoryKv {
    std::optional<Revision> commit(const std::vector<Guard>& guards,
                                   const std::vector<Change>& changes) override {
      if (!std::exchange(first, false)) return MemoryKv::commit(guards, changes);
      return MemoryKv::commit({}, {{"other", ""}});
    }
    bool first = true;
  } store;
  Catalog catalog(store);
  put(catalog, "key", 1);
  EXPECT_NE(catalog.view().find("key"), nullptr);
}

TEST(Catalog, NoCommitLandsOnceItsMandateHasEnded) {
  // The rights change while the commit is on its way.
  struct Overtaken : MemoryKv {
    std::optional<Revision> commit(const std::vector<Guard>& guards,
                                   const std::vector<Change>& changes) override {
      if (std::exchange(first, false)) MemoryKv::commit({}, {{kRightsFence, ""}, {"barred", ""}});
      return MemoryKv::commit(guards, changes);
    }
    bool first = true;
  } store;
  Catalog catalog(store);
  const Mandate mandate([&] {
    if (catalog.view().find("barred")) fail(Fault::kDenied, "barred");
  });
  EXPECT_THAT([&] { put(catalog, "key", 1); }, testing::ThrowsMessage<Error>("barred"));
  EXPECT_EQ(catalog.view().find("key"), nullptr);
  const Mandate own = Mandate::of_node();
  put(catalog, "note", 1);
  EXPECT_NE(catalog.view().find("note"), nullptr);
}

TEST(Catalog, CountsEachIncrementOnceThroughConflictsAndLostCommits) {
  constexpr int kWriters = 4;
  constexpr int kEach = 25;
  MemoryKv store;
  std::vector<std::jthread> writers;
  for (int writer = 0; writer < kWriters; ++writer) {
    writers.emplace_back([&store, writer] {
      KvLink link(store, writer);
      link.lose_commits(0.3);
      Catalog catalog(link);
      for (int i = 0; i < kEach; ++i) {
        const std::string receipt = std::format("receipt/{}/{}", writer, i);
        catalog.transact([&](Transaction& transaction) {
          if (transaction.get<Number>(receipt)) return;
          auto total = transaction.get<Number>("total");
          transaction.put("total", number(total ? total->value() + 1 : 1));
          transaction.put(receipt, Number());
        });
      }
    });
  }
  writers.clear();
  EXPECT_EQ(Catalog(store).view().get<Number>("total")->value(), kWriters * kEach);
}

TEST(Catalog, AScanLeavesAloneTheMessagesThatItsVisitorKeeps) {
  MemoryKv store;
  Catalog catalog(store);
  for (const int64_t value : {0, 1, 2, 3, 4}) put(catalog, std::format("k/{}", 4 - value), value);
  put(catalog, "l", 5);
  std::vector<int64_t> seen;
  std::vector<std::shared_ptr<const Number>> kept;
  catalog.view().scan<Number>("k/", [&](const std::string&, const auto& number) {
    seen.push_back(number->value());
    if (number->value() % 2 == 1) kept.push_back(number);
  });
  EXPECT_THAT(seen, testing::ElementsAre(4, 3, 2, 1, 0));
  ASSERT_EQ(kept.size(), 2);
  EXPECT_EQ(kept[0]->value(), 3);
  EXPECT_EQ(kept[1]->value(), 1);
}

TEST(Catalog, NeverRefusesOnAStaleView) {
  MemoryKv store;
  KvLink link(store);
  Catalog writer(store);
  Catalog lagging(link);
  link.cut(true);
  put(writer, "a", 1);
  std::this_thread::sleep_for(20ms);
  link.cut(false);
  EXPECT_NO_THROW(lagging.transact([](Transaction& transaction) {
    if (!transaction.get<Number>("a")) fail(Fault::kInput, "there is no a");
  }));
}

TEST(Catalog, ReportsEveryChangeAfterItsHistoryWasCompacted) {
  MemoryKv store;
  KvLink link(store);
  Catalog writer(store);
  put(writer, "k/erased", 1);
  put(writer, "k/kept", 1);
  Catalog lagging(link);
  std::vector<std::string> changed;
  auto subscription = lagging.subscribe("k/", [&](const std::string& key) { changed.push_back(key); });

  link.cut(true);
  writer.transact([](Transaction& transaction) { transaction.erase("k/erased"); });
  put(writer, "k/added", 2);
  put(writer, "other", 3);
  store.compact();
  EXPECT_THROW(lagging.sync(), Error);
  link.cut(false);
  lagging.sync();

  EXPECT_THAT(changed, testing::UnorderedElementsAre("k/erased", "k/added"));
  EXPECT_EQ(lagging.view().find("k/erased"), nullptr);
  EXPECT_EQ(lagging.view().get<Number>("k/added")->value(), 2);
}

}  // namespace
}  // namespace corrow
