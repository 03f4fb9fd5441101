#pragma once

#include "base/table.h"
#include "base/threads.h"
#include "index/timeline.h"

namespace corrow {

struct EncodedSegment {
  Bytes bytes;
  SegmentInfo info;  // Whoever stores `bytes` fills in the footer's volume and object.
};

// `rows` has a run's schema and at least one row, in event order. The same rows give the same bytes.
// An address column with no data stands for one in which no event has a record. The free
// threads of `helpers` share the work, and the bytes reuse the memory of `room`.
EncodedSegment encode_segment(const Table& rows, ThreadPool* helpers = nullptr, Bytes room = {});

// The same, without skims or presences. For the parts of friends, which have no times.
EncodedSegment encode_bare_segment(const Table& rows, ThreadPool* helpers = nullptr, Bytes room = {});
// The same in stored format 7, for as long as release 0.9.0 may read it.
EncodedSegment encode_segment_for_level8(const Table& rows, ThreadPool* helpers = nullptr, Bytes room = {});
// The same in stored format 3, for as long as release 0.8.0 may read it.
EncodedSegment encode_old_segment(const Table& rows, ThreadPool* helpers = nullptr, Bytes room = {});

}  // namespace corrow
