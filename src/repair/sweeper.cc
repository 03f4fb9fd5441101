#include "repair/sweeper.h"

#include <spdlog/spdlog.h>

#include "catalog/restore.h"
#include "repair/repair_plan.h"
#include "repair/witness.h"

namespace corrow::cluster {
namespace {

constexpr Duration kLongestPause = 3s;
// A raw volume outlasts many grace periods of idleness (a day, by default). Otherwise a writer with rare
// batches would leave a volume behind for each.
constexpr int kRawIdleGraces = 144;
// A former holder that is up may have nothing sound to give. After this one that has may take its place.
constexpr Duration kFormersTurn = 10s;

// The node's slot is to leave its disk, but no heir comes for it: all is written off, and it has none of
// that.
bool is_spent(const VolumePtr& volume, NodeId node) {
  const auto own = slot_of(*volume, node);
  return own && volume->slots(*own).leaving() && !is_empty(volume->written_off()) &&
         is_empty(live_objects(*volume) - (volume->written_off() & volume->slots(*own).missing()));
}

Kv::Revision revision_of(const CatalogView& view, uint64_t id) {
  const Record* record = view.find(volume_key(id));
  return record ? record->changed() : 0;
}

// Syncs the catalog. Throws kRetry.
void confirm_sweeping(Context context, bool (*must_wait)(Context)) {
  context.catalog.sync();
  if (must_wait(context)) fail(Fault::kRetry, "a disk has turned up that the recovery has not read");
}

}  // namespace

void Sweeper::Tally::add(const FragmentStore::Entry& entry, bool committed) {
  unknown_files += !committed;
  (committed ? spare_bytes : unknown_bytes) += entry.size;
}

Sweeper::Sweeper(Context context, VolumeLocks& locks, Spares& spares)
    : context_(context), locks_(locks), spares_(spares) {
  if (context_.store.volumes().empty() && context_.store.stores().size() == context_.store.report().size())
    excuse_empty_disk(context_.catalog, context_.self);
  spares_.count_last();
}

Duration Sweeper::pause() const { return std::min(kLongestPause, context_.options.sweep_grace / 4); }

bool Sweeper::past_grace(Clock::time_point since) const {
  return Clock::now() - since > context_.options.sweep_grace;
}

void Sweeper::tick(const std::stop_token& stop) {
  // A review must soon count the files of a disk that has turned up.
  const size_t disks = context_.store.stores().size();
  if (std::exchange(disks_, disks) == disks && Clock::now() < next_pass_) return;
  next_pass_ = Clock::now() + pause();
  const bool was_on_hold =
      std::exchange(on_hold_, disk_awaits_review(context_.catalog.view(), context_.self));
  const auto pending = pending_recovery(context_.catalog.view());
  const bool is_reviewed = !pending || pending->restore().files_offered() != 0;
  sweeps_foreign_ = !on_hold_ || (!awaits_reading(context_) &&
                                  std::ranges::contains(context_.store.report(), DiskState::kRetiring,
                                                        &Disks::Report::state));
  to_measure_.clear();
  std::set<uint64_t> ids = context_.map.holdings();
  ids.insert_range(context_.store.volumes());
  std::erase_if(memories_, [&](const auto& memory) { return !ids.contains(memory.first); });
  for (const uint64_t id : ids) {
    if (stop.stop_requested()) return;
    try {
      if (const auto lock = locks_.try_lock(id)) visit(id, memories_[id]);
    } catch (const Error& error) {
      context_.catalog.sync();  // If that is what failed, the rest would fail too, and each as slowly.
      spdlog::info("left off sweeping volume {:016x}: {}", id, error.what());
      memories_[id].foreign_since.reset();
    }
  }
  spares_.count_last();
  if (on_hold_ ? is_reviewed && memories_.size() == ids.size() : was_on_hold) publish_tally();
  record_sizes();
}

// The counters first appear once the whole disk has been seen, after the recovery took what it needed.
void Sweeper::publish_tally() {
  const auto total = [this](int64_t Tally::* part) {
    int64_t sum = 0;
    for (const Memory& memory : memories_ | std::views::values)
      sum += memory.tally.*part + memory.copies.*part;
    return on_hold_ ? sum : 0;
  };
  context_.counters["restore_unknown_files"] = total(&Tally::unknown_files);
  context_.counters["restore_unknown_bytes"] = total(&Tally::unknown_bytes);
  context_.counters["restore_spare_bytes"] = total(&Tally::spare_bytes);
}

Sweeper::Tally Sweeper::tally_all(uint64_t id, std::span<const Disks::Store> stores) {
  const VolumePtr volume = find_volume(context_.catalog.view(), id);
  Tally tally;
  for (const Disks::Store& store : stores) {
    for (const FragmentStore::Entry& entry : store->list(id))
      tally.add(entry, volume && contains(volume->committed(), entry.id.object));
  }
  return tally;
}

void Sweeper::tally_copies(uint64_t id, bool has_changed, Memory& memory) {
  const std::vector copies(std::from_range, context_.store.copies_of(id) | std::views::drop(1));
  uint64_t size = 0;
  for (const Disks::Store& store : copies) size += store->size(id);
  if (has_changed || size != memory.size_of_copies) memory.copies = tally_all(id, copies);
  memory.size_of_copies = size;
}

void Sweeper::visit(uint64_t id, Memory& memory) {
  const auto [revision, volume] = [&] {
    const CatalogView view = context_.catalog.view();
    return std::pair(revision_of(view, id), view.get<Volume>(volume_key(id)));
  }();
  const bool changed = revision != memory.revision || context_.store.size(id) != memory.size_on_disk;
  if (changed) memory.unchanged_since = Clock::now();

  const auto slot = part_of(volume.get(), context_.self);
  if (volume) offer_stranded(id, *volume, memory);
  if (volume && is_spent(volume, context_.self) && !spares_.has_last(id, *volume) &&
      !awaits_reading(context_))
    context_.store.dispense_with(id);
  if (on_hold_) tally_copies(id, changed, memory);
  if (!slot) {
    if (on_hold_ && changed)
      memory.tally =
          tally_all(id, std::vector(std::from_range, context_.store.copies_of(id) | std::views::take(1)));
    if (sweeps_foreign_) sweep_foreign(id, memory);
  } else if (changed || (!on_hold_ && !memory.leftovers.empty())) {
    memory.foreign_since.reset();
    sweep_files(id, *volume, *slot, memory);
  }
  memory.revision = revision;
  memory.size_on_disk = context_.store.size(id);
  if (slot) tidy_record(id, *volume, memory);
}

// A node that was replaced, or that took the slot after a restored backup was made, may have a last fragment.
// A holder that is gone reports nothing, so its slot is marked as lacking what is offered.
void Sweeper::offer_stranded(uint64_t id, const Volume& volume, Memory& memory) {
  const auto roster = context_.map.roster();
  if (roster->is_whole(volume)) return memory.next_offer.reset();
  const auto now = Clock::now();
  for (const auto& [index, slot] : std::views::enumerate(volume.slots())) {
    const NumberSet held = spares_.held(id, volume, index);
    const NumberSet offered = is_empty(held) ? held : held & roster->stranded(volume, slot);
    if (!(*roster)[context_.self].up) continue;
    if (needs_former(volume, slot) && slot.former() == context_.self) {
      if (now >= memory.next_check) check_offer(id, volume, index, held);
      continue;
    }
    const NodeState& holder = (*roster)[slot.node()];
    const bool is_awaited =
        !holder.up && !holder.draining && now - holder.down_since < context_.options.repair_delay;
    if (is_awaited || is_empty(offered)) continue;
    const bool displaces = has_former_up(*roster, volume, slot);
    if (displaces) memory.next_offer = memory.next_offer.value_or(now + kFormersTurn);
    if (displaces && now < *memory.next_offer) continue;
    if ((displaces || is_empty(offered - volume.written_off())) &&
        !spares_.has_sound_one(id, fragment_in_slot(volume, index), offered))
      continue;
    memory.next_offer.reset();
    context_.catalog.transact([&](Transaction& transaction) {
      edit_volume(transaction, id, [&](Volume& current) {
        Slot& same = *current.mutable_slots(index);
        if (same.node() != slot.node() || same.former() != slot.former()) return false;
        // A holder that is up may have fetched them meanwhile.
        if (!holder.up) *same.mutable_missing() = same.missing() | (offered & live_objects(current));
        same.set_former(context_.self);
        return true;
      });
    });
    return;
  }
  if (now >= memory.next_check) memory.next_check = now + kFormersTurn;
}

// Finds out whether this node has anything sound for the slot. If not, repair must not go on asking it for
// what is written off. It offers again if a disk comes back.
void Sweeper::check_offer(uint64_t id, const Volume& volume, int index, const NumberSet& held) {
  const Slot& slot = volume.slots(index);
  const NumberSet lacking = missing_objects(volume, slot);
  if (spares_.has_sound_one(id, fragment_in_slot(volume, index), held & lacking) ||
      !is_empty(lacking - volume.written_off()))
    return;
  context_.catalog.transact([&](Transaction& transaction) {
    edit_volume(transaction, id, [&](Volume& current) {
      Slot& same = *current.mutable_slots(index);
      if (!same.has_former() || same.former() != context_.self) return false;
      same.clear_former();
      return true;
    });
  });
}

// The volume lacks only what is written off, and holders that are up have all of that which is here.
bool Sweeper::has_nothing_to_add(uint64_t id, const VolumePtr& volume) const {
  const auto roster = context_.map.roster();
  if (!roster->is_whole(*without_written_off(volume))) return false;
  for (const Disks::Store& store : context_.store.copies_of(id)) {
    for (const auto& [fragment, extent] : store->extents(id)) {
      NumberSet only_here = objects_in(extent) & live_objects(*volume);
      for (const auto& [index, slot] : std::views::enumerate(volume->slots())) {
        if (fragment_in_slot(*volume, index) == fragment && (*roster)[slot.node()].up)
          only_here = only_here & slot.missing();
      }
      if (!is_empty(only_here)) return false;
    }
  }
  return true;
}

// Spare fragments stay for as long as the holders lack any. Files that await a review stay too, but may leave
// with their disk.
void Sweeper::sweep_foreign(uint64_t id, Memory& memory) {
  if (!memory.foreign_since) {
    memory.foreign_since = Clock::now();
  } else if (past_grace(*memory.foreign_since)) {
    // A volume is recorded before any file of it is written, so a synced catalog has the last word.
    confirm_sweeping(context_, on_hold_ ? awaits_reading : must_keep_files);
    const VolumePtr volume = context_.map.volume(id);
    if (part_of(volume.get(), context_.self) || (volume && !context_.map.roster()->is_whole(*volume))) {
      if (!part_of(volume.get(), context_.self) && has_nothing_to_add(id, volume))
        context_.store.dispense_with(id);
      memory.foreign_since.reset();
      return;
    }
    if (on_hold_) {
      context_.store.dispense_with(id);
      return memory.foreign_since.reset();
    }
    const uint64_t bytes = context_.store.size(id);
    context_.store.remove_volume(id);
    context_.counters["swept_bytes"] += bytes;
  }
}

// `volume` may lag. That is safe, since a release is for good, and so is a seal.
void Sweeper::sweep_files(uint64_t id, const Volume& volume, int slot, Memory& memory) {
  const NumberSet live = live_objects(volume);
  std::map<Leftover, Clock::time_point> leftovers;
  std::optional<FragmentId> abandoned;
  std::vector<FragmentStore::Entry> due;
  Tally tally;
  // Nearly all extents hold just what they should, and their tables need not be read.
  const bool tidy = std::ranges::all_of(context_.store.extents(id), [&](const auto& each) {
    const auto& [index, extent] = each;
    return index == fragment_in_slot(volume, slot) && !extent.has_drafts &&
           is_empty(objects_in(extent) - live);
  });
  // One of another slot may be the last of its kind, and so may the sound blocks of a draft.
  const bool keeps_spares =
      volume.code_unknown() || std::ranges::any_of(volume.slots(), [&](const Slot& each) {
        return !is_empty(missing_objects(volume, each));
      });
  uint64_t live_bytes = tidy ? context_.store.size(id) : 0;
  for (const FragmentStore::Entry& entry : tidy ? std::vector<FragmentEntry>() : context_.store.list(id)) {
    if (contains(live, entry.id.object)) {
      const bool own = entry.finished && entry.id.index == fragment_in_slot(volume, slot);
      if (own) live_bytes += entry.size;
      if (own || keeps_spares) continue;
    }
    const bool committed = contains(volume.committed(), entry.id.object);
    const Leftover leftover(entry.id, entry.finished, committed, entry.parts);
    if (!memory.leftovers.contains(leftover)) memory.unchanged_since = Clock::now();
    const auto since = memory.leftovers.try_emplace(leftover, Clock::now()).first->second;
    if (!on_hold_ && past_grace(since) && (committed || volume.sealed())) {
      due.push_back(entry);
      continue;
    }
    tally.add(entry, committed);
    leftovers[leftover] = since;
    if (!on_hold_ && past_grace(since)) abandoned = entry.id;
  }
  // A catalog that is out of reach may be lost, and its backup may need these files.
  if (!due.empty()) confirm_sweeping(context_, must_keep_files);
  try {
    context_.store.remove(due);
    for (const FragmentStore::Entry& entry : due) context_.counters["swept_bytes"] += entry.size;
  } catch (const Error& error) {
    // Deleting a part takes a write. A disk that takes none must still get to delete whole volumes.
    spdlog::debug("left off sweeping volume {:016x}: {}", id, error.what());
    leftovers.merge(memory.leftovers);
  }
  memory.tally = tally;
  memory.leftovers = std::move(leftovers);
  memory.live_bytes = live_bytes;
  if (abandoned) seal_against(*abandoned);
}

// Its writer may only be paused. After the seal it can't commit, and a later pass deletes the file.
void Sweeper::seal_against(FragmentId uncommitted) {
  context_.catalog.transact([&](Transaction& transaction) {
    edit_volume(transaction, uncommitted.volume, [&](Volume& volume) {
      if (volume.sealed() || contains(volume.committed(), uncommitted.object)) return false;
      spdlog::info("sealing volume {:016x}: its object {} was not committed in time", uncommitted.volume,
                   uncommitted.object);
      volume.set_sealed(true);
      return true;
    });
  });
}

// Keeps the size roughly right, seals a volume that its writer has left, and erases one that is used up.
void Sweeper::tidy_record(uint64_t id, const Volume& volume, const Memory& memory) {
  const auto roster = context_.map.roster();
  const auto first =
      std::ranges::find_if(volume.slots(), [&](const Slot& slot) { return roster->is_whole(volume, slot); });
  if (first == volume.slots().end() || first->node() != context_.self) return;

  const bool empty = !has_live_objects(volume);
  const int graces = tier_of(id) == kRaw && !empty ? kRawIdleGraces : 1;
  const bool idle =
      !on_hold_ && (Clock::now() - memory.unchanged_since) / graces > context_.options.sweep_grace;
  const auto [less, more] = std::minmax({memory.live_bytes, volume.slot_bytes()});
  // Each change may make a writer's commit start again.
  const bool is_being_written = Clock::now() - memory.unchanged_since < pause() / 2;
  if (more - less > (is_being_written ? more / 2 : more / 8)) to_measure_.push_back(id);
  if (!idle || (!empty && volume.sealed())) return;

  context_.catalog.transact([&](Transaction& transaction) {
    if (revision_of(transaction.unguarded(), id) != memory.revision) return;
    edit_volume(transaction, id, [&](Volume& now) {
      const bool was_open = !now.sealed();
      if (!was_open) transaction.erase(volume_key(id));
      now.set_sealed(true);
      return was_open;
    });
  });
}

// All in one commit, or a load of small runs would make one for nearly each object.
void Sweeper::record_sizes() {
  edit_volumes(context_.catalog, to_measure_, [this](uint64_t id, Volume& volume) {
    const uint64_t recorded = volume.slot_bytes();
    volume.set_slot_bytes(memories_.at(id).live_bytes);
    return volume.slot_bytes() != recorded;
  });
}

}  // namespace corrow::cluster
