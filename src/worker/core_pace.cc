#include "worker/core_pace.h"

#include <algorithm>
#include <fstream>
#include <utility>

namespace corrow {
namespace {

// Less than this says little, so an old stretch fades.
constexpr Duration kTellingWork = 2ms;

}  // namespace

Duration take_wait_for_core() {
  thread_local std::ifstream file("/proc/thread-self/schedstat");
  thread_local int64_t taken = 0;
  int64_t ran = 0;
  int64_t waited = taken;
  file.seekg(0) >> ran >> waited;
  return (waited - std::exchange(taken, waited)) * 1ns;
}

void CorePace::count_units(int change, Clock::time_point now) {
  occupied_.add(std::min<int>(units_, cores_) * (now - std::exchange(counted_, now)), now);
  units_ += change;
}

void CorePace::note_work(Duration work, Duration wait_for_core, Clock::time_point now) {
  count_units(0, now);
  work_.add(work, now);
  wait_.add(wait_for_core, now);
}

// Units also wait for each other, which loses nothing. So no more counts than the time that has passed.
float CorePace::stretch(Clock::time_point now) const {
  const auto work = work_.at(now);
  const auto took = std::max(work, std::min(work + wait_.at(now), occupied_.at(now)));
  return (took + kTellingWork) / (work + kTellingWork);
}

}  // namespace corrow
