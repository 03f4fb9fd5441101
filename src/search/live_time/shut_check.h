#pragma once

#include <deque>

#include "search/live_time/detector_parts.h"
#include "search/live_time/first_pairs.h"
#include "search/live_time/shut_parts.h"
#include "search/live_time/waits.h"

namespace corrow {

// A cut may change with the run, the time or the place. That is an efficiency, unless it shuts some time or
// place out. Where that is plain, probes follow it. Otherwise only the events can tell: this runs the search
// until its first pairs at many times, and then tries those pairs at all the other times and places.
//
// Pairs may be too rare to tell, so it does the same for the events that pass each member's own cuts. A pair
// that needs another event is moved with that one.
class ShutCheck {
 public:
  // When each member of a probe may lie, scope and vetoes aside.
  struct Times {
    TimeSet prompt;
    TimeSet delayed;
  };

  // Takes the keys of a Tally's slot from `first_key` on. `volume` is null unless places matter. Keeps
  // references to it, to `plan` and to `cells`.
  ShutCheck(const Plan& plan, std::span<const SearchSpec> variants, const LiveCells& cells, Times times,
            const ProbeVolume* volume, uint64_t first_key);

  // The keys that it may fill, for all variants.
  size_t bins() const;

  // Does the waits that start in `owned`.
  void count(Interval owned, Reader& reader, Page& page) const;
  // Throws kInput if some time or place is shut, and kRetry if it is `abandoned`.
  void conclude(const Tally& total, const std::stop_token& abandoned) const;

 private:
  // The pairs, the events that pass one member's cuts, or the pairs with the events that tag them.
  struct Selection {
    std::optional<expr::Subject> member;
    std::optional<expr::Span> by_time;   // A test that changes so, if there is one.
    std::optional<expr::Span> by_place;  // Likewise.
    bool has_changing_tag = false;
    std::deque<FirstPairs> searches;  // One for all variants, or one for each.
    std::optional<Witnesses> witnesses;
    DetectorParts parts;
    size_t most_witnesses = 1;  // For each wait.
    uint64_t first_key = 0;
    uint64_t first_key_at_changes = 0;

    bool changes_in_time() const { return by_time || has_changing_tag; }
    size_t keys_per_wait() const { return 1 + most_witnesses * witnesses->record_size(); }
    // Of 1 more than the wait's witnesses, or of 0 if a node of an earlier release had it. They have the keys
    // that follow.
    uint64_t key(const Waits::Wait& wait) const {
      return (wait.is_at_change ? first_key_at_changes : first_key) + wait.index * keys_per_wait();
    }
  };

  void add(std::optional<expr::Subject> member, std::span<const SearchSpec> variants, size_t least_witnesses);
  void add_tag(const FirstPairs::Tag& tag, const expr::Expression& cut, std::span<const SearchSpec> variants);
  // `cut` has the clauses that change.
  void add(Selection selection, const expr::Expression& cut, const std::optional<FirstPairs::Tag>& tag,
           std::span<const SearchSpec> variants);
  uint64_t take_keys(size_t count);
  TimeSet times_of(const Waits::Wait& wait, const Selection& selection) const;
  std::vector<Waited> waited(const Selection& selection, const Tally& total) const;

  const Plan& plan_;
  const Waits waits_;
  const Times times_;
  const ProbeVolume* volume_;
  uint64_t next_key_;
  std::deque<Selection> selections_;
};

}  // namespace corrow
