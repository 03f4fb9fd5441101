#include "store/old_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <ranges>

#include "base/error.h"
#include "base/text.h"
#include "base/types.h"

namespace corrow {
namespace {

constexpr size_t kBytesAtOnce = 64 << 20;

struct OldFile {
  FragmentId id;
  std::string path;
  uint64_t size;
};

// The length of the fragment in a file, which is one frame. If the header is rotten, the size tells.
std::optional<uint32_t> length_in(const OldFile& old, const std::shared_ptr<File>& file) {
  constexpr uint64_t kCheckedBlock = FragmentFile::kBlock + sizeof(uint32_t);
  if (old.size < FragmentFile::kHeader) return std::nullopt;
  if (const auto frame = FragmentFile::at(file, 0))
    return frame->id() == old.id ? std::optional(frame->length()) : std::nullopt;
  const uint64_t rest = old.size - FragmentFile::kHeader;
  const auto length =
      static_cast<uint32_t>(rest - (rest + kCheckedBlock - 1) / kCheckedBlock * sizeof(uint32_t));
  return length > 0 && FragmentFile::size_for(length) == old.size ? std::optional(length) : std::nullopt;
}

// False if one could not be read.
bool move_some(FileSystem& files, std::span<const OldFile> old, Extent& extent) {
  std::deque<Bytes> contents;
  std::vector<FragmentPart> parts;
  std::vector<std::string> moved;
  for (const OldFile& each : old) {
    try {
      const std::shared_ptr<File> file = files.open(each.path);
      const std::optional<uint32_t> length = length_in(each, file);
      if (length && !extent.find(each.id.object)) {
        Bytes& frame = contents.emplace_back(FragmentFile::size_for(*length), 0);
        file->read(0, std::span(frame).first(std::min(frame.size(), each.size)));
        const std::string_view body = std::string_view(frame).substr(FragmentFile::kHeader);
        parts.push_back({each.id, *length, 0, body.substr(0, *length), body.substr(*length)});
      }
      moved.push_back(each.path);
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing) throw;
      spdlog::warn("{} stays behind, and counts as lost: {}", each.path, error.what());
    }
  }
  check(extent.write(parts), "whole fragments are finished");
  extent.sync_table();  // A search of the extent would not take a damaged frame for a finished one.
  for (const std::string& path : moved) files.remove(path);
  return moved.size() == old.size();
}

}  // namespace

void move_old_files(FileSystem& files, const std::string& folder, uint64_t volume,
                    const std::function<Extent&(ExtentId)>& extent_for) {
  std::vector<OldFile> old;
  for (const auto& [name, stamp] : files.list(folder)) {
    const FragmentId id{volume, leading_number<uint32_t>(name),
                        leading_number<uint32_t>(name.substr(name.find('.') + 1))};
    // The others end in .part, and were never acknowledged.
    if (name == std::format("{}.{}", id.object, id.index) && id.object < Extent::kMostObjects)
      old.push_back({id, folder + '/' + name, stamp.size});
  }
  std::ranges::sort(old, {}, [](const OldFile& file) { return std::pair(file.id.index, file.id.object); });
  bool all_moved = true;
  for (auto first = old.begin(); first != old.end();) {
    auto last = first;
    for (size_t bytes = 0; last != old.end() && last->id.index == first->id.index && bytes < kBytesAtOnce;)
      bytes += last++->size;
    all_moved &= move_some(files, {first, last}, extent_for({volume, first->id.index}));
    first = last;
  }
  if (all_moved) files.remove(folder);
}

}  // namespace corrow
