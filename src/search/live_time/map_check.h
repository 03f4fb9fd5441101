#pragma once

#include "search/live_time/probe_volume.h"
#include "search/outputs/output.h"

namespace corrow {

// A table or a formula by place, a map, may correct an energy or set its limit. That is an efficiency, unless
// it shuts a place out, which depends on the events. This sorts them by the map's value where they lie, and
// looks for values at which next to none passes, although many would at the map's other values.
class MapCheck {
 public:
  // Takes the keys of a Tally from `first_key` on.
  MapCheck(const Plan& plan, const ProbeVolume& volume, uint64_t first_key);

  // Adds events that lie in the volume.
  void count(const Tuples& events, Page& page) const;
  // Throws kInput if there are such values.
  void conclude(const Tally& total) const;
  bool is_idle() const { return maps_.empty(); }

 private:
  enum Sum : uint8_t { kAll, kCouldPass, kPassed, kSums };
  struct Map {
    expr::Span written;
    std::vector<double> levels;  // Some of its values, ascending. A band is one of them, or lies between two.
    expr::Program value;
    expr::Program cut;
    expr::Program at_any_level;
  };

  void add_maps(const Plan& plan, const ProbeVolume& volume, const expr::Expression& cut);
  uint64_t key(size_t map, size_t band, Sum sum) const;

  uint64_t first_key_;
  std::vector<Map> maps_;
};

}  // namespace corrow
