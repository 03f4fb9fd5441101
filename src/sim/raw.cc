#include "sim/raw.h"

#include <cstring>

namespace corrow::sim {

void append_raw_record(uint32_t run, uint64_t event, size_t mean_bytes, Bytes& out) {
  const uint64_t key = ((uint64_t{run} << 40) + event) * 0x9e3779b97f4a7c15;
  const size_t half = mean_bytes / 2;
  const size_t size = mean_bytes - half + (key >> 32) % (2 * half + 1);
  const size_t start = out.size();
  out.resize_and_overwrite(start + size + sizeof(key), [&](char* data, size_t) {
    uint64_t word = key;
    for (size_t at = 0; at < size; at += sizeof(word), word += 0xbf58476d1ce4e5b9)
      std::memcpy(data + start + at, &word, sizeof(word));
    return start + size;
  });
}

}  // namespace corrow::sim
