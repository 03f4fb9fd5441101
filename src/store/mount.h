#pragma once

#include "base/types.h"
#include "store/disk_files.h"
#include "store/fragment_store.h"

namespace corrow {

// One spell of a disk in service, from when it is found until it fails or is taken away. Nothing that is
// known of it is carried into the next. Safe to use from many threads, but check() is for one.
class Mount {
 public:
  // The store is in `objects`, which exists at `place`. Throws kInput if it has another owner.
  Mount(FileSystem& files, const std::string& objects, FileSystem::Place place, const std::string& owner,
        const std::atomic<bool>& isolated, FragmentStore::OnResize on_resize);
  ~Mount() { end(); }

  // Gives the disk a label if it has none, and checks it for the first time.
  void begin();
  // Makes sure that the disk still answers and is still the same one, and measures it. Throws if not.
  // Every few calls, or if `thorough`, it also has the store survey its files.
  void check(bool thorough = false);
  // Its bytes no longer count from then on.
  void end();
  bool ended() const { return files_.is_cut_off(); }
  bool is_idle() const { return files_.is_idle(); }
  // As DiskFiles::tick.
  int64_t tick() { return files_.tick(); }

  FileSystem& files() { return files_; }
  FragmentStore& store() { return store_; }
  const std::string& objects() const { return objects_; }
  // Tells this disk from others. 0 if it has none.
  uint64_t label() const { return number_; }
  // Tells it from the images that were made of it too, with a new label. Only the first call does anything.
  // A disk that takes no writes gets it once it does, if that is in this spell.
  void relabel();
  // It had no fragment when it was found.
  bool came_empty() const { return came_empty_; }
  FileSystem::Place place() const { return place_; }
  // As of the last check.
  FileSystem::Space space() const { return {capacity_, available_}; }
  uint64_t stored() const;

 private:
  void save_label();
  std::string read_label();
  bool label_is_short();
  std::string write_label(const std::string& label);
  std::optional<std::string> find_label();
  void note_resize(uint64_t volume, int64_t change);

  const std::string objects_;
  const std::string label_path_;
  const FileSystem::Place place_;
  const FragmentStore::OnResize on_resize_;
  mutable std::mutex mutex_;
  std::map<uint64_t, int64_t> sizes_;  // By volume.
  int64_t stored_ = 0;
  std::atomic<uint64_t> capacity_ = 0;
  std::atomic<uint64_t> available_ = 0;
  Clock::time_point next_probe_;
  uint64_t checks_ = 0;

  DiskFiles files_;
  std::optional<std::string> label_;  // A disk that was found full may have none.
  FragmentStore store_;
  const bool came_empty_ = store_.volumes().empty();
  std::mutex labelling_;  // Held while the label is read or written, once it has begun.
  bool relabelled_ = false;
  std::optional<std::string> unsaved_label_;
  std::atomic<uint64_t> number_ = 0;
};

}  // namespace corrow
