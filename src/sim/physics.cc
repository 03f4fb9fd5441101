#include "sim/physics.h"

#include <algorithm>
#include <limits>

namespace corrow::sim {
namespace {

constexpr float kRadius = 17'700;
constexpr float kNaN = std::numeric_limits<float>::quiet_NaN();
constexpr double kDay = 86'400;
constexpr double kWallHz = 58;
constexpr double kBulkHz = 1;
constexpr double kMuonHz = 3.9;
constexpr double kPoolOnlyShare = 0.08;
constexpr double kNeutronHz = 1.8;
constexpr double kLithiumHz = 84 / kDay;
constexpr double kCaptureNanos = 200'000;
constexpr double kFailedFitShare = 0.001;

// The numbers key the random streams, so changing one changes the data.
enum class Process { kLow, kRadioactivity, kMuon, kLithium, kReactor, kBiPo214, kBiPo212, kSource, kShower };

// A chord of the sphere.
struct Track {
  Vector middle;
  Vector direction;
  float half_length = 0;
};

// One process during one second.
class Stream {
 public:
  Stream(const Detector& detector, Process process, int64_t second)
      : random(Random(detector.seed).fork(std::to_underlying(process)).fork(second)),
        detector_(detector),
        start_(detector.start + second * kSecond) {}

  // Calls `happen(time)`, in order, for each arrival of a Poisson process.
  void at_rate(double hz, auto happen) {
    if (hz <= 0) return;
    double at = 0;
    while ((at += random.exponential(1 / hz)) < 1) happen(start_ + static_cast<Nanos>(at * kSecond));
  }

  // An event whose values already include the resolution.
  Event fitted(Nanos time, double energy, Vector at, uint32_t flags = 0) {
    Event event{time, static_cast<float>(energy), flags, at};
    if (detector_.calibration > 1) {
      const auto step = static_cast<float>(detector_.calibration - 1);
      event.energy *= 1 + step * (0.005F + 0.01F * at.dot(at) / (kRadius * kRadius));
      event.at = at * (1 - step * 0.002F);
    }
    if (random.chance(kFailedFitShare * detector_.dirt)) {
      event.at = {kNaN, kNaN, kNaN};
      if (random.chance(0.1)) event.energy = kNaN;
    }
    return event;
  }

  // An energy deposit, seen with 3% and 100 mm resolution at 1 MeV.
  Event deposit(Nanos time, double energy, Vector at, uint32_t flags = 0) {
    const double root = std::sqrt(energy);
    const double seen = energy + 0.03 * root * random.normal();
    return fitted(time, seen, at + random.scatter(100 / root), flags);
  }

  Event capture(Nanos born, Vector at) {
    const Nanos time = born + delay(kCaptureNanos);
    const double energy = random.chance(0.99) ? 2.223 : 4.95;
    return deposit(time, energy, at + random.scatter(150));
  }

  // Inverse beta decay, or the Li-9 decay that mimics it. The spectrum peaks near 3 MeV.
  Pair with_neutron(PairKind kind, Nanos time, Vector at) {
    double energy = 1.022;
    for (int i = 0; i < 3; ++i) energy += random.exponential(0.9);
    return {kind, deposit(time, energy, at), capture(time, at)};
  }

  Pair bismuth_polonium(PairKind kind, Nanos time, double endpoint, double half_life, double alpha) {
    const Vector at = random.in_ball() * kRadius;
    const double beta = endpoint * std::sqrt(random.uniform(0.02, 1));
    return {kind, deposit(time, beta, at), deposit(time + delay(half_life / std::numbers::ln2), alpha, at)};
  }

  // Downwards, and uniform over the disc that the sphere shows to it.
  Track track() {
    Vector direction = random.direction();
    direction.z = -1 - std::abs(direction.z);
    direction = direction * (1 / std::sqrt(direction.dot(direction)));
    Vector across = random.direction();
    across = across + direction * -across.dot(direction);
    const auto miss = static_cast<float>(kRadius * std::sqrt(random.uniform(0, 0.999)));
    return {across * (miss / std::sqrt(across.dot(across))), direction,
            std::sqrt(kRadius * kRadius - miss * miss)};
  }

  Event muon(Nanos time, const Track& track, bool shower) {
    const double energy = 0.2 * 2 * track.half_length + (shower ? 3000 + random.exponential(10'000) : 0);
    const uint32_t flags = kMuon | (shower ? uint32_t{kShower} : 0);
    if (random.chance(0.01)) return {time, static_cast<float>(energy), flags | kBadTrack, {kNaN, kNaN, kNaN}};
    return {time, static_cast<float>(energy), flags | kGoodTrack, track.middle, track.direction};
  }

  Vector beside(const Track& track, double sigma) {
    while (true) {
      const Vector along = track.direction * static_cast<float>(track.half_length * random.uniform(-1, 1));
      const Vector at = track.middle + along + random.scatter(sigma);
      if (at.dot(at) <= kRadius * kRadius) return at;
    }
  }

  // At least 1 ns, and under 19 lifetimes, which keeps Li-9 within kPairReach.
  Nanos delay(double lifetime) { return 1 + static_cast<Nanos>(random.falling(0, 19 * lifetime, lifetime)); }

  Random random;

 private:
  const Detector& detector_;
  Nanos start_;
};

void add_low_energy(const Detector& detector, int64_t second, std::vector<Event>& events) {
  Stream stream(detector, Process::kLow, second);
  stream.at_rate(detector.low_energy_hz, [&](Nanos time) {
    const double energy = stream.random.falling(0.1, 0.7, 0.22);
    events.push_back(stream.fitted(time, energy, stream.random.in_ball() * kRadius));
  });
}

void add_radioactivity(const Detector& detector, int64_t second, std::vector<Event>& events) {
  Stream stream(detector, Process::kRadioactivity, second);
  Random& random = stream.random;
  stream.at_rate((kWallHz + kBulkHz) * detector.dirt, [&](Nanos time) {
    Vector at = random.in_ball() * kRadius;
    if (random.chance(kWallHz / (kWallHz + kBulkHz)))
      at = at * static_cast<float>((kRadius - random.exponential(225)) / std::sqrt(at.dot(at)));
    const double energy = random.falling(0.7, 2.6, 0.61);
    events.push_back(stream.fitted(time, energy + 0.03 * (energy - 0.7) * random.normal(), at));
  });
}

// The neutrons may fall in the next second.
void add_muons_and_neutrons(const Detector& detector, int64_t second, std::vector<Event>& events) {
  Stream stream(detector, Process::kMuon, second);
  stream.at_rate(kMuonHz, [&](Nanos time) {
    if (stream.random.chance(kPoolOnlyShare)) return events.push_back({time, 0, kMuon, {kNaN, kNaN, kNaN}});
    const Track track = stream.track();
    events.push_back(stream.muon(time, track, stream.random.chance(0.005)));
    for (unsigned n = stream.random.poisson(kNeutronHz / kMuonHz / (1 - kPoolOnlyShare)); n > 0; --n)
      events.push_back(stream.capture(time, stream.beside(track, 600)));
  });
}

// The muons that make Li-9 are a process of their own, so that the truth needs no others.
void for_each_lithium(const Detector& detector, int64_t second, auto visit) {
  Stream stream(detector, Process::kLithium, second);
  stream.at_rate(kLithiumHz, [&](Nanos time) {
    const Track track = stream.track();
    const Event muon = stream.muon(time, track, stream.random.chance(0.7));
    const Nanos decay = time + stream.delay(257e6);
    visit(muon, stream.with_neutron(PairKind::kLithium, decay, stream.beside(track, 700)));
  });
}

void add_bursts(const Detector& detector, int64_t second, std::vector<Event>& events) {
  const auto covers = [&](int64_t first) {
    return first <= second && second < first + detector.burst_seconds;
  };
  if (std::ranges::any_of(detector.source_bursts, covers)) {
    Stream stream(detector, Process::kSource, second);
    stream.at_rate(detector.burst_hz, [&](Nanos time) {
      events.push_back(stream.deposit(time, stream.random.chance(0.9) ? 2.223 : 4.44, {0, 0, 5000}, kSource));
    });
  }
  const auto shower = std::ranges::find_if(detector.showers, covers);
  if (shower == detector.showers.end()) return;
  // A stream that no second uses, since all of the shower's seconds must agree on the track.
  Stream cause(detector, Process::kShower, -1 - *shower);
  const Track track = cause.track();
  if (second == *shower) events.push_back(cause.muon(detector.start + second * kSecond, track, true));
  Stream stream(detector, Process::kShower, second);
  stream.at_rate(detector.burst_hz, [&](Nanos time) {
    const double energy = stream.random.falling(0.1, 15, 1);
    events.push_back(stream.fitted(time, energy, stream.beside(track, 1000)));
  });
}

// All but the low-energy background, with some events of the seconds around.
void add_rarer_events(const Detector& detector, int64_t second, std::vector<Event>& events) {
  add_radioactivity(detector, second, events);
  add_bursts(detector, second, events);
  add_muons_and_neutrons(detector, second - 1, events);
  add_muons_and_neutrons(detector, second, events);
  for_each_lithium(detector, second, [&](const Event& muon, const Pair&) { events.push_back(muon); });
  for (int64_t cause = second - kPairReach; cause <= second; ++cause)
    for (const Pair& pair : pairs_from(detector, cause))
      events.insert(events.end(), {pair.prompt, pair.delayed});
}

}  // namespace

double steady_hz(const Detector& detector) {
  return detector.low_energy_hz + (kWallHz + kBulkHz) * detector.dirt + kMuonHz + kNeutronHz +
         2 * detector.reactor_per_day / kDay;
}

std::vector<Event> events_in(const Detector& detector, int64_t second) {
  std::vector<Event> rarer;
  add_rarer_events(detector, second, rarer);
  const Nanos start = detector.start + second * kSecond;
  std::erase_if(rarer,
                [&](const Event& event) { return event.time < start || event.time >= start + kSecond; });
  std::ranges::stable_sort(rarer, {}, &Event::time);

  std::vector<Event> events;
  events.reserve(static_cast<size_t>(1.2 * detector.low_energy_hz) + rarer.size());
  add_low_energy(detector, second, events);
  const auto middle = events.insert(events.end(), rarer.begin(), rarer.end());
  std::ranges::inplace_merge(events, middle, {}, &Event::time);
  return events;
}

std::vector<Event> muons_in(const Detector& detector, int64_t second) {
  std::vector<Event> events;
  add_muons_and_neutrons(detector, second, events);
  for_each_lithium(detector, second, [&](const Event& muon, const Pair&) { events.push_back(muon); });
  if (std::ranges::contains(detector.showers, second)) add_bursts(detector, second, events);
  std::erase_if(events, [](const Event& event) { return (event.flags & kMuon) == 0; });
  return events;
}

std::vector<Pair> pairs_from(const Detector& detector, int64_t second) {
  std::vector<Pair> pairs;
  for_each_lithium(detector, second, [&](const Event&, const Pair& pair) { pairs.push_back(pair); });
  Stream reactor(detector, Process::kReactor, second);
  reactor.at_rate(detector.reactor_per_day / kDay, [&](Nanos time) {
    pairs.push_back(reactor.with_neutron(PairKind::kReactor, time, reactor.random.in_ball() * kRadius));
  });
  Stream radon(detector, Process::kBiPo214, second);
  radon.at_rate(0.01 * detector.dirt, [&](Nanos time) {
    pairs.push_back(radon.bismuth_polonium(PairKind::kBiPo214, time, 3.27, 164'000, 0.85));
  });
  Stream thoron(detector, Process::kBiPo212, second);
  thoron.at_rate(0.002 * detector.dirt, [&](Nanos time) {
    pairs.push_back(thoron.bismuth_polonium(PairKind::kBiPo212, time, 2.25, 300, 1.05));
  });
  return pairs;
}

}  // namespace corrow::sim
