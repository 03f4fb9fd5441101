#include "sim/draw.h"

#include <array>
#include <charconv>

#include "base/error.h"
#include "sim/physics.h"

namespace corrow::sim {
namespace {

constexpr unsigned kFixedFlagBits = 5;

const std::array<Field, 3> kFlagColumns = {
    {{"flags", Type::kUInt32}, {"checks", Type::kUInt64}, {"quality", Type::kUInt16}}};

// `count` flags at free bits of the first `columns` columns, which must have room for them.
std::vector<QualityFlag> draw_flags(Random& random, size_t count, size_t columns) {
  std::vector<QualityFlag> flags;
  while (flags.size() < count) {
    const size_t column = random.bits() % columns;
    const auto bit = static_cast<unsigned>(random.bits() % (8 * width(kFlagColumns[column].type)));
    const auto same = [&](const QualityFlag& flag) {
      return flag.column == kFlagColumns[column] && flag.bit == bit;
    };
    if ((column == 0 && bit < kFixedFlagBits) || std::ranges::any_of(flags, same)) continue;
    flags.push_back({kFlagColumns[column], bit, random.log_uniform(1e-5, 0.05),
                     static_cast<QualityFlag::Kind>(random.bits() % 3)});
  }
  return flags;
}

double flagged_share(const Detector& detector) {
  double sum = 0;
  for (const QualityFlag& flag : detector.quality_flags) sum += flag.share;
  return sum;
}

void draw_readout(Random random, Detector& detector) {
  const double sort = random.uniform();
  if (sort < 0.15) {
    detector.modules = 2 + random.bits() % 7;
  } else {
    // Uniform in the square root: most are large, and a fifth are under 2.5 m.
    detector.radius = std::round(std::pow(random.uniform(std::sqrt(500), std::sqrt(20'000)), 2));
  }
  const double target = random.uniform();
  if (target < 0.2) {  // Lithium-6, whose capture lies among the lowest energies.
    detector.capture_energy = 0.55;
    detector.capture_nanos = 50'000;
    detector.pulse_shape = true;
  } else if (target < 0.4) {  // Gadolinium.
    detector.capture_energy = 8;
    detector.capture_nanos = 30'000;
  }
  if (!detector.pulse_shape && random.chance(0.35))
    detector.hits_per_mev = std::round(random.log_uniform(100, 1200));
}

void draw_spallation(Random random, Detector& detector) {
  detector.neutrons_per_muon = random.log_uniform(0.02, 0.3);
  detector.showering_share = random.log_uniform(0.001, 0.01);
  detector.cluster_neutrons = {10, std::round(random.log_uniform(100, 600))};
  detector.cluster_spread = std::round(random.uniform(500, 1200));
  detector.boron_per_neutron = random.uniform(0.01, 0.05);
  if (random.chance(detector.modules > 0 ? 0.8 : 0.2)) detector.outer_hz = random.log_uniform(20, 400);
}

void draw_quality(Random random, Detector& detector) {
  const size_t count = random.bits() % (41 - kFixedFlagBits);
  const size_t columns = std::max<size_t>(1 + random.bits() % 3, count > 32 - kFixedFlagBits ? 2 : 1);
  detector.quality_flags = draw_flags(random, count, columns);
  const double excess = std::max(1.0, flagged_share(detector) / 0.195);
  for (QualityFlag& flag : detector.quality_flags) flag.share = std::max(1e-5, flag.share / excess);
}

void draw_backgrounds(Random random, Detector& detector) {
  detector.radioactivity_hz = random.log_uniform(0.02, 0.5) * kUsualHz;
  const auto [least, most] = std::minmax({random.log_uniform(0.01, 100), random.log_uniform(0.01, 100)});
  detector.radon_hz = {least, most};
  for (auto spots = random.bits() % 3; spots > 0; --spots) {
    HotSpot& spot = detector.hot_spots.emplace_back(random.in_ball() * (0.99F * detector.radius));
    spot.hz = random.log_uniform(1, 100);
    spot.mean_energy = random.log_uniform(0.2, 2);
    if (!detector.quality_flags.empty() && random.chance(0.5))
      spot.flag = random.bits() % detector.quality_flags.size();
  }
  if (random.chance(0.8)) {
    detector.bursts_per_day = random.log_uniform(0.3, 5);
    detector.burst_length = {0.1, 30};
    detector.source_share = 0.25;
  }
}

void draw_quirks(Random random, Detector& detector) {
  constexpr std::array kTicks = {1, 4, 8, 16, 20, 25};
  detector.tick = kTicks[random.bits() % kTicks.size()];
  if (detector.tick > 1) detector.echo_share = random.log_uniform(0.003, 0.04);
  detector.failed_fit = static_cast<FailedFit>(random.bits() % 4);
  detector.has_energy = random.chance(0.5) || detector.hits_per_mev == 0;
  detector.flags_muons = random.chance(0.7);
  detector.set_means_passed = random.chance(0.6);
  detector.applied_masks = random.chance(0.6) && detector.set_means_passed;
  if (random.chance(0.75)) {
    detector.centre =
        random.direction() * static_cast<float>(random.uniform(30, 200) * detector.length_scale());
    detector.drift = random.log_uniform(0.005, 0.06);
  }
  if (random.chance(0.4)) detector.leak_hz = random.log_uniform(1, 100);
  detector.isomer_hz = random.log_uniform(0.001, 1);
  detector.carbon_per_neutron = random.uniform(0.1, 0.3);
}

Detector harsh() {
  Detector detector{.radioactivity_hz = 150,
                    .radon_hz = {0.1, 10},
                    .hot_spots = {{.at = {9000, -4000, 11'000}, .hz = 20, .mean_energy = 0.5}},
                    .neutrons_per_muon = 0.1,
                    .cluster_neutrons = {10, 400},
                    .cluster_spread = 800,
                    .boron_per_neutron = 0.03,
                    .bursts_per_day = 1,
                    .burst_length = {10, 10}};
  // A dozen flags on a tenth of the events.
  const std::array shares = {0.04, 0.025, 0.015, 0.01, 0.005, 0.003, 0.001, 5e-4, 3e-4, 1e-4, 5e-5, 1e-5};
  for (unsigned i = 0; i < shares.size(); ++i)
    detector.quality_flags.push_back({kFlagColumns[i % 2], kFixedFlagBits + (2 + 3 * (i % 2)) * i, shares[i],
                                      static_cast<QualityFlag::Kind>(i % 3)});
  return detector;
}

Detector drawn(uint64_t seed) {
  const Random random(seed);
  Detector detector{.history = seed};
  draw_readout(random.fork(0), detector);
  draw_spallation(random.fork(1), detector);
  draw_quality(random.fork(2), detector);
  draw_backgrounds(random.fork(3), detector);
  draw_quirks(random.fork(4), detector);
  return detector;
}

// Low energies fill up the trigger rate.
Detector filled(Detector detector) {
  detector.low_energy_hz = 0;
  detector.low_energy_hz =
      std::max(100.0, std::round((kUsualHz - steady_hz(detector)) / (1 + detector.echo_share)));
  return detector;
}

}  // namespace

Detector detector_named(std::string_view name) {
  if (name == "juno") return {};
  if (name == "harsh") return filled(harsh());
  uint64_t seed = 0;
  const auto [end, error] = std::from_chars(name.begin(), name.end(), seed);
  if (error != std::errc{} || end != name.end())
    fail(Fault::kInput, "there is no detector `{}`: name juno, harsh, or a whole number to draw one from",
         name);
  return filled(drawn(seed));
}

}  // namespace corrow::sim
