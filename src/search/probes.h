#pragma once

#include "base/time_set.h"
#include "search/events.h"
#include "search/probe_volume.h"

// Probes are imagined pairs: a prompt at any time, and its delayed event ProbeSpec::dt later at the same
// point.
namespace corrow {

// Whether the look's condition reads anything of the pair. If not, an event vetoes the whole detector.
bool depends_on_pair(const Look& look);

// Throws kInput if the veto reads something of a pair that a probe doesn't have, such as its energy.
void require_probes_suffice(const VetoPlan& veto);

// The prompt times in `times`, and perhaps others, at which `look` matches. It doesn't depend on the pair.
TimeSet vetoed_times(Reader& reader, const Look& look, const TimeSet& times);

struct Probes {
  std::vector<Nanos> times;  // Of their prompts; ascending.
  std::vector<ProbeVolume::Point> points;
};

// Sets vetoed[i] for each probe that `look` matches.
void mark_vetoed(Reader& reader, const Look& look, const Probes& probes, std::vector<uint8_t>& vetoed);

}  // namespace corrow
