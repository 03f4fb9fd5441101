#include "sim/physics.h"

#include <algorithm>
#include <limits>

namespace corrow::sim {
namespace {

constexpr float kNaN = std::numeric_limits<float>::quiet_NaN();
constexpr double kDay = 86'400;
constexpr int64_t kMonth = 30 * 86'400;
constexpr double kWallShare = 58.0 / 59;
constexpr double kMuonHz = 3.9;
constexpr double kPoolOnlyShare = 0.08;
constexpr double kLithiumHz = 84 / kDay;
constexpr double kFailedFitShare = 0.001;

// The numbers key the random streams, so changing one changes the data.
enum class Process {
  kLow,
  kRadioactivity,
  kMuon,
  kLithium,
  kReactor,
  kBiPo214,
  kBiPo212,
  kSource,
  kShower,
  kCluster,
  kRadonDrift,
  kBurstPlan,
  kHotSpot,
  kNoise,
  kMark,
  kOuter,
  kLeak,
  kIsomer,
  kCarbon,
  kEcho
};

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
        start_(detector.start + second * kSecond),
        radius_(detector.radius),
        scale_(detector.length_scale()) {}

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
      event.energy *= 1 + step * (0.005F + 0.01F * at.dot(at) / (radius_ * radius_));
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
    return fitted(time, seen, at + scatter(100 / root), flags);
  }

  Event capture(Nanos born, Vector at) {
    const Nanos time = born + delay(detector_.capture_nanos);
    const double energy = random.chance(0.99) ? detector_.capture_energy : 4.95;
    return heavy(deposit(time, energy, at + scatter(150)));
  }

  Event boron_decay(Nanos born, Vector at) {
    const Nanos time = born + delay(29.1e6);
    const double energy = 6.7 * (random.uniform() + random.uniform());
    return deposit(time, energy, at);
  }

  // Inverse beta decay, or the Li-9 decay that mimics it. The spectrum peaks near 3 MeV.
  Pair with_neutron(PairKind kind, Nanos time, Vector at) {
    double energy = 1.022;
    for (int i = 0; i < 3; ++i) energy += random.exponential(0.9);
    return {kind, deposit(time, energy, at), capture(time, at)};
  }

  Pair bismuth_polonium(PairKind kind, Nanos time, double endpoint, double half_life, double alpha,
                        Vector at) {
    const double beta = endpoint * std::sqrt(random.uniform(0.02, 1));
    return {kind, deposit(time, beta, at),
            heavy(deposit(time + delay(half_life / std::numbers::ln2), alpha, at))};
  }

  // Downwards, and uniform over the disc that the sphere shows to it.
  Track track() {
    Vector direction = random.direction();
    direction.z = -1 - std::abs(direction.z);
    direction = direction * (1 / std::sqrt(direction.dot(direction)));
    Vector across = random.direction();
    across = across + direction * -across.dot(direction);
    const auto miss = static_cast<float>(radius_ * std::sqrt(random.uniform(0, 0.999)));
    return {across * (miss / std::sqrt(across.dot(across))), direction,
            std::sqrt(radius_ * radius_ - miss * miss)};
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
      const Vector at = track.middle + along + scatter(sigma);
      if (at.dot(at) <= radius_ * radius_) return at;
    }
  }

  Vector around(Vector point, double sigma) { return beside({.middle = point}, sigma); }
  Vector anywhere() { return random.in_ball() * radius_; }

  // At least 1 ns, and under 19 lifetimes, which keeps Li-9 within kPairReach.
  Nanos delay(double lifetime) { return 1 + static_cast<Nanos>(random.falling(0, 19 * lifetime, lifetime)); }

  Random random;

 private:
  Vector scatter(double sigma) { return random.scatter(sigma * scale_); }

  static Event heavy(Event event) {
    event.heavy = true;
    return event;
  }

  const Detector& detector_;
  Nanos start_;
  float radius_;
  double scale_;
};

Random history_of(const Detector& detector, Process process, int64_t period) {
  return Random(detector.history).fork(std::to_underlying(process)).fork(period);
}

double leak_hz(const Detector& detector, int64_t second) {
  const double phase =
      history_of(detector, Process::kLeak, 0).uniform(1, 2) + static_cast<double>(second) / kDay;
  return detector.leak_hz * detector.dirt * std::exp(-8 * std::fmod(phase, 1));
}

void add_low_energy(const Detector& detector, int64_t second, std::vector<Event>& events) {
  Stream stream(detector, Process::kLow, second);
  stream.at_rate(detector.low_energy_hz, [&](Nanos time) {
    const double energy = stream.random.falling(0.1, 0.7, 0.22);
    events.push_back(stream.fitted(time, energy, stream.anywhere()));
  });
}

void add_radioactivity(const Detector& detector, int64_t second, std::vector<Event>& events) {
  Stream stream(detector, Process::kRadioactivity, second);
  Random& random = stream.random;
  const double depth = 225 * detector.length_scale();
  stream.at_rate(detector.radioactivity_hz * detector.dirt, [&](Nanos time) {
    Vector at = stream.anywhere();
    if (random.chance(kWallShare))
      at = at * static_cast<float>((detector.radius - random.exponential(depth)) / std::sqrt(at.dot(at)));
    const double energy = random.falling(0.7, 2.6, 0.61);
    events.push_back(stream.fitted(time, energy + 0.03 * (energy - 0.7) * random.normal(), at));
  });
}

void add_hot_spots(const Detector& detector, int64_t second, std::vector<Event>& events) {
  Stream stream(detector, Process::kHotSpot, second);
  for (const HotSpot& spot : detector.hot_spots) {
    stream.at_rate(spot.hz, [&](Nanos time) {
      const double energy = stream.random.falling(0.1, 15, spot.mean_energy);
      Event& event = events.emplace_back(stream.fitted(time, energy, stream.around(spot.at, 300)));
      if (spot.flag && stream.random.chance(0.9)) event.quality = uint64_t{1} << *spot.flag;
    });
  }
}

void add_noise(const Detector& detector, int64_t second, std::vector<Event>& events) {
  Stream stream(detector, Process::kNoise, second);
  for (uint64_t bit = 1; const QualityFlag& flag : detector.quality_flags) {
    stream.at_rate(flag.kind == QualityFlag::Kind::kMark ? 0 : flag.share * kUsualHz, [&](Nanos time) {
      const double energy = flag.kind == QualityFlag::Kind::kNoise ? stream.random.exponential(0.15) : kNaN;
      events.push_back(
          {.time = time, .energy = static_cast<float>(energy), .at = {kNaN, kNaN, kNaN}, .quality = bit});
    });
    bit <<= 1;
  }
}

void set_marks(const Detector& detector, int64_t second, std::vector<Event>& events) {
  Stream stream(detector, Process::kMark, second);
  for (uint64_t bit = 1; const QualityFlag& flag : detector.quality_flags) {
    if (flag.kind == QualityFlag::Kind::kMark) {
      double at = 0;
      while ((at += stream.random.exponential(1 / flag.share)) < static_cast<double>(events.size()))
        events[static_cast<size_t>(at)].quality |= bit;
    }
    bit <<= 1;
  }
}

// A cluster of n neutrons is as rare as 1 / n^2.
void add_cluster(const Detector& detector, const Event& muon, const Track& track,
                 std::vector<Event>& events) {
  const auto [least, most] = detector.cluster_neutrons;
  if (most == 0) return;
  Stream stream(detector, Process::kCluster, (muon.time - detector.start) / kSecond);
  stream.random = stream.random.fork(muon.time);
  const Vector centre = stream.beside(track, 0);
  for (auto n = std::lround(1 / stream.random.uniform(1 / most, 1 / least)); n > 0; --n) {
    events.push_back(stream.capture(muon.time, stream.around(centre, detector.cluster_spread)));
    if (stream.random.chance(detector.boron_per_neutron))
      events.push_back(stream.boron_decay(muon.time, stream.around(centre, detector.cluster_spread)));
  }
}

// A quarter of the muons trigger two parts of it, on the same tick of the clock.
void add_outer_triggers(const Detector& detector, int64_t second, std::vector<Event>& events) {
  Stream stream(detector, Process::kOuter, second);
  stream.at_rate(detector.outer_hz / 1.25, [&](Nanos time) {
    events.insert(events.end(), stream.random.chance(0.25) ? 2 : 1, {time, kNaN, kMuon, {kNaN, kNaN, kNaN}});
  });
}

// The neutrons and B-12 may fall in the next second.
void add_muons_and_neutrons(const Detector& detector, int64_t second, std::vector<Event>& events) {
  Stream stream(detector, Process::kMuon, second);
  stream.at_rate(kMuonHz, [&](Nanos time) {
    if (stream.random.chance(kPoolOnlyShare)) return events.push_back({time, 0, kMuon, {kNaN, kNaN, kNaN}});
    const Track track = stream.track();
    const Event muon = stream.muon(time, track, stream.random.chance(detector.showering_share));
    events.push_back(muon);
    for (unsigned n = stream.random.poisson(detector.neutrons_per_muon); n > 0; --n)
      events.push_back(stream.capture(time, stream.beside(track, 600)));
    if ((muon.flags & kShower) != 0) add_cluster(detector, muon, track, events);
  });
}

// Carbon-11 lives for half an hour, where a neutron was knocked out. Each second samples a few earlier ones.
void add_carbon(const Detector& detector, int64_t second, std::vector<Event>& events) {
  if (detector.carbon_per_neutron == 0) return;
  constexpr int kSamples = 4;
  Stream stream(detector, Process::kCarbon, second);
  std::vector<Event> earlier;
  for (int i = 0; i < kSamples; ++i)
    add_muons_and_neutrons(detector, second - 1 - stream.delay(1764e9) / kSecond, earlier);
  for (const Event& capture : earlier) {
    if (!capture.heavy || std::isnan(capture.at.x)) continue;
    stream.at_rate(detector.carbon_per_neutron / kSamples, [&](Nanos time) {
      const double energy = 1.022 + 0.48 * (stream.random.uniform() + stream.random.uniform());
      events.push_back(stream.deposit(time, energy, capture.at));
    });
  }
}

// As from krypton-85.
void add_isomers(const Detector& detector, int64_t second, std::vector<Event>& events) {
  Stream stream(detector, Process::kIsomer, second);
  stream.at_rate(detector.isomer_hz, [&](Nanos time) {
    const Vector at = stream.anywhere();
    events.push_back(stream.deposit(time, stream.random.uniform(0.1, 0.2), at));
    events.push_back(stream.deposit(time + stream.delay(1460), 0.4, at));
  });
}

void add_echoes(const Detector& detector, int64_t second, std::vector<Event>& events) {
  if (detector.echo_share == 0) return;
  Stream stream(detector, Process::kEcho, second);
  const auto size = std::ssize(events);
  for (int64_t i = 0; i < size; ++i) {
    if (!stream.random.chance(detector.echo_share)) continue;
    const double energy = stream.random.falling(0.1, 3, 0.2);
    events.push_back(stream.fitted(events[i].time, energy, stream.anywhere()));
  }
  std::ranges::inplace_merge(events, events.begin() + size, {}, &Event::time);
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

void add_burst(const Detector& detector, const Burst& burst, int64_t second, std::vector<Event>& events) {
  const Nanos end = detector.start + burst.first_second * kSecond + std::llround(burst.seconds * kSecond);
  if (burst.source) {
    const Vector at{0, 0, std::min(5000.F, detector.radius / 2)};
    Stream stream(detector, Process::kSource, second);
    return stream.at_rate(detector.burst_hz, [&](Nanos time) {
      if (time < end)
        events.push_back(stream.deposit(time, stream.random.chance(0.9) ? 2.223 : 4.44, at, kSource));
    });
  }
  // A stream that no second uses, since all of the shower's seconds must agree on the track.
  Stream cause(detector, Process::kShower, -1 - burst.first_second);
  const Track track = cause.track();
  if (second == burst.first_second)
    events.push_back(cause.muon(detector.start + second * kSecond, track, true));
  Stream stream(detector, Process::kShower, second);
  stream.at_rate(detector.burst_hz, [&](Nanos time) {
    const double energy = stream.random.falling(0.1, 15, 1);
    if (time < end) events.push_back(stream.fitted(time, energy, stream.beside(track, 1000)));
  });
}

void add_bursts(const Detector& detector, int64_t second, std::vector<Event>& events) {
  for (const Burst& burst : bursts_in(detector, second)) add_burst(detector, burst, second, events);
}

// All but the low-energy background, with some events of the seconds around.
void add_rarer_events(const Detector& detector, int64_t second, std::vector<Event>& events) {
  add_radioactivity(detector, second, events);
  add_hot_spots(detector, second, events);
  add_noise(detector, second, events);
  add_carbon(detector, second, events);
  add_isomers(detector, second, events);
  add_outer_triggers(detector, second, events);
  add_bursts(detector, second, events);
  add_muons_and_neutrons(detector, second - 1, events);
  add_muons_and_neutrons(detector, second, events);
  for_each_lithium(detector, second, [&](const Event& muon, const Pair&) { events.push_back(muon); });
  for (int64_t cause = second - kPairReach; cause <= second; ++cause)
    for (const Pair& pair : pairs_from(detector, cause, cause >= second - 1))
      events.insert(events.end(), {pair.prompt, pair.delayed});
}

}  // namespace

std::vector<Burst> bursts_in(const Detector& detector, int64_t second) {
  std::vector<Burst> bursts;
  const auto consider = [&](const Burst& burst) {
    const auto since = static_cast<double>(second - burst.first_second);
    if (since >= 0 && since < burst.seconds && !std::ranges::contains(bursts, burst.source, &Burst::source))
      bursts.push_back(burst);
  };
  const auto seconds = static_cast<double>(detector.burst_seconds);
  for (const int64_t first : detector.source_bursts) consider({first, seconds, true});
  for (const int64_t first : detector.showers) consider({first, seconds, false});
  if (detector.bursts_per_day > 0 && second >= 0) {
    // One lies somewhere within each period.
    const int64_t period = std::lround(kDay / detector.bursts_per_day);
    Random random = history_of(detector, Process::kBurstPlan, second / period);
    const double length = random.log_uniform(detector.burst_length.least, detector.burst_length.most);
    const auto offset = static_cast<int64_t>(random.uniform(0, static_cast<double>(period - 1) - length));
    consider({second / period * period + offset, length, random.chance(detector.source_share)});
  }
  return bursts;
}

double radon_hz(const Detector& detector, int64_t second) {
  const Range range = detector.radon_hz;
  if (range.least == range.most) return range.least * detector.dirt;
  const auto at_start_of = [&](int64_t month) {
    return history_of(detector, Process::kRadonDrift, month).log_uniform(range.least, range.most);
  };
  const double first = at_start_of(second / kMonth);
  const double part = static_cast<double>(second % kMonth) / kMonth;
  return detector.dirt * first * std::pow(at_start_of(second / kMonth + 1) / first, part);
}

double steady_hz(const Detector& detector) {
  const auto [least, most] = detector.cluster_neutrons;
  const double cluster = most > 0 ? std::log(most / least) / (1 / least - 1 / most) : 0;
  const double neutrons = detector.neutrons_per_muon + detector.showering_share * cluster;
  double hz = detector.low_energy_hz + detector.outer_hz + detector.radioactivity_hz * detector.dirt +
              kMuonHz * (1 + (1 - kPoolOnlyShare) * neutrons) + 2 * detector.reactor_per_day / kDay +
              2 * (radon_hz(detector, 0) + leak_hz(detector, 0) + detector.isomer_hz);
  for (const HotSpot& spot : detector.hot_spots) hz += spot.hz;
  for (const QualityFlag& flag : detector.quality_flags)
    if (flag.kind != QualityFlag::Kind::kMark) hz += flag.share * kUsualHz;
  return hz * (1 + detector.echo_share);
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
  add_echoes(detector, second, events);
  set_marks(detector, second, events);
  return events;
}

std::vector<Event> muons_in(const Detector& detector, int64_t second) {
  std::vector<Event> events;
  add_outer_triggers(detector, second, events);
  add_muons_and_neutrons(detector, second, events);
  for_each_lithium(detector, second, [&](const Event& muon, const Pair&) { events.push_back(muon); });
  if (std::ranges::contains(bursts_in(detector, second), second, &Burst::first_second))
    add_bursts(detector, second, events);
  std::erase_if(events, [](const Event& event) { return (event.flags & kMuon) == 0; });
  return events;
}

std::vector<Pair> pairs_from(const Detector& detector, int64_t second, bool with_bi_po) {
  std::vector<Pair> pairs;
  for_each_lithium(detector, second, [&](const Event&, const Pair& pair) { pairs.push_back(pair); });
  Stream reactor(detector, Process::kReactor, second);
  reactor.at_rate(detector.reactor_per_day / kDay, [&](Nanos time) {
    pairs.push_back(reactor.with_neutron(PairKind::kReactor, time, reactor.anywhere()));
  });
  if (!with_bi_po) return pairs;
  Stream radon(detector, Process::kBiPo214, second);
  radon.at_rate(radon_hz(detector, second), [&](Nanos time) {
    pairs.push_back(radon.bismuth_polonium(PairKind::kBiPo214, time, 3.27, 164'000, 0.85, radon.anywhere()));
  });
  Stream leak(detector, Process::kLeak, second);
  leak.at_rate(leak_hz(detector, second), [&](Nanos time) {
    const Vector at = leak.around({0, 0, 0.7F * detector.radius}, 0.15 * detector.radius);
    pairs.push_back(leak.bismuth_polonium(PairKind::kBiPo214, time, 3.27, 164'000, 0.85, at));
  });
  Stream thoron(detector, Process::kBiPo212, second);
  thoron.at_rate(0.002 * detector.dirt, [&](Nanos time) {
    pairs.push_back(thoron.bismuth_polonium(PairKind::kBiPo212, time, 2.25, 300, 1.05, thoron.anywhere()));
  });
  return pairs;
}

}  // namespace corrow::sim
