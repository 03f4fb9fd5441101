#include "friends/following.h"

#include "catalog/restore.h"
#include "snapshots/snapshot_id.h"

namespace corrow::dataset {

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

uint64_t Following::added_to(const CatalogView& view, const Part& part, uint32_t run) {
  if (last_restore(view) && may_be_of_lost_batches(view, *version_of(view, {part.write, run}), run)) return 0;
  if (part.of_write != 0) return part.of_write;
  // Release 0.7.0 kept only the snapshot's revision, which a restore may have given to another change.
  const std::lock_guard lock(mutex_);
  const Past& past = past_of(view, run);
  const auto next = past.writes.upper_bound(part.of_revision);
  if (next == past.writes.begin()) return 0;
  const VersionId id{std::prev(next)->second, run};
  const auto version = view.read<pb::Version>(key::version(id));
  return version && numbered_by(id, *version) == part.numbered_by ? id.write : 0;
}

Numberings Following::numberings(const CatalogView& view, uint32_t run) {
  const std::lock_guard lock(mutex_);
  return {view, past_of(view, run).history};
}

}  // namespace corrow::dataset
