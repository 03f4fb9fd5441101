#pragma once

#include "base/api.h"
#include "snapshots/context.h"
#include "snapshots/timelines.h"

namespace corrow::dataset {

// Finds snapshots by name, and serves the actions of docs/protocol.md, "Snapshots".
// Safe to use from many threads.
class Snapshots {
 public:
  explicit Snapshots(Context& context)
      : context_(context), timelines_(context.tables, context.old_segments) {}

  // See Datasets::resolve.
  Snapshot resolve(const std::string& dataset, const std::string& name);
  std::vector<std::shared_ptr<const Timeline>> latest_seen();

  Json describe(const Json& request);
  Json runs(const Caller& caller, const Json& request);
  Json losses(const Json& request);
  pb::Note::NamedTag tag(const pb::Author& author, const Json& request);
  Json tags(const Json& request);
  Json status();

 private:
  std::optional<Snapshot> find(const CatalogView& view, const std::string& dataset, const std::string& name);
  std::optional<Snapshot> find_soon(const std::string& dataset, const std::string& name);

  Json summary(const CatalogView& view, const std::string& dataset, const RunTable& table);

  struct Summary {
    std::tuple<SnapshotId, Rewrites, Kv::Revision> of;  // The last is when a compaction last moved rows.
    Json text;
  };

  Context& context_;
  Timelines timelines_;
  std::mutex mutex_;  // Taken after a view.
  std::map<std::string, Summary> summaries_;
};

// The answer to a write that `table` holds.
Json written(const CatalogView& view, const RunTable& table);

// Throws kInput.
void check_tag_name(const std::string& name);

}  // namespace corrow::dataset
