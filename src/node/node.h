#pragma once

#include "accounts/users.h"
#include "catalog/key_keeper.h"
#include "catalog/restore.h"
#include "cluster/storage.h"
#include "dataset/datasets.h"
#include "gateway/fetches.h"
#include "gateway/monitor.h"
#include "gateway/searches.h"
#include "index/segment_cache.h"
#include "membership/departures.h"
#include "membership/upgrade.h"
#include "worker/timed_source.h"

namespace corrow {

struct NodeOptions {
  StorageOptions storage;
  DatasetOptions datasets;
  Kv::Lineage lineage;  // Of the catalog's store.
  KeyOptions keys;
  std::string admin_token_sha256;
  unsigned cores = core_count();
  size_t cache_bytes = usable_memory() / 3;  // Loads may take another third.
  std::shared_ptr<RequestMemory> request_memory = std::make_shared<RequestMemory>();
  std::function<Json()> describe_searches = [] { return Json::object(); };  // See Monitor.
};

// Everything that a node does, on any file system, catalog store and transport.
class Node {
 public:
  // Returns once the node may serve. Throws kRetry if the catalog is out of reach, and may then be tried
  // again.
  Node(const NodeOptions& options, FileSystem& files, Catalog& catalog, Peers& peers, Directory& directory,
       Counters& counters);
  // Closes `peers`.
  ~Node();

  // Every operation of docs/protocol.md but `status` and those on the catalog's members.
  void add_operations(Api& api);
  Caller authenticate(std::string_view token);
  bool is_cut_off_from_catalog() const { return users_.is_cut_off(); }
  // With `activity`, asks every node for its counters and searches.
  Json status(bool activity);
  // Takes out of a status what restrictions hide from the caller.
  void hide_from(const Caller& caller, Json& status) const;
  // Gives this node's copy of the catalog a moment to reach `revision`.
  void catch_up(Kv::Revision revision);
  // That key of the status, if the nodes `silent` are lost.
  Json redundancy(const std::set<NodeId>& silent) const { return storage_status(silent)["redundancy"]; }
  Json disks() const { return storage_.disks(); }

 private:
  Json storage_status(const std::set<NodeId>& silent) const;

  Peers& peers_;
  Catalog& catalog_;
  RestoreReview restore_;
  Upgrade upgrade_;  // Before all else that writes to the catalog or a disk.
  KeyKeeper keys_;
  Storage storage_;
  Datasets datasets_;
  DiskPace disk_pace_;
  TimedSource index_source_{storage_.reader(), disk_pace_};
  SegmentCache cache_;
  std::shared_ptr<void> loan_;  // Of the cache's memory, to requests.
  Warming warming_;
  Worker worker_;
  Searches searches_;
  Fetches fetches_;
  cluster::Departures departures_{catalog_};
  Users users_;
  Monitor monitor_;
};

}  // namespace corrow
