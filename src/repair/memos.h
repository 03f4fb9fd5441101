#pragma once

#include "volumes/context.h"

namespace corrow::cluster {

// The memo and its earlier ones, each by itself. None if it is empty.
std::vector<Memo> each_epoch_of(Memo memo);
// The latest of both, with the last of each earlier epoch.
Memo merged(const Memo& one, const Memo& other);

// A few nodes each keep the latest memo in a file, for a recovery to find. See docs/formats/notes.md. Safe to
// use from many threads.
class Memos {
 public:
  Memos(Context context, FileSystem& files);

  // Starts answering other nodes.
  void serve();

  // This node's own; empty if it has none.
  Memo kept() const;
  // That one, and those on the other disks in service, which may once have been its own folder.
  std::vector<Memo> on_all_disks() const;

  // Names the processes that would now be sent a memo.
  std::map<NodeId, uint64_t> keepers() const;
  // Waits until four machines have synced it, or three if no more are up, but only briefly. False if too few
  // did. One with no revision only adds its removed users to the memo that each has.
  bool spread(const Memo& memo) const;
  // The same for a memo that no note can stand in for. It waits for slow disks, and is then content with
  // three machines, as a note would be. Throws kRetry.
  void insist_on(const Memo& memo) const;

 private:
  Memo read(const std::string& folder) const;
  // Returns how many of `nodes` have synced the memo, once `enough` have, or all have had their time.
  size_t send(const Memo& memo, const std::map<NodeId, uint64_t>& nodes, size_t enough,
              Duration timeout) const;
  void keep(const Bytes& request);
  void keep_removals(const Bytes& request);
  std::unique_lock<std::timed_mutex> take_turn();
  void save(Memo memo);

  Context context_;
  FileSystem& files_;
  const std::string path_ = context_.options.directory + "/memo";
  std::timed_mutex writing_;
  mutable std::mutex mutex_;
  Memo kept_;
};

}  // namespace corrow::cluster
