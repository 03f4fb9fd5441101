#pragma once

#include "search/pipeline/judge.h"
#include "search/pipeline/thinning.h"

namespace corrow {

// The one window join: finds the pairs of a page's prompts, and has them judged.
//
// It lists the rarer member first, and the other only in the windows of those that the vetoes leave. Either
// way it then goes from each prompt to its delayed events, a chunk of those at a time.
class Join {
 public:
  // The arguments outlive this.
  Join(Reader& reader, Pager& pager, Judge& judge)
      : reader_(reader), plan_(reader.plan()), pager_(pager), judge_(judge) {}

  // Takes on the first of these prompts, which lie in one segment. Returns the row before which it has found
  // all that the pager wants. No delayed event before row `first_delayed` counts.
  uint64_t step(RowRange prompts, uint64_t first_delayed);

 private:
  uint64_t end_of_step(RowRange rows) const;
  // Only one that `is_long` repays any planning.
  uint64_t step(RowRange rows, uint64_t first_delayed, bool is_long);
  size_t prompts_at_once(Interval times) const;
  Interval times_around(RowRange rows) const;
  // The times from a prompt at which delayed events are tried, where so many lie in `times`.
  std::vector<Offsets> stretches_for(size_t events, Interval times) const;
  // Those at which the partners of these members of `role` may lie, and perhaps others.
  TimeSet times_of_partners(const Events& members, size_t role) const;
  // The delayed events of these prompts, or of as many as it leaves in `rows`, if they are the rarer member.
  std::optional<Members> delayed_first(RowRange& rows);
  double expected_events(size_t role, Interval times, double entries) const;
  // Of one prompt, under all shifts.
  double windows_length() const;
  double cost_of_partners(const ScanCost& partners, double members) const;
  void thin_lead(Members& members, size_t role) const;

  // How many of the first prompts the pager wants with a delayed event from this row on.
  size_t count_wanted(const Events& prompts, uint64_t delayed) const;
  void take_singles(const Events& singles);
  void pair_up(Members prompts, uint64_t first_delayed);
  // The page may run out of time only `at_first`, in the first chunk that these prompts meet.
  void pair_up(Members prompts, Members delayed, bool at_first);
  bool pays_to_walk_back(const Members& prompts, const Members& delayed) const;
  void judge_all(const Events& prompts, const Events& delayed, const Matches& matches, const Known& known,
                 bool at_first);
  // The pairs in these spans of Plan::span(), if the window or its shifts take an even share of them.
  double tries_in(const Spans& spans) const;
  // Applies vetoes to members for as long as those have several pairs each. It keeps up their spans.
  // Returns about how many pairs they had before, or more if those are few.
  double thin_crowds(Members& prompts, Members& delayed, Spans& spans) const;
  // Of the events in the spans, by a sample.
  double matching_share(const Events& prompts, const Events& delayed, const Spans& spans) const;
  // For a cut flow with about so many `pairs`.
  void pair_up_by_fates(const Events& prompts, const Events& delayed, double pairs, bool at_first);
  // The spans are those of Plan::span().
  void match_in_groups(const Events& prompts, const Events& delayed, Spans spans, const Known& known,
                       bool at_first);
  void match(const Events& events, const Events& delayed, Spans spans, const Known& known, bool at_first);

  size_t batch();
  void judge(Tuples pairs, const Known& known);
  void got_going();
  bool is_out_of_time() const;

  Reader& reader_;
  const Plan& plan_;
  Pager& pager_;
  Judge& judge_;
  size_t steps_ = 0;
  size_t batches_ = 0;
  Clock::time_point began_;                  // The step.
  std::optional<Clock::time_point> leeway_;  // It may go on so long, once it has got going.
};

}  // namespace corrow
