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

}  // namespace corrow
