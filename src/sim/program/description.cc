#include "sim/program/description.h"

#include <array>

#include "sim/readout.h"

namespace corrow::sim {
namespace {

Json ends(Range range) { return {range.least, range.most}; }

Json quality_flags(const Detector& detector) {
  constexpr std::array kKinds = {"mark", "noise", "no fit"};
  Json flags = Json::array();
  for (const QualityFlag& flag : detector.quality_flags)
    flags.push_back({{"column", flag.column.name},
                     {"bit", flag.bit},
                     {"share", flag.share},
                     {"kind", kKinds[std::to_underlying(flag.kind)]}});
  return flags;
}

Json hot_spots(const Detector& detector) {
  Json spots = Json::array();
  for (const HotSpot& spot : detector.hot_spots)
    spots.push_back({{"at", {spot.at.x, spot.at.y, spot.at.z}},
                     {"hz", spot.hz},
                     {"mean_energy", spot.mean_energy},
                     {"flag", spot.flag ? Json(*spot.flag) : Json()}});
  return spots;
}

Json bursts(const Detector& detector, std::span<const uint32_t> runs) {
  Json found = Json::array();
  for (const uint32_t run : runs) {
    const Interval recorded = detector.recorded(run);
    for (Nanos time = recorded.start; time < recorded.end; time += kSecond) {
      const int64_t second = (time - detector.start) / kSecond;
      for (const Burst& burst : bursts_in(detector, second))
        if (burst.first_second == second)
          found.push_back(
              {{"time", time}, {"seconds", burst.seconds}, {"kind", burst.source ? "source" : "shower"}});
    }
  }
  return found;
}

Json corrections(const Detector& detector, std::span<const uint32_t> runs) {
  Json found = Json::array();
  for (const uint32_t run : runs) {
    const auto [centre, scale] = correction_at(detector, detector.recorded(run).start);
    found.push_back({{"run", run}, {"scale", scale}, {"x", centre.x}, {"y", centre.y}, {"z", centre.z}});
  }
  return found;
}

}  // namespace

Json description(const Detector& detector, std::span<const uint32_t> runs) {
  constexpr std::array kFailedFits = {"NaN", "sentinel", "origin", "wild"};
  Json columns;
  for (const Field& field : detector.schema()) columns[field.name] = type_name(field.type);
  return {
      {"columns", columns},
      {"hz", steady_hz(detector)},
      {"radius", detector.radius},
      {"length_scale", detector.length_scale()},
      {"modules", detector.modules},
      {"low_energy_hz", detector.low_energy_hz},
      {"radioactivity_hz", detector.radioactivity_hz * detector.dirt},
      {"radon_hz", radon_hz(detector, (detector.recorded(runs.front()).start - detector.start) / kSecond)},
      {"radon_range", ends(detector.radon_hz)},
      {"capture_energy", detector.capture_energy},
      {"capture_nanos", detector.capture_nanos},
      {"hits_per_mev", detector.hits_per_mev},
      {"run_seconds", detector.run_seconds},
      {"tick", detector.tick},
      {"echo_share", detector.echo_share},
      {"flags_muons", detector.flags_muons},
      {"set_means_passed", detector.set_means_passed},
      {"drift", detector.drift},
      {"leak_hz", detector.leak_hz},
      {"isomer_hz", detector.isomer_hz},
      {"carbon_per_neutron", detector.carbon_per_neutron},
      {"failed_fit", kFailedFits[std::to_underlying(detector.failed_fit)]},
      {"corrections", corrections(detector, runs)},
      {"outer_hz", detector.outer_hz},
      {"neutrons_per_muon", detector.neutrons_per_muon},
      {"showering_share", detector.showering_share},
      {"cluster_neutrons", ends(detector.cluster_neutrons)},
      {"cluster_spread", detector.cluster_spread},
      {"boron_per_neutron", detector.boron_per_neutron},
      {"quality_flags", quality_flags(detector)},
      {"hot_spots", hot_spots(detector)},
      {"bursts_per_day", detector.bursts_per_day},
      {"bursts", bursts(detector, runs)}};
}

}  // namespace corrow::sim
