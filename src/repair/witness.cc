#include "repair/witness.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/restore.h"

namespace corrow::cluster {
namespace {

using Restore = proto::Lineage::Restore;
using Witness = proto::Lineage::Witness;

// False if no unheard disk of this node is in service.
bool note_arrivals(Restore& restore, NodeId self, std::span<const Disks::Report> disks) {
  bool arrived = false;
  bool has_evidence = false;
  std::vector<Witness> unheard;
  for (const Witness& witness : restore.unheard()) {
    if (witness.node() != self) {
      unheard.push_back(witness);
      continue;
    }
    for (const Disks::Report& disk : disks) {
      if (!witness.folder().empty() && witness.folder() != disk.folder) continue;
      arrived |= disk.device.has_value();
      has_evidence |= disk.device && !disk.is_new;
      if (!disk.device) unheard.emplace_back(witness).set_folder(disk.folder);
    }
  }
  if (!arrived) return false;
  restore.mutable_unheard()->Assign(unheard.begin(), unheard.end());
  if (has_evidence) {
    auto& agreed = *restore.mutable_nodes_agreed();
    agreed.erase(std::remove(agreed.begin(), agreed.end(), self), agreed.end());
    restore.set_late(restore.late() + 1);
  }
  return true;
}

void report_arrivals(Context context) {
  const auto lineage = last_restore(context.catalog.view());
  if (!lineage || !std::ranges::contains(lineage->restore().unheard(), context.self, &Witness::node)) return;
  const std::vector<Disks::Report> disks = context.store.report();
  if (Restore copy = lineage->restore(); !note_arrivals(copy, context.self, disks)) return;
  context.catalog.transact([&](Transaction& transaction) {
    edit_restore(transaction, [&](Restore& restore) { return note_arrivals(restore, context.self, disks); });
  });
}

bool has_caught_up(Context context) {
  if (pending_recovery(context.catalog.view())) return false;
  return std::ranges::all_of(context.map.holdings(), [&](uint64_t id) {
    const VolumePtr volume = without_written_off(context.map.volume(id));
    const auto slot = volume ? slot_of(*volume, context.self) : std::nullopt;
    return !slot || is_empty(missing_objects(*volume, volume->slots(*slot)));
  });
}

}  // namespace

void keep_witnesses(Context context) {
  std::vector<Disks::Store> fresh = context.store.stores();
  report_arrivals(context);
  std::erase_if(fresh, [](const Disks::Store& store) { return !store->is_new() || !store->writable(); });
  if (fresh.empty() || !has_caught_up(context)) return;
  for (const Disks::Store& store : fresh) {
    try {
      store->note_caught_up();
    } catch (const Error& error) {
      spdlog::debug("a disk still counts as new: {}", error.what());
    }
  }
}

}  // namespace corrow::cluster
