#include "store/disk_list.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"

namespace corrow {
namespace {

constexpr std::string_view kName = "disks";

std::string path_in(const std::string& own) { return std::format("{}/{}", own, kName); }

}  // namespace

std::vector<std::string> read_disk_list(FileSystem& files, const std::string& own) {
  const std::vector<FileSystem::Entry> entries = files.list(own);
  const auto entry = std::ranges::find(entries, kName, &FileSystem::Entry::name);
  if (entry == entries.end()) return {};
  std::string text(entry->stamp.size, 0);
  files.open(path_in(own))->read(0, text);
  auto folders = text | std::views::split('\0') | std::ranges::to<std::vector<std::string>>();
  if (folders.empty() || folders.front() != own) return {};
  folders.erase(folders.begin());
  return folders;
}

void write_disk_list(FileSystem& files, const std::string& own, const std::vector<std::string>& folders) {
  if (read_disk_list(files, own) == folders) return;
  std::string text = own;
  for (const std::string& folder : folders) text += '\0' + folder;
  const std::string draft = path_in(own) + ".part";
  files.remove(draft);
  const auto file = files.open_to_write(draft);
  file->write(0, text);
  file->sync();
  files.rename(draft, path_in(own));
  files.open_directory(own)->sync();
}

}  // namespace corrow
