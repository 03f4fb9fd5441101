#pragma once

#include "search/exact/events.h"
#include "search/spec/reach.h"

namespace corrow {

// [first, end) of a snapshot's rows.
struct RowRange {
  uint64_t first = 0;
  uint64_t end = ~uint64_t{0};
};

// A chunk of a scan ends once it has this many events, or has them in this many blocks, or has looked at this
// many. That bounds the memory and the time of one step, however wide a window is. Scans nest as classes
// do, so the limits shrink with the blocks that are already open.
struct ChunkLimits {
  size_t events;
  size_t blocks_kept;
  size_t blocks_seen;
};
inline constexpr ChunkLimits kWindowChunk{1 << 18, 128, 4096};

// The events of a role, in event order and a chunk at a time, across any number of segments and runs.
// It reads nothing of a segment or block that lies outside `times` or `rows`.
class Scan {
 public:
  // `times` are ascending and disjoint. Events between them may come too; events outside `rows` never do.
  Scan(Reader& reader, size_t role, std::vector<Interval> times, RowRange rows = {});

  // Its blocks stay open in the reader. May be empty before the scan is done.
  Events next(const ChunkLimits& limits);
  // Within each chunk the events may then come in any order, which spares merging the bands.
  void give_up_order() { ordered_ = false; }

  bool done() const { return done_; }
  // Every event still to come has at least this row and this time.
  uint64_t row() const { return rows_.first; }
  Nanos time() const { return time_; }

 private:
  struct Track {
    const Band* band;
    Sieve::Tests tests;
    size_t block = 0;
    const BlockBounds& bounds() const { return band->blocks[block]; }
  };
  // [first, end) of a block's indices.
  struct Stretch {
    uint32_t first;
    uint32_t end;
  };

  void read_chunk(const ChunkLimits& limits, std::vector<Place>& out);
  void read_list(ListedEvents list, uint64_t end_row, std::vector<Place>& out);
  bool seek();
  bool enter_segment();
  void choose_tracks();
  bool seek_in_segment();
  void read_stretch(std::vector<Place>& out);
  void interleave(std::span<Place> places, uint32_t first_row, uint32_t end_row);
  void read_block(const Track& track, uint32_t first_row, uint32_t end_row, std::vector<Place>& out);
  RowBits rows_in_times(uint32_t block, const BlockBounds& bounds, Stretch stretch);
  RowBits picked(uint32_t block, std::span<const EventId> picks, Stretch stretch);

  Reader& reader_;
  size_t role_;
  std::vector<Interval> all_times_;
  std::span<const Interval> times_;  // Those not yet passed.
  RowRange rows_;
  Nanos time_ = kAllTime.start;
  bool done_ = false;
  bool ordered_ = true;
  std::optional<ListedEvents> witnesses_;  // If they serve in place of the bands.

  const Timeline::Segment* segment_ = nullptr;
  Reader::Source source_{};
  std::shared_ptr<const Footer> footer_;
  std::vector<Track> tracks_;  // The chosen bands that have blocks left.
};

// Those of `times`, which are ascending and disjoint, that hold any time from `first` to `last`.
std::span<const Interval> reaching(std::span<const Interval> times, Nanos first, Nanos last);

// Those of a search's event picks that lie in `run`, from `min_event` to `max_event`.
std::span<const EventId> picks_within(const std::vector<EventId>& picks, uint32_t run, uint64_t min_event,
                                      uint64_t max_event);

}  // namespace corrow
