#pragma once

#include "search/live_time/probe_volume.h"
#include "search/outputs/output.h"

namespace corrow {

// Probes know only their position, so they fill parts of the volume that a cut such as `module == 1` shuts
// out. Only the data can tell such a cut from one such as `psd < 0.3`: this tries each cut on the user's own
// columns on a sample of events, and looks for a part of the volume in which none passes.
class PlaceCheck {
 public:
  static constexpr double kSampleEvents = 1 << 17;

  // Takes the keys of a Tally from `first_key` on. `volume` must outlive it.
  PlaceCheck(const Plan& plan, const ProbeVolume& volume, uint64_t first_key);

  // Adds the events in `times` to the sample.
  void count(const TimeSet& times, Reader& reader, Page& page) const;
  // Throws kInput if a cut stands for a place.
  void conclude(const Tally& total) const;

 private:
  struct Suspect {
    expr::Span written;
    expr::Program sampled;
    expr::Program cut;
  };

  uint64_t key(size_t suspect, size_t cell, bool passed) const {
    return first_key_ + (suspect * ProbeVolume::kCells + cell) * 2 + passed;
  }

  const ProbeVolume& volume_;
  uint64_t first_key_;
  std::vector<Suspect> suspects_;
  std::vector<expr::Program> axes_;
};

}  // namespace corrow
