#pragma once

#include <algorithm>
#include <cmath>

#include "base/table.h"
#include "support/dice.h"

namespace corrow {

// Events of a small detector, dense in what skims must not lose: true pairs, muons with crowds of followers,
// bursts, ties, NaN, and values on the limits that the tests cut at. Each seed has its own mixture.
class DetectorEvents {
 public:
  static constexpr Nanos kGap = 1'000'000;
  static constexpr double kSize = 10'000;

  // A quiet detector has few true pairs, and no burst.
  DetectorEvents(uint64_t seed, size_t count, bool is_quiet = false)
      : has_positions(seed % 3 != 0), dice_(seed), clock_(dice_.pick<Nanos>({1, 25, kGap / 64})) {
    const uint64_t paired = is_quiet ? 1000 : dice_.pick({50, 200, 1000}), muons = dice_.pick({200, 500});
    const size_t burst = !is_quiet && dice_.one_in(2) ? dice_.below(count) : SIZE_MAX;
    for (double time = 1.8e12; events_.size() < count; time += dice_.exponential() * kGap) {
      const Event own = drawn(time);
      events_.push_back(own);
      if (dice_.one_in(paired)) add_beside(own, 1, kGap / 4);
      if (dice_.one_in(muons)) add_muon(time);
      if (events_.size() >= burst && !std::exchange(had_burst_, true)) add_beside(own, 2500, 20 * kGap);
    }
    for (Event& event : events_) event.time -= event.time % clock_;
    std::ranges::stable_sort(events_, {}, &Event::time);
    events_.resize(count);
  }

  // All over the detector, from the middle of the run on. Its rate falls from 300 times the usual.
  void add_shower(size_t count) {
    const size_t middle = events_.size() / 2;
    const auto start = static_cast<double>(events_[middle].time);
    for (size_t added = 0; added < count; ++added) {
      Event& event =
          events_.emplace_back(drawn(start + dice_.exponential() * static_cast<double>(count) * kGap / 300));
      event.time -= event.time % clock_;
    }
    std::ranges::stable_sort(events_, {}, &Event::time);
  }

  // One run, with `x`, `y` and `z`, or else `module`.
  Table table() const {
    Table table(events_.size());
    auto add = [&](const char* name, Type type, auto value_of) {
      using T = decltype(value_of(events_[0]));
      Column& column = table.columns.emplace_back(Field{name, type}, Bytes(table.rows * sizeof(T), '\0'));
      std::ranges::transform(events_, column.values<T>().begin(), value_of);
    };
    add("time", Type::kInt64, [](const Event& event) { return event.time; });
    add("run", Type::kUInt32, [](const Event&) { return uint32_t{1}; });
    add("event", Type::kUInt64, [&](const Event& event) -> uint64_t { return &event - events_.data(); });
    add("energy", Type::kFloat32, [](const Event& event) { return event.energy; });
    add("flags", Type::kUInt32, [](const Event& event) { return event.flags; });
    for (size_t axis = 0; has_positions && axis < 3; ++axis)
      add(std::array{"x", "y", "z"}[axis], Type::kFloat32,
          [&](const Event& event) { return event.place[axis]; });
    if (!has_positions) add("module", Type::kUInt8, [](const Event& event) { return event.module; });
    add("address", Type::kAddress, [](const Event&) { return Address(); });
    return table;
  }

  const bool has_positions;

 private:
  struct Event {
    Nanos time;
    float energy;
    uint32_t flags;
    std::array<float, 3> place;
    uint8_t module;
  };

  Event drawn(double time) {
    Event event{.time = static_cast<Nanos>(time),
                .energy = static_cast<float>(std::round(std::pow(dice_.exponential(), 2) * 8 + 2) / 32),
                .flags = (dice_.one_in(30) ? 2U : 0U) | (dice_.one_in(2000) ? 4U : 0U),
                .module = static_cast<uint8_t>(dice_.below(6))};
    for (float& axis : event.place)
      axis = static_cast<float>(std::round(dice_.between(-1, 1) * kSize / 50) * 50);
    if (dice_.one_in(200)) event.energy = NAN;
    if (dice_.one_in(200)) event.place[dice_.below(3)] = NAN;
    return event;
  }

  void add_beside(const Event& first, size_t count, Nanos mean) {
    for (; count > 0; --count) {
      Event event = drawn(static_cast<double>(first.time) +
                          (dice_.one_in(20) ? 0 : dice_.exponential() * static_cast<double>(mean)));
      if (!dice_.one_in(4)) event.energy = static_cast<float>(2 + static_cast<double>(dice_.below(16)) / 32);
      for (size_t axis = 0; axis < 3; ++axis)
        event.place[axis] = first.place[axis] + static_cast<float>(50 * dice_.below(24)) - 600;
      if (!dice_.one_in(5)) event.module = first.module;
      events_.push_back(event);
    }
  }

  void add_muon(double time) {
    Event muon = drawn(time + 1000);
    muon.flags |= 1;
    if (!dice_.one_in(10)) muon.energy = static_cast<float>(50 + dice_.below(3000));
    events_.push_back(muon);
    add_beside(drawn(time + 1000), dice_.one_in(40) ? 25 : dice_.pick({0, 0, 0, 1, 3}), kGap / 2);
  }

  Dice dice_;
  const Nanos clock_;
  bool had_burst_ = false;
  std::vector<Event> events_;
};

}  // namespace corrow
