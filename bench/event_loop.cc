// The loop that an analyst would write by hand: one pass over events in memory, on several threads.

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdint>
#include <thread>
#include <vector>

namespace {

struct Events {
  const int64_t* time;
  const float* energy;
  const float* x;
  const float* y;
  const float* z;
};

struct Cuts {
  double prompt_low, prompt_high;
  double delayed_low, delayed_high;
  double window_start, window_end;
  double distance;
};

double distance(const Events& events, size_t a, size_t b) {
  const double dx = double{events.x[a]} - events.x[b];
  const double dy = double{events.y[a]} - events.y[b];
  const double dz = double{events.z[a]} - events.z[b];
  return std::sqrt(dx * dx + dy * dy + dz * dz);
}

// The pairs whose delayed event is in [first, last).
uint64_t count_range(const Events events, const Cuts cuts, size_t first, size_t last) {
  const auto start = static_cast<int64_t>(cuts.window_start);
  const auto end = static_cast<int64_t>(cuts.window_end);
  size_t row = std::lower_bound(events.time, events.time + first, events.time[first] - end) - events.time;
  std::vector<size_t> prompts(last - row);
  size_t oldest = 0;
  size_t newest = 0;
  uint64_t count = 0;
  for (; row < last; ++row) {
    const double energy = events.energy[row];
    if (energy >= cuts.delayed_low && energy <= cuts.delayed_high && row >= first) {
      const int64_t time = events.time[row];
      while (oldest < newest && events.time[prompts[oldest]] < time - end) ++oldest;
      for (size_t i = oldest; i < newest && events.time[prompts[i]] <= time - start; ++i)
        count += distance(events, row, prompts[i]) <= cuts.distance;
    }
    prompts[newest] = row;
    newest += (energy >= cuts.prompt_low) & (energy <= cuts.prompt_high);
  }
  return count;
}

}  // namespace

extern "C" uint64_t count_pairs(const int64_t* time, const float* energy, const float* x, const float* y,
                                const float* z, const void* cuts, size_t rows, int threads) {
  constexpr size_t kChunkRows = 1 << 17;
  std::atomic<size_t> next = 0;
  std::atomic<uint64_t> count = 0;
  std::vector<std::jthread> workers;
  for (int i = 0; i < threads; ++i) {
    workers.emplace_back([&] {
      for (size_t first = next.fetch_add(kChunkRows); first < rows; first = next.fetch_add(kChunkRows))
        count += count_range({time, energy, x, y, z}, *static_cast<const Cuts*>(cuts), first,
                             std::min(rows, first + kChunkRows));
    });
  }
  workers.clear();
  return count;
}
