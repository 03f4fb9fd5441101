#include "repair/witness.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace corrow::cluster {
namespace {

using Restore = proto::Lineage::Restore;
using Unheard = proto::Lineage::Witness;

// Strikes off what the recovery had to do without, and returns the disks in service that stand there.
std::set<std::string> strike_unheard(Restore& restore, NodeId self, std::span<const Disks::Report> disks) {
  std::set<std::string> folders;
  std::vector<Unheard> unheard;
  for (const Unheard& witness : restore.unheard()) {
    if (witness.node() != self) {
      unheard.push_back(witness);
      continue;
    }
    for (const Disks::Report& disk : disks) {
      if (!witness.folder().empty() && witness.folder() != disk.folder) continue;
      if (disk.device) {
        folders.insert(disk.folder);
      } else {
        unheard.emplace_back(witness).set_folder(disk.folder);
      }
    }
  }
  restore.mutable_unheard()->Assign(unheard.begin(), unheard.end());
  return folders;
}

// False if this node has no disk in service that the recovery did not read. Its label tells a disk from an
// empty one that stood in its place.
bool note_arrivals(Restore& restore, NodeId self, std::span<const Disks::Report> disks) {
  const std::set<std::string> awaited = strike_unheard(restore, self, disks);
  bool arrived = false;
  bool has_evidence = false;
  for (const Disks::Report& disk : disks) {
    const bool is_unknown =
        restore.knows_disks() && disk.label != 0 && !std::ranges::contains(restore.heard(), disk.label);
    if (!is_unknown && !awaited.contains(disk.folder)) continue;
    if (is_unknown) restore.add_heard(disk.label);
    arrived = true;
    has_evidence |= !disk.is_new;
  }
  if (has_evidence) {
    auto& agreed = *restore.mutable_nodes_agreed();
    agreed.erase(std::remove(agreed.begin(), agreed.end(), self), agreed.end());
    restore.set_late(restore.late() + 1);
  }
  return arrived;
}

void report_arrivals(Context context, Restore seen) {
  const std::vector<Disks::Report> disks = context.store.report();
  if (!note_arrivals(seen, context.self, disks)) return;
  context.catalog.transact([&](Transaction& transaction) {
    edit_restore(transaction, [&](Restore& restore) { return note_arrivals(restore, context.self, disks); });
  });
}

bool has_caught_up(Context context) {
  return std::ranges::all_of(context.map.holdings(), [&](uint64_t id) {
    const VolumePtr volume = without_written_off(context.map.volume(id));
    const auto slot = volume ? slot_of(*volume, context.self) : std::nullopt;
    return !slot || is_empty(missing_objects(*volume, volume->slots(*slot)));
  });
}

}  // namespace

void Witness::tick() {
  std::vector<Disks::Store> fresh = context_.store.stores();
  // A recovery enters volumes as it found them, and a disk may have been lost since.
  if (auto lineage = last_restore(context_.catalog.view()); lineage != lineage_) {
    context_.catalog.sync();
    inspector_.take_inventory();
    lineage_ = std::move(lineage);
  }
  if (lineage_ && !lineage_->restore().recovered()) return;
  if (lineage_) report_arrivals(context_, lineage_->restore());
  std::erase_if(fresh, [](const Disks::Store& store) { return !store->is_new() || !store->writable(); });
  if (fresh.empty() || !has_caught_up(context_)) return;
  for (const Disks::Store& store : fresh) {
    try {
      store->note_caught_up();
    } catch (const Error& error) {
      spdlog::debug("a disk still counts as new: {}", error.what());
    }
  }
}

}  // namespace corrow::cluster
