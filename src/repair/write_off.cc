#include "repair/write_off.h"

namespace corrow::cluster {
namespace {

constexpr size_t kVolumesAtOnce = 64;
const std::string kLastWriteOff = "write_off/last";

using Changes = std::map<uint64_t, NumberSet>;  // By volume.

// Adds the objects to their volumes' written-off ones, or takes them out.
void revise(const Order& order, const Changes& changes) {
  for (const auto some : changes | std::views::chunk(kVolumesAtOnce)) {
    order.carry_out([&](Transaction& transaction) {
      if (!order.undoes()) transaction.put(kLastWriteOff, Mark());
      for (const auto& [id, objects] : some) {
        edit_volume(transaction, id, [&](Volume& volume) {
          const NumberSet& before = volume.written_off();
          *volume.mutable_written_off() =
              order.undoes() ? before - objects : before | (objects & volume.committed());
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

void declare(Context context, const Order& order) {
  const auto roster = context.map.roster();
  Changes changes;
  context.map.volumes()([&](uint64_t id, const VolumePtr& volume) {
    NumberSet lost = roster->stranded(*without_written_off(volume));
    if (is_empty(lost)) return;
    for (const Slot& slot : volume->slots()) {
      require_gone(*roster, slot.node());
      if (needs_former(*volume, slot)) require_gone(*roster, slot.former());
    }
    changes[id] = std::move(lost);
  });
  revise(order, changes);
  order.carry_out([](Transaction&) {});  // It holds off a late undo even if nothing new was lost.
}

void undo(Context context, const Order& order) {
  Changes changes;
  context.map.volumes()([&](uint64_t id, const VolumePtr& volume) {
    if (!is_empty(volume->written_off())) changes[id] = volume->written_off();
  });
  revise(order, changes);
  order.carry_out([](Transaction& in) { in.erase(kLastWriteOff); });
}

}  // namespace

void write_off(Context context, const Order& order) { (order.undoes() ? undo : declare)(context, order); }

}  // namespace corrow::cluster

bool corrow::has_write_offs(const CatalogView& view) { return view.find(cluster::kLastWriteOff) != nullptr; }

corrow::Kv::Revision corrow::last_write_off(const CatalogView& view) {
  const Record* mark = view.find(cluster::kLastWriteOff);
  return mark ? mark->changed() : 0;
}
