#pragma once

#include "search/pipeline/looks.h"
#include "search/pipeline/pager.h"

namespace corrow {

// What the members alone have shown of some pairs.
struct Known {
  Looks settled;                         // These would drop none.
  const VetoPlan* dropped_by = nullptr;  // It drops all. Those before it are settled.
};

// Puts pairs through their shifts, the rest of `where`, the nears and the vetoes, and gives the pager those
// that are left. For a cut flow it tallies each step.
class Judge {
 public:
  // The arguments outlive this.
  Judge(const Plan& plan, Sink& sink, Pager& pager) : plan_(plan), sink_(sink), pager_(pager) {}

  // They are in order, and have passed the kernel's part of Plan::pair_condition.
  void take(Tuples pairs, const Known& known);

  // Whether take() would do no more than count them.
  bool only_counts(const Known& known) const;
  void take_count(int64_t pairs, const Known& known);

 private:
  bool is_flow() const { return plan_.request.output == SearchOutput::kCutFlow; }
  // Each check is a number in Plan::check_yields.
  Indices by_price(const Tuples& pairs) const;
  void apply(std::span<const uint32_t> checks, Tuples& pairs, const Known& known);
  // Nullopt if it has nothing to test.
  std::optional<Indices> passing(size_t check, Tuples& pairs, const Known& known) const;

  const Plan& plan_;
  Sink& sink_;
  Pager& pager_;
};

}  // namespace corrow
