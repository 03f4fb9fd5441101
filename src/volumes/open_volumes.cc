#include "volumes/open_volumes.h"

#include <algorithm>

#include "volumes/fence.h"

namespace corrow::cluster {
namespace {

// Bounds a volume's record, whose sets of numbers can break up, and its directory.
constexpr std::array<uint32_t, 2> kMostObjects = {4096, 65536};
constexpr std::array<size_t, 2> kMostLanes = {256, 12};
// So many volumes fill their quotas side by side, to keep that many disks at work.
constexpr size_t kFilledAtOnce = 8;
constexpr uint64_t kBytesToEarnRawLane = 4 << 20;
// Between the volumes that a steady stream opens just to spread. A backlog goes through eight nodes at once.
constexpr Duration kSteadyPause = 10s;
constexpr int64_t kIndexCapacity = 64 << 20;
constexpr int64_t kLeastRawCapacity = int64_t{1} << 30;
constexpr int64_t kMostRawCapacity = int64_t{256} << 30;

bool is_fit(const Standing& standing) { return !standing.silent && !standing.failing; }

}  // namespace

std::vector<std::pair<Standing, NodeId>> OpenVolumes::ranking(Duration least_silence) const {
  const auto roster = context_.map.roster();
  std::vector<std::pair<Standing, NodeId>> ranked;
  for (const auto& [node, state] : roster->nodes) {
    if (state.takes_data())
      ranked.emplace_back(context_.peers.health().standing(node, Work::kWrite, least_silence), node);
  }
  std::ranges::sort(ranked);
  return ranked;
}

// A busy node misses pings for moments, and a write would bear with that.
size_t OpenVolumes::fit_machines() const {
  const Duration patience = WritePatience(context_.peers.health(), 1, 0).silence;
  std::vector<NodeId> fit;
  for (const auto& [standing, node] : ranking(patience)) {
    if (is_fit(standing)) fit.push_back(node);
  }
  return context_.map.roster()->machines.count(std::move(fit));
}

void OpenVolumes::require_disks() const {
  const auto roster = context_.map.roster();
  auto troubled = roster->nodes | std::views::filter([](const auto& node) {
                    return node.second.unwritable && !node.second.draining;
                  });
  const size_t count = std::ranges::distance(troubled);
  if (count == 0 || roster->staying().size() - count >= Code().width()) return;
  const auto& [node, state] =
      *std::ranges::min_element(troubled, {}, [](const auto& at) { return at.first; });
  fail(Fault::kRetry,
       "the disks are full or failing on {} of the {} nodes, and a write needs {} sound ones: add machines, "
       "or "
       "make room (node {}: {})",
       count, roster->staying().size(), Code().width(), node, state.disk_trouble);
}

// How many volumes to take turns on. With as many as there are nodes, all nodes get the same share.
size_t OpenVolumes::lanes() const {
  const size_t most = std::min(kMostLanes[tier_], context_.map.roster()->staying().size());
  return tier_ == kIndex ? most : std::min(most, 1 + written_ / kBytesToEarnRawLane);
}

// The objects that a volume takes before it gives way to a new one. A lone writer goes round all nodes at
// once. The more volumes each node has from others, the less one object more or less matters to it. So S
// small objects make about the root of S times N volumes, however many nodes write them.
size_t OpenVolumes::quota() const {
  if (tier_ == kRaw) return 1;
  const size_t others = std::max(context_.map.index_volumes(), open_.size()) - open_.size();
  return 1 + 3 * others / context_.map.roster()->nodes.size();
}

// Raw volumes grow with the cluster's data: a small cluster has enough of them to spread and to move, and
// a large one's catalog stays small.
int64_t OpenVolumes::capacity() const {
  if (tier_ == kIndex) return kIndexCapacity;
  uint64_t total = 0;
  context_.map.volumes()(
      [&](uint64_t, const VolumePtr& volume) { total += volume->slot_bytes() * volume->data_fragments(); });
  const int64_t per_node = total / context_.map.roster()->nodes.size();
  return std::clamp(per_node / 8, kLeastRawCapacity, kMostRawCapacity);
}

Place OpenVolumes::take(std::list<Open>::iterator volume, size_t bytes) {
  Place place = volume->next;
  written_ += bytes;
  volume->room -= bytes;
  if (++volume->next.object.number == kMostObjects[tier_] || volume->room <= 0) {
    open_.erase(volume);
  } else {
    open_.splice(open_.end(), open_, volume);
  }
  return place;
}

std::optional<Place> OpenVolumes::reuse(Code code, size_t bytes, bool steady,
                                        const std::vector<NodeId>& candidates) {
  const auto roster = context_.map.roster();
  std::erase_if(open_, [&](const Open& open) {
    const VolumePtr volume = context_.map.volume(open.next.object.volume);
    return !volume || is_closed(context_.catalog.view(), *volume) ||
           std::ranges::any_of(volume->slots(),
                               [&](const Slot& slot) { return !(*roster)[slot.node()].takes_data(); });
  });
  const bool may_spread = !steady || Clock::now() - last_opened_ > kSteadyPause;
  const auto is_filled = [quota = quota()](const Open& open) { return open.next.object.number >= quota; };
  const auto is_filling = [&](const Open& open) { return open.code == code && !is_filled(open); };
  if (may_spread && std::ranges::count(open_, code, &Open::code) + opening_ < lanes() &&
      std::ranges::count_if(open_, is_filling) + opening_ < kFilledAtOnce)
    return std::nullopt;
  auto usable = open_ | std::views::filter([&](const Open& open) {
                  return open.code == code && std::ranges::all_of(open.next.nodes, [&](NodeId node) {
                           return std::ranges::binary_search(candidates, node);
                         });
                });
  const auto next = std::ranges::min_element(usable, {}, is_filled).base();
  return next == open_.end() ? std::nullopt : std::optional(take(next, bytes));
}

// It depends on the nodes' records, so a node that starts again either finds the volume or is not in it.
Place OpenVolumes::create(Code code, const std::vector<NodeId>& nodes) {
  const uint64_t id = (random_id() | 2) >> 1 << 1 | tier_;
  Place place{.object = {id}, .nodes = nodes, .incarnations = std::vector<uint64_t>(nodes.size())};
  context_.catalog.transact([&](Transaction& transaction) {
    if (transaction.get<Volume>(volume_key(id))) return;
    Volume volume;
    volume.set_data_fragments(code.data);
    for (auto [node, incarnation] : std::views::zip(nodes, place.incarnations)) {
      const NodeState state = state_of(transaction, node);
      if (!state.takes_data()) fail(Fault::kRetry, "node {} takes no data", node);
      incarnation = state.incarnation;
      volume.add_slots()->set_node(node);
    }
    set_fence(transaction, volume);
    transaction.put(volume_key(id), std::move(volume));
  });
  return place;
}

Place OpenVolumes::reserve(Code code, size_t bytes, bool steady, Duration least_silence) {
  const auto ranked = ranking(least_silence);
  const auto roster = context_.map.roster();
  // Slots share a machine only in a cluster that has too few.
  const size_t machines = std::min<size_t>(code.width(), roster->machines.count(roster->staying()));
  std::vector<NodeId> best;
  const auto suffice = [&] {
    return best.size() >= code.width() && roster->machines.count(best) >= machines;
  };
  const auto are_alike = [](const auto& a, const auto& b) { return b.first <= a.first; };
  for (const auto alike : ranked | std::views::chunk_by(are_alike)) {
    best.append_range(alike | std::views::values);
    if (suffice()) break;
  }
  if (!suffice()) {
    fail(Fault::kRetry, "a write needs {} nodes that are up and have room, and there are {}", code.width(),
         roster->machines.count(best));
  }
  std::ranges::sort(best);
  Place place = place_among(code, bytes, steady, std::move(best));
  const auto spare = std::ranges::find_if(
      ranked, [&](const auto& at) { return !std::ranges::contains(place.nodes, at.second); });
  if (spare != ranked.end() && is_fit(spare->first)) place.spare_lag = spare->first.lag;
  return place;
}

// A copy on the writer's machine crosses no network. It is well within that node's share if half as many
// volumes as there are nodes have been opened by others since its last, as when all machines load. Needs the
// lock.
bool OpenVolumes::takes_own_copy() {
  if (tier_ != kIndex) return false;
  const size_t now = context_.map.index_volumes();
  const size_t before = std::exchange(volumes_at_last_opening_, now).value_or(now);
  return now > before + kFilledAtOnce + context_.map.roster()->nodes.size() / 2;
}

Place OpenVolumes::place_among(Code code, size_t bytes, bool steady, std::vector<NodeId> nodes) {
  std::unique_lock lock(mutex_);
  if (auto place = reuse(code, bytes, steady, nodes)) return *std::move(place);
  nodes = dealer_.deal(*context_.map.roster(), std::move(nodes), code.width(), code.data,
                       tier_ == kIndex ? context_.map.open_seats() : Seats(),
                       takes_own_copy() ? std::optional(context_.self) : std::nullopt);
  ++opening_;
  last_opened_ = Clock::now();
  lock.unlock();
  try {
    Open fresh{.next = create(code, nodes), .code = code, .room = capacity()};
    lock.lock();
    --opening_;
    return take(open_.insert(open_.end(), std::move(fresh)), bytes);
  } catch (const Error&) {
    lock.lock();
    --opening_;
    throw;
  }
}

}  // namespace corrow::cluster
