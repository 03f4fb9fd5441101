#include "repair/spares.h"

#include "repair/repair_plan.h"

namespace corrow::cluster {

std::optional<int> part_of(const Volume* volume, NodeId node) {
  if (!volume) return std::nullopt;
  return slot_of(*volume, node).or_else([&] { return slot_inherited_by(*volume, node); });
}

NumberSet Spares::held(uint64_t id, const Volume& volume, int slot) const {
  const uint32_t fragment = fragment_in_slot(volume, slot);
  NumberSet objects;
  for (const Disks::Store& store : context_.store.copies_of(id))
    objects = objects | objects_in(store->extents(id)[fragment]);
  // Repair looks on a holder's own disks for the rest.
  const auto own = part_of(&volume, context_.self);
  return own && fragment_in_slot(volume, *own) == fragment ? objects & volume.written_off() : objects;
}

bool Spares::has_sound_one(uint64_t id, uint32_t fragment, const NumberSet& objects) {
  Damage damage{bytes_of(id), damaged_in(id)};
  const bool found = std::ranges::any_of(numbers_in(objects), [&](uint32_t object) {
    const FragmentId name{id, object, fragment};
    if (damage.fragments.contains(name)) return false;
    for (const Disks::Store& store : context_.store.copies_of(id)) {
      if (store->verify(name, [](size_t) {})) return true;
    }
    damage.fragments.insert(name);
    return false;
  });
  std::lock_guard lock(mutex_);
  if (!damage.fragments.empty()) damage_[id] = std::move(damage);
  return found;
}

bool Spares::has_last(uint64_t id, const Volume& volume) {
  const auto roster = context_.map.roster();
  if (roster->is_whole(volume)) return false;
  const std::set<FragmentId> damaged = damaged_in(id);
  for (const auto& [index, slot] : std::views::enumerate(volume.slots())) {
    const NumberSet spare = held(id, volume, index);
    if (is_empty(spare)) continue;
    const NumberSet last = spare & roster->stranded(volume, slot);
    for (const uint32_t object : numbers_in(last)) {
      if (!damaged.contains({id, object, fragment_in_slot(volume, index)})) return true;
    }
  }
  return false;
}

void Spares::count_last() {
  std::lock_guard counting(counting_mutex_);
  const std::vector<uint64_t> ids = context_.store.volumes();
  context_.counters["volumes_with_last_spares"] = std::ranges::count_if(ids, [this](uint64_t id) {
    const VolumePtr volume = context_.map.volume(id);
    return volume && has_last(id, *volume);
  });
  std::lock_guard lock(mutex_);
  std::erase_if(damage_, [&](const auto& each) { return !std::ranges::contains(ids, each.first); });
}

uint64_t Spares::bytes_of(uint64_t id) const {
  uint64_t bytes = 0;
  for (const Disks::Store& store : context_.store.copies_of(id)) bytes += store->size(id);
  return bytes;
}

std::set<FragmentId> Spares::damaged_in(uint64_t id) {
  const uint64_t bytes = bytes_of(id);
  std::lock_guard lock(mutex_);
  const auto found = damage_.find(id);
  return found != damage_.end() && found->second.bytes == bytes ? found->second.fragments
                                                                : std::set<FragmentId>();
}

}  // namespace corrow::cluster
