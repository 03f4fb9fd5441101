#pragma once

#include "base/time_set.h"
#include "search/spec/entry.h"

// A shifted pair is a prompt, a delayed event and a shift. It is imagined as an on-time pair in two places:
// at the prompt's time, with the delayed event moved back by the shift, and at the delayed event's, with the
// prompt moved on. `window` and `where` see the first. Each veto is tried in both.
namespace corrow {

class Shifts {
 public:
  // Reads a list of times, or `from`, `step` and `count`. Throws kInput.
  explicit Shifts(const SpecEntry& entry);

  // Ascending and distinct; at least one, and none is negative.
  const std::vector<Nanos>& all() const { return all_; }
  // The time from each to the next, if that is always the same.
  std::optional<Nanos> step() const { return step_; }
  // The index of the first that is not below `time`.
  size_t first_from(Nanos time) const;
  // The most that lie within `length` of each other.
  size_t most_within(Nanos length) const;
  // Ascending and disjoint, and together they hold `window` under every shift. Only a gap longer than
  // `gap` parts them. By default that is one whose events take longer to try by their distance than a second
  // window takes to look up.
  std::vector<Offsets> stretches(Offsets window, Nanos gap = 10'000'000'000) const;
  // The sum of those from index `first` to before `end`, which may wrap.
  uint64_t sum(size_t first, size_t end) const { return sums_[end] - sums_[first]; }
  // The form of them that is quickest to read.
  Json to_json() const;

 private:
  std::vector<Nanos> all_;
  std::vector<uint64_t> sums_;
  std::optional<Nanos> step_;
  double per_nanosecond_ = 0;
};

// Puts a request's shifts in that form, for the many nodes that will read it. Throws kInput.
void condense_shifts(Json& request);

// Each veto twice: in the prompt's place, and then in the delayed event's.
std::vector<LookSpec> in_both_places(const std::vector<LookSpec>& vetoes);

}  // namespace corrow
