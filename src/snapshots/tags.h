#pragma once

#include "snapshots/snapshot_id.h"

// A tag keeps its snapshot from expiring. A friend's also keeps the snapshots that its columns were added to.
namespace corrow::dataset {

// Throws kInput if a friend's tag could not hold the snapshot of its last addition, or the events of some
// run.
void require_holdable(const CatalogView& view, const std::string& dataset, const RunTable& table);

// Makes the tag, or has it hold what was added to since. The snapshot has not expired, and `table` is its.
// This writes the head of each dataset in which it holds something, so it can't commit beside a change that
// has not seen it.
void put_tag(Transaction& transaction, const pb::Note::NamedTag& named, const RunTable& table);

// Raises the `holds_until` of that tag, if the catalog has it.
void extend_hold(Transaction& transaction, const pb::Note::NamedTag& named);

// The dataset's revisions that tags hold, each with one such tag, for a person to read. It names only the
// friends that are `shown`.
std::map<uint64_t, std::string> held_revisions(
    const CatalogView& view, const std::string& dataset, const std::set<std::string>& without_own_tags = {},
    const std::function<bool(const std::string&)>& shown = [](const std::string&) { return true; });

}  // namespace corrow::dataset
