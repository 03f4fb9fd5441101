#pragma once

#include <optional>

#include "store/extent.h"
#include "volumes/number_set.h"
#include "volumes/objects.h"

namespace corrow::cluster {

using VolumePtr = std::shared_ptr<const Volume>;
using VolumeList = std::vector<std::pair<uint64_t, VolumePtr>>;  // With their ids.

// It is the lowest bit of a volume's id, so that a disk can account for its bytes without the catalog.
enum Tier { kIndex = 0, kRaw = 1 };
inline Tier tier_of(uint64_t volume) { return static_cast<Tier>(volume & 1); }

inline constexpr std::string_view kVolumePrefix = "volume/";
std::string volume_key(uint64_t volume);
uint64_t volume_id(std::string_view key);

// A recoded volume has its record here instead. So to repair, sweeping and the status it is simply gone.
inline constexpr std::string_view kRecodedPrefix = "recoded/";
std::string recoded_key(uint64_t volume);
inline bool is_recoded(const Volume& volume) { return volume.recoding().has_map(); }
// The record under either key, or null.
VolumePtr find_volume(const CatalogView& view, uint64_t id);
// `volume` names its map.
void put_recoded(Transaction& transaction, uint64_t id, Volume volume);
// As release_object(), for many of one volume.
void release_objects(Transaction& transaction, uint64_t id, const NumberSet& numbers);
// Releases what the latest attempt to recode the volume has written. The caller writes `volume`.
void release_stripes(Transaction& transaction, Volume& volume);

// Calls its argument for every volume. That runs under a view of the catalog, so it must take no other. There
// can be hundreds of thousands, and only those whose pointer it copies stay in memory.
using VolumeVisit = std::function<void(uint64_t id, const VolumePtr& volume)>;
using VolumeWalk = std::function<void(const VolumeVisit&)>;
// At the view's revision, for as long as the view lives.
VolumeWalk all_volumes(const CatalogView& view);
// Takes many short views, so as not to hold up the catalog. Each volume comes once, but not all as of one
// moment.
VolumeWalk all_volumes(const Catalog& catalog);

// Lets `edit` change a copy of the volume, if there is one, and writes the copy if it returns true.
void edit_volume(Transaction& transaction, uint64_t id, const std::function<bool(Volume&)>& edit);
// The same for many, in as few transactions as will hold them. Throws kRetry.
void edit_volumes(Catalog& catalog, std::span<const uint64_t> ids,
                  const std::function<bool(uint64_t, Volume&)>& edit);

// The objects that must be kept: committed and not released.
inline NumberSet live_objects(const Volume& volume) { return volume.committed() - volume.released(); }
bool has_live_objects(const Volume& volume);
// The volume as repair and the status take it: what is written off counts as released, and what is truly
// released no longer counts as written off.
VolumePtr without_written_off(const VolumePtr& volume);
// The live objects that the slot's node lacks.
NumberSet missing_objects(const Volume& volume, const Slot& slot);

// The slot's earlier holder may have the last fragment of an object that the present one lacks.
inline bool needs_former(const Volume& volume, const Slot& slot) {
  return slot.has_former() && !is_empty(missing_objects(volume, slot));
}
// The node to ask for the slot's fragment of the object.
inline NodeId source_of(const Slot& slot, uint32_t object) {
  return slot.has_former() && contains(slot.missing(), object) ? slot.former() : slot.node();
}

std::optional<int> slot_of(const Volume& volume, NodeId node);
std::optional<int> slot_inherited_by(const Volume& volume, NodeId node);

// The objects of which an extent has a finished fragment.
inline NumberSet objects_in(const ExtentSummary& extent) {
  NumberSet objects;
  objects.mutable_bounds()->Add(extent.objects.begin(), extent.objects.end());
  return objects;
}

inline uint32_t fragment_in_slot(const Volume& volume, int slot) {
  return volume.data_fragments() == 1 ? 0 : slot;
}

}  // namespace corrow::cluster
