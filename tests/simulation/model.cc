#include "simulation/model.h"

#include <algorithm>
#include <random>

namespace corrow::model {
namespace {

constexpr Nanos kLiveStart = 1000;
constexpr Nanos kBatchTime = 100;
constexpr Nanos kWindow = 60;
constexpr Nanos kVetoTime = 30;

std::vector<Event> draw(std::seed_seq seed, uint32_t run, uint64_t first_event, size_t count,
                        Interval times) {
  std::mt19937_64 random(seed);
  std::vector<Event> events;
  for (size_t i = 0; i < count; ++i) {
    const Nanos time = times.start + random() % (times.end - times.start);
    events.push_back({time, run, first_event + i, static_cast<double>(random() % 10)});
  }
  return events;
}

}  // namespace

std::vector<Event> swapped_run(uint64_t seed, uint32_t version) {
  return draw({seed, uint64_t{kSwappedRun}, uint64_t{version}}, kSwappedRun, 0, 60, {0, kLiveStart});
}

std::vector<Event> live_batch(uint64_t seed, int batch) {
  const size_t count = batch % 5 == 4 ? 0 : 6;
  return draw({seed, uint64_t{kLiveRun}, static_cast<uint64_t>(batch)}, kLiveRun, batch * 10, count,
              {until(batch - 1), until(batch)});
}

Nanos until(int batch) { return kLiveStart + (batch + 1) * kBatchTime; }

Bytes raw_record(const Event& event) {
  return std::format("{}/{}:{}", event.run, event.event, std::string(event.event * 37 % 200, 'r'));
}

Batch to_batch(const std::vector<Event>& events, bool with_raw) {
  Batch batch{.table = Table::zeros({{"time", Type::kInt64},
                                     {"run", Type::kUInt32},
                                     {"event", Type::kUInt64},
                                     {"energy", Type::kFloat64}},
                                    events.size())};
  auto records = std::make_shared<std::vector<Bytes>>();
  for (size_t row = 0; row < events.size(); ++row) {
    batch.table.columns[0].values<Nanos>()[row] = events[row].time;
    batch.table.columns[1].values<uint32_t>()[row] = events[row].run;
    batch.table.columns[2].values<uint64_t>()[row] = events[row].event;
    batch.table.columns[3].values<double>()[row] = events[row].energy;
    records->push_back(raw_record(events[row]));
  }
  batch.timestamps = {"time"};
  if (with_raw) batch.raw = RawColumn{{records->begin(), records->end()}, records};
  return batch;
}

Json search() {
  return {{"prompt", "energy < 6"},
          {"delayed", "3 <= energy < 9"},
          {"window", {0, kWindow}},
          {"vetoes", Json::array({{{"events", "energy == 9"},
                                   {"window", {std::format("prompt - {} ns", kVetoTime), "delayed"}}}})}};
}

std::vector<Pair> pairs(uint64_t seed, uint32_t version, Nanos watermark) {
  std::vector<Event> events = swapped_run(seed, version);
  for (int batch = 0; until(batch) <= watermark; ++batch) events.append_range(live_batch(seed, batch));
  std::ranges::sort(events, {},
                    [](const Event& event) { return std::tuple(event.time, event.run, event.event); });

  std::vector<Pair> found;
  for (auto prompt = events.begin(); prompt != events.end(); ++prompt) {
    for (auto delayed = prompt + 1; delayed != events.end() && delayed->time - prompt->time <= kWindow;
         ++delayed) {
      auto vetoes = [&](const Event& other) {
        return other.energy == 9 && other.time >= prompt->time - kVetoTime && other.time <= delayed->time;
      };
      if (prompt->energy < 6 && delayed->energy >= 3 && delayed->energy < 9 &&
          std::ranges::none_of(events, vetoes)) {
        found.emplace_back(*prompt, *delayed);
      }
    }
  }
  return found;
}

}  // namespace corrow::model
