#include "index/guides.h"

#include <cmath>

#include "index/layers.h"

namespace corrow {
namespace {

constexpr size_t kMostPairs = 4 * kBlockRows;
constexpr size_t kMostTries = 64 * kBlockRows;

}  // namespace

// The top of a float32's bits, turned so that they sort as the numbers do. Adding 0 does away with -0.
uint16_t PairList::energy_key(double energy) {
  auto bits = std::bit_cast<uint32_t>(static_cast<float>(std::clamp(energy, -1e30, 1e30)) + 0.0F);
  return (bits >> 31 ? ~bits : bits | 1U << 31) >> 16;
}

uint16_t PairList::dt_key(Nanos dt) {
  static_assert(kNeighbourTime >> 5 <= 0xffff);
  return std::clamp<Nanos>(dt, 0, kNeighbourTime) >> 5;
}

uint16_t PairList::distance_key(double distance) {
  return static_cast<uint16_t>(std::clamp(distance / kNeighbourDistance, 0.0, 1.0) * 0xffff);
}

Buffer PairList::make(std::span<const Nanos> times, std::span<const double> energy,
                      const std::array<std::vector<double>, 3>& position, double distance) {
  const auto& [x, y, z] = position;
  std::vector<std::array<uint16_t, kParts>> pairs;
  bool crowded = false;
  for (size_t i = 0, tries = 0; i < times.size() && !crowded; ++i) {
    for (size_t j = i + 1; j < times.size() && time_between(times[i], times[j]) <= kNeighbourTime;
         ++j, ++tries) {
      // These are the very roundings of `distance` in a cut.
      double dx = x[j] - x[i];
      double dy = y[j] - y[i];
      double dz = z[j] - z[i];
      double apart = std::sqrt(dx * dx + dy * dy + dz * dz);
      if (!(apart <= distance)) continue;
      pairs.push_back({energy_key(energy.empty() ? 0 : energy[i]), energy_key(energy.empty() ? 0 : energy[j]),
                       dt_key(times[j] - times[i]), distance_key(apart), static_cast<uint16_t>(i),
                       static_cast<uint16_t>(j)});
    }
    crowded = pairs.size() > kMostPairs || tries > kMostTries;
  }
  if (crowded) pairs.clear();
  Buffer made((1 + kParts * pairs.size()) * sizeof(uint16_t));
  auto out = made.as<uint16_t>().begin();
  *out++ = crowded ? kCrowded : pairs.size();
  for (size_t part = 0; part < kParts; ++part)
    for (const auto& pair : pairs) *out++ = pair[part];
  return made;
}

Buffer TimeTable::make(std::span<const Nanos> times) {
  const TimeTable shape(nullptr, times.front(), times.back());
  Buffer made((shape.step(shape.last) + 2) * sizeof(uint16_t));
  std::span<uint16_t> starts = made.as<uint16_t>();
  size_t event = 0;
  for (size_t step = 0; step < starts.size(); ++step) {
    while (event < times.size() && shape.step(times[event]) < step) ++event;
    starts[step] = event;
  }
  return made;
}

}  // namespace corrow
