#include "store/local_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <filesystem>

#include "base/error.h"
#include "base/pages.h"

namespace corrow {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSmallestPage = 4 << 10;
constexpr size_t kLargestPage = 64 << 10;

bool is_absent(std::error_code code) { return code == std::errc::no_such_file_or_directory; }

bool is_shortage(std::error_code code) {
  return code == std::errc::too_many_files_open || code == std::errc::too_many_files_open_in_system ||
         code == std::errc::not_enough_memory;
}

void require(std::error_code code, std::string_view verb, const std::string& path) {
  if (code) {
    fail(is_absent(code) ? Fault::kMissing : Fault::kRetry, "can't {} {}: {}", verb, path, code.message());
  }
}

// `result` is that of the system call just made.
void require(ssize_t result, std::string_view verb, const std::string& path) {
  if (result < 0) require({errno, std::generic_category()}, verb, path);
}

// A disk takes huge pages twice as fast as small ones, which lie scattered and so need more requests.
// The shortest read, such as that of a label, is not worth clearing one.
class HugePages {
 public:
  explicit HugePages(size_t bytes)
      : size_((bytes + 2 * kHugePage - 1) / kHugePage * kHugePage),
        mapped_(mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
    if (mapped_ == MAP_FAILED) throw std::bad_alloc();
    data_ = from_huge_page({static_cast<char*>(mapped_), size_}).data();
    if (bytes > kLargestPage) ask_for_huge_pages({static_cast<char*>(mapped_), size_});
  }
  HugePages(const HugePages&) = delete;
  ~HugePages() { munmap(mapped_, size_); }

  char* data() const { return data_; }

 private:
  const size_t size_;
  void* const mapped_;
  char* data_;
};

class LocalFile : public File {
 public:
  LocalFile(std::string path, int flags)
      : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, 0600)) {
    if (descriptor_ >= 0) return;
    const std::error_code code(errno, std::generic_category());
    // A file that can't be read is as good as lost.
    if (flags == O_RDONLY && !is_shortage(code))
      fail(Fault::kMissing, "can't open {}: {}", path_, code.message());
    require(code, "open", path_);
  }
  LocalFile(const LocalFile&) = delete;
  ~LocalFile() override { ::close(descriptor_); }

  void read(uint64_t offset, std::span<char> out) override {
    while (!out.empty()) {
      const ssize_t count = ::pread(descriptor_, out.data(), out.size(), offset);
      if (count <= 0) fail(Fault::kMissing, "can't read {} at byte {}", path_, offset);
      out = out.subspan(count);
      offset += count;
    }
  }

  bool read_if_cached(uint64_t offset, std::span<char> out) override {
    const iovec room{out.data(), out.size()};
    return ::preadv2(descriptor_, &room, 1, offset, RWF_NOWAIT) == std::ssize(out);
  }

  void write(uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t count = ::pwrite(descriptor_, bytes.data(), bytes.size(), offset);
      require(count, "write", path_);
      bytes.remove_prefix(count);
      offset += count;
    }
  }

  void sync() override { require(::fsync(descriptor_), "sync", path_); }

  void discard(uint64_t offset, uint64_t size) override {
    require(::fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size),
            "free part of", path_);
  }
  void reserve(uint64_t offset, uint64_t size) override {
    ::fallocate(descriptor_, FALLOC_FL_KEEP_SIZE, offset, size);
  }
  void evict(uint64_t offset, uint64_t size) override {
    ::posix_fadvise(descriptor_, offset, size, POSIX_FADV_DONTNEED);
  }
  void prefetch(uint64_t offset, uint64_t size) override {
    ::posix_fadvise(descriptor_, offset, size, POSIX_FADV_WILLNEED);
  }

 protected:
  const std::string path_;
  const int descriptor_;
};

class ExactFile : public LocalFile {
 public:
  explicit ExactFile(std::string path) : LocalFile(std::move(path), O_RDONLY) {
    ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);
  }
};

class UncachedFile : public LocalFile {
 public:
  explicit UncachedFile(std::string path) : LocalFile(std::move(path), O_RDONLY) {
    ::fcntl(descriptor_, F_SETFL, O_DIRECT);  // A file system that refuses this caches the bytes.
  }

  // Only whole pages can pass the cache by.
  void read(uint64_t offset, std::span<char> out) override {
    const size_t before = offset % kLargestPage;
    const size_t size = (before + out.size() + kLargestPage - 1) / kLargestPage * kLargestPage;
    const HugePages pages(size);
    // Btrfs reads through the cache after all if it meets a page that has never been touched.
    for (size_t at = 0; at < size; at += kSmallestPage) pages.data()[at] = 0;
    if (::pread(descriptor_, pages.data(), size, offset - before) <
        static_cast<ssize_t>(before + out.size())) {
      fail(Fault::kMissing, "can't read {} at byte {}", path_, offset);
    }
    std::copy_n(pages.data() + before, out.size(), out.data());
  }
};

// It can't be opened to be synced, and holds no name that this process made.
class PassOnlyDirectory : public LocalFile {
 public:
  explicit PassOnlyDirectory(std::string path) : LocalFile(std::move(path), O_DIRECTORY | O_PATH) {}
  void sync() override {}
};

}  // namespace

std::unique_ptr<File> LocalFileSystem::open(const std::string& path) {
  return std::make_unique<LocalFile>(path, O_RDONLY);
}

std::unique_ptr<File> LocalFileSystem::open_uncached(const std::string& path) {
  return std::make_unique<UncachedFile>(path);
}

std::unique_ptr<File> LocalFileSystem::open_exact(const std::string& path) {
  return std::make_unique<ExactFile>(path);
}

std::unique_ptr<File> LocalFileSystem::open_to_write(const std::string& path) {
  return std::make_unique<LocalFile>(path, O_WRONLY | O_CREAT);
}

std::unique_ptr<File> LocalFileSystem::open_to_change(const std::string& path) {
  return std::make_unique<LocalFile>(path, O_RDWR);
}

void LocalFileSystem::rename(const std::string& from, const std::string& to) {
  require(::rename(from.c_str(), to.c_str()), "rename", from);
}

void LocalFileSystem::remove(const std::string& path) {
  std::error_code code;
  fs::remove_all(path, code);
  require(code, "remove", path);
}

bool LocalFileSystem::make_directory(const std::string& path) {
  std::error_code code;
  const bool made = fs::create_directories(path, code);
  require(code, "make", path);
  return made;
}

std::unique_ptr<File> LocalFileSystem::open_directory(const std::string& path) {
  const auto denied = [&](int right) { return ::eaccess(path.c_str(), right) < 0 && errno == EACCES; };
  if (denied(R_OK) && denied(W_OK)) return std::make_unique<PassOnlyDirectory>(path);
  return std::make_unique<LocalFile>(path, O_DIRECTORY);
}

std::vector<FileSystem::Entry> LocalFileSystem::list(const std::string& directory) {
  std::vector<Entry> entries;
  std::error_code code;
  for (fs::directory_iterator at(directory, code); !code && at != fs::directory_iterator();
       at.increment(code)) {
    entries.push_back({at->path().filename(), stamp(at->path()).value_or(Stamp())});
  }
  if (!is_absent(code)) require(code, "list", directory);
  return entries;
}

FileSystem::Space LocalFileSystem::space(const std::string& directory) {
  std::error_code code;
  const fs::space_info space = fs::space(directory, code);
  require(code, "measure", directory);
  return {space.capacity, space.available};
}

std::optional<FileSystem::Place> LocalFileSystem::locate(const std::string& path) {
  struct stat status{};
  const int result = ::stat(path.c_str(), &status);
  if (result < 0 && errno == ENOENT) return std::nullopt;
  require(result, "reach", path);
  return Place{status.st_dev, status.st_ino};
}

// A new file often gets the inode of one that was just deleted, so its birth counts too.
std::optional<FileSystem::Stamp> LocalFileSystem::stamp(const std::string& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_SIZE | STATX_INO | STATX_BTIME, &status) < 0) {
    const std::error_code code(errno, std::generic_category());
    if (is_shortage(code)) require(code, "reach", path);
    return std::nullopt;
  }
  const uint64_t birth = status.stx_btime.tv_sec * std::nano::den + status.stx_btime.tv_nsec;
  return Stamp{status.stx_size, status.stx_ino ^ std::byteswap(birth)};
}

}  // namespace corrow
