#include "etcd/write_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "base/error.h"

namespace corrow::etcd {
namespace {

void sync(const std::filesystem::path& path) {
  int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  bool synced = fsync(file) == 0;
  close(file);
  if (!synced) fail(Fault::kRetry, "can't sync {}", path.string());
}

}  // namespace

void sync_folder(const std::filesystem::path& folder) { sync(folder); }

void overwrite_file(const std::filesystem::path& path, std::string_view content) {
  if (!(std::ofstream(path, std::ios::binary) << content << std::flush))
    fail(Fault::kRetry, "can't write {}", path.string());
  sync(path);
}

void write_file(const std::filesystem::path& path, std::string_view content) {
  auto draft = std::filesystem::path(path) += ".new";
  overwrite_file(draft, content);
  rename_file(draft, path);
}

void rename_file(const std::filesystem::path& from, const std::filesystem::path& to) {
  std::filesystem::rename(from, to);
  sync(to.parent_path());
}

}  // namespace corrow::etcd
