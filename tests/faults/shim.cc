// Preloaded into a node, it plays a faulty disk and clock, and logs what is written and synced.
// FAULT_CONTROLS names a file that holds Controls, and FAULT_SYNC_LOG the log.
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdarg>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <mutex>
#include <string>

namespace {

constexpr time_t kLongestUptime = 1'000'000'000;

struct Controls {
  std::atomic<int64_t> clock_offset_s, disk_full, sync_fails, sync_delay_ms, read_delay_ms;
  std::atomic<int64_t> dead_disks, hanging_disks;  // Bit N stands for the folder disk-N.
};

const Controls& controls() {
  static const void* const mapped =
      mmap(nullptr, sizeof(Controls), PROT_READ, MAP_SHARED, open(getenv("FAULT_CONTROLS"), O_RDONLY), 0);
  return *static_cast<const Controls*>(mapped);
}

#define REAL(name) static const auto real = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name))

bool out_of_space(int fd) {
  struct stat file{};
  if (!controls().disk_full || fd <= STDERR_FILENO || fstat(fd, &file) != 0 || !S_ISREG(file.st_mode)) {
    return false;
  }
  errno = ENOSPC;
  return true;
}

// Its lines are as sync_log.py reads them.
int sync_log() {
  static const int log = open(getenv("FAULT_SYNC_LOG"), O_WRONLY | O_APPEND | O_CLOEXEC);
  return log;
}

struct stat status_of(int fd) {
  struct stat file{};
  fstat(fd, &file);
  return file;
}

std::string path_of(int fd) {
  std::string path(PATH_MAX, '\0');
  readlink(("/proc/self/fd/" + std::to_string(fd)).c_str(), path.data(), path.size() - 1);
  return path;
}

// Waits while the file's disk hangs. Names can still be listed, as from the kernel's cache.
bool on_dead_disk(int fd) {
  if (!controls().dead_disks && !controls().hanging_disks) return false;
  const std::string path = path_of(fd);
  const size_t place = path.rfind("/disk-");
  const int64_t bit = place == std::string::npos ? 0 : 1 << atoi(&path[place + 6]);
  while (controls().hanging_disks & bit) usleep(1000);
  errno = EIO;
  return controls().dead_disks & bit;
}

void note(const char* what, int fd, long first, long second) {
  const std::string path = path_of(fd);
  dprintf(sync_log(), "%s %ld %ld %lu %s\n", what, first, second, status_of(fd).st_ino, path.c_str());
}

int sync_and_log(int (*real)(int), int fd) {
  const long logged = status_of(sync_log()).st_size, size = status_of(fd).st_size;
  usleep(controls().sync_delay_ms * 1000);
  if (controls().sync_fails || on_dead_disk(fd)) {
    errno = EIO;
    return -1;
  }
  const int result = real(fd);
  if (result == 0) note("sync", fd, logged, size);
  return result;
}

// A wait for a time on the wall clock goes on for longer if that clock is set back meanwhile. `wait` takes a
// time on the true clock, and returns ETIMEDOUT, another error or 0.
template <class Wait>
int wait_for_wall_clock(const timespec& deadline, Wait wait) {
  while (true) {
    const int64_t offset = controls().clock_offset_s;
    const int result = wait(timespec{std::max<int64_t>(deadline.tv_sec - offset, 0), deadline.tv_nsec});
    if (result != ETIMEDOUT || controls().clock_offset_s >= offset) return result;
  }
}

}  // namespace

extern "C" {

// Slow reads take turns, as they do on one disk. They all end when the fault does.
ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  REAL(pread);
  if (controls().read_delay_ms > 0) {
    static std::mutex disk;
    const std::lock_guard lock(disk);
    for (int64_t waited = 0; waited < controls().read_delay_ms; ++waited) usleep(1000);
  }
  return on_dead_disk(fd) ? -1 : real(fd, bytes, size, offset);
}

// Nothing is cached while any disk is faulty, so that every read meets the fault.
ssize_t preadv2(int fd, const iovec* parts, int count, off_t offset, int flags) {
  REAL(preadv2);
  if (controls().read_delay_ms == 0 && !controls().dead_disks && !controls().hanging_disks)
    return real(fd, parts, count, offset, flags);
  errno = EAGAIN;
  return -1;
}

ssize_t write(int fd, const void* bytes, size_t size) {
  REAL(write);
  return out_of_space(fd) ? -1 : real(fd, bytes, size);
}

ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  REAL(pwrite);
  const ssize_t count = out_of_space(fd) || on_dead_disk(fd) ? -1 : real(fd, bytes, size, offset);
  if (count > 0) note(fcntl(fd, F_GETFL) & O_DIRECT ? "direct" : "write", fd, offset, offset + count);
  return count;
}

ssize_t writev(int fd, const iovec* parts, int count) {
  REAL(writev);
  return out_of_space(fd) ? -1 : real(fd, parts, count);
}

int fsync(int fd) {
  REAL(fsync);
  return sync_and_log(real, fd);
}

int fdatasync(int fd) {
  REAL(fdatasync);
  return sync_and_log(real, fd);
}

int clock_gettime(clockid_t clock, timespec* now) noexcept {
  REAL(clock_gettime);
  const int result = real(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += controls().clock_offset_s;
  return result;
}

int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* deadline) {
  REAL(pthread_cond_timedwait);
  if (deadline->tv_sec < kLongestUptime) return real(condition, mutex, deadline);  // On the monotonic clock.
  return wait_for_wall_clock(*deadline, [&](const timespec& time) { return real(condition, mutex, &time); });
}

long syscall(long number, ...) noexcept {
  REAL(syscall);
  long a[6];
  va_list arguments;
  va_start(arguments, number);
  for (long& each : a) each = va_arg(arguments, long);
  va_end(arguments);
  if (number != SYS_futex || !(a[1] & FUTEX_CLOCK_REALTIME) || a[3] == 0) {
    return real(number, a[0], a[1], a[2], a[3], a[4], a[5]);
  }
  errno = wait_for_wall_clock(*reinterpret_cast<const timespec*>(a[3]), [&](const timespec& time) {
    return real(number, a[0], a[1], a[2], &time, a[4], a[5]) < 0 ? errno : 0;
  });
  return errno == 0 ? 0 : -1;
}

}  // extern "C"
