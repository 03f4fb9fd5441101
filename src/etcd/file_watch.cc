#include "etcd/file_watch.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <utility>

#include "etcd/write_file.h"

namespace corrow::etcd {
namespace {

namespace fs = std::filesystem;
using Files = std::map<fs::path, struct stat>;

// etcd's --max-wals and --max-snapshots.
constexpr int kKeptOfEachKind = 5;

// The database is the one file that etcd itself replaces, with the leader's.
bool is_database(const fs::path& path) { return path.filename() == "db"; }

Files files_in(const fs::path& data) {
  Files files;
  for (const char* folder : {"member/wal", "member/snap"}) {
    std::error_code gone;
    for (const fs::path& path : fs::directory_iterator(data / folder, gone)) {
      const bool is_needed = path.extension() == ".wal" || path.extension() == ".snap" || is_database(path);
      if (struct stat state{}; is_needed && ::stat(path.c_str(), &state) == 0) files[path] = state;
    }
    if (gone && gone != std::errc::no_such_file_or_directory)
      throw fs::filesystem_error("can't list", data / folder, gone);
  }
  return files;
}

bool was_purged(const fs::path& path, const Files& left) {
  return std::ranges::count_if(left | std::views::keys, [&](const fs::path& other) {
           return other.extension() == path.extension() && other > path;
         }) >= kKeptOfEachKind;
}

bool has_open(pid_t process, const struct stat& file) {
  std::error_code ended;
  for (fs::directory_iterator each(std::format("/proc/{}/fd", process), ended), end; each != end;
       each.increment(ended)) {
    if (struct stat open{};
        ::stat(each->path().c_str(), &open) == 0 && open.st_ino == file.st_ino && open.st_dev == file.st_dev)
      return true;
  }
  return false;
}

}  // namespace

// etcd opens a database just after it has given it the name, so a new one has until the next call.
bool FileWatch::is_members_own(const fs::path& database, pid_t member) {
  const struct stat& now = seen_.at(database);
  if (now.st_ino == database_) return true;
  if (!has_open(member, now)) return std::exchange(unopened_, now.st_ino) != now.st_ino;
  sync_folder(database.parent_path());
  database_ = now.st_ino;
  unopened_ = 0;
  return true;
}

std::optional<fs::path> FileWatch::find_harmed(const fs::path& data, pid_t member) {
  for (const auto& [path, before] : std::exchange(seen_, files_in(data))) {
    const auto now = seen_.find(path);
    if (now == seen_.end()) {
      if (!was_purged(path, seen_)) return path;
    } else if (now->second.st_ino == before.st_ino ? now->second.st_size < before.st_size
                                                   : !is_database(path)) {
      return path;
    }
  }
  const fs::path database = data / kDatabaseFolder / "db";
  return seen_.contains(database) && is_members_own(database, member) ? std::nullopt
                                                                      : std::optional(database);
}

}  // namespace corrow::etcd
