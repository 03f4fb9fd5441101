#include "sim/truth.h"

#include <algorithm>
#include <limits>

#include "sim/readout.h"

namespace corrow::sim {
namespace {

constexpr Nanos kLookBack = 2 * kSecond;
constexpr double kTrackRadius = 3000;

double distance_to_track(Vector point, const Event& muon) {
  const double x = double{point.x} - muon.at.x;
  const double y = double{point.y} - muon.at.y;
  const double z = double{point.z} - muon.at.z;
  const Vector u = muon.direction;
  return std::hypot(y * u.z - z * u.y, z * u.x - x * u.z, x * u.y - y * u.x) /
         std::hypot(double{u.x}, double{u.y}, double{u.z});
}

// How long before `time` the last recorded muon that `counts` came, if within kLookBack.
Nanos since_last_muon(const Detector& detector, Nanos time, auto counts) {
  Nanos since = std::numeric_limits<Nanos>::max();
  const int64_t last = (time - detector.start) / kSecond;
  for (int64_t second = last - kLookBack / kSecond; second <= last; ++second) {
    for (const Event& muon : muons_in(detector, second)) {
      const Nanos gap = time - muon.time;
      if (gap >= 0 && gap <= kLookBack && detector.is_on(muon.time) && counts(muon))
        since = std::min(since, gap);
    }
  }
  return since;
}

std::vector<Pair> recorded_pairs(const Detector& detector, Interval run, bool with_bi_po) {
  std::vector<Pair> pairs;
  const int64_t end = (run.end - detector.start) / kSecond;
  for (int64_t second = (run.start - detector.start) / kSecond - kPairReach; second < end; ++second)
    for (const Pair& pair : pairs_from(detector, second, with_bi_po))
      if (pair.prompt.time >= run.start && pair.prompt.time < run.end && detector.is_on(pair.delayed.time))
        pairs.push_back(pair);
  std::ranges::stable_sort(pairs, {}, [](const Pair& pair) { return pair.prompt.time; });
  return pairs;
}

}  // namespace

Table planted_pairs(const Detector& detector, uint32_t run, bool with_bi_po) {
  const std::vector<Pair> pairs = recorded_pairs(detector, detector.recorded(run), with_bi_po);
  Table table{.rows = pairs.size()};
  const auto add = [&](std::string name, Type type, auto value_of) {
    Column& column =
        table.columns.emplace_back(Field{std::move(name), type}, Bytes(pairs.size() * width(type), 0));
    std::ranges::transform(pairs, column.values<decltype(value_of(Pair{}))>().begin(), value_of);
  };
  add("kind", Type::kUInt8, [](const Pair& pair) { return std::to_underlying(pair.kind); });
  add("prompt_run", Type::kUInt32, [&](const Pair&) { return run; });
  for (const auto member : {&Pair::prompt, &Pair::delayed}) {
    const std::string prefix = member == &Pair::prompt ? "prompt_" : "delayed_";
    const auto seen = [&](const Pair& pair) {
      return as_recorded(detector, correction_at(detector, (pair.*member).time), pair.*member);
    };
    add(prefix + "time", Type::kInt64, [&](const Pair& pair) { return seen(pair).time; });
    add(prefix + "energy", Type::kFloat32, [&](const Pair& pair) { return seen(pair).energy; });
    add(prefix + "x", Type::kFloat32, [&](const Pair& pair) { return seen(pair).at.x; });
    add(prefix + "y", Type::kFloat32, [&](const Pair& pair) { return seen(pair).at.y; });
    add(prefix + "z", Type::kFloat32, [&](const Pair& pair) { return seen(pair).at.z; });
  }
  add("since_muon", Type::kInt64, [&](const Pair& pair) {
    return since_last_muon(detector, pair.delayed.time, [](const Event&) { return true; });
  });
  add("since_track", Type::kInt64, [&](const Pair& pair) {
    return since_last_muon(detector, pair.prompt.time, [&](const Event& muon) {
      return (muon.flags & kBadTrack) != 0 ||
             ((muon.flags & kGoodTrack) != 0 && distance_to_track(pair.prompt.at, muon) <= kTrackRadius);
    });
  });
  return table;
}

}  // namespace corrow::sim
