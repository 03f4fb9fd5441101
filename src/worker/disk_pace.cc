#include "worker/disk_pace.h"

#include <algorithm>
#include <cmath>

namespace corrow {
namespace {

constexpr Duration kSlowestSeek = 15ms;
constexpr Duration kSlowestByte = 25ns;  // 40 MB/s.
constexpr float kWeightOfRead = 0.25;
// So that a few good reads make up for one that hung.
constexpr float kMostSlowness = 64;
// A node that is spared work for its slow disk may not read again, and so never learn that it has recovered.
constexpr Duration kMemory = 10s;

}  // namespace

void DiskPace::note_read(size_t bytes, Duration took, Clock::time_point now) {
  const Duration sound = kSlowestSeek + static_cast<int64_t>(bytes) * kSlowestByte;
  const float slowness = std::min(std::chrono::duration<float>(took) / sound, kMostSlowness);
  std::lock_guard lock(mutex_);
  delivered_ += std::min(took, sound);
  recent_ = std::lerp(recent_at(now), slowness, kWeightOfRead);
  last_read_ = now;
}

Duration DiskPace::delivered() const {
  std::lock_guard lock(mutex_);
  return delivered_;
}

float DiskPace::slowness(Clock::time_point now) const {
  std::lock_guard lock(mutex_);
  return std::max(recent_at(now), 1.0F);
}

float DiskPace::recent_at(Clock::time_point now) const { return now - last_read_ < kMemory ? recent_ : 1; }

}  // namespace corrow
