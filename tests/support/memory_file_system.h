#pragma once

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <ranges>

#include "base/error.h"
#include "base/types.h"
#include "store/file_system.h"

namespace corrow {

// A disk in memory that keeps only what it must through a power cut, and fills up or fails on request.
class MemoryFileSystem : public FileSystem {
  struct Inode {
    bool is_directory = false;
    Bytes bytes, synced_bytes;
    std::map<std::string, std::shared_ptr<Inode>, std::less<>> names, synced_names;
    uint64_t identity = random_id();
    // Offsets and sizes. A sync copies only these, since an extent has one for each of its fragments.
    std::vector<std::pair<uint64_t, uint64_t>> unsynced;

    Stamp stamp() const { return {bytes.size(), identity}; }
  };

 public:
  // What a disk held at one moment.
  using Image = std::shared_ptr<const Inode>;

  std::atomic<int> reads = 0;
  std::atomic<int> prefetches = 0;
  std::function<void()> before_write = [] {};

  // The names from the root on. Not by std::filesystem, whose allocations are dear under a sanitizer.
  static std::vector<std::string_view> steps(std::string_view path) {
    std::vector<std::string_view> names;
    names.reserve(8);
    for (size_t start = 0, end = 0; start < path.size(); start = end + 1) {
      end = std::min(path.find('/', start), path.size());
      if (const std::string_view name = path.substr(start, end - start); name == "..") {
        if (!names.empty()) names.pop_back();
      } else if (!name.empty() && name != ".") {
        names.push_back(name);
      }
    }
    return names;
  }

  // Forgets all that was not synced. Files that are open write to nowhere from then on.
  void cut_power() { restore(image()); }
  // What a power cut would leave now.
  Image image() const {
    std::lock_guard lock(mutex_);
    return survivor(*root_);
  }
  void restore(const Image& image) {
    std::lock_guard lock(mutex_);
    root_ = survivor(*image);
  }
  void wipe() { restore(std::make_shared<Inode>(true)); }

  void set_capacity(uint64_t bytes) {
    std::lock_guard lock(mutex_);
    capacity_ = bytes;
  }
  // As on Linux, a failed sync drops the unsynced bytes, and a second one then reports nothing.
  void fail_syncs(bool failing) {
    std::lock_guard lock(mutex_);
    failing_syncs_ = failing;
  }
  // Changes a file behind its owner's back.
  template <class Change>
  void damage(const std::string& path, Change change) {
    std::lock_guard lock(mutex_);
    Inode& file = *require(path);
    const Bytes before = file.bytes;
    change(file.bytes);
    if (file.bytes == before) return;
    file.synced_bytes = file.bytes;
    file.unsynced.clear();
  }
  // The size of every file but the disk's label, by path.
  std::map<std::string, uint64_t> files() const {
    std::lock_guard lock(mutex_);
    std::map<std::string, uint64_t> found;
    collect(*root_, "", found);
    std::erase_if(found, [](const auto& file) { return file.first.ends_with("/label"); });
    return found;
  }

  std::unique_ptr<File> open(const std::string& path) override {
    std::lock_guard lock(mutex_);
    return std::make_unique<OpenFile>(*this, require(path));
  }
  std::unique_ptr<File> open_to_write(const std::string& path) override {
    std::lock_guard lock(mutex_);
    auto& file = require(path + "/..")->names[name_in(path)];
    if (!file) file = std::make_shared<Inode>();
    return std::make_unique<OpenFile>(*this, file);
  }
  std::unique_ptr<File> open_to_change(const std::string& path) override { return open(path); }
  void rename(const std::string& from, const std::string& to) override {
    std::lock_guard lock(mutex_);
    require(to + "/..")->names[name_in(to)] = require(from);
    require(from + "/..")->names.erase(name_in(from));
  }
  void remove(const std::string& path) override {
    std::lock_guard lock(mutex_);
    if (const auto parent = find(path + "/..")) parent->names.erase(name_in(path));
  }
  bool make_directory(const std::string& path) override {
    std::lock_guard lock(mutex_);
    if (find(path)) return false;
    Inode* at = root_.get();
    for (const auto& name : steps(path)) {
      auto& next = at->names[std::string(name)];
      if (!next) next = std::make_shared<Inode>(true);
      at = next.get();
    }
    return true;
  }
  std::unique_ptr<File> open_directory(const std::string& path) override { return open(path); }
  std::vector<Entry> list(const std::string& path) override {
    std::lock_guard lock(mutex_);
    std::vector<Entry> entries;
    if (const auto directory = find(path)) {
      for (const auto& [name, inode] : directory->names) entries.push_back({name, inode->stamp()});
    }
    return entries;
  }
  Space space(const std::string&) override {
    std::lock_guard lock(mutex_);
    return {capacity_, available()};
  }
  std::optional<Place> locate(const std::string& path) override {
    std::lock_guard lock(mutex_);
    const auto inode = find(path);
    if (!inode) return std::nullopt;
    return Place{reinterpret_cast<uintptr_t>(this), reinterpret_cast<uintptr_t>(inode.get())};
  }
  std::optional<Stamp> stamp(const std::string& path) override {
    std::lock_guard lock(mutex_);
    const auto inode = find(path);
    return inode ? std::optional(inode->stamp()) : std::nullopt;
  }

 private:
  static constexpr uint64_t kEndless = uint64_t{1} << 50;

  class OpenFile : public File {
   public:
    OpenFile(MemoryFileSystem& disk, std::shared_ptr<Inode> inode) : disk_(disk), inode_(std::move(inode)) {}

    void read(uint64_t offset, std::span<char> out) override {
      ++disk_.reads;
      std::lock_guard lock(disk_.mutex_);
      if (offset + out.size() > inode_->bytes.size()) fail(Fault::kMissing, "the file is too short");
      inode_->bytes.copy(out.data(), out.size(), offset);
    }
    void write(uint64_t offset, std::string_view bytes) override {
      disk_.before_write();
      std::lock_guard lock(disk_.mutex_);
      const uint64_t size = std::max(inode_->bytes.size(), offset + bytes.size());
      if (size - inode_->bytes.size() > disk_.available()) fail(Fault::kRetry, "no space left");
      inode_->bytes.resize(size);
      inode_->bytes.replace(offset, bytes.size(), bytes);
      inode_->unsynced.emplace_back(offset, bytes.size());
    }
    void prefetch(uint64_t, uint64_t) override { ++disk_.prefetches; }
    // A power cut does not undo it, which is the worse case.
    void discard(uint64_t offset, uint64_t size) override {
      std::lock_guard lock(disk_.mutex_);
      for (Bytes* bytes : {&inode_->bytes, &inode_->synced_bytes}) {
        if (offset < bytes->size())
          std::fill_n(&(*bytes)[offset], std::min(size, bytes->size() - offset), '\0');
      }
    }
    void sync() override {
      std::lock_guard lock(disk_.mutex_);
      const auto unsynced = std::exchange(inode_->unsynced, {});
      if (disk_.failing_syncs_) {
        inode_->bytes = inode_->synced_bytes;
        fail(Fault::kRetry, "can't sync a file");
      }
      inode_->synced_bytes.resize(inode_->bytes.size());
      for (const auto& [offset, size] : unsynced)
        inode_->synced_bytes.replace(offset, size, inode_->bytes, offset, size);
      inode_->synced_names = inode_->names;
    }

   private:
    MemoryFileSystem& disk_;
    const std::shared_ptr<Inode> inode_;
  };

  static std::string name_in(const std::string& path) { return std::string(steps(path).back()); }

  static std::shared_ptr<Inode> survivor(const Inode& inode) {
    auto copy = std::make_shared<Inode>(inode.is_directory, inode.synced_bytes, inode.synced_bytes);
    for (const auto& [name, child] : inode.synced_names) copy->names[name] = survivor(*child);
    copy->synced_names = copy->names;
    return copy;
  }
  static void collect(const Inode& inode, const std::string& path, std::map<std::string, uint64_t>& found) {
    if (!inode.is_directory) found[path] = inode.bytes.size();
    for (const auto& [name, child] : inode.names) collect(*child, path + '/' + name, found);
  }

  std::shared_ptr<Inode> find(const std::string& path) const {
    std::shared_ptr<Inode> at = root_;
    for (const auto& name : steps(path)) {
      const auto next = at->names.find(name);
      if (next == at->names.end()) return nullptr;
      at = next->second;
    }
    return at;
  }
  std::shared_ptr<Inode> require(const std::string& path) const {
    auto inode = find(path);
    if (!inode) fail(Fault::kMissing, "there is no {}", path);
    return inode;
  }
  uint64_t available() const {
    if (capacity_ == kEndless) return kEndless;
    std::map<std::string, uint64_t> found;
    collect(*root_, "", found);
    uint64_t left = capacity_;
    for (const uint64_t size : found | std::views::values) left -= std::min(left, size);
    return left;
  }

  mutable std::mutex mutex_;
  std::shared_ptr<Inode> root_ = std::make_shared<Inode>(true);
  uint64_t capacity_ = kEndless;
  bool failing_syncs_ = false;
};

}  // namespace corrow
