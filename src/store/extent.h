#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <shared_mutex>

#include "store/end_mark.h"
#include "store/extent_table.h"

namespace corrow {

// Whether a read may use the kernel's cache. With kExact it does, but the kernel reads nothing ahead.
enum class Caching { kOn, kExact, kOff };

// A fragment on a disk.
struct FragmentEntry {
  FragmentId id;
  uint64_t size = 0;      // Of its frame.
  bool finished = false;  // If not, it can't be read.
  size_t parts = 0;       // That have come, if it is not finished.
};

// What an extent holds, in brief.
struct ExtentSummary {
  uint64_t size = 0;  // Of the file.
  uint64_t table_size = 0;
  uint64_t bytes = 0;             // Of all its frames, finished or not.
  std::vector<uint32_t> objects;  // The finished ones, as bounds: [a, b, c, d] is a <= n < b and c <= n < d.
  bool has_drafts = false;
};

// One file that holds a slot's fragments, each in a frame of its own blocks. Frames are only ever added at
// the end, and no block is used twice. A frame is a draft until all of it is synced, and again once a later
// frame of the same object is. Safe to use from many threads.
class Extent {
 public:
  static constexpr uint32_t kMostObjects = 1 << 16;
  static constexpr std::string_view kSuffix = ".extent";
  static constexpr std::string_view kTableSuffix = ".table";
  using Sync = std::function<void(File&)>;

  // `identity` is that of the file's stamp, and `found` has the sizes of the files. If it is `complete`, they
  // are not read until a fragment is wanted.
  Extent(FileSystem& files, const std::string& directory, ExtentId id, Sync sync, uint64_t identity,
         ExtentSummary found, bool complete);
  // Makes the files. Their names are synced with the first write.
  static std::shared_ptr<Extent> create(FileSystem& files, const std::string& directory, ExtentId id,
                                        Sync sync);
  // Without a suffix.
  static std::string name_of(ExtentId id);

  // Writes and syncs. The part that ends a fragment must not come before the others, and makes it readable.
  // False if an earlier part was removed meanwhile. Throws kMissing if the file is gone or altered.
  bool write(std::span<const FragmentPart> parts);
  void sync_table();
  // Frees their space.
  void remove(std::span<const FragmentEntry> entries);
  // Deletes the files.
  void destroy();
  // Changes them no more, so that another can take them over.
  void close();

  // Whether the file may have this stamp if nothing else has touched it. One from before a write may not fit.
  bool fits(FileSystem::Stamp stamp) const { return fits(stamp, synced_size_); }
  // Something else has deleted, replaced or resized the file.
  bool is_altered() const;

  std::unique_ptr<File> open(Caching caching) {
    if (caching == Caching::kExact) return files_.open_exact(path_);
    return caching == Caching::kOn ? files_.open(path_) : files_.open_uncached(path_);
  }
  std::optional<Frame> find(uint32_t object);
  // The object's oldest draft that is not being written. It may be a damaged frame whose row was lost.
  std::optional<Frame> find_draft(uint32_t object);
  // The first finished fragment whose object is `object` or later.
  std::optional<std::pair<uint32_t, Frame>> find_from(uint32_t object);
  std::vector<FragmentEntry> list();
  // These two never touch the disk.
  ExtentSummary summary();
  uint64_t bytes() const;

 private:
  using Row = ExtentTable::Row;
  static constexpr Frame kNoFrame{~uint32_t{0}, 0};
  struct Draft {
    Frame frame;
    bool open = false;                    // It is still being written.
    std::map<uint32_t, uint32_t> synced;  // The end of each part, by its offset.
  };

  bool fits(FileSystem::Stamp stamp, uint64_t least_size) const;
  void load();
  std::vector<Row> search(std::span<const std::pair<uint32_t, uint32_t>> gaps,
                          std::vector<Row>& unfinished) const;
  void erase_rows(const std::set<uint32_t>& objects);
  void forget_cut_off();
  bool holds(uint32_t object) const { return object < frames_.size() && frames_[object] != kNoFrame; }
  void enter(uint32_t object, Frame frame);
  Frame frame_for(const FragmentPart& part);
  void reserve_ahead(File& file);
  void note_synced(uint64_t size);
  bool finish(std::span<const FragmentPart> parts, std::span<const Frame> frames);
  std::unique_ptr<File> open_to_change();
  uint64_t end_of_frames() const;
  [[noreturn]] void fail_as_cut();
  void require_present() const;
  std::unique_ptr<File> record(std::span<const Row> rows);

  FileSystem& files_;
  const std::string directory_;
  const ExtentId id_;
  const std::string stem_ = directory_ + '/' + name_of(id_);
  const std::string path_ = stem_ + std::string(kSuffix);
  const Sync sync_;
  const uint64_t identity_;
  std::atomic<uint64_t> synced_size_;  // Counts drafts too.
  std::atomic<bool> loaded_ = false;
  std::atomic<bool> name_synced_ = true;
  std::atomic<bool> closed_ = false;
  std::atomic<bool> has_cut_off_ = false;
  std::atomic<bool> grew_over_cut_ = false;
  EndMark mark_;

  std::shared_mutex changes_;  // Shared by the writes and removals under way, and taken first.

  std::mutex table_mutex_;  // Held across calls to the disk, and taken next.
  ExtentTable table_;
  std::set<uint32_t> cut_off_;  // Objects for which the table lists a frame beyond the end of the file.

  mutable std::mutex mutex_;
  std::vector<Frame> frames_;  // By object.
  std::multimap<uint32_t, Draft> drafts_;
  uint32_t end_ = 0;       // The first block that was never given out.
  uint32_t reserved_ = 0;  // The disk has been asked to keep the blocks before this one together.
  ExtentSummary summary_;
  bool objects_changed_ = false;  // Since `summary_` listed them.
};

}  // namespace corrow
