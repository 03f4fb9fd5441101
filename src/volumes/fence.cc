#include "volumes/fence.h"

namespace corrow::cluster {
namespace {

// Incarnations are random, so their sum tells as much as one of them does.
uint64_t sum_of_incarnations(const CatalogView& view, const Volume& volume) {
  uint64_t sum = 0;
  for (const Slot& slot : volume.slots()) {
    if (const auto member = view.get<Member>(member_key(slot.node()))) sum += member->incarnation();
  }
  return sum;
}

}  // namespace

void set_fence(const Transaction& transaction, Volume& volume) {
  volume.set_fence(sum_of_incarnations(transaction.unguarded(), volume));
}

bool is_closed(const CatalogView& view, const Volume& volume) {
  return volume.sealed() || (volume.has_fence() && volume.fence() != sum_of_incarnations(view, volume));
}

bool is_closed(Transaction& transaction, const Volume& volume) {
  for (const Slot& slot : volume.slots()) transaction.get<Member>(member_key(slot.node()));
  return is_closed(transaction.unguarded(), volume);
}

void seal_volumes_without_fence(Context context) {
  std::vector<uint64_t> ids;
  for (const uint64_t id : context.map.holdings()) {
    const VolumePtr volume = context.map.volume(id);
    if (volume && !volume->has_fence() && !volume->sealed()) ids.push_back(id);
  }
  edit_volumes(context.catalog, ids, [](uint64_t, Volume& volume) {
    const bool was_open = !volume.sealed();
    volume.set_sealed(true);
    return was_open;
  });
}

}  // namespace corrow::cluster
