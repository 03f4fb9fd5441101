#include "snapshots/writer_clocks.h"

#include <algorithm>

#include "snapshots/write_limits.h"

namespace corrow::dataset {

Nanos WriterClocks::Reading::latest() const {
  constexpr Nanos kMostDrift = 1000;  // One part in so many. A quartz is ten times better.
  const Nanos age = (Clock::now() - taken) / 1ns;
  const Nanos passed = age + age / kMostDrift;
  return std::min(time, INT64_MAX - passed) + passed;
}

void WriterClocks::note(const std::string& dataset, uint64_t writer, Nanos now) {
  const std::lock_guard lock(mutex_);
  Reading& last = by_dataset_.try_emplace(dataset, now, Clock::now()).first->second;
  // A load may come from a node's own machine, and must not outvote a detector whose clock is better.
  const Nanos age = (Clock::now() - last.taken) / 1ns;
  if (writer == 0 && static_cast<long double>(now) - age + kLongestLead < last.time) return;
  last = {now, Clock::now(), writer != 0 ? writer : last.writer};
}

std::optional<Nanos> WriterClocks::latest(const std::string& dataset, uint64_t writer) const {
  const std::lock_guard lock(mutex_);
  std::optional<Nanos> latest;
  for (const auto& [name, reading] : by_dataset_) {
    if (!dataset.empty() && name != dataset) continue;
    if (writer != 0 && reading.writer == writer) return INT64_MAX;
    latest = std::max<std::optional<Nanos>>(latest, reading.latest());
  }
  return latest;
}

}  // namespace corrow::dataset
