#pragma once

#include <condition_variable>
#include <thread>

#include "support/memory_file_system.h"

namespace corrow {

// A disk in memory that can also die, hang, or turn read-only.
class FaultyDisk : public MemoryFileSystem {
 public:
  enum State { kSound, kDead, kHanging, kReadsHang, kSyncsHang, kReadOnly };
  enum Access { kLook, kRead, kChange, kSync };

  std::atomic<Duration> read_time{};

  void set_state(State state) {
    std::lock_guard lock(mutex_);
    state_ = state;
    changed_.notify_all();
  }
  // Comes before each call.
  void reach(Fault fault, Access access = kLook) {
    if (access == kRead) std::this_thread::sleep_for(read_time.load());
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] {
      return state_ != kHanging && (state_ != kReadsHang || access != kRead) &&
             (state_ != kSyncsHang || access != kSync);
    });
    if (state_ == kDead) fail(fault, "input/output error");
    if (state_ == kReadOnly && access == kChange) fail(fault, "read-only file system");
  }
  std::unique_ptr<File> open_to_write(const std::string& path) override {
    reach(Fault::kRetry, kChange);
    return MemoryFileSystem::open_to_write(path);
  }
  std::unique_ptr<File> open_to_change(const std::string& path) override {
    reach(Fault::kRetry, kChange);
    return MemoryFileSystem::open_to_change(path);
  }
  void remove(const std::string& path) override {
    reach(Fault::kRetry, kChange);
    MemoryFileSystem::remove(path);
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  State state_ = kSound;
};

// A machine's root disk, and the disks that are mounted on its folders.
class MountedDisks : public FileSystem {
 public:
  explicit MountedDisks(MemoryFileSystem& root) : root_(root) {}

  // Null unmounts what is there.
  void mount(const std::string& folder, std::shared_ptr<FaultyDisk> disk) {
    root_.make_directory(folder);
    std::lock_guard lock(mutex_);
    mounts_[normal(folder)] = std::move(disk);
  }

  std::unique_ptr<File> open(const std::string& path) override {
    const Route to = route(path, Fault::kMissing);
    return std::make_unique<OpenFile>(to.disk, to.files.open(to.path));
  }
  std::unique_ptr<File> open_to_write(const std::string& path) override {
    const Route to = route(path);
    return std::make_unique<OpenFile>(to.disk, to.files.open_to_write(to.path));
  }
  std::unique_ptr<File> open_to_change(const std::string& path) override {
    const Route to = route(path);
    return std::make_unique<OpenFile>(to.disk, to.files.open_to_change(to.path));
  }
  void rename(const std::string& from, const std::string& path) override {
    const Route to = route(path);
    to.files.rename(route(from).path, to.path);
  }
  void remove(const std::string& path) override { return call(&FileSystem::remove, path); }
  bool make_directory(const std::string& path) override { return call(&FileSystem::make_directory, path); }
  std::unique_ptr<File> open_directory(const std::string& path) override {
    const Route to = route(path);
    return std::make_unique<OpenFile>(to.disk, to.files.open_directory(to.path));
  }
  std::vector<Entry> list(const std::string& path) override { return call(&FileSystem::list, path); }
  Space space(const std::string& path) override { return call(&FileSystem::space, path); }
  std::optional<Place> locate(const std::string& path) override { return call(&FileSystem::locate, path); }
  std::optional<Stamp> stamp(const std::string& path) override { return call(&FileSystem::stamp, path); }

 private:
  struct Route {
    std::shared_ptr<FaultyDisk> disk;  // Null for the root.
    FileSystem& files;
    std::string path;
  };

  class OpenFile : public File {
   public:
    OpenFile(std::shared_ptr<FaultyDisk> disk, std::unique_ptr<File> file)
        : disk_(std::move(disk)), file_(std::move(file)) {}
    void read(uint64_t offset, std::span<char> out) override {
      reach(Fault::kMissing, FaultyDisk::kRead).read(offset, out);
    }
    void write(uint64_t offset, std::string_view bytes) override { reach().write(offset, bytes); }
    void sync() override { reach(Fault::kRetry, FaultyDisk::kSync).sync(); }
    void discard(uint64_t offset, uint64_t size) override { reach().discard(offset, size); }
    void prefetch(uint64_t offset, uint64_t size) override { reach(Fault::kMissing).prefetch(offset, size); }

   private:
    File& reach(Fault fault = Fault::kRetry, FaultyDisk::Access access = FaultyDisk::kLook) {
      if (disk_) disk_->reach(fault, access);
      return *file_;
    }
    const std::shared_ptr<FaultyDisk> disk_;
    const std::unique_ptr<File> file_;
  };

  static std::string normal(const std::string& path) {
    std::string full = "/";
    full.reserve(path.size() + 2);
    for (const std::string_view name : MemoryFileSystem::steps(path)) full.append(name).push_back('/');
    return full;
  }

  Route route(const std::string& path, Fault fault = Fault::kRetry) {
    const std::string full = normal(path);
    std::unique_lock lock(mutex_);
    for (const auto& [folder, disk] : mounts_) {
      if (!disk || !full.starts_with(folder)) continue;
      Route found{disk, *disk, full.substr(folder.size())};
      lock.unlock();
      found.disk->reach(fault);
      return found;
    }
    return {nullptr, root_, path};
  }
  template <class Result>
  Result call(Result (FileSystem::*method)(const std::string&), const std::string& path) {
    const Route to = route(path);
    return (to.files.*method)(to.path);
  }

  MemoryFileSystem& root_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<FaultyDisk>> mounts_;
};

}  // namespace corrow
