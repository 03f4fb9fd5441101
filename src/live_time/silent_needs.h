#pragma once

#include "live_time/parts.h"
#include "live_time/silences.h"

// A part may give events, but not those that a search needs of it: a tagger misses the muons of a veto, or a
// module gives only noise.
namespace corrow {

// The searches of one inquiry mostly need the same, so it keeps its latest census of each need.
class SilentNeeds {
 public:
  // Throws kInput if the events of a veto fall silent within `times` and its pairs don't show that they truly
  // ceased, or if those of a member do so in some parts and not in others. `all` is the census of all events,
  // and `runs` are the indices of those in scope.
  void require_none(const Plan& plan, const Json& request, const LiveCells& cells, const Parts& parts,
                    const TimeSet& times, const std::vector<uint32_t>& runs, Silences& all, const Ask& ask);

 private:
  struct Census {
    expr::Expression cut;
    std::vector<uint32_t> runs;
    std::unique_ptr<Silences> silences;
  };
  std::map<std::pair<size_t, size_t>, Census> latest_;  // By the index among events_needed(), and of the cut.
};

}  // namespace corrow
