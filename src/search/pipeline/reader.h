#pragma once

#include <list>

#include "search/class_memo.h"
#include "search/pipeline/layer_choice.h"
#include "search/pipeline/layer_source.h"
#include "search/pipeline/page_reads.h"
#include "search/search.h"

namespace corrow {

// One thread's view of a snapshot for one page of a search: each segment's layers, and which of them serves
// each role. It costs no read to make.
class Reader {
 public:
  struct Scope {
    explicit Scope(Reader& /*reader*/) {}
  };

  // Keeps references to its arguments.
  Reader(const Plan& plan, PageReads& reads, const PageLimits& limits)
      : plan_(plan), reads_(reads), limits_(limits) {}
  // For other work within the same page.
  Reader(const Plan& plan, Reader& outer) : Reader(plan, outer.reads_, outer.limits_) {}

  const Plan& plan() const { return plan_; }
  const PageLimits& limits() const { return limits_; }
  const Timeline::Segment& home() const { return reads_.home(); }
  SegmentCache& cache() { return reads_.cache(); }
  // Any loop that may be long calls this. Throws kRetry if the search was abandoned.
  void pause_point() const;
  Duration shared_work{};
  ClassMemo class_memo;  // By the snapshot's rows.

  // The segment that holds `row`.
  const Timeline::Segment& segment_at(uint64_t row) const;
  std::shared_ptr<const SegmentIndex> footer(const Timeline::Segment& segment) { return open(segment).index; }
  // The rows of these two are the segment's.
  Nanos time_of(const Timeline::Segment& segment, uint32_t row);
  uint32_t rows_before(const Timeline::Segment& segment, Nanos time);

  RoleLayers layers(const Timeline::Segment& segment, size_t role);
  std::shared_ptr<LayerSource> source(const Timeline::Segment& segment, size_t layer);
  // About how many entries a scan for the role would test in `times`. It reads no column.
  double entries(size_t role, Interval times, bool at_hand = false);

  // Those that scans have given, and that some list still needs.
  size_t held_events() const { return held_events_; }

 private:
  friend class Events;

  struct Open {
    const Timeline::Segment* segment;
    std::shared_ptr<const SegmentIndex> index;
    std::vector<std::shared_ptr<LayerSource>> sources;  // By layer; null until it is asked for.
    std::vector<RoleLayers> roles;                      // Empty until then.
  };
  // Valid until the next call.
  Open& open(const Timeline::Segment& segment);

  const Plan& plan_;
  PageReads& reads_;
  const PageLimits& limits_;
  std::list<Open> recent_;  // The latest first.
  size_t held_events_ = 0;
};

}  // namespace corrow
