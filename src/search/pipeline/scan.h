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
  // Which of the role's layers it reads: see RoleLayers.
  enum Layer : uint8_t { kComplete, kAtHand };

  // `times` are ascending and disjoint. Events between them may come too; events outside `rows` never do.
  Scan(Reader& reader, size_t role, std::vector<Interval> times, RowRange rows = {}, Layer layer = kComplete);

  // For a member of a pair: it may then leave out events that no other follows, or precedes, within the
  // window.
  void only_near_partners() { needs_partner_ = true; }
  // Before next(): it tests only these parts of the role's own cut. They outlive it.
  void test_only(const Filter& parts) { cut_ = &parts; }

  // Before next(), for the rows of one segment: outside bursts it finds only the events in this layer.
  void only_in(uint16_t layer) { calm_layer_ = layer; }

  // It ends with the block in which it has found `most_events` or `room`, or when it has worked for some
  // milliseconds. So it may be empty before the scan is done.
  Events next(size_t most_events, size_t room = SIZE_MAX);

  bool done() const { return done_; }
  // Every event still to come has at least this row and this time.
  uint64_t row() const { return rows_.first; }
  Nanos time() const { return time_; }

 private:
  // A branch of `whole`: it scans one layer for the rest of the stretch that `whole` has entered.
  Scan(const Scan& whole, std::shared_ptr<LayerSource> source);

  bool seek();
  void read_to_end_of_block(size_t most);
  Scan* branch_behind();
  void merge_branches();
  void open(std::shared_ptr<LayerSource> source);
  void enter(const Timeline::Segment& segment);
  void leave();
  void read_block(size_t block, uint32_t end);
  bool list_near_partners(const SegmentIndex::Layer::Block& bounds, uint32_t first, uint32_t end);
  Indices& listed_after(size_t steps);
  void test_listed();
  std::span<const uint32_t> test(Filter::Rows rows, size_t first_step, size_t end_step);
  void count_tested(size_t entries);
  void find_route();
  Events of_classes(const Events& events, std::span<const Interval> times) const;

  Reader& reader_;
  const size_t role_;
  const Layer layer_;
  const Filter* cut_;
  std::vector<Interval> all_times_;
  std::span<const Interval> times_;  // Those not yet passed.
  RowRange rows_;
  Nanos time_ = kAllTime.start;
  std::optional<uint16_t> calm_layer_;
  bool done_ = false;
  bool needs_partner_ = false;
  bool tries_gaps_ = false;

  // Of the stretch of a segment that it is in, if any.
  std::shared_ptr<LayerSource> source_;
  std::vector<Scan> branches_;  // In its place, if the role has several layers there.
  std::optional<PickedRows> picked_;
  bool has_both_members_ = false;
  bool has_read_ = false;  // Of a branch: some block for the chunk in the making.
  uint32_t entry_ = 0;     // The next to look at.
  uint32_t end_ = 0;
  uint64_t end_row_ = 0;
  Nanos end_time_ = 0;  // No later row is earlier.
  Indices ends_;        // Of the windows in a block.
  Filter::Route route_;
  size_t blocks_left_ = 0;   // Until the route is found anew.
  Indices listed_;           // Scattered entries that wait to be tested together.
  size_t steps_passed_ = 0;  // Of the route, by those.

  // Of the chunk in the making.
  Events::Found found_;
  Indices order_;  // Of the first `ordered_` of those, if some came from branches. No row comes twice.
  uint32_t ordered_ = 0;
  size_t steps_ = 0;
};

// Those of `times`, which are ascending and disjoint, that hold any time from `first` to `last`.
std::span<const Interval> reaching(std::span<const Interval> times, Nanos first, Nanos last);
// Those of `events`, which are in event order, that lie in such times.
Events within(const Events& events, std::span<const Interval> times);

}  // namespace corrow
