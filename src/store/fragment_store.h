#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/error.h"
#include "store/disk_summary.h"
#include "store/extent_read.h"

namespace corrow {

// The fragments on one disk, in extents. It knows nothing of which ones ought to be there. Safe to use from
// many threads.
class FragmentStore {
 public:
  using Entry = FragmentEntry;
  using OnResize = std::function<void(uint64_t volume, int64_t change)>;
  struct Scrubbed {
    size_t bytes = 0;
    std::vector<FragmentId> suspects;
    bool ends_pass = false;
  };

  // Moves the files of earlier stored formats into extents. Throws kInput if `directory` holds the fragments
  // of another owner.
  FragmentStore(FileSystem& files, const std::string& directory, const std::string& owner,
                OnResize on_resize);

  // As Extent::write, for parts of one extent. Throws kRetry if the disk is not writable.
  void write(std::span<const FragmentPart> parts, Urgency urgency);
  // As read_extent(), for ranges of one extent. Throws kMissing if there is none.
  void read(std::span<FragmentRead> reads, Urgency urgency, const std::stop_token& stop = {});
  // As prefetch_extent(), for ranges of one extent.
  size_t prefetch(std::span<FragmentRead> reads, size_t most);
  // For reads that take no turn. Throws as FileSystem::open.
  FragmentFile open(FragmentId id, Caching caching = Caching::kOn);
  // Whether the fragment is whole on the disk itself. Calls `pace` with the size of each read. Throws kRetry
  // if it can't tell.
  bool verify(FragmentId id, const std::function<void(size_t)>& pace);
  DiskLoad load() const { return queue_.load(); }
  bool lags() const { return queue_.lags(); }
  bool serves_bulk() const { return queue_.serves_bulk(); }

  // These three never touch the disk.
  std::vector<uint64_t> volumes() const;
  // By the index of their fragments.
  std::map<uint32_t, ExtentSummary> extents(uint64_t volume) const;
  uint64_t size(uint64_t volume) const;

  std::vector<Entry> list(uint64_t volume);
  // All of one volume. Throws kRetry.
  void remove(std::span<const Entry> entries);
  void remove_volume(uint64_t volume);

  // For one thread at a time: reads the next few megabytes from the disk itself, from where the last call or
  // run left off.
  Scrubbed scrub(const std::stop_token& stop);
  // Notes what the extents hold and how far the scrub has come, for the next start. Throws kRetry.
  void save_summary();

  // Lists the files, and opens anew each that another program has deleted, replaced, resized or added. A
  // write does the same for its own. Throws kMissing if their folder is gone, and kRetry if it can't tell.
  void survey();
  // The volumes of such files, until they are reported. Any of their fragments may be lost.
  std::set<uint64_t> altered() const;
  void note_reported(uint64_t volume);

  // The disk was empty when it came into service, so what it lacks proves nothing. That outlasts a restart.
  bool is_new() const { return new_; }
  // Throws kRetry.
  void note_caught_up();

  // What is free beyond the reserve.
  static uint64_t room_in(FileSystem::Space space);
  // Whether `bytes` more would leave the reserve free.
  static bool has_room(FileSystem::Space space, uint64_t bytes);
  // Throws unless `bytes` more would fit.
  void require_room(uint64_t bytes);
  // Why the disk takes no writes, once one has failed.
  std::optional<std::string> trouble() const;
  bool writable() const { return !trouble(); }
  // Makes the disk writable if it takes bytes again. One whose sync failed never is: later syncs would not
  // say what that one lost.
  void probe();

 private:
  using Extents = std::vector<std::pair<ExtentId, std::shared_ptr<Extent>>>;

  void make_root();
  void find_extents();
  std::optional<FileSystem::Stamp> stamp_of(ExtentId id, std::string_view suffix);
  void reopen(ExtentId id, const std::shared_ptr<Extent>& before);
  void move_old_volumes();
  std::shared_ptr<Extent> find(ExtentId id) const;
  Extents extents_in(uint64_t volume) const;
  std::shared_ptr<Extent> find_or_create(ExtentId id);
  void destroy(ExtentId id, const std::shared_ptr<Extent>& extent);
  void write_summary();
  void sync(File& file);
  void stop_writes(const Error& cause);
  void recount(uint64_t volume);

  FileSystem& files_;
  const std::string root_;
  const std::string folder_ = root_ + "/extents";
  const std::string new_mark_ = root_ + "/new";
  const OnResize on_resize_;
  const Extent::Sync sync_ = [this](File& file) { sync(file); };
  std::atomic<bool> sync_failed_ = false;
  std::atomic<bool> new_ = false;
  std::atomic<bool> has_folder_ = false;  // A disk that was found full may have none.
  DiskQueue queue_;

  std::mutex naming_mutex_;  // Held while files are made or deleted, and taken first.
  Bytes saved_summary_;
  std::set<ExtentId> summarised_;

  mutable std::mutex mutex_;
  std::optional<std::string> trouble_;
  std::map<ExtentId, std::shared_ptr<Extent>> extents_;
  std::map<uint64_t, uint64_t> sizes_;  // As `on_resize_` was told.
  std::set<uint64_t> altered_;
  ScrubPlace scrubbed_;
};

}  // namespace corrow
