#include "cluster/write_off.h"

namespace corrow::cluster {
namespace {

constexpr size_t kVolumesAtOnce = 64;
const std::string kLastWriteOff = "write_off/last";

// Gives each volume the written-off objects that `choose` names. That sees all volumes before any changes.
void revise(Context context, const std::function<NumberSet(const VolumePtr&)>& choose) {
  std::vector<std::pair<uint64_t, NumberSet>> changes;
  context.map.volumes()([&](uint64_t id, const VolumePtr& volume) {
    NumberSet objects = choose(volume);
    if (!std::ranges::equal(objects.bounds(), volume->written_off().bounds()))
      changes.emplace_back(id, std::move(objects));
  });
  for (const auto some : changes | std::views::chunk(kVolumesAtOnce)) {
    context.catalog.transact([&](Transaction& transaction) {
      for (const auto& [id, objects] : some) {
        edit_volume(transaction, id, [&](Volume& volume) {
          *volume.mutable_written_off() = objects;
          return true;
        });
      }
    });
  }
}

void require_gone(const Roster& roster, NodeId node) {
  if (!roster.nodes.contains(node) || roster[node].up || roster[node].draining) return;
  fail(Fault::kConflict,
       "node {} is down, and may have data that is unreadable; start it, or drain it if it is gone for good",
       node);
}

}  // namespace

void write_off(Context context) {
  context.catalog.sync();
  const auto roster = context.map.roster();
  bool any = false;
  revise(context, [&](const VolumePtr& volume) {
    const NumberSet lost = roster->stranded(*without_written_off(volume));
    any |= !is_empty(lost | volume->written_off());
    if (is_empty(lost)) return volume->written_off();
    for (const Slot& slot : volume->slots()) {
      require_gone(*roster, slot.node());
      if (needs_former(*volume, slot)) require_gone(*roster, slot.former());
    }
    return volume->written_off() | lost;
  });
  if (any) context.catalog.transact([](Transaction& in) { in.put(kLastWriteOff, WriteOff()); });
}

void undo_write_offs(Context context) {
  context.catalog.sync();
  revise(context, [](const VolumePtr&) { return NumberSet(); });
  context.catalog.transact([](Transaction& in) { in.erase(kLastWriteOff); });
}

}  // namespace corrow::cluster

bool corrow::has_write_offs(const CatalogView& view) { return view.find(cluster::kLastWriteOff) != nullptr; }

bool corrow::is_written_off(const CatalogView& view, ObjectId object) {
  const auto volume = view.read<cluster::Volume>(cluster::volume_key(object.volume));
  return volume && contains(volume->written_off(), object.number);
}
