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

// Its label tells a disk from an empty one or an old image that stood in its place.
bool is_unknown(const Restore& restore, const Disks::Report& disk) {
  return restore.knows_disks() && disk.device && !std::ranges::contains(restore.heard(), disk.label);
}

bool may_have_evidence(const Disks::Report& disk) { return !disk.is_new || !disk.came_empty; }

// False if it was not there.
bool strike(google::protobuf::RepeatedField<NodeId>& nodes, NodeId node) {
  const int before = nodes.size();
  nodes.erase(std::remove(nodes.begin(), nodes.end(), node), nodes.end());
  return nodes.size() < before;
}

// False if this node has no disk in service that the recovery did not read. Disks that it may have read
// without their labels are read again, but their review stands. So it is with those that were `reported`
// before, and that a reading has merely missed.
bool note_arrivals(Restore& restore, NodeId self, std::span<const Disks::Report> disks,
                   const std::set<uint64_t>& reported) {
  const std::set<std::string> awaited = strike_unheard(restore, self, disks);
  const bool was_unlabelled = strike(*restore.mutable_unlabelled(), self);
  bool arrived = was_unlabelled;
  bool has_evidence = false;
  bool is_news = false;
  for (const Disks::Report& disk : disks) {
    const bool is_awaited = awaited.contains(disk.folder);
    if (is_unknown(restore, disk)) {
      restore.add_heard(disk.label);
    } else if (!is_awaited) {
      continue;
    }
    arrived = true;
    if (!may_have_evidence(disk)) continue;
    has_evidence = true;
    is_news |= !reported.contains(disk.label) && (is_awaited || !was_unlabelled);
  }
  if (!has_evidence) return arrived;
  if (restore.late() == 0) restore.clear_read_again();
  restore.set_late(restore.late() + 1);
  if (is_news) {
    strike(*restore.mutable_nodes_agreed(), self);
  } else {
    restore.set_read_again(restore.read_again() + 1);
  }
  return true;
}

std::set<uint64_t> labels_of(std::span<const Disks::Report> disks) {
  std::set<uint64_t> labels;
  for (const Disks::Report& disk : disks) {
    if (disk.label != 0) labels.insert(disk.label);
  }
  return labels;
}

// Returns the labels of the disks in service, all of which have then been reported.
std::set<uint64_t> report_arrivals(Context context, const Restore& seen, const std::set<uint64_t>& reported) {
  std::vector<Disks::Report> disks = context.store.report();
  if (Restore copy = seen; !note_arrivals(copy, context.self, disks, reported)) return labels_of(disks);
  // What has arrived may itself be an old image.
  const std::vector<Disks::Store> stores = context.store.stores();
  std::vector known(std::from_range, reported);
  known.append_range(seen.heard());
  context.store.relabel(known);
  disks = context.store.report();
  if (stores != context.store.stores()) fail(Fault::kRetry, "a disk came or went while they were labelled");
  context.catalog.transact([&](Transaction& transaction) {
    edit_restore(transaction,
                 [&](Restore& restore) { return note_arrivals(restore, context.self, disks, reported); });
  });
  return labels_of(disks);
}

bool has_caught_up(Context context) {
  return std::ranges::all_of(context.map.holdings(), [&](uint64_t id) {
    const VolumePtr volume = without_written_off(context.map.volume(id));
    const auto slot = volume ? slot_of(*volume, context.self) : std::nullopt;
    return !slot || is_empty(missing_objects(*volume, volume->slots(*slot)));
  });
}

}  // namespace

bool awaits_reading(Context context) {
  const std::vector<Disks::Report> disks = context.store.report();
  const auto lineage = last_restore(context.catalog.view());
  if (!lineage) return false;
  const Restore& restore = lineage->restore();
  const auto is_unread = [&](const Disks::Report& disk) {
    return is_unknown(restore, disk) && may_have_evidence(disk);
  };
  return !restore.recovered() || restore.late() > 0 || std::ranges::any_of(disks, is_unread);
}

// In this order, since a disk that has been read awaits the review.
bool must_keep_files(Context context) {
  return awaits_reading(context) || disk_awaits_review(context.catalog.view(), context.self);
}

void Witness::tick() {
  std::vector<Disks::Store> fresh = context_.store.stores();
  // A recovery enters volumes as it found them, and a disk may have been lost since.
  if (auto lineage = last_restore(context_.catalog.view()); lineage != lineage_) {
    context_.catalog.sync();
    inspector_.take_inventory();
    if (lineage_ && lineage && lineage_->epoch() != lineage->epoch()) reported_.clear();
    lineage_ = std::move(lineage);
  }
  if (lineage_ && !lineage_->restore().recovered()) return;
  if (lineage_) reported_ = report_arrivals(context_, lineage_->restore(), reported_);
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
