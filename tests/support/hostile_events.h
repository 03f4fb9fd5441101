#pragma once

#include <algorithm>
#include <cmath>

#include "base/table.h"
#include "base/time_set.h"
#include "index/times.h"
#include "support/dice.h"

namespace corrow {

// Events drawn to upset a sketch. Each seed has its own clock, and its own sort of values in each column.
class HostileEvents {
 public:
  // `count` is at least 2.
  HostileEvents(uint64_t seed, size_t count) : dice_(seed), all_(Table::zeros(kSchema, count)) {
    draw_times();
    draw_reals<float>("energy", 1);
    draw_reals<double>("psd", 0.3);
    draw_positions();
    draw_flags<uint32_t>("flags");
    draw_flags<uint64_t>("mask");
    draw_integers<int16_t>("module");
    draw_integers<int64_t>("big");
    const uint64_t bad = dice_.pick({1, 2, 50});
    for (bool& good : column<bool>("good")) good = !dice_.one_in(bad);
    draw_addresses();
  }

  const Table& all() const { return all_; }
  std::span<const Nanos> times() const { return all_.columns[0].values<Nanos>(); }
  Nanos usual_gap() const { return usual_gap_; }
  // Exact for every type.
  long double value(std::string_view name, size_t row) const {
    const Column& found = *all_.find(name);
    return visit_type(found.field.type, [&]<class T>(T) -> long double {
      if constexpr (std::is_arithmetic_v<T>) return found.values<T>()[row];
      return 0;
    });
  }

  // In some of them columns have other types or lie in another order.
  std::vector<Table> runs() {
    std::vector<Table> runs;
    const std::span numbers = column<uint32_t>("run");
    for (const auto rows : numbers | std::views::chunk_by(std::equal_to())) {
      Table& run = runs.emplace_back(all_.slice(rows.data() - numbers.data(), rows.size()));
      if (dice_.one_in(2)) continue;
      retype<float, double>(run, "energy", Type::kFloat64);
      retype<float, double>(run, "x", Type::kFloat64);
      retype<uint32_t, int64_t>(run, "flags", Type::kInt64);
      retype<int16_t, int32_t>(run, "module", Type::kInt32);
      retype<double, float>(run, "psd", Type::kFloat32);
      std::rotate(run.columns.begin() + 3, run.columns.begin() + 3 + dice_.below(8), run.columns.end() - 1);
      if (dice_.one_in(2))
        run.columns.insert(run.columns.begin() + 3, {{"extra", Type::kUInt8}, Bytes(run.rows, 1)});
    }
    return runs;
  }

 private:
  static inline const Schema kSchema = {
      {"time", Type::kInt64},     {"run", Type::kUInt32},     {"event", Type::kUInt64},
      {"energy", Type::kFloat32}, {"x", Type::kFloat32},      {"y", Type::kFloat32},
      {"z", Type::kFloat32},      {"flags", Type::kUInt32},   {"module", Type::kInt16},
      {"big", Type::kInt64},      {"mask", Type::kUInt64},    {"psd", Type::kFloat64},
      {"good", Type::kBool},      {"address", Type::kAddress}};
  static constexpr Nanos kHour = 3'600'000'000'000;

  template <class T>
  std::span<T> column(std::string_view name) {
    return std::ranges::find(all_.columns, name, [](Column& each) { return each.field.name; })
        ->template values<T>();
  }

  template <class From, class To>
  void retype(Table& run, std::string_view name, Type type) {
    if (!dice_.one_in(3)) return;
    Column& old = *std::ranges::find(run.columns, name, [](Column& each) { return each.field.name; });
    Column changed{{old.field.name, type}, Bytes(run.rows * sizeof(To), 0)};
    std::ranges::transform(old.values<From>(), changed.values<To>().begin(),
                           [](From value) { return static_cast<To>(value); });
    old = std::move(changed);
  }

  // With ties, a coarse clock, bursts and long gaps, anywhere from the first nanosecond to the last.
  void draw_times() {
    const size_t count = all_.rows;
    usual_gap_ = dice_.pick<Nanos>({4, 900, 70'000, 1'000'000, 1'000'000, 1 << 30, kHour / 20});
    const Nanos clock = std::max<Nanos>(1, dice_.pick<Nanos>({1, 1, 1, 16, usual_gap_ / 4, usual_gap_}));
    const Nanos longest = dice_.pick<Nanos>({0, 300 * usual_gap_, 5 * kHour, 9000 * kHour});
    const Nanos pause = dice_.one_in(3) ? std::min(kHour, usual_gap_ << dice_.pick({12, 16, 20})) : 0;
    const uint64_t bursts = dice_.pick({0, 1, 3}), runs = dice_.pick({0, 1, 4});
    const uint64_t event_step = dice_.pick({1, 1, 3, 1 << 20});
    uint64_t event = dice_.pick<uint64_t>({0, (1ULL << 53) - count / 2, 1ULL << 63});
    const std::span times = column<Nanos>("time");
    Nanos time = 0;
    for (size_t row = 0, run = 1, in_burst = 0, squeeze = 1; row < count; ++row) {
      if (dice_.below(count) < bursts) {
        in_burst = dice_.pick({20, 70, 150, 300});
        squeeze = dice_.pick({10, 100, 10'000, 1 << 30});
      }
      const double mean = static_cast<double>(usual_gap_) / static_cast<double>(in_burst > 0 ? squeeze : 1);
      in_burst -= in_burst > 0;
      time += static_cast<Nanos>(dice_.exponential() * mean) + (dice_.below(count) < 4 ? longest : 0);
      time += dice_.one_in(150) ? pause : 0;
      times[row] = time / clock * clock;
      run += row > 0 && times[row] > times[row - 1] && dice_.below(count) < runs;
      column<uint32_t>("run")[row] = run;
      column<uint64_t>("event")[row] = event += event_step;
    }
    constexpr Nanos kToday = 1'800'000'000'000'000'000;
    const Nanos start = dice_.pick<Nanos>(
        {kToday, kToday, kToday + 12345, 0, -time / 2, kAllTime.start, kAllTime.end - 1 - time});
    for (Nanos& each : times) each += start;
  }

  template <class T>
  void spoil(std::span<T> values) {
    const uint64_t share = dice_.pick({3, 30, 1000, 1 << 30, 1 << 30});
    const T sentinel = dice_.pick<T>({NAN, NAN, -9999, 0, INFINITY});
    using Limits = std::numeric_limits<T>;
    const bool wild = dice_.one_in(2);
    for (T& value : values) {
      if (dice_.one_in(share)) value = sentinel;
      if (wild && dice_.one_in(100))
        value = dice_.pick<T>({NAN, -NAN, INFINITY, -INFINITY, Limits::max(), Limits::lowest(), -0.0,
                               Limits::denorm_min(), std::nextafter(value, T{INFINITY})});
    }
  }

  template <class T>
  void draw_reals(std::string_view name, double usual) {
    const uint64_t sort = dice_.below(5);
    for (T& value : column<T>(name)) {
      const double drawn = dice_.exponential() * (dice_.one_in(30) ? 50 : 1);
      value = usual * (sort == 0   ? std::round(drawn * 8) / 8
                       : sort == 1 ? std::round(drawn * 300) / 300 - 1
                       : sort == 2 ? 1 + std::floor(drawn * 4) * std::numeric_limits<T>::epsilon()
                                   : drawn);
    }
    spoil(column<T>(name));
  }

  // A third lie beside an event just before them, often at a whole distance.
  void draw_positions() {
    const double size = dice_.pick({2.0, 4000.0, 30'000.0}), grid = size / dice_.pick({4, 32, 253, 1 << 20});
    const double centre = dice_.pick({0.0, 0.0, -size / 2, 1e6});
    const std::array axes{column<float>("x"), column<float>("y"), column<float>("z")};
    const std::array<double, 3> extents{size, size, dice_.pick({size, size, size / 50, 0.0})};
    for (size_t row = 0; row < all_.rows; ++row) {
      const size_t beside = row > 2 && dice_.one_in(3) ? row - 1 - dice_.below(3) : row;
      const double step = size / 256 * static_cast<double>(dice_.below(9));
      const size_t turn = dice_.below(3);
      for (size_t axis = 0; axis < 3; ++axis) {
        axes[axis][row] = beside < row
                              ? axes[axis][beside] + step * std::array{0, 3, -4}[(axis + turn) % 3]
                              : centre + std::round(dice_.between(-0.5, 0.5) * extents[axis] / grid) * grid;
      }
    }
    for (const std::span<float> axis : axes)
      if (dice_.one_in(2)) spoil(axis);
  }

  // From a few patterns to more than a book has codes.
  template <class T>
  void draw_flags(std::string_view name) {
    const uint64_t share = dice_.pick({1, 2, 10, 80}), bits = dice_.pick<uint64_t>({2, 5, 8 * sizeof(T)});
    const T usual = dice_.pick<T>({0, 0, 4, T{1} << (8 * sizeof(T) - 1)});
    for (T& value : column<T>(name)) {
      value = usual;
      for (bool more = dice_.one_in(share); more; more = dice_.one_in(2)) value ^= T{1} << dice_.below(bits);
    }
  }

  template <class T>
  void draw_integers(std::string_view name) {
    using Limits = std::numeric_limits<T>;
    const uint64_t spread = dice_.pick<uint64_t>({1, 3, 9, 600, Limits::max()});
    const uint64_t least =
        dice_.pick<int64_t>({0, 0, -2, Limits::max() / 1024 - 2, Limits::max() - 4, Limits::min()});
    for (T& value : column<T>(name)) value = static_cast<T>(least + dice_.below(spread));
  }

  // Records mostly follow each other, and some events have none.
  void draw_addresses() {
    Address next{.volume = 7};
    for (Address& address : column<Address>("address")) {
      if (dice_.one_in(50)) continue;
      if (dice_.one_in(300)) next.object += 1, next.offset = dice_.bits();
      next.offset += std::exchange(next.length, 1 + dice_.below(70'000));
      address = next;
    }
  }

  Dice dice_;
  Table all_;
  Nanos usual_gap_ = 0;
};

}  // namespace corrow
