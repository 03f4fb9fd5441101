#pragma once

#include "search/live_time/extents.h"
#include "search/outputs/output.h"

namespace corrow {

// Probes know only their position, so they fill parts of the volume that lie outside the detector, or that a
// cut such as `module == 1` shuts out. Only the data can tell such a cut from one such as `psd < 0.3`. This
// takes a sample of events, and looks for a part of the volume in which there is none, or in which none
// passes one of the cuts on the user's own columns.
class PlaceCheck {
 public:
  static constexpr double kSampleEvents = 1 << 17;

  // Takes the keys of a Tally from `first_key` on. `volume` must outlive it.
  PlaceCheck(const Plan& plan, const ProbeVolume& volume, uint64_t first_key);

  // Adds the events in `times` to the sample.
  void count(const TimeSet& times, Reader& reader, Page& page) const;
  // Throws kInput if there is such a part, or if the sample is too small to show that there is none.
  void conclude(const Tally& total) const;

 private:
  struct Suspect {
    std::optional<expr::Span> written;  // Nullopt for the last suspect, which passes every event.
    expr::Program sampled;
    expr::Program cut;
  };

  uint64_t key(size_t suspect, size_t cell, bool passed) const {
    return first_key_ + (suspect * ProbeVolume::kCells + cell) * 2 + passed;
  }

  uint64_t extent_key(size_t suspect) const {
    return key(suspects_.size(), 0, false) + suspect * Extents::kKeys;
  }
  // Returns how many of the sample pass.
  int64_t refuse_shut_cells(size_t suspect, const Tally& total) const;

  const ProbeVolume& volume_;
  const bool volume_is_given_;
  const Extents extents_;
  uint64_t first_key_;
  std::vector<Suspect> suspects_;
  std::vector<expr::Program> axes_;
};

}  // namespace corrow
