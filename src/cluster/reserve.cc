#include "cluster/reserve.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "volumes/pack.h"

namespace corrow::cluster {
namespace {

constexpr std::string_view kShortOfRoom = "short_of_room/";
constexpr size_t kFailures = 2;
// For the live run: this much, or a tenth of a smaller disk, and a twentieth of what is stored. A disk
// takes no writes in the last half of the former.
constexpr uint64_t kLeastBytes = uint64_t{2} << 30;

bool is_short(std::vector<Disks::Report> disks, bool Disks::Report::* is_for_tier, size_t machines) {
  std::erase_if(disks, [&](const Disks::Report& disk) { return !(disk.*is_for_tier) || !disk.device; });
  const FileSystem::Space space = Disks::space_of(disks);
  const uint64_t stored =
      std::ranges::fold_left(disks | std::views::transform(&Disks::Report::stored), uint64_t{0}, std::plus());
  return space.available < reserve_for(space.capacity, stored, machines);
}

}  // namespace

uint64_t reserve_for(uint64_t capacity, uint64_t stored, size_t machines) {
  const uint64_t for_repair = machines > kFailures ? stored / (machines - kFailures) * kFailures : 0;
  return for_repair + std::min(kLeastBytes, capacity / 10) + stored / 20;
}

void report_reserve(Context context) {
  const std::vector<Disks::Report> disks = context.store.report();
  const auto roster = context.map.roster();
  const std::vector<NodeId> staying = roster->staying();
  // A site with too few machines can't make up for two of them anyway.
  const size_t machines =
      std::min(staying.size(), std::max<size_t>(roster->machines.count(staying), Code().width() + kFailures));
  const bool is = is_short(disks, &Disks::Report::for_index, machines) ||
                  is_short(disks, &Disks::Report::for_raw, machines);
  const std::string key = std::format("{}{}", kShortOfRoom, context.self);
  if (is == (context.catalog.view().find(key) != nullptr)) return;
  context.catalog.transact(
      [&](Transaction& transaction) { is ? transaction.put(key, Mark()) : transaction.erase(key); });
}

void require_room_for_loads(Context context) {
  std::vector<NodeId> nodes;
  context.catalog.view().scan<Mark>(kShortOfRoom, [&](std::string_view key, const auto&) {
    nodes.push_back(leading_number<NodeId>(key.substr(kShortOfRoom.size())));
  });
  if (nodes.size() <= kFailures) return;
  const auto roster = context.map.roster();
  const auto takes_writes = [](const NodeState& node) {
    return node.up && !node.draining && !node.unwritable;
  };
  std::erase_if(nodes, [&](NodeId node) { return !takes_writes((*roster)[node]); });
  const size_t all = std::ranges::count_if(roster->nodes | std::views::values, takes_writes);
  if (nodes.size() <= kFailures || 2 * nodes.size() < all) return;
  fail(Fault::kConflict,
       "{} of {} nodes have only the room left that the live run and repair need, so loads are refused; "
       "add disks, or make room with `corrow delete` and `corrow expire`",
       nodes.size(), all);
}

}  // namespace corrow::cluster
