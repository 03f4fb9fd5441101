#pragma once

#include "live_time/advice.h"
#include "live_time/silences.h"

namespace corrow {

// The gaps over each part's limit that a quality leaves open in some times. They are exact, and the same
// however the runs are cut into segments.
class Gaps {
 public:
  // `times` are recorded. Keeps references to the first two. Throws kInput.
  Gaps(const Detector& detector, const Timeline& timeline, TimeSet times, const Json& request,
       const Ask& ask);

  const TimeSet& times() const { return times_; }
  // By part, and then by time.
  const std::vector<Silence>& all() const { return all_; }
  // See gap_limits().
  const std::vector<Nanos>& limits() const { return limits_; }
  // Those that have events in these runs, listed or not.
  const std::vector<Label>& labels() const { return labels_; }

  // Throws kInput if there is any, or if a member could lie in a part that is not listed.
  void require_none(std::span<const Watch> needs) const;

 private:
  void require_listed(const Need& member) const;

  const Detector& detector_;
  const Timeline& timeline_;
  const TimeSet times_;
  std::vector<Silence> all_;
  std::vector<Label> labels_;
  std::vector<Nanos> limits_;
};

// Throws kInput unless the search has a quality with a `longest_gap`.
void require_longest_gap(const SearchSpec& search, std::string_view output);
// Throws kInput if it has entries that are `undecided`.
void require_decided(const SearchSpec& search);

}  // namespace corrow
