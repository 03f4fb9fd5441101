#pragma once

#include <optional>
#include <span>

#include "index/timeline.h"
#include "volumes/objects.h"

namespace corrow::dataset {

// Tells from their times whether uploaded events are the stored events that have the same numbers.
//
// A correction of time moves neighbours nearly alike, so it keeps the gaps between them. Numbers that have
// slipped do not. Either of these shows them, and journal/same-events.md gives the reasons for the bounds:
//  - Gaps change by much of their length at two places close together, or two events far apart change order.
//  - Each event that has moved has moved onto the very time of another.
class TimeWitness {
 public:
  struct Event {
    uint64_t number = 0;
    Nanos stored = 0;
    Nanos given = 0;
    double alike =
        0;  // No earlier event that its other columns can't tell from it was stored nearer than this.
  };

  // `version` are the segments of one stored version. They outlive this.
  TimeWitness(ObjectReader& reader, std::span<const SegmentInfo> version);

  // `events` are in order of `given`. Calls may come in any order.
  void add(std::span<const Event> events);
  // One that is likely not the stored event of its number.
  std::optional<Event> suspect() const;
  // One that was stored as close to an event like it as the corrections are large, or at the same time.
  std::optional<Event> too_close() const;

 private:
  void compare_gaps(const Event& earlier, const Event& later);
  bool moved_onto_stored_times(std::span<const Event> events) const;

  ObjectReader& reader_;
  std::span<const SegmentInfo> version_;
  double mean_gap_ = 0;

  std::optional<Event> last_;
  uint64_t gaps_ = 0;
  double total_change_ = 0;
  std::optional<uint64_t> last_break_;  // A count of gaps.
  std::optional<Event> broken_twice_;
  std::optional<Event> crossed_;  // Of the two that changed their order by the most.
  double crossed_by_ = 0;
  std::optional<Event> closest_;  // To an event like it, by its `alike`.
  double largest_change_ = 0;     // Of a gap that did not break.
  std::optional<Event> moved_;
  bool all_onto_stored_ = true;
};

}  // namespace corrow::dataset
