#include "store/fragment_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "base/text.h"
#include "store/old_files.h"

namespace corrow {
namespace {

constexpr std::string_view kOwnerPrefix = "owner-";
constexpr std::string_view kSummaryName = "summary";
constexpr size_t kStepBytes = 1 << 20;
// Long enough that the seek costs little, and short enough that a fetch never waits long behind it.
constexpr uint32_t kScrubBytes = 4 << 20;
// Left free for the catalog, which may share the disk; a twentieth of a small disk.
constexpr uint64_t kReserveBytes = 1 << 30;

uint64_t reserve_of(FileSystem::Space space) { return std::min(kReserveBytes, space.capacity / 20); }

// A scrub must see the disk itself, and a repair would push the index out of the cache. A fetched record says
// nothing of the next, though the kernel would read ahead if the one before were cached.
Caching caching_for(Urgency urgency) {
  if (urgency == Urgency::kBackground) return Caching::kOff;
  return urgency == Urgency::kAtOnce ? Caching::kOn : Caching::kExact;
}

ExtentId extent_of(FragmentId id) { return {id.volume, id.index}; }

std::optional<ExtentId> extent_named(const std::string& name) {
  const ExtentId id{leading_number<uint64_t>(name, 16),
                    leading_number<uint32_t>(name.substr(name.find('.') + 1))};
  return name == Extent::name_of(id) + std::string(Extent::kSuffix) ? std::optional(id) : std::nullopt;
}

}  // namespace

// The owner is in a directory's name rather than in a file, so no rot can make a disk anonymous.
FragmentStore::FragmentStore(FileSystem& files, const std::string& directory, const std::string& owner,
                             OnResize on_resize)
    : files_(files),
      root_(std::format("{}/{}{}", directory, kOwnerPrefix, owner)),
      on_resize_(std::move(on_resize)) {
  for (const auto& [name, stamp] : files_.list(directory)) {
    if (name.starts_with(kOwnerPrefix) && name.substr(kOwnerPrefix.size()) != owner) {
      fail(Fault::kInput, "{} belongs to {}, not to {}; give this node its own disk or an empty one",
           directory, name.substr(kOwnerPrefix.size()), owner);
    }
  }
  new_ = !files_.locate(root_) || files_.locate(new_mark_);
  try {
    make_root();
    require_room(0);
  } catch (const Error& error) {
    stop_writes(error);
  }
  find_extents();
  move_old_volumes();
}

void FragmentStore::note_caught_up() {
  files_.remove(new_mark_);
  sync(*files_.open_directory(root_));
  new_ = false;
}

void FragmentStore::make_root() {
  if (new_) files_.make_directory(new_mark_);
  files_.make_directory(folder_);
  has_folder_ = true;
  for (const char* each : {"", "/..", "/../..", "/../../..", "/../../../.."})
    sync(*files_.open_directory(folder_ + each));
}

// One listing and one small read, unless an extent has changed since the summary.
void FragmentStore::find_extents() {
  for (const auto& [name, stamp] : files_.list(root_)) {
    if (name != kSummaryName) continue;
    try {
      saved_summary_.resize(stamp.size);
      files_.open(root_ + '/' + name)->read(0, saved_summary_);
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing) throw;
    }
  }
  DiskSummary summary = DiskSummary::decode(saved_summary_);
  scrubbed_ = summary.scrubbed;
  summarised_.insert_range(summary.extents | std::views::keys);

  std::map<std::string, FileSystem::Stamp> stamps;
  for (auto& [name, stamp] : files_.list(folder_)) stamps[std::move(name)] = stamp;
  for (const auto& [name, stamp] : stamps) {
    const std::optional<ExtentId> id = extent_named(name);
    if (!id) continue;
    const auto table = stamps.find(Extent::name_of(*id) + std::string(Extent::kTableSuffix));
    const ExtentSummary found{stamp.size, table == stamps.end() ? 0 : table->second.size};
    const ExtentSummary& known = summary.extents[*id];
    const bool same = known.size == found.size && known.table_size == found.table_size;
    extents_[*id] =
        std::make_shared<Extent>(files_, folder_, *id, sync_, stamp.identity, same ? known : found, same);
    recount(id->volume);
  }
}

// The listing races with this node's own changes, so it only says which files need a second look.
void FragmentStore::survey() {
  if (has_folder_ && !files_.stamp(folder_ + "/.")) fail(Fault::kMissing, "{} is gone", folder_);
  std::unique_lock lock(mutex_);
  auto doubtful = extents_;
  lock.unlock();
  for (const auto& [name, stamp] : files_.list(folder_)) {
    const std::optional<ExtentId> id = extent_named(name);
    if (!id) continue;
    const auto known = doubtful.try_emplace(*id).first;
    if (known->second && known->second->fits(stamp)) doubtful.erase(known);
  }
  for (const auto& [id, extent] : doubtful) {
    if (extent ? extent->is_altered() : !find(id) && stamp_of(id, Extent::kSuffix)) reopen(id, extent);
  }
}

std::optional<FileSystem::Stamp> FragmentStore::stamp_of(ExtentId id, std::string_view suffix) {
  return files_.stamp(std::format("{}/{}{}", folder_, Extent::name_of(id), suffix));
}

// Takes the files as a start would find them. It deletes nothing, since one that is away may be put back.
void FragmentStore::reopen(ExtentId id, const std::shared_ptr<Extent>& before) {
  std::lock_guard naming(naming_mutex_);
  if (find(id) != before || (!before && !stamp_of(id, Extent::kSuffix))) return;
  spdlog::warn("another program has deleted, replaced or resized {}/{}{}", folder_, Extent::name_of(id),
               Extent::kSuffix);
  std::unique_lock lock(mutex_);
  altered_.insert(id.volume);
  extents_.erase(id);
  lock.unlock();
  if (before) before->close();
  if (const auto stamp = stamp_of(id, Extent::kSuffix)) {
    const ExtentSummary found{stamp->size,
                              stamp_of(id, Extent::kTableSuffix).value_or(FileSystem::Stamp()).size};
    auto extent = std::make_shared<Extent>(files_, folder_, id, sync_, stamp->identity, found, false);
    const std::lock_guard entering(mutex_);
    extents_[id] = std::move(extent);
  }
  recount(id.volume);
}

std::set<uint64_t> FragmentStore::altered() const {
  std::lock_guard lock(mutex_);
  return altered_;
}

void FragmentStore::note_reported(uint64_t volume) {
  std::lock_guard lock(mutex_);
  altered_.erase(volume);
}

void FragmentStore::move_old_volumes() {
  for (const auto& [name, stamp] : files_.list(root_)) {
    const auto volume = leading_number<uint64_t>(name, 16);
    if (name != std::format("{:016x}", volume)) continue;
    try {
      move_old_files(files_, root_ + '/' + name, volume,
                     [this](ExtentId id) -> Extent& { return *find_or_create(id); });
    } catch (const Error& error) {
      fail(Fault::kRetry, "can't convert {} to this release's stored format: {}", root_, error.what());
    }
    recount(volume);
  }
}

void FragmentStore::save_summary() {
  std::lock_guard naming(naming_mutex_);
  write_summary();
}

void FragmentStore::write_summary() {
  std::unique_lock lock(mutex_);
  DiskSummary summary{.scrubbed = scrubbed_};
  const Extents all(std::from_range, extents_);
  lock.unlock();
  for (const auto& [id, extent] : all) {
    if (ExtentSummary line = extent->summary(); !line.has_drafts) summary.extents[id] = std::move(line);
  }
  Bytes bytes = summary.encode();
  if (bytes == saved_summary_ || (all.empty() && saved_summary_.empty())) return;
  summarised_.insert_range(summary.extents | std::views::keys);
  const std::string path = std::format("{}/{}", root_, kSummaryName);
  files_.remove(path + ".part");
  const auto file = files_.open_to_write(path + ".part");
  file->write(0, bytes);
  sync(*file);
  files_.rename(path + ".part", path);
  sync(*files_.open_directory(root_));
  summarised_ = {std::from_range, summary.extents | std::views::keys};
  saved_summary_ = std::move(bytes);
}

std::optional<std::string> FragmentStore::trouble() const {
  std::lock_guard lock(mutex_);
  return trouble_;
}

void FragmentStore::stop_writes(const Error& cause) {
  std::lock_guard lock(mutex_);
  if (trouble_) return;
  trouble_ = cause.what();
  spdlog::warn("a disk takes no writes: {}", cause.what());
}

uint64_t FragmentStore::room_in(FileSystem::Space space) {
  return space.available - std::min(space.available, reserve_of(space));
}

bool FragmentStore::has_room(FileSystem::Space space, uint64_t bytes) {
  return space.available >= bytes + reserve_of(space);
}

void FragmentStore::require_room(uint64_t bytes) {
  if (!has_room(files_.space(root_), bytes)) fail(Fault::kRetry, "the disk of {} is full", root_);
}

void FragmentStore::sync(File& file) {
  try {
    file.sync();
  } catch (const Error& error) {
    sync_failed_ = true;
    stop_writes(error);
    throw;
  }
  // One that failed on another thread may have lost these bytes too.
  if (sync_failed_) fail(Fault::kRetry, "a sync failed on the disk of {}", root_);
}

std::shared_ptr<Extent> FragmentStore::find(ExtentId id) const {
  std::lock_guard lock(mutex_);
  const auto found = extents_.find(id);
  return found == extents_.end() ? nullptr : found->second;
}

FragmentStore::Extents FragmentStore::extents_in(uint64_t volume) const {
  std::lock_guard lock(mutex_);
  return {extents_.lower_bound({volume, 0}), extents_.upper_bound({volume, ~uint32_t{0}})};
}

std::shared_ptr<Extent> FragmentStore::find_or_create(ExtentId id) {
  if (auto extent = find(id)) return extent;
  std::lock_guard naming(naming_mutex_);
  if (auto extent = find(id)) return extent;
  // The new files might grow to the sizes of those that had the name before.
  if (summarised_.contains(id)) write_summary();
  auto extent = Extent::create(files_, folder_, id, sync_);
  std::lock_guard lock(mutex_);
  return extents_[id] = std::move(extent);
}

void FragmentStore::destroy(ExtentId id, const std::shared_ptr<Extent>& extent) {
  std::lock_guard naming(naming_mutex_);
  if (find(id) != extent) return;
  extent->destroy();
  std::unique_lock lock(mutex_);
  extents_.erase(id);
  lock.unlock();
  recount(id.volume);
}

void FragmentStore::recount(uint64_t volume) {
  std::lock_guard lock(mutex_);
  uint64_t size = 0;
  for (auto at = extents_.lower_bound({volume, 0}); at != extents_.end() && at->first.volume == volume; ++at)
    size += at->second->bytes();
  on_resize_(volume, static_cast<int64_t>(size - std::exchange(sizes_[volume], size)));
  if (size == 0) sizes_.erase(volume);
}

void FragmentStore::write(std::span<const FragmentPart> parts, Urgency urgency) {
  if (parts.empty()) return;
  const ExtentId id = extent_of(parts.front().id);
  uint64_t bytes = 0;
  for (const FragmentPart& part : parts) {
    const uint64_t end = part.offset + part.bytes.size();
    check(part.offset % FragmentFile::kBlock == 0 &&
              (end == part.length || (end < part.length && end % FragmentFile::kBlock == 0)),
          "a part of a fragment is whole blocks");
    check(extent_of(part.id) == id && part.id.object < Extent::kMostObjects, "parts belong to one extent");
    bytes += part.bytes.size();
  }
  const DiskQueue::Turn turn(queue_, urgency);
  if (const auto cause = trouble()) fail(Fault::kRetry, "its disk takes no writes: {}", *cause);
  const std::shared_ptr<void> afterwards(nullptr, [&](void*) { recount(id.volume); });
  bool finished = true;
  try {
    require_room(bytes);
    const auto extent = find_or_create(id);
    const bool replaces = std::ranges::any_of(
        parts, [&](const FragmentPart& part) { return extent->find(part.id.object).has_value(); });
    try {
      finished = extent->write(parts);
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing) throw;
      reopen(id, extent);  // Unless it was swept.
      finished = find_or_create(id)->write(parts);
    }
    if (replaces) {
      std::lock_guard naming(naming_mutex_);
      // Its line counts the frame that was replaced, and would fit again if both files lost their ends.
      if (summarised_.contains(id)) write_summary();
    }
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) stop_writes(error);
    throw Error(Fault::kRetry, error.what());
  }
  if (!finished) fail(Fault::kRetry, "an earlier part of the write is no longer there");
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
    spdlog::info("the disk of {} takes writes again", root_);
  } catch (const Error& error) {
    spdlog::debug("still no writes: {}", error.what());
  }
}

void FragmentStore::read(std::span<FragmentRead> reads, Urgency urgency, const std::stop_token& stop) {
  const auto extent = find(extent_of(reads.front().id));
  if (!extent) fail(Fault::kMissing, "volume {:016x} is not on this disk", reads.front().id.volume);
  DiskQueue::Turn turn(queue_, urgency, stop, reads.front().asked);
  read_extent(*extent, reads, caching_for(urgency), turn, stop);
}

size_t FragmentStore::prefetch(std::span<FragmentRead> reads, size_t most) {
  const auto extent = find(extent_of(reads.front().id));
  return extent ? prefetch_extent(*extent, reads, most) : 0;
}

FragmentFile FragmentStore::open(FragmentId id, Caching caching) {
  const auto extent = find(extent_of(id));
  const std::optional<Frame> frame = extent ? extent->find(id.object) : std::nullopt;
  if (!frame) fail(Fault::kMissing, "object {} of volume {:016x} is not on this disk", id.object, id.volume);
  return {id, frame->length, extent->open(caching), frame->start()};
}

bool FragmentStore::verify(FragmentId id, const std::function<void(size_t)>& pace) {
  try {
    return open(id, Caching::kOff).verify(pace);
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
    return false;
  }
}

FragmentStore::Scrubbed FragmentStore::scrub(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const auto next = extents_.lower_bound(scrubbed_.extent);
  if (next == extents_.end()) {
    scrubbed_ = {};
    return {.ends_pass = true};
  }
  const auto [id, extent] = std::pair(next->first, next->second);
  ScrubPlace place = id == scrubbed_.extent ? scrubbed_ : ScrubPlace{id};
  lock.unlock();

  Scrubbed done;
  const auto room = std::make_unique_for_overwrite<char[]>(kScrubBytes + FragmentFile::kBlock);
  std::vector<FragmentRead> reads;
  while (done.bytes < kScrubBytes) {
    const auto found = extent->find_from(place.object);
    if (!found) {
      place = {{id.volume, id.index + 1}};
      break;
    }
    const auto& [object, frame] = *found;
    const uint32_t offset = object == place.object ? std::min(place.offset, frame.length) : 0;
    const size_t most = (kScrubBytes - done.bytes) / FragmentFile::kBlock * FragmentFile::kBlock;
    const auto size =
        static_cast<uint32_t>(std::min<size_t>(frame.length - offset, most + FragmentFile::kBlock));
    reads.push_back({{id.volume, object, id.index}, offset, {room.get() + done.bytes, size}});
    done.bytes += size;
    place = offset + size < frame.length ? ScrubPlace{id, object, offset + size} : ScrubPlace{id, object + 1};
  }
  try {
    if (!reads.empty()) read(reads, Urgency::kBackground, stop);
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
  }
  if (stop.stop_requested()) return {};
  for (const FragmentRead& each : reads) {
    if (!each.length) done.suspects.push_back(each.id);
  }
  lock.lock();
  scrubbed_ = place;
  return done;
}

std::vector<uint64_t> FragmentStore::volumes() const {
  std::lock_guard lock(mutex_);
  std::vector<uint64_t> volumes;
  for (const ExtentId& id : extents_ | std::views::keys) {
    if (volumes.empty() || volumes.back() != id.volume) volumes.push_back(id.volume);
  }
  return volumes;
}

std::map<uint32_t, ExtentSummary> FragmentStore::extents(uint64_t volume) const {
  std::map<uint32_t, ExtentSummary> summaries;
  for (const auto& [id, extent] : extents_in(volume)) summaries[id.index] = extent->summary();
  return summaries;
}

std::vector<FragmentStore::Entry> FragmentStore::list(uint64_t volume) {
  std::vector<Entry> entries;
  for (const auto& [id, extent] : extents_in(volume)) entries.append_range(extent->list());
  recount(volume);
  return entries;
}

uint64_t FragmentStore::size(uint64_t volume) const {
  std::lock_guard lock(mutex_);
  const auto found = sizes_.find(volume);
  return found == sizes_.end() ? 0 : found->second;
}

void FragmentStore::remove(std::span<const Entry> entries) {
  if (entries.empty()) return;
  for (const auto& [id, extent] : extents_in(entries.front().id.volume)) {
    const std::vector own(std::from_range, entries | std::views::filter([&id](const Entry& entry) {
                                             return extent_of(entry.id) == id;
                                           }));
    try {
      if (!own.empty()) extent->remove(own);
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing) throw;
      reopen(id, extent);
    }
    recount(id.volume);
  }
}

void FragmentStore::remove_volume(uint64_t volume) {
  for (const auto& [id, extent] : extents_in(volume)) destroy(id, extent);
}

}  // namespace corrow
