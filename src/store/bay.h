#pragma once

#include <array>
#include <condition_variable>
#include <future>
#include <thread>
#include <utility>

#include "store/mount.h"

namespace corrow {

enum class DiskState {
  kUp,
  kUnwritable,  // Serves, but is full or has failed a write.
  kSilent,      // May have lost more than the catalog says: it is slow to answer, or has only just failed.
  kRetiring,    // Serves, but is no longer listed.
  kAbsent,      // Nothing is mounted.
  kForeign,     // Belongs to another node, or is in service in another bay.
  kFailed,
};
inline constexpr std::array kDiskStates = {"up",     "unwritable", "silent", "retiring",
                                           "absent", "foreign",    "failed"};
inline std::string_view name_of(DiskState state) { return kDiskStates.at(std::to_underlying(state)); }

// A folder in which a node expects a disk. A thread of its own takes into service whatever disk turns up
// there, checks it, and ends its service when it fails. Safe to use from many threads; nothing here waits
// for the disk.
class Bay {
 public:
  // What all bays of a node share.
  struct Shared {
    FileSystem& files;
    std::string owner;
    FragmentStore::OnResize on_resize;
    Duration period;   // Between checks, and between calls of tick().
    Duration timeout;  // For a check, and for any call.
    // Hears of each new mount before it serves.
    std::function<void(const std::shared_ptr<Mount>&)> welcome;
    std::atomic<bool> isolated = false;  // As in DiskFiles.
    std::mutex mutex;
    std::vector<FileSystem::Place> claimed;  // The disks that some bay may be touching.
  };
  struct Condition {
    DiskState state = DiskState::kAbsent;
    std::string trouble;
    std::shared_ptr<Mount> mount;  // Null unless it serves.
  };

  // The first time, a `trusted` folder is used even if it is empty and no mount point.
  Bay(Shared& shared, std::string folder, bool trusted, bool listed);
  ~Bay();

  // An empty disk is taken into service only in a folder that is listed.
  void set_listed(bool listed) { listed_ = listed; }
  // Notices a hang. Time is counted in ticks, so that a pause of the whole process is not taken for one.
  void tick();
  Condition condition() const;
  // When the last look that has ended began.
  Clock::time_point last_look() const;
  // Brings the next look forward, and makes it thorough. The result is ready once that has ended.
  std::shared_future<void> ask_for_look();
  // Waits for the first look at the folder.
  void await(Clock::time_point deadline) const;
  // Ends its service for good. True if it can now be destroyed without waiting for the disk.
  bool close();

 private:
  void keep_looking(const std::stop_token& stop);
  void look(bool thorough);
  std::shared_ptr<void> claim(FileSystem::Place place);
  std::shared_ptr<Mount> find_disk();
  void set_out(DiskState state, std::string trouble);

  Shared& shared_;
  const std::string folder_;
  bool trusted_;
  std::atomic<bool> listed_;
  std::shared_ptr<void> claim_;  // On the disk of `last_mount_`, until that is idle.

  mutable std::mutex mutex_;
  mutable std::condition_variable looked_;
  Condition condition_;
  std::shared_ptr<Mount> last_mount_;  // Kept until its calls have returned.
  std::condition_variable_any asked_;
  bool is_asked_ = false;
  std::promise<void> next_look_;
  std::shared_future<void> end_of_next_look_ = next_look_.get_future();
  Clock::time_point last_look_;
  bool looking_ = false;
  bool has_looked_ = false;
  bool closed_ = false;
  int64_t ticks_in_look_ = 0;
  std::jthread thread_;
};

}  // namespace corrow
