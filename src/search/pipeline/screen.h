#pragma once

#include "search/pipeline/vetoes.h"

namespace corrow {

// Where each event is in many pairs, the vetoes look around each event once, which settles most pairs either
// way. Each veto's events are listed once, for that and for the pairs that are left in doubt.
class Screen {
 public:
  // What the vetoes make of one event's pairs. In a cut flow, each is the first in order.
  struct Fate {
    uint16_t sure;      // A veto that drops them all, or the number of vetoes.
    uint16_t doubtful;  // One that may drop some, likewise. It is no later.
    Doubt doubts;

    // That of its pair with the other.
    Fate with(const Fate& other) const {
      return {std::min(sure, other.sure), std::min(doubtful, other.doubtful),
              static_cast<Doubt>(doubts | other.doubts)};
    }
    bool is_settled() const { return sure == doubtful; }
  };

  // No batch that is open by then may be closed before this is destroyed.
  Screen(const Events& prompts, const Events& delayed);

  std::span<const Fate> prompts() const { return sides_[0].fates; }
  std::span<const Fate> delayed() const { return sides_[1].fates; }
  // Whether the search has any use for the event's pairs.
  bool matters(const Fate& fate) const { return is_flow_ || fate.sure == none_; }
  // Candidates::listed.
  std::span<const Events* const> listed() const { return listed_; }

  // Empties the spans of the prompts that don't matter.
  void skip_dead_prompts(Spans& spans) const;
  // The matches that it can't drop. For a cut flow it tallies the others.
  Candidates sift(const Tuples& prompts, const Events& delayed, const Matches& matches, Page& page) const;
  // Tallies pairs that pass `where`, given how many have each Fate::sure.
  void tally(std::span<const int64_t> pairs, Page& page) const;

 private:
  struct Side {
    Side(expr::Subject own, const Events& events, uint16_t vetoes);

    expr::Subject member;
    std::vector<Fate> fates;
    Indices among;       // The events that are still looked around. Some may have been dropped.
    Tuples anchors;      // Those.
    size_t dropped = 0;  // Of those.
  };

  // The events of these vetoes, which differ only in their place. Null if they are too many.
  const Events* list(std::span<const VetoPlan> vetoes);
  void look_around(Side& side, const Side& other, uint16_t veto);

  Reader& reader_;
  const Reader::Scope scope_;
  const Plan& plan_;
  const bool is_flow_;
  const uint16_t none_;
  std::array<Side, 2> sides_;
  std::list<Events> lists_;
  std::vector<const Events*> listed_;
};

}  // namespace corrow
