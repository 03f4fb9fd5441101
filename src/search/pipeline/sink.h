#pragma once

#include "search/pipeline/events.h"
#include "search/search.h"

namespace corrow {

class RowSets;

// The keys of a Tally.
inline constexpr uint64_t kCountKey = 0;
inline constexpr uint64_t kEntriesKey = 1;
inline constexpr uint64_t kWindowStepKey = 2;  // The steps of the cut flow; each veto's follows.
inline constexpr uint64_t kWhereStepKey = 3;
inline constexpr uint64_t kShiftedWindowStepKey = 4;  // With shifts, in place of kWindowStepKey.
inline constexpr uint64_t kFirstVetoStepKey = 5;
inline constexpr uint64_t kFirstOutputKey = uint64_t{1} << 32;  // From here on, each Output's own.

// A tally of several searches has a slot for each. Slot 0 has what they share.
inline constexpr int kSlotBits = 40;
inline uint64_t key_for(size_t variant, uint64_t key) { return (uint64_t{variant + 1} << kSlotBits) + key; }

inline uint64_t window_step_key(const SearchSpec& search) {
  return search.shifts ? kShiftedWindowStepKey : kWindowStepKey;
}

// The end of the pipeline: it takes one page's pairs, on one thread. The pipeline counts them itself, so this
// one, which does nothing, serves counts and cut flows.
class Sink {
 public:
  explicit Sink(const Schema* schema = nullptr, bool needs_near = false)
      : schema(schema), needs_near(needs_near) {}
  virtual ~Sink() = default;

  // One or more pairs, in order. If the plan stands for several searches, no near or veto has looked at them.
  virtual void add(const Tuples& /*pairs*/, Page& /*page*/) {}
  // The same for each of the first `variants` sets of the pairs, each in its own slot of the tally.
  virtual void add_sets(const Tuples& /*pairs*/, const RowSets& /*sets*/, size_t /*variants*/,
                        Page& /*page*/) {}
  // Adds to the page what it has held back.
  virtual void finish(Page& /*page*/) {}

  const Schema* const schema;  // Of the rows that add() appends, if any.
  const bool needs_near;       // Whether add() reads the pairs' near columns.
};

}  // namespace corrow
