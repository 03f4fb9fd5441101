#pragma once

#include "base/time_set.h"
#include "search/pipeline/events.h"

namespace corrow {

// The times at which vetoes of the whole detector drop a probe. It is asked several questions at once, for
// probes of another `dt` or in another place, and reads each kind of vetoing event once for them all.
class DeadTime {
 public:
  // Adds a question about probes of this `dt` under `looks`, none of which depends on the pair. Returns its
  // number, which questions with the same answer share.
  size_t ask(const Plan& plan, std::span<const Look* const> looks, Offsets dt);

  // For each number, the dead prompt times in `times`, and perhaps others.
  std::vector<TimeSet> answers(Reader& reader, const TimeSet& times) const;

 private:
  struct Kind {
    const Look* look;              // The first that sees these events.
    std::vector<Offsets> windows;  // From the prompt.
  };
  using Question = std::vector<std::pair<size_t, size_t>>;  // Indices of kinds, and of their windows.

  std::vector<Kind> kinds_;
  std::vector<Question> questions_;
};

}  // namespace corrow
