#include "support/errors.h"
#include "test_cluster.h"

namespace corrow::cluster {
namespace {

// Each disk is 70% full. That leaves room for two of the fifteen nodes, but not for six.
TEST(Reserve, IsForTwoMachines) {
  constexpr NodeId kNodes = 15;
  TestCluster cluster(0);
  cluster.host_of = [](NodeId node) { return std::to_string(node % 5); };
  for (NodeId node = 0; node < kNodes; ++node) cluster.start(node);
  for (NodeId node = 0; node < kNodes; ++node) cluster.commit(cluster.write_segment(node, 4 << 20).object());
  for (NodeId node = 0; node < kNodes; ++node) {
    const uint64_t stored =
        std::ranges::fold_left(cluster.disks[node].files() | std::views::values, uint64_t{0}, std::plus());
    cluster.disks[node].set_capacity(stored * 10 / 7);
  }
  EXPECT_TRUE(eventually(
      [&] { return fault_of([&] { cluster[0].storage.require_room_for_loads(); }) == Fault::kConflict; }));
}

}  // namespace
}  // namespace corrow::cluster
