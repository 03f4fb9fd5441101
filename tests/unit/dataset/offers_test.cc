#include "load/offers.h"

#include <future>

#include "catalog/rights_fence.h"
#include "repair/salvage.h"
#include "support/eventually.h"
#include "writer.h"
#include "writing/notes.h"

namespace corrow::dataset {
namespace {

// Offers whose loads do nothing more, as if they were paused.
class Offers : public testing::Test {
 protected:
  static Interval second(uint32_t run) { return {make_run(run, 1)[0].time, make_run(run + 1, 1)[0].time}; }

  void transact(const std::function<void(Transaction&)>& body) { site[0].catalog.transact(body); }

  void offer(uint64_t write, uint32_t run, Interval span, pb::Staging::State state = pb::Staging::OPEN) {
    transact([&](Transaction& transaction) {
      pb::Staging staging;
      staging.set_state(state);
      staging.set_node(99);
      transaction.put(key::staging(write), std::move(staging));
      pb::Offer made;
      made.set_dataset("main");
      made.set_receipt(key::receipt("main", write));
      *made.add_runs() = run_change({write, run}, 1, span);
      put_offer(transaction, write, std::move(made));
    });
  }

  // Returns the offers that are in the run table afterwards.
  std::set<uint64_t> publish_from(uint64_t write) {
    Context context{{}, site[0].catalog, site[0].writer, site[0].reader(), site[0].counters};
    transact(
        [&](Transaction& transaction) { publish_offers(context, transaction, "main", write, AgreedTime()); });
    std::set<uint64_t> writes;
    const auto table = context.tables.latest(site[0].catalog.view(), "main");
    for (const RunTable::Entry& entry : table->closed) {
      if (entry.id.write < 1000) writes.insert(entry.id.write);
    }
    return writes;
  }

  Site site{{.upkeep_period = 1h}};
};

TEST_F(Offers, OneCommitPublishesThoseBehindButNoneFromBefore) {
  for (const uint32_t write : {4, 3, 2, 1}) offer(write, write, second(write));
  EXPECT_EQ(publish_from(3), (std::set<uint64_t>{1, 2, 3}));
  EXPECT_EQ(site[0].count_keys("staging/"), 1);
  EXPECT_EQ(site[0].count_keys("offer/"), 0) << "one that is passed over would start a second queue";
}

TEST_F(Offers, NoneFromBeforeAChangeOfRightsIsPublished) {
  offer(1, 1, second(1));
  offer(2, 2, second(2));
  transact(raise_rights_fence);
  offer(3, 3, second(3));
  EXPECT_EQ(publish_from(1), (std::set<uint64_t>{3}));
}

TEST_F(Offers, ALoadThatIsPassedOverOffersAgain) {
  for (uint32_t write = 1; write <= 31; ++write) offer(write, write, second(write));
  auto load = std::async(std::launch::async, [&] { site[1].load(make_run(50, 5)); });
  const auto offers = [&] { return site[0].count_keys("offer/"); };
  ASSERT_TRUE(eventually([&] { return offers() == 32; }));
  site[0].catalog.sync();
  std::atomic<int> changes = 0;
  const auto watch = site[0].catalog.subscribe("offer/", [&](const auto&) { ++changes; });
  offer(99, 60, second(60), pb::Staging::ABORTED);
  publish_from(99);
  load.get();
  site[0].catalog.sync();
  EXPECT_EQ(offers(), 0);
  EXPECT_EQ(changes, 1 + 33 + 2);
}

TEST_F(Offers, OfTwoForOneRunOrOneTimeOnlyTheFirstIsPublished) {
  offer(1, 1, second(1));
  offer(2, 1, second(2));
  offer(3, 3, second(1));
  offer(4, 4, second(4));
  EXPECT_EQ(publish_from(1), (std::set<uint64_t>{1, 4}));
  EXPECT_EQ(site[0].count_keys("offer/"), 0);
}

TEST_F(Offers, LapseOnceAnotherWriteIsInTheirWay) {
  site[1].load(make_run(1, 5));  // First, or it would erase them. They still name the revision before it.
  offer(1, 1, second(0));
  offer(2, 2, second(1));
  offer(3, 9, second(3));
  offer(4, 4, second(4));
  Writer{site, 9}.open();
  EXPECT_EQ(publish_from(1), std::set<uint64_t>{4});
}

TEST_F(Offers, LapseOnceTheirLoadsAreAbortedOrAbandoned) {
  offer(1, 1, second(1));
  offer(2, 2, second(2), pb::Staging::ABORTED);
  offer(3, 3, second(3));
  transact([](Transaction& transaction) { put_receipt(transaction, key::receipt("main", 3), 0); });
  EXPECT_EQ(publish_from(1), std::set<uint64_t>{1});
}

TEST_F(Offers, OfDeadLoadsStopNoOther) {
  for (uint32_t write = 1; write <= 3; ++write) offer(write, write, second(write));
  site[1].load(make_run(1, 5));
  EXPECT_EQ(site[2].read(), make_run(1, 5));
}

TEST(Memos, AreWrittenAfterALoadOnlyIfItsDatasetHasMovedOn) {
  Site site({.memo_period = 1h});
  const auto kept = [&](size_t node = 1) { return site[node].salvage().memos().kept(); };
  const auto shown = [&](size_t node = 1) {
    pb::Reached reached;
    EXPECT_TRUE(reached.ParseFromString(kept(node).datasets()));
    return (*reached.mutable_revisions())["main"];
  };
  // The memo of the cluster's start may come at any time.
  for (const uint32_t run : {1, 2}) {
    site[run == 1 ? 0 : 2].load(make_run(run, 2));
    EXPECT_EQ(std::ranges::max(std::views::iota(0UZ, site.disks.size()) | std::views::transform(shown)), run);
    EXPECT_TRUE(eventually([&] {
      const Kv::Revision before = site.kv.revision();
      site[0].load(make_run(run, 2));
      return shown() == run && site.kv.revision() > before && kept().revision() <= before;
    }));
  }
}

// Prints the figures that journal/decisions/publishing-together.md quotes.
TEST(ManyLoads, ShareTheirCommitsAndAreNotedBeforeTheyAnswer) {
  constexpr uint32_t kEach = 5;
  for (const NodeId nodes : {24, 48}) {
    Site site({}, nodes);
    site.kv.commit_time = 1ms;
    std::set<Kv::Revision> shared;
    const auto count = [&](const std::string& key) {
      shared.insert(site[0].catalog.view().find(key)->changed());
    };
    {
      const std::array watches{site[0].catalog.subscribe(key::head("main"), count),
                               site[0].catalog.subscribe(key::noted("main"), count)};
      std::vector<std::jthread> loaders(nodes);
      for (NodeId node = 0; node < nodes; ++node) {
        loaders[node] = std::jthread([&, node] {
          for (uint32_t run = node * kEach; run < (node + 1) * kEach; ++run) {
            const Json answer = until_answered([&] { return site[node].load(make_run(run, 2)); });
            EXPECT_GE(noted_revision(site[node].catalog.view(), "main"),
                      std::stoull(id_of(answer), nullptr, 16));
          }
        });
      }
    }
    std::cout << std::format("{} loads: {} commits to publish and note; {} refused\n", nodes * kEach,
                             shared.size(), site.kv.refused.load());
    EXPECT_LT(shared.size(), nodes * kEach);  // A load by itself takes two.
    EXPECT_LT(site.kv.refused, nodes * kEach);
    Events all;
    for (uint32_t run = 0; run < nodes * kEach; ++run) all.append_range(make_run(run, 2));
    EXPECT_EQ(site[0].read(), all);
  }
}

}  // namespace
}  // namespace corrow::dataset
