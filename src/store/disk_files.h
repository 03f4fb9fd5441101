#pragma once

#include <atomic>

#include "store/file_system.h"

namespace corrow {

// The way to one disk, which can be cut off for good. All calls then fail, also those on open files.
// Safe to use from many threads.
class DiskFiles : public FileSystem {
 public:
  // `folder` exists on the disk. While `isolated` is set, calls run on threads of the disk's own, so that a
  // caller can be set free from one that hangs. That costs a copy of the bytes.
  DiskFiles(FileSystem& files, std::string folder, Place place, const std::atomic<bool>& isolated);

  void cut_off();
  bool is_cut_off() const;
  // No call is left that could still change the disk. Destroy it only then, or be ready to wait.
  bool is_idle() const;
  // For one thread at a time. Returns a number of ticks for which some call has been under way, which goes
  // on rising if one hangs.
  int64_t tick();
  // Throws kRetry if the folder is no longer the one that it was, as after an unmount.
  void require_mounted();

  std::unique_ptr<File> open(const std::string& path) override;
  std::unique_ptr<File> open_uncached(const std::string& path) override;
  std::unique_ptr<File> open_exact(const std::string& path) override;
  std::unique_ptr<File> open_to_write(const std::string& path) override;
  std::unique_ptr<File> open_to_change(const std::string& path) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& path) override;
  bool make_directory(const std::string& path) override;
  std::unique_ptr<File> open_directory(const std::string& path) override;
  std::vector<Entry> list(const std::string& directory) override;
  Space space(const std::string& directory) override;
  std::optional<Place> locate(const std::string& path) override;
  std::optional<Stamp> stamp(const std::string& path) override;

 private:
  class Gate;
  class GatedFile;

  FileSystem& files_;
  const std::string folder_;
  const Place place_;
  const std::shared_ptr<Gate> gate_;
};

}  // namespace corrow
