// Preloaded into a node, it plays a faulty disk and clock, and logs how much of each file is synced.
// FAULT_CONTROLS names a file that holds Controls, and FAULT_SYNC_LOG the log.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>

namespace {

struct Controls {
  std::atomic<int64_t> clock_offset_s, disk_full, sync_fails, sync_delay_ms;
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

int sync_and_log(int (*real)(int), int fd) {
  static const int log = open(getenv("FAULT_SYNC_LOG"), O_WRONLY | O_APPEND | O_CLOEXEC);
  struct stat before{};
  fstat(fd, &before);
  usleep(controls().sync_delay_ms * 1000);
  if (controls().sync_fails) {
    errno = EIO;
    return -1;
  }
  const int result = real(fd);
  if (result == 0) dprintf(log, "%lu %ld\n", before.st_ino, before.st_size);
  return result;
}

}  // namespace

extern "C" {

ssize_t write(int fd, const void* bytes, size_t size) {
  REAL(write);
  return out_of_space(fd) ? -1 : real(fd, bytes, size);
}

ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  REAL(pwrite);
  return out_of_space(fd) ? -1 : real(fd, bytes, size, offset);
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

}  // extern "C"
