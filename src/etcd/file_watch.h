#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <optional>

namespace corrow::etcd {

// etcd goes on writing to the files that it has open, whatever has become of them. This looks at those that
// one running member would need to start again.
class FileWatch {
 public:
  // A file under `data` that another program has deleted, replaced or cut short since the last call.
  std::optional<std::filesystem::path> find_harmed(const std::filesystem::path& data);

 private:
  std::map<std::filesystem::path, struct stat> seen_;
};

}  // namespace corrow::etcd
