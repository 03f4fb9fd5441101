#include "store/extent.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/types.h"

namespace corrow {
namespace {

constexpr uint64_t kBlock = FragmentFile::kBlock;
// Several extents grow at once. Each takes its space in pieces of this share of its size, to stay in
// sequence.
constexpr uint32_t kPiecesInExtent = 64;
constexpr uint32_t kMostBlocksInPiece = (64 << 20) / kBlock;

bool covers(const std::map<uint32_t, uint32_t>& parts, uint32_t length) {
  uint32_t reached = 0;
  for (const auto& [offset, end] : parts) {
    if (offset <= reached) reached = std::max(reached, end);
  }
  return reached == length;
}

}  // namespace

std::string Extent::name_of(ExtentId id) { return std::format("{:016x}.{}", id.volume, id.index); }

Extent::Extent(FileSystem& files, const std::string& directory, ExtentId id, Sync sync, uint64_t identity,
               ExtentSummary found, bool complete)
    : files_(files),
      directory_(directory),
      id_(id),
      sync_(std::move(sync)),
      identity_(identity),
      synced_size_(found.size),
      table_(files, stem_ + std::string(kTableSuffix), id, found.table_size),
      summary_(std::move(found)) {
  if (!complete) load();
}

std::shared_ptr<Extent> Extent::create(FileSystem& files, const std::string& directory, ExtentId id,
                                       Sync sync) {
  const std::string stem = directory + '/' + name_of(id);
  files.remove(stem + std::string(kTableSuffix));  // That of an extent which was lost.
  files.open_to_write(stem + std::string(kTableSuffix));
  files.open_to_write(stem + std::string(kSuffix));
  const uint64_t identity = files.stamp(stem + std::string(kSuffix)).value_or(FileSystem::Stamp()).identity;
  auto extent =
      std::make_shared<Extent>(files, directory, id, std::move(sync), identity, ExtentSummary(), false);
  extent->name_synced_ = false;
  return extent;
}

void Extent::load() {
  if (loaded_) return;
  std::lock_guard table_lock(table_mutex_);
  if (loaded_) return;
  const uint64_t size = summary_.size;
  std::vector<Row> rows = table_.read();

  std::vector<uint32_t> voided;
  for (const auto& [object, frame] : rows) {
    if (object == Row::kVoid) voided.push_back(frame.block);
  }
  std::ranges::sort(voided);
  const auto is_void = [&](const Row& row) {
    return row.object >= kMostObjects || std::ranges::binary_search(voided, row.frame.block);
  };
  const auto is_gone = [&](const Row& row) {
    return is_void(row) || row.frame.start() + row.frame.size() > size;
  };
  // A frame that was replaced may be damaged. So if the last is gone, the others are searched for and
  // checked.
  std::set<uint32_t> last_is_gone;
  for (const Row& row : rows) {
    if (is_gone(row)) {
      last_is_gone.insert(row.object);
    } else {
      last_is_gone.erase(row.object);
    }
  }
  std::erase_if(rows, [&](const Row& row) { return !is_gone(row) && last_is_gone.contains(row.object); });

  std::vector<std::pair<uint32_t, uint32_t>> listed;
  std::set<uint32_t> cut_off;
  for (const Row& row : rows) {
    const auto& [object, frame] = row;
    listed.emplace_back(frame.block, frame.block + (object == Row::kVoid ? frame.length : frame.blocks()));
    if (is_gone(row) && !is_void(row)) cut_off.insert(object);
  }
  std::ranges::sort(listed);
  std::erase_if(rows, is_gone);

  const auto blocks = static_cast<uint32_t>((size + kBlock - 1) / kBlock);
  listed.emplace_back(blocks, blocks);
  std::vector<std::pair<uint32_t, uint32_t>> gaps;
  uint32_t end = 0;
  for (const auto& [first, last] : listed) {
    if (end < std::min(first, blocks)) gaps.emplace_back(end, std::min(first, blocks));
    end = std::max(end, last);
  }
  std::vector<Row> unfinished;
  const std::vector<Row> found = search(gaps, unfinished);
  try {
    if (!found.empty()) record(found);
  } catch (const Error& error) {
    spdlog::info("{} will be searched again at the next start: {}", path_, error.what());
  }

  std::lock_guard lock(mutex_);
  summary_.bytes = 0;
  rows.append_range(found | std::views::filter([](const Row& row) { return row.object != Row::kVoid; }));
  for (const auto& [object, frame] : rows) enter(object, frame);
  for (const auto& [object, frame] : unfinished) drafts_.emplace(object, Draft{frame});
  rows.append_range(unfinished);
  for (const auto& [object, frame] : rows) {
    summary_.bytes += frame.size();
    end = std::max(end, frame.block + frame.blocks());
  }
  frames_.shrink_to_fit();
  objects_changed_ = true;
  end_ = reserved_ = end;
  cut_off_ = std::move(cut_off);
  has_cut_off_ = !cut_off_.empty();
  loaded_ = true;
}

void Extent::erase_rows(const std::set<uint32_t>& objects) {
  require_present();
  sync_(*table_.erase(objects));
}

// Only the file's size shows those frames to be gone, so their rows must go before the file grows.
// A further row would not do, since the table may lose its end too.
void Extent::forget_cut_off() {
  if (!has_cut_off_) return;
  std::lock_guard table_lock(table_mutex_);
  if (!has_cut_off_) return;
  erase_rows(cut_off_);
  cut_off_ = {};
  has_cut_off_ = false;
}

// Goes through the blocks that the table says nothing of, and returns the rows that it lacks.
std::vector<Extent::Row> Extent::search(std::span<const std::pair<uint32_t, uint32_t>> gaps,
                                        std::vector<Row>& unfinished) const {
  std::vector<Row> rows;
  if (gaps.empty()) return rows;
  std::shared_ptr<File> file;
  // The kernel's cache may hold bytes that were never synced, or whose sync failed. Only the disk counts.
  try {
    file = files_.open(path_);
    sync_(*file);
  } catch (const Error& error) {
    if (!file && error.fault() != Fault::kMissing) throw;
    if (!file) return rows;
  }
  for (auto [block, end] : gaps) {
    file->evict(block * kBlock, (end - block) * kBlock);
    for (bool in_void = false; block < end; ++block) {
      std::optional<FragmentFile> found;
      try {
        found = FragmentFile::at(file, block * kBlock);
      } catch (const Error&) {
        in_void = false;  // It may be readable another time.
        continue;
      }
      const Frame frame{block, found ? found->length() : 0};
      const FragmentId id = found ? found->id() : FragmentId();
      if (!found || ExtentId(id.volume, id.index) != id_ || id.object >= kMostObjects) {
        if (!std::exchange(in_void, true)) rows.push_back(Row::void_of(block, 0));
        ++rows.back().frame.length;
        continue;
      }
      (found->verify([](size_t) {}) ? rows : unfinished).push_back({id.object, frame});
      block += frame.blocks() - 1;
      in_void = false;
    }
  }
  return rows;
}

void Extent::enter(uint32_t object, Frame frame) {
  if (object >= frames_.size()) frames_.resize(object + 1, kNoFrame);
  const Frame before = std::exchange(frames_[object], frame);
  if (before != kNoFrame && before != frame) drafts_.emplace(object, Draft{before});
  objects_changed_ = true;
}

bool Extent::fits(FileSystem::Stamp stamp, uint64_t least_size) const {
  std::lock_guard lock(mutex_);
  return !grew_over_cut_ && stamp.identity == identity_ && stamp.size >= least_size &&
         stamp.size <= std::max(summary_.size, end_ * kBlock);
}

bool Extent::is_altered() const {
  const uint64_t least_size = synced_size_;  // First, since a write may end meanwhile.
  const auto stamp = files_.stamp(path_);
  return !closed_ && (!stamp || !fits(*stamp, least_size));
}

void Extent::note_synced(uint64_t size) {
  std::lock_guard lock(mutex_);
  synced_size_ = std::max(synced_size_.load(), size);
}

void Extent::require_present() const {
  if (closed_) fail(Fault::kMissing, "{} was deleted", path_);
  if (grew_over_cut_) fail(Fault::kMissing, "{} was cut", path_);
}

uint64_t Extent::end_of_frames() const {
  std::lock_guard lock(mutex_);
  uint64_t end = 0;
  for (const Frame& frame : frames_) {
    if (frame != kNoFrame) end = std::max(end, frame.start() + frame.size());
  }
  return end;
}

// The file's size no longer shows what is lost. Without its row, a frame counts only if it is found whole.
void Extent::fail_as_cut() {
  std::lock_guard table_lock(table_mutex_);
  require_present();
  grew_over_cut_ = true;
  sync_(*table_.erase({std::from_range, std::views::iota(uint32_t{0}, kMostObjects)}));
  fail(Fault::kMissing, "{} was cut", path_);
}

// Checked afterwards, since another extent may take the name once this one is destroyed.
std::unique_ptr<File> Extent::open_to_change() {
  auto file = files_.open_to_change(path_);
  mark_.find(*file, [this] { return end_of_frames(); });
  if (is_altered()) fail(Fault::kMissing, "{} was altered", path_);
  require_present();
  return file;
}

std::unique_ptr<File> Extent::record(std::span<const Row> rows) {
  require_present();
  auto file = table_.append(rows);
  std::lock_guard lock(mutex_);
  summary_.table_size = table_.size();
  return file;
}

Frame Extent::frame_for(const FragmentPart& part) {
  std::lock_guard lock(mutex_);
  for (auto [at, end] = drafts_.equal_range(part.id.object); at != end; ++at) {
    if (at->second.open && at->second.frame.length == part.length) return at->second.frame;
  }
  const Frame frame{end_, part.length};
  check(frame.blocks() < kNoFrame.block - end_, "an extent's blocks can be numbered");
  end_ += frame.blocks();
  summary_.bytes += frame.size();
  drafts_.emplace(part.id.object, Draft{frame, true});
  return frame;
}

void Extent::reserve_ahead(File& file) {
  std::unique_lock lock(mutex_);
  if (end_ <= reserved_) return;
  const uint32_t first =
      std::exchange(reserved_, end_ + std::min(end_ / kPiecesInExtent, kMostBlocksInPiece));
  const uint32_t blocks = reserved_ - first;
  const bool worthwhile = reserved_ - end_ > end_ - first;
  if (!worthwhile) reserved_ = end_;
  lock.unlock();
  if (worthwhile) file.reserve(first * kBlock, blocks * kBlock);
}

bool Extent::write(std::span<const FragmentPart> parts) {
  const std::shared_lock changing(changes_);
  load();
  const std::shared_ptr<File> file = open_to_change();
  forget_cut_off();
  std::vector<Frame> frames;
  for (const FragmentPart& part : parts) frames.push_back(frame_for(part));
  reserve_ahead(*file);
  const FragmentFile::WriteEnd write_end = [&](uint64_t offset, std::string_view bytes) {
    if (!mark_.write(*file, offset, bytes)) fail_as_cut();
  };
  uint64_t size = 0;
  for (const auto& [part, frame] : std::views::zip(parts, frames))
    size = std::max(size, FragmentFile(part.id, part.length, file, frame.start()).write(part, write_end));
  if (!mark_.stands(*file)) fail_as_cut();
  sync_(*file);
  if (!name_synced_) {
    sync_(*files_.open_directory(directory_));
    name_synced_ = true;
  }
  note_synced(size);
  return finish(parts, frames);
}

bool Extent::finish(std::span<const FragmentPart> parts, std::span<const Frame> frames) {
  std::lock_guard table_lock(table_mutex_);
  const auto draft_of = [this](uint32_t object, Frame frame) {
    const auto [first, last] = drafts_.equal_range(object);
    const auto found = std::find_if(first, last, [&](const auto& at) { return at.second.frame == frame; });
    return found == last ? drafts_.end() : found;
  };
  std::vector<Row> rows;
  std::set<uint32_t> replaced;
  std::unique_lock lock(mutex_);
  for (const auto& [part, frame] : std::views::zip(parts, frames)) {
    const auto draft = draft_of(part.id.object, frame);
    if (draft == drafts_.end()) return false;
    auto& synced = draft->second.synced;
    synced[part.offset] = part.offset + part.bytes.size();
    if (synced[part.offset] < part.length) continue;
    if (!covers(synced, part.length)) return false;
    rows.push_back({part.id.object, frame});
    if (holds(part.id.object)) replaced.insert(part.id.object);
  }
  lock.unlock();
  if (rows.empty()) return true;
  // The frame before is most likely damaged, and must not count again if both files lose their ends.
  if (!replaced.empty()) erase_rows(replaced);
  record(rows);
  lock.lock();
  for (const auto& [object, frame] : rows) {
    drafts_.erase(draft_of(object, frame));
    enter(object, frame);
    summary_.size = std::max(summary_.size, frame.start() + frame.size());
  }
  return true;
}

void Extent::sync_table() {
  std::lock_guard table_lock(table_mutex_);
  sync_(*record({}));
}

// The table first: it must never list a frame that is gone, since an older catalog may come to want it.
void Extent::remove(std::span<const FragmentEntry> entries) {
  const std::shared_lock changing(changes_);
  load();
  const auto file = open_to_change();
  std::unique_lock table_lock(table_mutex_);
  std::map<uint32_t, Row> doomed;  // By block.
  std::unique_lock lock(mutex_);
  for (const auto& [id, size, finished, parts] : entries) {
    if (finished && holds(id.object)) doomed[frames_[id.object].block] = {id.object, frames_[id.object]};
    for (auto [at, end] = drafts_.equal_range(id.object); !finished && at != end; ++at)
      doomed[at->second.frame.block] = {id.object, at->second.frame};
  }
  lock.unlock();
  std::vector<Row> rows;
  for (const auto& [block, row] : doomed) rows.push_back(Row::void_of(block, row.frame.blocks()));
  sync_(*record(rows));

  lock.lock();
  std::erase_if(drafts_, [&](const auto& draft) { return doomed.contains(draft.second.frame.block); });
  for (const auto& [object, frame] : doomed | std::views::values) {
    if (object < frames_.size() && frames_[object] == frame) frames_[object] = kNoFrame;
    summary_.bytes -= frame.size();
  }
  objects_changed_ = true;
  lock.unlock();
  table_lock.unlock();
  for (auto run : rows | std::views::transform(&Row::frame) |
                      std::views::chunk_by([](Frame a, Frame b) { return a.block + a.length == b.block; })) {
    mark_.discard(*file, run.front().start(), run.back().start() + run.back().length * kBlock);
  }
}

void Extent::destroy() {
  std::lock_guard table_lock(table_mutex_);
  closed_ = true;
  try {
    files_.remove(stem_ + std::string(kTableSuffix));
  } catch (const Error&) {
    closed_ = false;  // It is as it was, and may be wanted again.
    throw;
  }
  files_.remove(path_);
}

void Extent::close() {
  closed_ = true;
  const std::lock_guard no_changes(changes_);
  const std::lock_guard no_load(table_mutex_);
}

std::optional<Frame> Extent::find(uint32_t object) {
  load();
  std::lock_guard lock(mutex_);
  if (!holds(object)) return std::nullopt;
  return frames_[object];
}

std::optional<Frame> Extent::find_draft(uint32_t object) {
  load();
  std::lock_guard lock(mutex_);
  const auto first = drafts_.lower_bound(object);
  if (first == drafts_.end() || first->first != object || first->second.open) return std::nullopt;
  return first->second.frame;
}

std::optional<std::pair<uint32_t, Frame>> Extent::find_from(uint32_t object) {
  load();
  std::lock_guard lock(mutex_);
  for (; object < frames_.size(); ++object) {
    if (frames_[object] != kNoFrame) return std::pair(object, frames_[object]);
  }
  return std::nullopt;
}

std::vector<FragmentEntry> Extent::list() {
  load();
  std::lock_guard lock(mutex_);
  std::vector<FragmentEntry> entries;
  for (uint32_t object = 0; object < frames_.size(); ++object) {
    if (frames_[object] != kNoFrame)
      entries.push_back({{id_.volume, object, id_.index}, frames_[object].size(), true});
  }
  for (const auto& [object, draft] : drafts_)
    entries.push_back({{id_.volume, object, id_.index}, draft.frame.size(), false, draft.synced.size()});
  return entries;
}

ExtentSummary Extent::summary() {
  std::lock_guard lock(mutex_);
  if (std::exchange(objects_changed_, false)) {
    summary_.objects.clear();
    for (uint32_t object = 0; object <= frames_.size(); ++object) {
      if (holds(object) != (summary_.objects.size() % 2 == 1)) summary_.objects.push_back(object);
    }
  }
  summary_.has_drafts = !drafts_.empty();
  return summary_;
}

uint64_t Extent::bytes() const {
  std::lock_guard lock(mutex_);
  return summary_.bytes;
}

}  // namespace corrow
