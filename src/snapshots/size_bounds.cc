#include "snapshots/size_bounds.h"

#include "catalog/restore.h"
#include "snapshots/usage.h"

namespace corrow::dataset {

uint64_t bytes_alone(const CatalogView& view, VersionId id) {
  const auto version = view.read<pb::Version>(key::version(id));
  uint64_t bytes = version ? version->raw_bytes() : 0;
  for (const SegmentInfo& segment : segments_of(view, id)) bytes += index_bytes(segment);
  return bytes;
}

uint64_t SizeBounds::of(const CatalogView& view, const std::string& dataset, const RunTable& table,
                        Rewrites seen, const std::function<uint64_t()>& measure) {
  const auto secret_at = [&](uint64_t revision) { return change_at(view, dataset, revision)->secret(); };
  const uint64_t revision = latest_revision(view, dataset);
  if (revision == 0) return 0;
  Known now{revision, secret_at(revision), seen,
            table.live.transform([](const auto& run) { return run.id; })};
  std::unique_lock lock(mutex_);
  const Known known = known_[dataset];
  lock.unlock();
  if (known.revision > 0 && known.revision <= revision && known.secret == secret_at(known.revision) &&
      known.seen == seen) {
    std::set<VersionId> added;
    if (known.live) added.insert(*known.live);
    for (uint64_t step = known.revision + 1; step <= revision; ++step) {
      const auto change = change_at(view, dataset, step);
      for (const pb::Change::Run& run : change->runs())
        if (run.version() != 0) added.insert({run.write(), run.run()});
    }
    now.bytes = known.bytes;
    for (const VersionId id : added)
      if (id != now.live) now.bytes += bytes_alone(view, id);
  } else {
    now.bytes = measure();
  }
  lock.lock();
  known_[dataset] = pending_recovery(view) ? Known() : now;  // A recovery may swap any segment.
  lock.unlock();
  return now.bytes + (now.live ? bytes_alone(view, *now.live) : 0);
}

void SizeBounds::forget(const std::string& dataset) {
  std::lock_guard lock(mutex_);
  known_.erase(dataset);
}

}  // namespace corrow::dataset
