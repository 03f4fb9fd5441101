#pragma once

#include "live_time/extents.h"
#include "live_time/live_cells.h"
#include "live_time/probe_volume.h"
#include "search/outputs/output.h"

namespace corrow {

// Probes know only their position, so they fill parts of the volume that lie outside the detector, or that a
// cut such as `module == 1` shuts out. Only the data can tell such a cut from one such as `psd < 0.3`. This
// takes samples of events across the scope, and looks in each for a part of the volume in which there is
// none, or in which none passes one of the cuts that probes can't follow.
class PlaceCheck {
 public:
  // Takes the keys of a Tally from `first_key` on. `of_cuts` is volume_of_cuts(). `volume` must outlive it.
  PlaceCheck(const Plan& plan, const expr::Expression& of_cuts, const ProbeVolume& volume,
             const LiveCells& cells, uint64_t first_key);

  // Adds those of the events in `times` that lie in a sample.
  void count(const TimeSet& times, Reader& reader, Page& page) const;
  // Throws kInput if there is such a part, or if the first sample is too small to show that there is none.
  void conclude(const Tally& total) const;
  // Adds the samples to the options of a request with a narrowed scope.
  void complete_narrowed(Json& options) const;

 private:
  struct Suspect {
    std::optional<expr::Span> written;  // Nullopt for the last suspect, which passes every event.
    expr::Program sampled;
    expr::Program cut;
    std::optional<expr::Program> beside;  // As `sampled`, in what only the option `volume` leaves out.
  };
  static constexpr size_t kBeside = ProbeVolume::kCells;

  // The keys of one sample.
  struct Keys {
    uint64_t first;
    size_t suspects;

    uint64_t of(size_t suspect, size_t cell, bool passed) const {
      return cell == kBeside ? extent(suspects) + suspect * 2 + passed
                             : first + (suspect * ProbeVolume::kCells + cell) * 2 + passed;
    }
    uint64_t extent(size_t suspect) const {
      return first + suspects * ProbeVolume::kCells * 2 + suspect * Extents::kKeys;
    }
  };

  Keys keys_of(size_t sample) const {
    return {first_key_ + sample * Keys{0, suspects_.size()}.of(suspects_.size(), kBeside, false),
            suspects_.size()};
  }
  void count(const Keys& keys, const TimeSet& times, Reader& reader, Page& page) const;
  void conclude(const Keys& keys, const Tally& total) const;
  // Returns how many of the sample pass.
  int64_t refuse_shut_cells(const Keys& keys, size_t suspect, const Tally& total) const;

  const ProbeVolume& volume_;
  const bool volume_is_given_;
  const Extents extents_;
  uint64_t first_key_;
  std::vector<Interval> samples_;  // The first starts with the scope.
  std::vector<Suspect> suspects_;
  std::vector<expr::Program> axes_;
};

}  // namespace corrow
