#include "index/guides.h"

#include <cmath>

#include "index/floats.h"
#include "index/layers.h"
#include "index/wire.h"

namespace corrow {
namespace {

constexpr size_t kMostPairs = 4 * kBlockRows;

struct Pair {
  uint16_t first;
  uint16_t second;
};

// Every two events within kNeighbourTime, in order; or nullopt if they are too many. How many follow an event
// is a coin toss, so the first few are written without a branch.
std::optional<std::vector<Pair>> close_in_time(std::span<const Nanos> times) {
  constexpr size_t kFew = 3;
  std::vector<Pair> pairs(2 * times.size() + kFew);
  size_t count = 0;
  for (size_t i = 0; i < times.size(); ++i) {
    auto add = [&](size_t j) {
      pairs[count] = {static_cast<uint16_t>(i), static_cast<uint16_t>(j)};
      const bool close = time_between(times[i], times[j]) <= kNeighbourTime;
      count += close;
      return close;
    };
    if (count + (times.size() - i) > pairs.size()) pairs.resize(2 * pairs.size());
    size_t next = i + 1;
    bool more = true;
    if (i + kFew < times.size())
      for (size_t k = 0; k < kFew; ++k) more = add(next++);
    while (more && next < times.size()) more = add(next++);
    if (count > kMostPairs) return std::nullopt;
  }
  pairs.resize(count);
  return pairs;
}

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
  return static_cast<uint16_t>(std::clamp(distance * (1 / kNeighbourDistance), 0.0, 1.0) * 0xffff);
}

Buffer PairList::make(const Footer& footer, LayerKind kind, const ColumnReader& read) {
  std::vector<std::shared_ptr<const Buffer>> held;
  auto floats = [&](std::string_view name) -> std::optional<Floats> {
    auto field = std::ranges::find(footer.schema, name, &Field::name);
    if (field == footer.schema.end()) return std::nullopt;
    return Floats(field->type, held.emplace_back(read(field - footer.schema.begin()))->data());
  };
  auto axis = [&](std::string_view name) {
    Floats values = floats(name).value_or(Floats());
    require_well_formed(!values.empty(), "neighbours have positions");
    return values;
  };
  const Floats x = axis("x"), y = axis("y"), z = axis("z");
  const std::optional<Floats> energy = floats("energy");
  std::span<const Nanos> times = held.emplace_back(read(kTimeColumn))->as<Nanos>();
  std::optional<std::vector<Pair>> pairs = close_in_time(times);
  if (!pairs || (energy && energy->empty())) {
    Buffer incomplete(sizeof(uint16_t));
    incomplete.as<uint16_t>()[0] = kIncomplete;
    return incomplete;
  }

  const double limit = kind == LayerKind::kCloseNeighbours ? kCloseDistance : kNeighbourDistance;
  std::vector<double> distances(pairs->size());
  size_t count = 0;
  for (const Pair pair : *pairs) {
    // These are the very roundings of `distance` in a cut.
    const double dx = x[pair.second] - x[pair.first];
    const double dy = y[pair.second] - y[pair.first];
    const double dz = z[pair.second] - z[pair.first];
    const double distance = distances[count] = std::sqrt(dx * dx + dy * dy + dz * dz);
    (*pairs)[count] = pair;
    count += distance <= limit;
  }

  Buffer made((1 + kParts * count) * sizeof(uint16_t));
  const std::span<uint16_t> words = made.as<uint16_t>();
  words[0] = count;
  for (size_t i = 0; i < count; ++i) {
    const auto [first, second] = (*pairs)[i];
    auto part = [&](Part which) -> uint16_t& { return words[1 + which * count + i]; };
    part(kFirstEnergy) = energy ? energy_key((*energy)[first]) : 0;
    part(kSecondEnergy) = energy ? energy_key((*energy)[second]) : 0;
    part(kDt) = dt_key(times[second] - times[first]);
    part(kDistance) = distance_key(distances[i]);
    part(kFirst) = first;
    part(kSecond) = second;
  }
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
