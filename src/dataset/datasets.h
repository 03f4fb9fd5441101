#pragma once

#include <memory>

#include "base/api.h"
#include "base/counters.h"
#include "base/threads.h"
#include "catalog/catalog.h"
#include "index/timeline.h"
#include "snapshots/options.h"
#include "volumes/objects.h"

namespace corrow {
namespace cluster {
class Salvage;
}

// One node's part in keeping datasets: loads, the live run, snapshots, tags, compaction and recovery.
// Safe to use from many threads.
class Datasets {
 public:
  Datasets(DatasetOptions options, Catalog& catalog, ObjectWriter& writer, ObjectReader& reader,
           const cluster::Salvage& salvage, Counters& counters);
  ~Datasets();

  void add_operations(Api& api);
  // Returns once the disks show the level in force. Throws kRetry.
  void note_level();
  // Has that action of `api` answer only once a recovery would know of it, or would do without what it gave
  // up.
  void note_after(Api& api, const std::string& action);

  // Returns once the disks show every removal of a user or node, all rights and every restriction. Throws
  // kRetry.
  void note_removals();

  // As Readers::may_read and require_records.
  bool may_read(const Caller& caller, const std::string& dataset) const;
  void require_records(ThreadPool& threads, const Caller& caller, std::span<const Address> records) const;

  // `snapshot` is "latest" (one linearizable read), an id or a tag. An id or tag that this node's catalog
  // knows needs no quorum. Throws kInput for one that a synced catalog does not know. Cheap when repeated.
  std::shared_ptr<const Timeline> resolve(const std::string& dataset, const std::string& snapshot);
  // The same for a search request, with its `friends`, which it pins, and its `position`. If it has either,
  // resolve() gives the same timeline for its id followed by Joined::name().
  std::shared_ptr<const Timeline> resolve_search(Json& request);

  // The latest snapshot of each dataset in this node's copy of the catalog, which may lag.
  std::vector<std::shared_ptr<const Timeline>> latest_seen();

  // As WriterClocks::latest.
  std::optional<Nanos> writers_clock(const std::string& dataset, uint64_t writer) const;

  // The key "datasets" of the status in docs/protocol.md.
  Json status() const;
  // The status's key of that name.
  Json published() const;
  // The key "to_convert" of its "upgrade".
  Json to_convert() const;
  // How often conversion, and freeing, have begun to look for work.
  std::pair<uint64_t, uint64_t> rounds() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace corrow
