// What one core pays for bytes of the page cache. Give it a file of some hundred MB.
// c++ -O2 -march=native roofline.cc -lisal
#include <fcntl.h>
#include <isa-l/crc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <initializer_list>

static double now() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e9 + time.tv_nsec;
}

int main(int, char** arguments) {
  const int file = open(arguments[1], O_RDONLY);
  const size_t size = lseek(file, 0, SEEK_END) >> 20 << 20;
  auto* const room = static_cast<unsigned char*>(aligned_alloc(4096, 8 << 20));
  unsigned sum = 0;
  auto check = [&](const unsigned char* bytes, size_t length) {
    for (size_t at = 0; at < length; at += 4096)
      sum += crc32_gzip_refl(0, bytes + at, length < 4096 ? length : 4096);
  };
  auto time = [&](const char* name, size_t length, size_t step, auto work) {
    const double start = now();
    for (size_t at = 0; at + step <= size; at += step) work(at, length);
    const double each = (now() - start) / (size / step);
    printf("%-28s %7zu of %7zu: %8.0f ns, %.3f a byte\n", name, length, step, each, each / length);
  };
  auto copy = [&](size_t at, size_t length) { sum += pread(file, room, length, at + 8); };
  auto both = [&](size_t at, size_t length) { copy(at, length), check(room, length); };
  time("warming", 1 << 20, 1 << 20, copy);
  for (size_t length : {4 << 10, 32 << 10, 256 << 10})
    time("pread", length, length, copy), time("pread, CRC", length, length, both);
  time("pread, CRC, 8 MB of rooms", 256 << 10, 256 << 10, [&](size_t at, size_t length) {
    sum += pread(file, room + at % (8 << 20), length, at + 8), check(room + at % (8 << 20), length);
  });
  for (size_t length : {256, 1024, 4096}) time("pread, CRC", length, 40000, both);
  auto* const map = static_cast<unsigned char*>(mmap(nullptr, size, PROT_READ, MAP_SHARED, file, 0));
  for (const char* name : {"mmap, CRC, first", "mmap, CRC, again"})
    time(name, 32 << 10, 32 << 10, [&](size_t at, size_t length) { check(map + at, length); });
  time("mmap, copy, CRC", 32 << 10, 32 << 10,
       [&](size_t at, size_t length) { memcpy(room, map + at, length), check(room, length); });
  time("mmap, CRC", 4096, 40000, [&](size_t at, size_t length) { check(map + at, length); });
  time("CRC in L2", 32 << 10, 32 << 10, [&](size_t, size_t length) { check(room, length); });
  return sum == 1;
}
