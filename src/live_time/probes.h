#pragma once

#include "base/time_set.h"
#include "live_time/probe_volume.h"
#include "search/pipeline/events.h"
#include "search/pipeline/window.h"

// Probes are imagined pairs: a prompt at any time, and its delayed event `dt` later at the same
// point.
namespace corrow {

// Whether the look's condition reads anything of the pair. If not, an event vetoes the whole detector.
bool depends_on_pair(const Look& look);

// Whether its window goes by the delayed event's time, and whether its condition does.
bool lies_by_delayed(const Look& look);
bool reads_delayed_time(const Look& look);

// Some values of `dt` that stand for pairs which thin out exponentially from one end of the window, as after
// a capture, and have that `mean`. With the mean in the middle, or none, the pairs lie evenly, as accidentals
// do.
std::vector<Nanos> spread_over(Offsets window, std::optional<Nanos> mean);

// Throws kInput if a veto's condition reads something of a pair that a probe doesn't have, such as its
// energy.
void require_probes_suffice(const Plan& plan);

// The times from a probe's prompt that the look sees for any `dt` in that range, or if it is reversed, for
// all.
Offsets window_from_prompt(const Look& look, Offsets dt);

// No event that the look sees is farther than this from either member.
Nanos reach_of(const Look& look, Offsets dt);

// Some probes, in one of their places.
class Probes {
 public:
  // `times` are their prompts'. `points` is empty unless a look needs it. If the probes have `own` times,
  // each misses the events in a look's reach of its own. Both must outlive this.
  Probes(const Plan& plan, Nanos dt, std::vector<Nanos> times, std::span<const ProbeVolume::Point> points,
         std::span<const Nanos> own)
      : plan_(plan), dt_(dt), times_(std::move(times)), points_(points), own_(own) {}

  // Visits, in batches, the events that `look` matches for each probe until that is `settled`. `dt` is for
  // its window.
  void for_each_match(Reader& reader, const Look& look, Offsets dt, const std::vector<uint8_t>& settled,
                      const std::function<void(const Events&, const Matches&)>& visit);
  // The indices of those of `candidates` that pass `condition`.
  Indices select(const expr::Program& condition, const Events& events, const Matches& candidates);

 private:
  const Column& column_for(const expr::Input& input);

  const Plan& plan_;
  Nanos dt_;
  std::vector<Nanos> times_;
  std::span<const ProbeVolume::Point> points_;
  std::span<const Nanos> own_;
  std::map<std::pair<std::string, Nanos>, Column> columns_;  // By name, and what is added to a time.
};

}  // namespace corrow
