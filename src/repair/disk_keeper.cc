#include "repair/disk_keeper.h"

#include <spdlog/spdlog.h>

#include "catalog/restore.h"
#include "repair/witness.h"

namespace corrow::cluster {
namespace {

constexpr Duration kTidyPause = 3s;

}  // namespace

DiskKeeper::DiskKeeper(Context context, VolumeLocks& locks) : context_(context), locks_(locks) {
  for (const auto& [id, copies] : context_.store.doubled()) context_.store.make_home(id, fullest(id, copies));
  save_list();
}

// A full or failing disk for the index must not stop the rest.
void DiskKeeper::save_list() {
  try {
    context_.store.save_list();
  } catch (const Error& error) {
    spdlog::debug("the list of disks in use stays as it was: {}", error.what());
  }
}

bool DiskKeeper::is_all_repaired() const {
  if (pending_recovery(context_.catalog.view())) return false;
  const auto roster = context_.map.roster();
  bool whole = true;
  context_.map.volumes()(
      [&](uint64_t, const VolumePtr& volume) { whole &= roster->is_whole(*without_written_off(volume)); });
  return whole;
}

// The seal stops the commit of a write that the disk had acknowledged. The record is written even if it stays
// the same, so that a repair's last word, whose fate was unknown, can't land after it.
void DiskKeeper::fence(std::span<const uint64_t> volumes) {
  std::map<uint64_t, NumberSet> lost;
  edit_volumes(context_.catalog, volumes, [&lost, self = context_.self](uint64_t id, Volume& volume) {
    const auto held = slot_of(volume, self);
    const auto inherited = slot_inherited_by(volume, self);
    if (held) {
      lost[id] = lost[id] | (live_objects(volume) - volume.slots(*held).missing());
      *volume.mutable_slots(*held)->mutable_missing() = live_objects(volume);
    }
    if (inherited) volume.mutable_slots(*inherited)->clear_heir();
    volume.set_sealed(true);
    return held || inherited;
  });
  for (const auto& [id, objects] : lost) context_.counters["fragments_lost"] += numbers_in(objects).size();
}

// A repair that is under way may yet report files of the dead disk as whole. So its volume is reported at
// once, and again when the repair has ended. Only then may it have another home.
void DiskKeeper::report_losses() {
  std::vector<uint64_t> news;
  std::map<uint64_t, std::shared_ptr<void>> held;
  for (const uint64_t id : context_.store.lost()) {
    if (auto lock = locks_.try_lock(id)) held[id] = std::move(lock);
    if (held.contains(id) || !fenced_.contains(id)) news.push_back(id);
  }
  if (news.empty()) return;
  fence(news);
  spdlog::warn("{} volumes have lost their disk or their files here, and will be repaired", news.size());
  fenced_.insert_range(news);
  for (const uint64_t id : held | std::views::keys) {
    context_.store.forget(id);
    fenced_.erase(id);
  }
}

void DiskKeeper::report() {
  report_losses();
  // A disk may stay full for years, so this gets at most a fiftieth of the time.
  const auto start = Clock::now();
  if (start < next_marking_) return;
  mark_leaving();
  next_marking_ = start + std::min<Duration>(50 * (Clock::now() - start), kTidyPause);
}

void DiskKeeper::tidy() {
  if (Clock::now() < next_tidy_) return;
  next_tidy_ = Clock::now() + std::min(kTidyPause, context_.options.down_after);
  if (context_.store.awaits_unlisted() && is_all_repaired()) context_.store.stop_awaiting();
  save_list();
  for (const auto& [id, copies] : context_.store.doubled()) {
    if (const auto lock = locks_.try_lock(id)) settle_copies(id, copies);
  }
}

// A disk that takes no writes keeps what is whole on it. Its volumes are sealed, which sends their writers to
// new ones. A node that is unwritable as a whole needs none of this.
void DiskKeeper::mark_leaving() {
  const std::set<uint64_t> retiring = context_.store.volumes_on(DiskState::kRetiring);
  std::set<uint64_t> closed = retiring;
  if (!context_.store.trouble()) closed.insert_range(context_.store.volumes_on(DiskState::kUnwritable));
  const auto mark = [&](uint64_t id, Volume& volume) {
    const auto own = slot_of(volume, context_.self);
    if (!own) return false;
    Slot& slot = *volume.mutable_slots(*own);
    const bool leaving =
        retiring.contains(id) || (closed.contains(id) && !is_empty(missing_objects(volume, slot)));
    const bool sealed = volume.sealed() || closed.contains(id);
    const bool changes = leaving != slot.leaving() || sealed != volume.sealed();
    slot.set_leaving(leaving);
    volume.set_sealed(sealed);
    return changes;
  };
  leaving_.insert_range(closed);
  std::vector<uint64_t> changing;
  for (const uint64_t id : leaving_) {
    const VolumePtr stored = context_.map.volume(id);
    if (Volume copy = stored ? *stored : Volume(); mark(id, copy)) changing.push_back(id);
  }
  edit_volumes(context_.catalog, changing, mark);
  leaving_ = std::move(closed);
}

// The one that has most of this node's slot. The home wins a tie.
Disks::Store DiskKeeper::fullest(uint64_t id, const std::vector<Disks::Store>& copies) const {
  const VolumePtr volume = context_.map.volume(id);
  const auto slot = volume ? slot_of(*volume, context_.self) : std::nullopt;
  if (!slot) return copies.front();
  const NumberSet live = live_objects(*volume);
  return *std::ranges::max_element(copies, {}, [&](const Disks::Store& store) {
    return numbers_in(objects_in(store->extents(id)[fragment_in_slot(*volume, *slot)]) & live).size();
  });
}

// Spare files may be the last of their kind, so they stay until every slot is whole. Those of a volume that
// is not this node's come before the sweeper, one disk after the other.
void DiskKeeper::settle_copies(uint64_t id, const std::vector<Disks::Store>& copies) {
  const VolumePtr volume = context_.map.volume(id);
  const auto slot = volume ? slot_of(*volume, context_.self) : std::nullopt;
  if (!slot) return;
  if (!is_empty(missing_objects(*volume, volume->slots(*slot)))) {
    const Disks::Store best = fullest(id, copies);
    if (best == copies.front()) return;
    fence({&id, 1});
    return context_.store.make_home(id, best);
  }
  const auto may_go = [&](const VolumePtr& now) {
    return now && context_.map.roster()->is_whole(*now) && context_.store.find(id) == copies.front() &&
           !awaits_reading(context_);
  };
  // The catalog may not know yet what the home lacks.
  const NumberSet at_home = objects_in(copies.front()->extents(id)[fragment_in_slot(*volume, *slot)]);
  if (!is_empty(live_objects(*volume) - at_home) || !may_go(volume)) return;
  // Files that await a review stay, but may leave with their disk.
  if (must_keep_files(context_)) {
    if (!context_.store.volumes_on(DiskState::kRetiring).contains(id)) context_.store.dispense_with(id);
    return;
  }
  context_.catalog.sync();
  if (!may_go(context_.map.volume(id)) || must_keep_files(context_)) return;
  for (const Disks::Store& spare : copies | std::views::drop(1)) {
    try {
      context_.store.remove_copy(id, spare);
    } catch (const Error& error) {
      spdlog::debug("spare files of volume {:016x} stay: {}", id, error.what());
    }
  }
}

}  // namespace corrow::cluster
