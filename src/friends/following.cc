#include "friends/following.h"

#include <algorithm>

#include "catalog/restore.h"
#include "snapshots/snapshot_id.h"

namespace corrow::dataset {
namespace {

// A version that may reuse numbers starts a numbering of its own. This gives the one that it comes from.
uint64_t first_numbering(const CatalogView& view, VersionId id) {
  while (const auto version = view.read<pb::Version>(key::version(id))) {
    const uint64_t earlier =
        numbering_of(id, *version) != id.write ? version->numbered_by() : version->descent().from();
    if (earlier == 0) break;
    id.write = earlier;
  }
  return id.write;
}

}  // namespace

const Following::Past& Following::past_of(const CatalogView& view, uint32_t run) {
  for (const uint64_t latest = latest_revision(view, of_); revision_ < latest;) {
    const auto change = change_at(view, of_, ++revision_);
    for (const pb::Change::Run& each : change->runs()) {
      if (each.has_span()) runs_[each.run()].history.push_back(each);
      runs_[each.run()].writes[revision_] = each.write();
    }
  }
  return runs_[run];
}

bool Following::follows(const CatalogView& view, uint64_t numbered_by, std::span<const Part> parts,
                        VersionId version, Pedigree::Doubts& doubts) {
  const auto is_of_lost_batches = [&](const Part& part) {
    return may_be_of_lost_batches(view, *version_of(view, {part.write, version.run}), version.run);
  };
  if (last_restore(view) && std::ranges::any_of(parts, is_of_lost_batches)) return false;
  if (std::ranges::all_of(parts, [&](const Part& part) { return part.of_write == version.write; }))
    return true;
  if (first_numbering(view, {numbered_by, version.run}) != first_numbering(view, version)) return false;
  const Past& past = past_of(view, version.run);
  if (past.history.size() <= 1 &&
      std::ranges::all_of(parts, [](const Part& part) { return part.of_write == 0; }))
    return true;
  const Pedigree pedigree(view, of_, past.history);
  const auto agrees = [&](uint64_t write) {
    doubts.merge(pedigree.doubts_between(write, version.write));
    return pedigree.agree(write, version.write);
  };
  return std::ranges::all_of(parts, [&](const Part& part) {
    if (part.of_write != 0) return agrees(part.of_write);
    const auto next = past.writes.upper_bound(part.of_revision);
    return next != past.writes.begin() && agrees(std::prev(next)->second);
  });
}

}  // namespace corrow::dataset
