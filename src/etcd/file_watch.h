#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <optional>

namespace corrow::etcd {

// Under a member's folder. etcd 3.4 does not sync it when it puts a defragmented or received database there.
constexpr std::string_view kDatabaseFolder = "member/snap";

// etcd goes on writing to the files that it has open, whatever has become of them. This looks at those that
// one running member would need to start again.
class FileWatch {
 public:
  // A file under `data` that another program has deleted, replaced or cut short since the last call.
  // A database that `member` itself has put there is made to survive a power cut.
  std::optional<std::filesystem::path> find_harmed(const std::filesystem::path& data, pid_t member);

 private:
  bool is_members_own(const std::filesystem::path& database, pid_t member);

  ino_t database_ = 0;  // That the member was last found to have open.
  ino_t unopened_ = 0;  // That had its name at the last call, and was not open.
  std::map<std::filesystem::path, struct stat> seen_;
};

}  // namespace corrow::etcd
