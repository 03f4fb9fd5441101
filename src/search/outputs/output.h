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

// The fewest that take more than `bytes`; SIZE_MAX if they have no columns.
size_t rows_that_fill(const Schema& schema, size_t bytes);

// The part of a search's scope that lies in one run, between two times.
struct ScopePart {
  uint32_t run;
  Interval times;
};

// What a search makes of its pairs: one for each `output` of the request. Safe to use from many threads.
class Output {
 public:
  virtual ~Output() = default;

  // The columns of the rows that add() appends.
  virtual const Schema& schema() const;
  // Whether add() reads the pairs' near columns.
  virtual bool needs_near() const { return false; }

  // Whether find_pairs() may end its page, whatever the limits.
  virtual bool has_enough() const { return false; }

  // Search::bins().
  virtual size_t bins() const { return 1; }

  // False if the segment's rows need no slice.
  virtual bool has_work(const Plan& plan, const Timeline::Segment& segment) const;

  // What run() needs to know of the scope, for slices in this segment.
  virtual std::vector<ScopePart> scope_used(const Plan& plan, const Timeline::Segment& segment) const;
  // Adds to a request with only such parts whatever else run() takes from the whole scope.
  virtual void complete_narrowed(Json& /*request*/) const {}

  // Adds pairs of the result to a page. They are in order, and already counted.
  virtual void add(const Tuples& /*pairs*/, Page& /*page*/) const {}

  // The same for each of the first `variants` sets of the pairs, each in its own slot of the tally.
  virtual void add_sets(const Tuples& /*pairs*/, const RowSets& /*sets*/, size_t /*variants*/,
                        Page& /*page*/) const {}
  // In place of add(), if the plan stands for several searches. No near or veto has looked at these yet.
  virtual void add_unvetoed(Tuples& /*pairs*/, Page& /*page*/) const {}

  // Finds the slice's pairs and gives them to add(), unless this output has no use for pairs.
  virtual Page run(const Slice& slice, const PageLimits& limits, Reader& reader) const;

  // Search::check_so_far().
  virtual void check_so_far(const Tally& /*total*/) const {}
  // Adds its own keys to the report.
  virtual void report(const Tally& /*total*/, Json& /*report*/) const {}
};

std::unique_ptr<Output> rows_output(const Plan& plan);
std::unique_ptr<Output> cut_flow_output(const SearchSpec& search);
std::unique_ptr<Output> explain_output(const Plan& plan);
std::unique_ptr<Output> histogram_output(const Plan& plan);

}  // namespace corrow
