#pragma once

#include <filesystem>

#include "catalog/kv.h"
#include "etcd/client.h"
#include "etcd/disk_probe.h"
#include "etcd/file_watch.h"
#include "etcd/forks.h"
#include "etcd/generations.h"
#include "etcd/process.h"

namespace corrow::etcd {

// This node's member of etcd, and its disk. It decides nothing: in particular it starts only when ordered
// to, because it can't know whether its own disk is current. Safe to use from many threads.
class Member {
 public:
  // Throws kInput if the folder belongs to another cluster.
  Member(const EtcdOptions& options, const Directory& directory, Client& client, Kv& kv);

  // Returns the report after the order. Throws kRetry if the order's ticket is stale, or if it failed.
  Report obey(const Order& order);
  Report report() { return obey({}); }
  // As in the report, but it waits for no order.
  bool runs() const { return runs_; }

  // Asks the running member how it is, for later reports, and notices its end. False while it
  // runs without a leader.
  bool poll();
  // While the member runs, times a sync for later reports. Returns how long it took. Call from one thread.
  Duration probe_disk();
  // Reads the running member's log, as a cold start would, for later reports. Call from one thread.
  void scrub_log();
  // Records the history in which this node is about to serve.
  void mark_served(const Report& leader);
  // Records that the catalog has worked, after which this node objects to founding it again. Writes
  // the marks anew if their file has been harmed.
  void mark_founded();
  // etcd checks a caller's key only in the handshake, so this makes each caller show its key again.
  void end_connections();
  void set_leaving(bool leaving) { leaving_ = leaving; }

 private:
  void stop();
  void start(const Order& order);
  void resume();
  void load_backup();
  void take_backup();
  void drop_backup();
  void defragment();
  void sync_mark(const Mark& mark);
  void erase_disk(const Order& order);
  void load_marks();
  Bytes encode_marks() const;
  void save_marks() const;
  Report make_report();
  std::optional<Log> usable_log() const;

  const EtcdOptions& options_;
  const Directory& directory_;
  Client& client_;
  Kv& kv_;
  const std::filesystem::path data_;
  const std::filesystem::path marks_;
  const std::filesystem::path given_backup_;  // An operator's request for a restore.
  const std::filesystem::path taken_backup_;  // The same file, until the restored catalog has worked.
  DiskProbe disk_;

  std::mutex mutex_;
  uint64_t ticket_ = random_id();
  uint32_t generation_ = 0;
  HighestGeneration highest_generation_{options_};
  uint64_t declaration_ = 0;
  std::set<Fork> forks_;
  bool founded_ = false;
  Report served_;
  Mark mark_;
  std::optional<uint32_t> backup_checksum_;
  bool backup_taken_ = false;
  bool without_backup_ = false;
  std::optional<Process> process_;
  FileWatch files_;            // Of that process.
  uint64_t logged_index_ = 0;  // It had committed this much at the last scrub.
  bool log_damaged_ = false;
  std::atomic<bool> runs_ = false;
  api::StatusResponse status_;
  Clock::time_point led_at_;          // When it last had a leader, or started.
  Clock::time_point unusable_until_;  // It ended before it ever answered, so its disk may be at fault.
  Clock::time_point no_defragmenting_until_;
  bool has_answered_ = false;
  uint32_t starts_ = 0;
  std::atomic<bool> leaving_ = false;
  std::optional<Log> log_;
  bool log_is_current_ = false;
};

}  // namespace corrow::etcd
