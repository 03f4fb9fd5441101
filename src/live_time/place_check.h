#pragma once

#include "live_time/extents.h"
#include "live_time/live_cells.h"
#include "live_time/probe_volume.h"
#include "search/outputs/output.h"

namespace corrow {

// Probes know only their position, so they fill parts of the volume that lie outside the detector, or that a
// cut such as `module == 1` shuts out. Only the data can tell such a cut from one such as `psd < 0.3`. This
// looks in each stretch of the scope for a part of the volume in which there is no event, or in which none
// passes one of the cuts that probes can't follow. The verdict is that on all of the stretch's events, though
// it reads only until they fill the volume, which no further event could undo.
class PlaceCheck {
 public:
  // `of_cuts` is volume_of_cuts(). `volume` must outlive it.
  PlaceCheck(const Plan& plan, const expr::Expression& of_cuts, const ProbeVolume& volume,
             const LiveCells& cells);

  // The stretches that start within `owned`.
  std::span<const Interval> stretches_from(Interval owned) const;
  // `times` are the live ones of such a stretch. Throws kInput if there is such a part, or if the first
  // stretch is too small to show that there is none.
  void judge(const Interval& stretch, const TimeSet& times, Reader& reader) const;
  // Adds the stretches to the options of a request with a narrowed scope.
  void complete_narrowed(Json& options) const;

 private:
  struct Suspect {
    std::optional<expr::Span> written;  // Nullopt for the last suspect, which passes every event.
    expr::Program sampled;
    expr::Program cut;
    std::optional<expr::Program> beside;  // As `sampled`, in what only the option `volume` leaves out.
  };
  static constexpr size_t kBeside = ProbeVolume::kCells;

  // What one suspect's events have shown.
  struct Seen {
    std::array<std::array<int64_t, 2>, kBeside + 1> counts{};  // By cell: those that fail, and that pass.
    Extents::Reach reach;
    bool fills = false;
  };

  void count(const Tuples& events, const TimeSet& times, std::span<Seen> all) const;
  double share_without(const Seen& seen) const;
  // Returns how many pass.
  int64_t refuse_shut_cells(const Suspect& suspect, const Seen& seen) const;

  const ProbeVolume& volume_;
  const bool volume_is_given_;
  const Extents extents_;
  const std::vector<Interval> stretches_;
  std::vector<Suspect> suspects_;
  std::vector<expr::Program> axes_;
};

}  // namespace corrow
