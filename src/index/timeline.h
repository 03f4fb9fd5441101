#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "base/address.h"
#include "base/shared_list.h"
#include "base/table.h"

namespace corrow {

// A shorter segment has no skims: searching all of it costs less than opening them.
inline constexpr size_t kLeastSkimmedRows = 2048;

// Stored formats of segments. Each of the first two stands for the earlier ones too.
inline constexpr uint8_t kBandedFormat = 3, kSketchedFormat = 5, kSkimmedFormat = 6, kColumnFormat = 7,
                         kStoredFormat = 8;

// What the catalog records about a stored segment: at least one row of one run version, in event order.
struct SegmentInfo {
  uint32_t rows = 0;
  Nanos first_time = 0;
  Nanos last_time = 0;
  uint64_t min_event = 0;
  uint64_t max_event = 0;
  Address footer;  // Every other piece of the segment lies in the same object, and the footer addresses it.
  uint8_t format = kStoredFormat;
  float event_hz = 0;  // The rate around an event, as a mean over them. 0 if from before 0.7.0.
};

class Joined;

// A snapshot as one sequence of rows in event order, numbered from 0, and where they lie just now.
// Row numbers belong to the snapshot: compaction changes the segments, and never them.
struct Timeline {
  struct Run {
    uint32_t number = 0;
    uint32_t version = 0;
    uint64_t first_row = 0;
    uint64_t rows = 0;  // May be 0.
    // time (int64), run (uint32), event (uint64), the selection fields, and last, address.
    std::shared_ptr<const Schema> schema;
    std::vector<Interval> recorded;  // When the detector was on: ordered, disjoint, below the watermark.
    uint32_t like_before = 0;        // At least this many runs just before it share its `schema`.
    bool vouched = false;            // `recorded` was declared with these very events.
    bool live = false;               // Its last segment may go on beyond the watermark.
    bool rounded = false;            // Some of its times are known to have been rounded to nanoseconds.
  };
  struct Segment {
    uint64_t first_row = 0;
    uint32_t rows = 0;  // In the snapshot. Fewer than `stored.rows` if the watermark lies inside.
    uint32_t run = 0;   // Index into `runs`.
    SegmentInfo stored;
  };

  std::string snapshot;  // The id.
  Nanos watermark = 0;
  SharedList<Run> runs;                  // In time order.
  SharedList<Segment> segments;          // They tile the rows exactly; none is empty.
  std::shared_ptr<const Joined> joined;  // Null unless a search has `friends` or `position`.

  void add(Run run) {
    constexpr size_t kMostAlike = 1024;  // So that a run with other columns changes few of those after it.
    const bool is_alike = runs.size() % kMostAlike != 0 && runs.back().schema == run.schema;
    run.like_before = is_alike ? runs.back().like_before + 1 : 0;
    runs.push_back(std::move(run));
  }

  uint64_t rows() const { return segments.empty() ? 0 : segments.back().first_row + segments.back().rows; }
  // The index of the segment that holds `row`, which is below rows().
  size_t segment_of(uint64_t row) const {
    return std::ranges::upper_bound(segments, row, {}, &Segment::first_row) - segments.begin() - 1;
  }
};

}  // namespace corrow
