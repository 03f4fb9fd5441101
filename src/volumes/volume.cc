#include "volumes/volume.h"

#include <algorithm>

#include "base/text.h"
#include "volumes/fence.h"

namespace corrow::cluster {
namespace {

constexpr size_t kVolumesAtOnce = 256;

void visit_volumes(const CatalogView& view, std::string_view prefix, const VolumeVisit& visit) {
  view.scan<Volume>(prefix,
                    [&](std::string_view key, const VolumePtr& volume) { visit(volume_id(key), volume); });
}

}  // namespace

std::string volume_key(uint64_t volume) { return std::format("{}{:016x}", kVolumePrefix, volume); }

std::string recoded_key(uint64_t volume) { return std::format("{}{:016x}", kRecodedPrefix, volume); }

VolumePtr find_volume(const CatalogView& view, uint64_t id) {
  VolumePtr recoded = tier_of(id) == kRaw ? view.get<Volume>(recoded_key(id)) : nullptr;
  return recoded ? recoded : view.get<Volume>(volume_key(id));
}

void put_recoded(Transaction& transaction, uint64_t id, Volume volume) {
  volume.clear_slots();
  volume.clear_slot_bytes();
  transaction.erase(volume_key(id));
  transaction.put(recoded_key(id), std::move(volume));
}

void release_stripes(Transaction& transaction, Volume& volume) {
  if (!volume.has_recoding()) return;
  for (const auto& [id, objects] : volume.recoding().objects()) {
    edit_volume(transaction, id, [&objects](Volume& target) {
      *target.mutable_released() = target.released() | (objects & target.committed());
      return true;
    });
  }
  volume.mutable_recoding()->clear_objects();
}

void release_objects(Transaction& transaction, uint64_t id, const NumberSet& numbers) {
  const bool recoded = transaction.unguarded().find(recoded_key(id)) != nullptr;
  const std::string key = recoded ? recoded_key(id) : volume_key(id);
  const VolumePtr stored = transaction.get<Volume>(key);
  if (!stored || is_empty(live_objects(*stored) & numbers)) return;
  Volume volume = *stored;
  *volume.mutable_released() = volume.released() | (numbers & volume.committed());
  if (!has_live_objects(volume)) release_stripes(transaction, volume);
  transaction.put(key, std::move(volume));
}

uint64_t volume_id(std::string_view key) {
  return leading_number<uint64_t>(key.substr(kVolumePrefix.size()), 16);
}

VolumeWalk all_volumes(const CatalogView& view) {
  return [&view](const VolumeVisit& visit) { visit_volumes(view, kVolumePrefix, visit); };
}

VolumeWalk all_volumes(const Catalog& catalog) {
  return [&catalog](const VolumeVisit& visit) {
    for (int first_byte = 0; first_byte < 256; ++first_byte)
      visit_volumes(catalog.view(), std::format("{}{:02x}", kVolumePrefix, first_byte), visit);
  };
}

void edit_volume(Transaction& transaction, uint64_t id, const std::function<bool(Volume&)>& edit) {
  if (const auto stored = transaction.get<Volume>(volume_key(id))) {
    Volume volume = *stored;
    if (edit(volume)) transaction.put(volume_key(id), std::move(volume));
  }
}

void edit_volumes(Catalog& catalog, std::span<const uint64_t> ids,
                  const std::function<bool(uint64_t, Volume&)>& edit) {
  for (const auto some : ids | std::views::chunk(kVolumesAtOnce)) {
    catalog.transact([&](Transaction& transaction) {
      for (const uint64_t id : some) edit_volume(transaction, id, std::bind_front(edit, id));
    });
  }
}

bool has_live_objects(const Volume& volume) {
  return !std::ranges::equal(volume.committed().bounds(), volume.released().bounds());
}

VolumePtr without_written_off(const VolumePtr& volume) {
  if (!volume || is_empty(volume->written_off())) return volume;
  auto rest = std::make_shared<Volume>(*volume);
  *rest->mutable_released() = volume->released() | volume->written_off();
  *rest->mutable_written_off() = volume->written_off() - volume->released();
  return rest;
}

NumberSet missing_objects(const Volume& volume, const Slot& slot) {
  return is_empty(slot.missing()) ? NumberSet() : slot.missing() - volume.released();
}

std::optional<int> slot_of(const Volume& volume, NodeId node) {
  for (int i = 0; i < volume.slots_size(); ++i) {
    if (volume.slots(i).node() == node) return i;
  }
  return std::nullopt;
}

std::optional<int> slot_inherited_by(const Volume& volume, NodeId node) {
  for (int i = 0; i < volume.slots_size(); ++i) {
    if (volume.slots(i).has_heir() && volume.slots(i).heir() == node) return i;
  }
  return std::nullopt;
}

}  // namespace corrow::cluster

namespace corrow {

Commit commit_object(Transaction& transaction, ObjectId object) {
  // Nothing more is ever committed in a recoded volume, and its first record is erased as that one is put.
  const auto recoded = transaction.unguarded().get<cluster::Volume>(cluster::recoded_key(object.volume));
  if (recoded) return contains(recoded->committed(), object.number) ? Commit::kAlready : Commit::kSealed;
  Commit outcome = Commit::kSealed;  // Also for a volume that was sealed, emptied and erased.
  cluster::edit_volume(transaction, object.volume, [&](cluster::Volume& volume) {
    if (contains(volume.committed(), object.number)) {
      outcome = Commit::kAlready;
    } else if (!is_closed(transaction, volume)) {
      *volume.mutable_committed() = volume.committed() | cluster::set_of({object.number});
      outcome = Commit::kDone;
    }
    return outcome == Commit::kDone;
  });
  return outcome;
}

void release_object(Transaction& transaction, ObjectId object) {
  cluster::release_objects(transaction, object.volume, cluster::set_of({object.number}));
}

bool is_written_off(const CatalogView& view, ObjectId object) {
  using namespace cluster;
  const auto lost_in = [&](uint64_t id) {
    const auto volume = view.read<Volume>(volume_key(id));
    return volume ? volume->written_off() : NumberSet();
  };
  // Only its map says which stripes hold the object, so any of them counts.
  if (const auto recoded = view.read<Volume>(recoded_key(object.volume))) {
    return std::ranges::any_of(recoded->recoding().objects(), [&](const auto& each) {
      return !is_empty(lost_in(each.first) & each.second);
    });
  }
  return contains(lost_in(object.volume), object.number);
}

bool is_released(const CatalogView& view, ObjectId object) {
  const auto volume = cluster::find_volume(view, object.volume);
  return volume && contains(volume->released(), object.number);
}

std::vector<ObjectId> live_objects_in(const CatalogView& view, uint64_t volume) {
  std::vector<ObjectId> objects;
  if (const auto record = cluster::find_volume(view, volume)) {
    for (const uint32_t number : numbers_in(live_objects(*record))) objects.push_back({volume, number});
  }
  return objects;
}

}  // namespace corrow
