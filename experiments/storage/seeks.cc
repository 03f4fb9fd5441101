// Preloaded, it makes a process's raw extents one spinning disk while the file $SEEKS exists: 150 operations
// and 150 MB a second, first come, first served. The scrub's direct reads are free.
#include <dlfcn.h>
#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr auto kOperation = 6667us;
constexpr auto kMegabyte = 6667us;
constexpr int kOperationsInSync = 3;

std::mutex mutex;
Clock::time_point free_at;
std::map<std::pair<std::string, off_t>, Clock::time_point> prefetched;
std::map<int, size_t> unsynced;

// Empty for any other file. A raw volume's id is odd.
std::string raw_extent(int fd) {
  if (access(getenv("SEEKS"), F_OK) != 0 || (fcntl(fd, F_GETFL) & O_DIRECT) != 0) return {};
  std::error_code ignored;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), ignored);
  const std::string name = path.filename();
  return path.extension() == ".extent" && std::stoull(name, nullptr, 16) % 2 == 1 ? name : "";
}

Clock::time_point book(int operations, size_t bytes) {
  const Clock::duration takes = std::max<Clock::duration>(operations * kOperation, bytes * kMegabyte / 1'000'000);
  return free_at = std::max(free_at, Clock::now()) + takes;
}

}  // namespace

#define REAL(name) static const auto real = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name))

extern "C" {

int posix_fadvise(int fd, off_t offset, off_t size, int advice) noexcept {
  REAL(posix_fadvise);
  if (const std::string name = raw_extent(fd); !name.empty() && advice == POSIX_FADV_WILLNEED) {
    const std::lock_guard lock(mutex);
    prefetched[{name, offset}] = book(1, size);
  }
  return real(fd, offset, size, advice);
}

// A write's check of its end mark comes from the cache.
ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  REAL(pread);
  if (const std::string name = raw_extent(fd); !name.empty() && size > 4) {
    std::unique_lock lock(mutex);
    const auto asked = prefetched.extract({name, offset});
    const Clock::time_point done = asked ? asked.mapped() : book(1, size);
    lock.unlock();
    std::this_thread::sleep_until(done);
  }
  return real(fd, bytes, size, offset);
}

ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  REAL(pwrite);
  if (!raw_extent(fd).empty()) {
    const std::lock_guard lock(mutex);
    unsynced[fd] += size;
  }
  return real(fd, bytes, size, offset);
}

int fsync(int fd) {
  REAL(fsync);
  if (raw_extent(fd).empty()) return real(fd);
  std::unique_lock lock(mutex);
  const Clock::time_point done = book(kOperationsInSync, std::exchange(unsynced[fd], 0));
  lock.unlock();
  std::this_thread::sleep_until(done);
  return 0;
}
}
