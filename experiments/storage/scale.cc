// What storage's routine work costs one node, in a catalog of 1,000 nodes and 200,000 volumes.
// To run it, copy it into tests/unit/cluster/ and run `cluster_test --gtest_filter='Scale.*'`.
#include <print>

#include "volumes/placement.h"
#include "repair/rebalance.h"
#include "test_cluster.h"

namespace corrow::cluster {
namespace {

constexpr NodeId kNodes = 1000;

template <class Work>
void show(std::string_view what, Work work) {
  const std::clock_t start = std::clock();
  work();
  std::println("{}: {} ms of processor time", what, (std::clock() - start) * 1000 / CLOCKS_PER_SEC);
}

TEST(Scale, TenYears) {
  TestCluster cluster(0);
  Roster roster;
  std::vector<Kv::Change> records;
  for (NodeId node = 0; node < kNodes; ++node) {
    roster.nodes[node] = {.rack = std::format("rack-{}", node / 40), .up = true};
    records.push_back({member_key(node), Member().SerializeAsString()});
    records.push_back({alive_key(node), Heartbeat().SerializeAsString()});
  }
  std::mt19937_64 random(1);
  VolumeList volumes;
  for (int i = 0; i < 200'000; ++i) {
    const Tier tier = i < 130'000 ? kRaw : kIndex;
    auto volume = std::make_shared<Volume>();
    volume->set_data_fragments(tier == kRaw ? 6 : 1);
    volume->set_sealed(true);
    volume->set_slot_bytes(tier == kRaw ? int64_t{26} << 30 : 100 << 20);
    *volume->mutable_committed() = set_of({0, 30'000});
    while (volume->slots_size() < (tier == kRaw ? 9 : 3)) {
      const NodeId node = 1 + random() % (kNodes - 1);
      if (!slot_of(*volume, node)) volume->add_slots()->set_node(node);
    }
    volumes.emplace_back(random() << 1 | tier, volume);
    records.push_back({volume_key(volumes.back().first), volume->SerializeAsString()});
  }
  size_t bytes = 0;
  for (const auto& [key, value] : records) bytes += key.size() + value->size();
  std::println("keys and values: {} MB", bytes / 1'000'000);
  for (const auto some : records | std::views::chunk(1000)) cluster.kv.commit({}, {std::from_range, some});
  cluster.catalog.sync();

  show("start, with loading the catalog", [&] { cluster.start(0); });
  std::this_thread::sleep_for(1s);
  show("10 s idle", [&] { std::this_thread::sleep_for(10s); });
  show("status", [&] { cluster.status(); });
  show("a look at the balance", [&] { choose_rebalance(roster, volumes, 5); });
  for (const NodeId lost : {1, 40}) {
    for (NodeId node = 0; node < lost; ++node) roster.nodes[40 + node].up = false;
    VolumeList unsettled;
    show("a scan after a node changes", [&] {
      std::ranges::copy_if(volumes, std::back_inserter(unsettled),
                           [&](const auto& entry) { return is_unsettled(roster, *entry.second); });
    });
    show(std::format("a plan for {} volumes of {} lost nodes", unsettled.size(), lost),
         [&] { RepairPlanner(5, 0s).plan(roster, unsettled, Clock::now()); });
  }
}

}  // namespace
}  // namespace corrow::cluster
