#include "store/disk_files.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/threads.h"

namespace corrow {
namespace {

// As deep as a SATA disk's own queue.
constexpr unsigned kCallsAtOnce = 32;

}  // namespace

class DiskFiles::Gate {
 public:
  Gate(std::string folder, const std::atomic<bool>& isolated)
      : folder_(std::move(folder)), isolated_(isolated) {}

  bool isolated() const { return isolated_; }

  // Throws `fault` once the disk is cut off.
  template <class Call>
  auto run_here(Fault fault, const Call& call) {
    const Presence presence(busy_[joined_]);
    if (cut.stop_requested()) refuse(fault);
    return call();
  }

  // `call` may outlast this, so it must own all that it uses.
  template <class Call>
  auto run(Fault fault, const Call& call) {
    if (!isolated()) return run_here(fault, call);
    std::packaged_task<decltype(call())()> task([this, fault, call] { return run_here(fault, call); });
    auto result = task.get_future();
    if (!finishes(std::move(task))) refuse(fault);
    return result.get();
  }

  // New calls join one count while the other drains, so a call that never ends stops the two from swapping.
  int64_t tick() {
    if (busy_[!joined_] > 0) return ++ticks_draining_;
    joined_ = !joined_;
    return ticks_draining_ = 0;
  }
  bool is_busy() const { return busy_[0] > 0 || busy_[1] > 0; }

  std::stop_source cut;

 private:
  class Presence {
   public:
    explicit Presence(std::atomic<int>& count) : count_(count) { ++count_; }
    Presence(const Presence&) = delete;
    ~Presence() { --count_; }

   private:
    std::atomic<int>& count_;
  };

  // False if the disk is cut off first.
  bool finishes(std::move_only_function<void()> task) {
    struct Progress {
      std::mutex mutex;
      std::condition_variable_any changed;
      bool done = false;
    };
    const auto progress = std::make_shared<Progress>();
    threads_.post([progress, task = std::move(task)]() mutable {
      task();
      std::lock_guard lock(progress->mutex);
      progress->done = true;
      progress->changed.notify_one();
    });
    std::unique_lock lock(progress->mutex);
    return progress->changed.wait(lock, cut.get_token(), [&] { return progress->done; });
  }

  [[noreturn]] void refuse(Fault fault) const { fail(fault, "the disk of {} is out of service", folder_); }

  const std::string folder_;
  const std::atomic<bool>& isolated_;
  std::array<std::atomic<int>, 2> busy_{};
  std::atomic<bool> joined_ = false;
  int64_t ticks_draining_ = 0;
  ThreadPool threads_{kCallsAtOnce};
};

class DiskFiles::GatedFile : public File {
 public:
  GatedFile(std::shared_ptr<Gate> gate, std::shared_ptr<File> file)
      : gate_(std::move(gate)), file_(std::move(file)) {}

  void read(uint64_t offset, std::span<char> out) override {
    if (!gate_->isolated()) return gate_->run_here(Fault::kMissing, [&] { file_->read(offset, out); });
    const auto bytes = gate_->run(Fault::kMissing, [file = file_, offset, size = out.size()] {
      auto own = std::make_unique_for_overwrite<char[]>(size);
      file->read(offset, {own.get(), size});
      return own;
    });
    std::copy_n(bytes.get(), out.size(), out.data());
  }
  // Where calls are isolated, it spares a change of thread and a copy.
  bool read_if_cached(uint64_t offset, std::span<char> out) override {
    return gate_->run_here(Fault::kMissing, [&] { return file_->read_if_cached(offset, out); });
  }
  void write(uint64_t offset, std::string_view bytes) override {
    if (!gate_->isolated()) return gate_->run_here(Fault::kRetry, [&] { file_->write(offset, bytes); });
    gate_->run(Fault::kRetry,
               [file = file_, offset, own = std::make_shared<Bytes>(bytes)] { file->write(offset, *own); });
  }
  void sync() override {
    gate_->run(Fault::kRetry, [file = file_] { file->sync(); });
  }
  void discard(uint64_t offset, uint64_t size) override {
    on_range(&File::discard, Fault::kRetry, offset, size);
  }
  void reserve(uint64_t offset, uint64_t size) override {
    on_range(&File::reserve, Fault::kRetry, offset, size);
  }
  void evict(uint64_t offset, uint64_t size) override {
    on_range(&File::evict, Fault::kMissing, offset, size);
  }
  void prefetch(uint64_t offset, uint64_t size) override {
    on_range(&File::prefetch, Fault::kMissing, offset, size);
  }

 private:
  void on_range(void (File::*call)(uint64_t, uint64_t), Fault fault, uint64_t offset, uint64_t size) {
    gate_->run(fault, [file = file_, call, offset, size] { (*file.*call)(offset, size); });
  }

  const std::shared_ptr<Gate> gate_;
  const std::shared_ptr<File> file_;
};

DiskFiles::DiskFiles(FileSystem& files, std::string folder, Place place, const std::atomic<bool>& isolated)
    : files_(files),
      folder_(std::move(folder)),
      place_(place),
      gate_(std::make_shared<Gate>(folder_, isolated)) {}

void DiskFiles::cut_off() { gate_->cut.request_stop(); }
bool DiskFiles::is_cut_off() const { return gate_->cut.stop_requested(); }
bool DiskFiles::is_idle() const { return is_cut_off() && !gate_->is_busy(); }
int64_t DiskFiles::tick() { return gate_->tick(); }

void DiskFiles::require_mounted() {
  if (locate(folder_) != place_) fail(Fault::kRetry, "{} is gone, or no longer mounted", folder_);
}

std::unique_ptr<File> DiskFiles::open(const std::string& path) {
  return std::make_unique<GatedFile>(
      gate_, gate_->run(Fault::kMissing, [&files = files_, path] { return files.open(path); }));
}

std::unique_ptr<File> DiskFiles::open_uncached(const std::string& path) {
  return std::make_unique<GatedFile>(
      gate_, gate_->run(Fault::kMissing, [&files = files_, path] { return files.open_uncached(path); }));
}

std::unique_ptr<File> DiskFiles::open_exact(const std::string& path) {
  return std::make_unique<GatedFile>(
      gate_, gate_->run(Fault::kMissing, [&files = files_, path] { return files.open_exact(path); }));
}

std::unique_ptr<File> DiskFiles::open_to_write(const std::string& path) {
  return std::make_unique<GatedFile>(
      gate_, gate_->run(Fault::kRetry, [&files = files_, path] { return files.open_to_write(path); }));
}

std::unique_ptr<File> DiskFiles::open_to_change(const std::string& path) {
  return std::make_unique<GatedFile>(
      gate_, gate_->run(Fault::kRetry, [&files = files_, path] { return files.open_to_change(path); }));
}

void DiskFiles::rename(const std::string& from, const std::string& to) {
  gate_->run(Fault::kRetry, [&files = files_, from, to] { files.rename(from, to); });
}

void DiskFiles::remove(const std::string& path) {
  gate_->run(Fault::kRetry, [&files = files_, path] { files.remove(path); });
}

// Its parents would otherwise be made anew, on the disk that holds the mount point.
bool DiskFiles::make_directory(const std::string& path) {
  require_mounted();
  return gate_->run(Fault::kRetry, [&files = files_, path] { return files.make_directory(path); });
}

std::unique_ptr<File> DiskFiles::open_directory(const std::string& path) {
  return std::make_unique<GatedFile>(
      gate_, gate_->run(Fault::kRetry, [&files = files_, path] { return files.open_directory(path); }));
}

std::vector<FileSystem::Entry> DiskFiles::list(const std::string& directory) {
  return gate_->run(Fault::kRetry, [&files = files_, directory] { return files.list(directory); });
}

FileSystem::Space DiskFiles::space(const std::string& directory) {
  return gate_->run(Fault::kRetry, [&files = files_, directory] { return files.space(directory); });
}

std::optional<FileSystem::Place> DiskFiles::locate(const std::string& path) {
  return gate_->run(Fault::kRetry, [&files = files_, path] { return files.locate(path); });
}

std::optional<FileSystem::Stamp> DiskFiles::stamp(const std::string& path) {
  return gate_->run(Fault::kRetry, [&files = files_, path] { return files.stamp(path); });
}

}  // namespace corrow
