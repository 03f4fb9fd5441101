#pragma once

#include "store/file_system.h"

namespace corrow {

// This machine's disks.
class LocalFileSystem : public FileSystem {
 public:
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
};

}  // namespace corrow
