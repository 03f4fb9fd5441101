#pragma once

#include "search/pipeline/picked_rows.h"
#include "search/spec/reach.h"

namespace corrow {

// [first, end) of a snapshot's rows.
struct RowRange {
  uint64_t first = 0;
  uint64_t end = ~uint64_t{0};
};

// The most events in a chunk of those in windows.
inline constexpr size_t kWindowChunk = 1 << 18;

// The events of a role, in event order and a chunk at a time, across any number of segments and runs.
class Scan {
 public:
  // `times` are ascending and disjoint. Events between them may come too; events outside `rows` never do.
  Scan(Reader& reader, size_t role, std::vector<Interval> times, RowRange rows = {});

  // Its batches stay open in the reader. May be empty before the scan is done. It ends soon after
  // `room` events, and after `most_events` or fewer, the more batches are open.
  Events next(size_t most_events, size_t room = SIZE_MAX);

  bool done() const { return done_; }
  // Every event still to come has at least this row and this time.
  uint64_t row() const { return rows_.first; }
  Nanos time() const { return time_; }

 private:
  struct Chunk {
    std::vector<Place> places;
    size_t held = 0;
  };

  bool seek();
  // What is left of `rows_`, in the segment's rows.
  uint32_t first_row() const;
  uint32_t last_row() const;
  void read_block(Chunk& chunk);
  void read_picked(const PickedRows& picked, Chunk& chunk);
  void add(Indices rows, Chunk& chunk);

  Reader& reader_;
  size_t role_;
  std::vector<Interval> all_times_;
  std::span<const Interval> times_;  // Those not yet passed.
  RowRange rows_;
  Nanos time_ = kAllTime.start;
  bool done_ = false;
  const Timeline::Segment* segment_ = nullptr;
  const PickedRows* picked_ = nullptr;  // If they serve for the segment.
};

// Those of `times`, which are ascending and disjoint, that hold any time from `first` to `last`.
std::span<const Interval> reaching(std::span<const Interval> times, Nanos first, Nanos last);

}  // namespace corrow
