#pragma once

#include "search/pipeline/pair_counter.h"

namespace corrow {

// Finds a page's candidates from the exact values of the members.
class ExactPairs {
 public:
  // The arguments outlive this.
  ExactPairs(Reader& reader, Pager& pager, Judge& judge);

  // Moves the cursor on through the next chunk of prompts before row `end`, and has their pairs judged.
  void step(uint64_t end);

 private:
  struct Chunks;

  // Whether the page should end within a step.
  bool is_full() const;
  size_t take_singles(Tuples singles);
  // Returns how many of the prompts it finished; or 0, if it stopped part way and has moved the cursor there.
  size_t pair_up(const Tuples& prompts);
  // The same for shifts that lie far apart. Each prompt is an anchor once for each stretch, and the group is
  // as large as lets one chunk hold all their windows, if it holds those of one.
  size_t pair_up_by_stretches(const Tuples& prompts);
  // Without a limit on distance, each event between the windows of two shifts makes a pair that is then
  // dropped. Where `delayed` shows that these are most of the work, this parts the stretches there, once.
  bool part_stretches(const Events& delayed);
  // Those whose windows start `before` then.
  size_t convoy_size(const Events& prompts, Nanos before) const;
  // Returns as pair_up() does.
  size_t pair_up_in_convoy(Convoy convoy, const Tuples& anchors, const Windows& windows, Chunks& delayed);
  // False if the page filled up first.
  bool match(const Tuples& prompts, const Events& delayed, Spans& spans, Convoy* convoy = nullptr);
  // The same, with about so many `expected` matches.
  bool count(const Events& prompts, const Events& delayed, const Screen& screen, double expected,
             Spans& spans, Convoy* convoy);
  // For a cut flow, the pairs of the first so many spans. It may drop the others.
  void tally_window(const Events& prompts, const Events& delayed, Spans& spans, size_t anchors);
  // For the first `count` prompts, the delayed events in its window that come after it in event order.
  Spans later_events(const Events& prompts, const Events& delayed, const Windows& windows,
                     size_t count) const;

  Reader& reader_;
  const Plan& plan_;
  Pager& pager_;
  Judge& judge_;
  std::span<const Offsets> stretches_;  // The plan's, or else these.
  std::vector<Offsets> finer_stretches_;
  bool screened_ = false;
  const bool has_time_;      // The page was not out of time from the start.
  Clock::time_point until_;  // The step may go on so long.
  const size_t usual_group_;
  size_t group_;
};

}  // namespace corrow
