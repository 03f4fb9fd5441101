#include "store/mount.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <random>
#include <utility>

#include "base/text.h"

namespace corrow {
namespace {

constexpr size_t kLabelBytes = 16;
// Btrfs and others keep a file that is small, or packs small, in their cached metadata. So noise follows.
constexpr size_t kLabelFileBytes = 16 << 10;
constexpr Duration kProbePause = 3s;
constexpr uint64_t kChecksForEachSurvey = 10;

std::string new_label() { return std::format("{:016x}", random_id()); }

}  // namespace

Mount::Mount(FileSystem& files, const std::string& objects, FileSystem::Place place, const std::string& owner,
             const std::atomic<bool>& isolated, FragmentStore::OnResize on_resize)
    : objects_(objects),
      label_path_(std::filesystem::path(objects).replace_filename("label")),
      place_(place),
      on_resize_(std::move(on_resize)),
      files_(files, objects, place, isolated),
      label_(find_label()),
      store_(files_, objects, owner, std::bind_front(&Mount::note_resize, this)) {}

void Mount::begin() {
  try {
    if (!label_ || label_is_short()) label_ = write_label(label_.value_or(new_label()));
  } catch (const Error& error) {
    spdlog::debug("{} stays without a full label: {}", objects_, error.what());
  }
  number_ = leading_number<uint64_t>(label_.value_or(""), 16);
  check();
}

void Mount::relabel() {
  std::lock_guard lock(labelling_);
  if (std::exchange(relabelled_, true)) return;
  const std::string label = new_label();
  unsaved_label_ = label;
  save_label();
  number_ = leading_number<uint64_t>(label, 16);
}

// The caller holds `labelling_`.
void Mount::save_label() {
  if (!unsaved_label_) return;
  try {
    label_ = write_label(*unsaved_label_);
    files_.open_directory(objects_ + "/..")->sync();
    unsaved_label_.reset();
  } catch (const Error& error) {
    spdlog::debug("{} does not take its new label yet: {}", objects_, error.what());
  }
}

// From the disk itself, since the kernel's cache goes on answering for a dead one.
std::string Mount::read_label() {
  std::string label(kLabelBytes, ' ');
  files_.open_uncached(label_path_)->read(0, label);
  return label;
}

// As releases before 0.5.0 wrote it.
bool Mount::label_is_short() {
  try {
    char last = 0;
    files_.open(label_path_)->read(kLabelFileBytes - 1, {&last, 1});
    return false;
  } catch (const Error&) {
    return true;
  }
}

// In one step, since a disk that had lost its label could no longer be found dead.
std::string Mount::write_label(const std::string& label) {
  Bytes bytes(kLabelFileBytes, 0);
  std::ranges::generate(bytes, std::mt19937_64(random_id()));
  label.copy(bytes.data(), kLabelBytes);
  const std::string draft = label_path_ + ".new";
  files_.remove(draft);
  const auto file = files_.open_to_write(draft);
  file->write(0, bytes);
  file->sync();
  files_.rename(draft, label_path_);
  return read_label();
}

// One that can't be read is written anew. If that fails too, the disk is dead.
std::optional<std::string> Mount::find_label() {
  if (!files_.locate(label_path_)) return std::nullopt;
  try {
    return read_label();
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
    return write_label(new_label());
  }
}

void Mount::check(bool thorough) {
  files_.require_mounted();
  try {
    std::unique_lock lock(labelling_);
    if (label_ && read_label() != *label_) fail(Fault::kMissing, "another disk has taken its place");
    if (store_.writable()) save_label();
    lock.unlock();
    if (++checks_ % kChecksForEachSurvey == 0 || thorough) store_.survey();
  } catch (const Error& error) {
    if (error.fault() != Fault::kRetry) throw;  // kRetry is a shortage in this process.
  }
  const FileSystem::Space space = files_.space(objects_);
  capacity_ = space.capacity;
  available_ = space.available;

  const bool due = Clock::now() > next_probe_;
  if (due) store_.probe();
  if (due || store_.writable()) next_probe_ = Clock::now() + kProbePause;
}

void Mount::end() {
  files_.cut_off();
  std::lock_guard lock(mutex_);
  for (const auto& [volume, size] : std::exchange(sizes_, {})) on_resize_(volume, -size);
  stored_ = 0;
}

uint64_t Mount::stored() const {
  std::lock_guard lock(mutex_);
  return stored_;
}

void Mount::note_resize(uint64_t volume, int64_t change) {
  std::lock_guard lock(mutex_);
  if (ended()) return;
  sizes_[volume] += change;
  if (sizes_[volume] == 0) sizes_.erase(volume);
  stored_ += change;
  on_resize_(volume, change);
}

}  // namespace corrow
