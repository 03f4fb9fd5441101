#pragma once

#include <cmath>
#include <random>

#include "snapshot.h"

namespace corrow {

struct Shape {
  size_t count;
  double mean_gap;  // ns
  float size;       // mm
};

// Times, places and energies lie on coarse grids, so that ties and values exactly on limits are common.
inline std::vector<TestEvent> random_events(Shape shape, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::exponential_distribution<double> exponential;
  auto grid = static_cast<Nanos>(shape.mean_gap / 4);
  auto place = [&] {
    return random() % 100 == 0 ? NAN : 500.0F * (random() % static_cast<int>(shape.size / 500));
  };
  std::vector<TestEvent> events;
  TestEvent event{.time = 1'700'000'000'000'000'000};
  for (size_t i = 0; i < shape.count; ++i) {
    Nanos gap = static_cast<Nanos>(4 * exponential(random)) * grid;
    event.run += gap > 0 && random() % (shape.count / 3) == 0;
    float energy = random() % 10 == 0 ? 0.75F + 0.25F * (random() % 12) : 0.125F * (random() % 5);
    TestEvent next{event.time + gap, event.run, i, energy, place(), place(), place(), random() % 80 == 0};
    // Some lie beside the event before them, as pairs do.
    if (random() % (energy > 0.7F ? 8 : 100) == 0)
      next.x = event.x, next.y = event.y, next.z = event.z + 1500;
    events.push_back(event = next);
  }
  return events;
}

}  // namespace corrow
