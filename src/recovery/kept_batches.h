#pragma once

#include "base/time_set.h"
#include "recovery/late_batches.h"

namespace corrow::dataset {

// Those rows of the adopted parts that lie in that time. Throws kRetry.
std::vector<SegmentPart> parts_in(ObjectReader& reader, std::span<const SegmentPart> parts, Interval time);

// Batches of a live run that are kept apart. One that was kept as a try may turn up again among committed
// rows, or the other way round, or as another try, and then only its events show that it is the same.
class KeptBatches {
 public:
  explicit KeptBatches(const LateReading& reading) : reading_(reading) {}

  void add(const RunState& run, TimeSet times);
  // A time at which some batch ended.
  void add_end(Nanos end) { ends_.insert(end); }

  // The batches' times, within `times`, in which they have all events of the adopted parts, with the same
  // records.
  TimeSet times_alike(std::span<const SegmentPart> parts, const TimeSet& times) const;

 private:
  bool is_alike(std::span<const SegmentPart> run, std::span<const SegmentPart> parts, Interval time) const;

  const LateReading& reading_;
  // All together, since a batch may be split among them. Then each alone, since two may have rival tries.
  std::vector<std::pair<std::vector<SegmentPart>, TimeSet>> kept_{1};
  std::set<Nanos> ends_;
};

}  // namespace corrow::dataset
