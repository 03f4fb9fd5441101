#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/error.h"
#include "store/fragment_file.h"

namespace corrow {

// The fragments on one disk. It knows nothing of which ones ought to be there. Safe to use from many threads.
class FragmentStore {
 public:
  struct Entry {
    FragmentId id;
    uint64_t size = 0;      // Of the file.
    bool finished = false;  // If not, it can't be read.
  };
  using OnResize = std::function<void(uint64_t volume, int64_t change)>;

  // Throws kInput if `directory` holds the fragments of another owner.
  FragmentStore(FileSystem& files, const std::string& directory, const std::string& owner,
                OnResize on_resize);

  // Writes and syncs part of a fragment, as FragmentFile::write. The part that ends the fragment must come
  // after all others have returned, and makes it readable. Throws kRetry if the disk is not writable.
  void write(FragmentId id, uint32_t length, uint32_t offset, std::string_view bytes,
             Caching caching = Caching::kOn);

  // Throws as FileSystem::open.
  FragmentFile open(FragmentId id);
  // Whether the fragment is there and whole. Calls `pace` with the size of each read. Throws kRetry if it
  // can't tell.
  bool verify(FragmentId id, const std::function<void(size_t)>& pace);

  std::vector<uint64_t> volumes();
  std::vector<Entry> list(uint64_t volume);
  // The volume's bytes when it was last listed, and those written since.
  uint64_t size(uint64_t volume) const;
  void remove(const Entry& entry);
  void remove_volume(uint64_t volume);

  // 0 if the disk does not say.
  uint64_t free_bytes();
  // Throws unless `bytes` more would fit.
  void require_room(uint64_t bytes);
  // Why the disk takes no writes, once one has failed.
  std::optional<std::string> trouble() const;
  bool writable() const { return !trouble(); }
  // Makes the disk writable if it takes bytes again. One whose sync failed never is: later syncs would not
  // say what that one lost.
  void probe();

 private:
  std::string path_of(uint64_t volume) const;
  std::string path_of(FragmentId id, bool finished) const;
  void make_root();
  void make_volume(uint64_t volume);
  void sync(auto&& file);
  void stop_writes(const Error& cause);
  void resize(uint64_t volume, const std::function<uint64_t(uint64_t)>& new_size);

  FileSystem& files_;
  const std::string root_;
  const OnResize on_resize_;
  std::atomic<bool> sync_failed_ = false;

  mutable std::mutex mutex_;
  std::optional<std::string> trouble_;
  std::map<uint64_t, uint64_t> sizes_;
  std::set<uint64_t> synced_volumes_;  // Those whose directory is known to survive a power cut.
};

}  // namespace corrow
