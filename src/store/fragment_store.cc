#include "store/fragment_store.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <utility>

#include "base/error.h"
#include "base/text.h"
#include "base/types.h"

namespace corrow {
namespace {

constexpr std::string_view kOwnerPrefix = "owner-";
constexpr size_t kStepBytes = 1 << 20;
// Left free for the catalog, which may share the disk; a twentieth of a small disk.
constexpr uint64_t kReserveBytes = 1 << 30;

std::string name_of(FragmentId id, bool finished) {
  return std::format("{}.{}{}", id.object, id.index, finished ? "" : ".part");
}

// nullopt for a file that the store did not make.
std::optional<FragmentStore::Entry> parse(uint64_t volume, const FileSystem::Entry& file) {
  FragmentStore::Entry entry{.id = {volume}, .size = file.size};
  const char* end = file.name.data() + file.name.size();
  const char* dot = std::from_chars(file.name.data(), end, entry.id.object).ptr;
  if (dot == end) return std::nullopt;
  entry.finished = std::from_chars(dot + 1, end, entry.id.index).ptr == end;
  return file.name == name_of(entry.id, entry.finished) ? std::optional(entry) : std::nullopt;
}

}  // namespace

// The owner is in a directory's name rather than in a file, so no rot can make a disk anonymous.
FragmentStore::FragmentStore(FileSystem& files, const std::string& directory, const std::string& owner,
                             OnResize on_resize)
    : files_(files),
      root_(std::format("{}/{}{}", directory, kOwnerPrefix, owner)),
      on_resize_(std::move(on_resize)) {
  for (const auto& [name, size] : files_.list(directory)) {
    if (name.starts_with(kOwnerPrefix) && name.substr(kOwnerPrefix.size()) != owner) {
      fail(Fault::kInput, "{} belongs to {}, not to {}; give this node its own disk or an empty one",
           directory, name.substr(kOwnerPrefix.size()), owner);
    }
  }
  try {
    make_root();
    require_room(0);
  } catch (const Error& error) {
    stop_writes(error);
  }
}

void FragmentStore::make_root() {
  files_.make_directory(root_);
  for (const char* parent : {"/..", "/../..", "/../../.."}) sync(*files_.open_directory(root_ + parent));
}

std::optional<std::string> FragmentStore::trouble() const {
  std::lock_guard lock(mutex_);
  return trouble_;
}

void FragmentStore::stop_writes(const Error& cause) {
  std::lock_guard lock(mutex_);
  if (trouble_) return;
  trouble_ = cause.what();
  spdlog::warn("this node takes no writes: {}", cause.what());
}

std::string FragmentStore::path_of(uint64_t volume) const { return std::format("{}/{:016x}", root_, volume); }

std::string FragmentStore::path_of(FragmentId id, bool finished) const {
  return path_of(id.volume) + '/' + name_of(id, finished);
}

void FragmentStore::require_room(uint64_t bytes) {
  const FileSystem::Space space = files_.space(root_);
  if (space.available < bytes + std::min(kReserveBytes, space.capacity / 20)) {
    fail(Fault::kRetry, "the disk of {} is full", root_);
  }
}

void FragmentStore::sync(auto&& file) {
  try {
    file.sync();
  } catch (const Error& error) {
    sync_failed_ = true;
    stop_writes(error);
    throw;
  }
}

void FragmentStore::make_volume(uint64_t volume) {
  const bool made = files_.make_directory(path_of(volume));
  if (std::lock_guard lock(mutex_); !made && synced_volumes_.contains(volume)) return;
  sync(*files_.open_directory(root_));
  std::lock_guard lock(mutex_);
  synced_volumes_.insert(volume);
}

void FragmentStore::resize(uint64_t volume, const std::function<uint64_t(uint64_t)>& new_size) {
  std::lock_guard lock(mutex_);
  uint64_t& size = sizes_[volume];
  const uint64_t before = std::exchange(size, new_size(size));
  on_resize_(volume, static_cast<int64_t>(size - before));
  if (size == 0) sizes_.erase(volume);
}

void FragmentStore::write(FragmentId id, uint32_t length, uint32_t offset, std::string_view bytes,
                          Caching caching) {
  const uint64_t end = offset + bytes.size();
  check(offset % FragmentFile::kBlock == 0 &&
            (end == length || (end < length && end % FragmentFile::kBlock == 0)),
        "a part of a fragment is whole blocks");
  if (const auto cause = trouble()) fail(Fault::kRetry, "its disk takes no writes: {}", *cause);
  try {
    make_volume(id.volume);
    require_room(bytes.size());
    FragmentFile file(id, files_.open_to_write(path_of(id, false)));
    file.write(length, offset, bytes, caching);
    sync(file);
    if (end == length) {
      files_.rename(path_of(id, false), path_of(id, true));
      sync(*files_.open_directory(path_of(id.volume)));
    }
  } catch (const Error& error) {
    // kMissing is no fault of the disk: a sweep took the file of a write that came too late.
    if (error.fault() != Fault::kMissing) stop_writes(error);
    throw Error(Fault::kRetry, error.what());
  }
  // A sync of the directory that failed on another thread may have lost this name.
  if (sync_failed_) fail(Fault::kRetry, "a sync failed on the disk of {}", root_);
  resize(id.volume, [&](uint64_t size) { return size + bytes.size(); });
}

void FragmentStore::probe() {
  if (writable() || sync_failed_) return;
  const std::string path = root_ + "/probe";
  try {
    make_root();
    require_room(kStepBytes);
    const auto file = files_.open_to_write(path);
    files_.remove(path);
    file->write(0, Bytes(kStepBytes, 1));
    sync(*file);
    std::lock_guard lock(mutex_);
    if (sync_failed_) return;
    trouble_.reset();
    spdlog::info("this node takes writes again");
  } catch (const Error& error) {
    spdlog::debug("still no writes: {}", error.what());
  }
}

uint64_t FragmentStore::free_bytes() {
  try {
    return files_.space(root_).available;
  } catch (const Error&) {
    return 0;
  }
}

FragmentFile FragmentStore::open(FragmentId id) { return {id, files_.open(path_of(id, true))}; }

bool FragmentStore::verify(FragmentId id, const std::function<void(size_t)>& pace) {
  try {
    FragmentFile file = open(id);
    Bytes buffer;
    for (uint64_t offset = 0; offset < file.length(); offset += kStepBytes) {
      buffer.resize(std::min(kStepBytes, file.length() - offset));
      file.read_blocks(offset, buffer);
      pace(buffer.size());
    }
    return true;
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
    return false;
  }
}

std::vector<uint64_t> FragmentStore::volumes() {
  std::vector<uint64_t> volumes;
  for (const auto& [name, size] : files_.list(root_)) {
    const auto volume = leading_number<uint64_t>(name, 16);
    if (name == std::format("{:016x}", volume)) volumes.push_back(volume);
  }
  return volumes;
}

std::vector<FragmentStore::Entry> FragmentStore::list(uint64_t volume) {
  std::vector<Entry> entries;
  uint64_t total = 0;
  for (const auto& file : files_.list(path_of(volume))) {
    if (const auto entry = parse(volume, file)) {
      entries.push_back(*entry);
      total += entry->size;
    }
  }
  resize(volume, [&](uint64_t) { return total; });
  return entries;
}

uint64_t FragmentStore::size(uint64_t volume) const {
  std::lock_guard lock(mutex_);
  const auto found = sizes_.find(volume);
  return found == sizes_.end() ? 0 : found->second;
}

void FragmentStore::remove(const Entry& entry) {
  files_.remove(path_of(entry.id, entry.finished));
  resize(entry.id.volume, [&](uint64_t size) { return size - std::min(size, entry.size); });
}

void FragmentStore::remove_volume(uint64_t volume) {
  files_.remove(path_of(volume));
  resize(volume, [](uint64_t) { return 0; });
  std::lock_guard lock(mutex_);
  synced_volumes_.erase(volume);
}

}  // namespace corrow
