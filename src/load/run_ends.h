#pragma once

#include "index/timeline.h"
#include "load/slip.h"
#include "volumes/objects.h"

namespace corrow::dataset {

// Numbers slip when events are lost or gained, and the upload then ends before or after the stored run does.
// In even times that may be the only sign. So at such an end the numbers count as slipped, unless something
// shows that the events there are not their neighbours.
class RunEnds {
 public:
  // `version` are the segments of the stored version. They outlive this.
  RunEnds(ObjectReader& reader, std::span<const SegmentInfo> version) : reader_(reader), version_(version) {}

  // `events` are in event order, and calls may come in any. `stored` has the time of each in the version, or
  // kNoWatermark.
  void add(const Table& events, std::span<const Nanos> stored);
  // No version has an event of that number.
  void add_unknown(Nanos given);
  std::optional<Slip> possible_slip() const;

 private:
  // The outermost stretch of known events.
  struct End {
    Nanos given;
    Rivals rivals;
  };

  Rivals rivals_of(const Table& events, std::span<const Nanos> stored, size_t row, size_t rows) const;
  Table stored_around(Nanos time, size_t rows) const;

  ObjectReader& reader_;
  std::span<const SegmentInfo> version_;
  std::optional<End> first_;
  std::optional<End> last_;
  Nanos first_unknown_ = INT64_MAX;
  Nanos last_unknown_ = INT64_MIN;
};

}  // namespace corrow::dataset
