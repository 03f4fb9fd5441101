#pragma once

#include "base/api.h"

namespace corrow::model {

// What the simulated clients write, and what each snapshot must therefore hold. Run 1 is reprocessed again
// and again, and run 2, which follows it at once, is live. All of it follows from the seed.

inline constexpr uint32_t kSwappedRun = 1;
inline constexpr uint32_t kLiveRun = 2;

struct Event {
  Nanos time = 0;
  uint32_t run = 0;
  uint64_t event = 0;
  double energy = 0;
  bool operator==(const Event&) const = default;
};
using Pair = std::pair<Event, Event>;

std::vector<Event> swapped_run(uint64_t seed, uint32_t version);
std::vector<Event> live_batch(uint64_t seed, int batch);
// The `until` of a live batch; batches count from 0.
Nanos until(int batch);
Bytes raw_record(const Event& event);

Batch to_batch(const std::vector<Event>& events, bool with_raw);

Json search();
// The answer to search(), by brute force.
std::vector<Pair> pairs(uint64_t seed, uint32_t version, Nanos watermark);

}  // namespace corrow::model
