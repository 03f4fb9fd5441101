#pragma once

#include <any>
#include <list>

#include "search/class_memo.h"
#include "search/pipeline/layer_choice.h"
#include "search/pipeline/layer_source.h"
#include "search/search.h"

namespace corrow {

struct Bookmark {
  struct Open {
    const Timeline::Segment* segment;
    std::shared_ptr<const SegmentIndex> index;
    std::vector<std::shared_ptr<LayerSource>> sources;  // By layer; null until it is asked for.
    std::vector<RoleLayers> roles;                      // Empty until then.
  };
  using Layers = std::vector<std::shared_ptr<LayerReader>>;

  std::list<Open> segments;                                     // The latest first.
  std::shared_ptr<Layers> layers = std::make_shared<Layers>();  // The latest last.
  Nanos time = kAllTime.start;                                  // To which the reader last moved on.
};

// One thread's view of a snapshot for one page of a search: each segment's layers, and which of them serves
// each role. It costs no read to make.
class Reader {
 public:
  // Keeps references to its arguments. The page's prompts lie in `home`.
  Reader(const Plan& plan, SegmentCache& cache, const Timeline::Segment& home, const PageLimits& limits,
         std::shared_ptr<Bookmark> bookmark = nullptr)
      : plan_(plan),
        cache_(cache),
        home_(home),
        limits_(limits),
        recent_(bookmark ? std::move(bookmark) : std::make_shared<Bookmark>()) {}
  // For another plan within the same page. They share what has lately been read.
  Reader(const Plan& plan, Reader& outer) : Reader(plan, outer.cache_, outer.home_, outer.limits_) {
    recent_->layers = outer.recent_->layers;
    uses_skims = outer.uses_skims;
    common = outer.common ? outer.common : &outer.of_others_;
  }

  const Plan& plan() const { return plan_; }
  const PageLimits& limits() const { return limits_; }
  const Timeline::Segment& home() const { return home_; }
  SegmentCache& cache() { return cache_; }
  // Any loop that may be long calls this. Throws kRetry if the search was abandoned.
  void pause_point() const;
  ClassMemo class_memo;        // By the snapshot's rows.
  std::any* common = nullptr;  // What the plans of one page leave for each other, if it has several.
  bool uses_skims = true;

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

  // The page has done with the rows before this, but for what looks back. Only speed depends on it.
  void move_on_to(uint64_t row);
  // For the page that begins at `row`. Null if it would hold too much memory while that page waits.
  std::shared_ptr<Bookmark> bookmark(uint64_t row);

  // Those that scans have given, and that some list still needs.
  size_t held_events() const { return held_events_; }

 private:
  friend class Events;

  using Open = Bookmark::Open;
  // Valid until the next call.
  Open& open(const Timeline::Segment& segment);
  std::shared_ptr<LayerReader> open_layer(const std::shared_ptr<const SegmentIndex>& index, size_t number);

  const Plan& plan_;
  SegmentCache& cache_;
  const Timeline::Segment& home_;
  const PageLimits& limits_;
  const std::shared_ptr<Bookmark> recent_;
  size_t held_events_ = 0;
  std::any of_others_;
};

}  // namespace corrow
