#pragma once

#include <functional>

#include "base/time_set.h"
#include "search/class_memo.h"
#include "search/coarse/appraiser.h"
#include "search/coarse/known_values.h"
#include "search/coarse/sieve.h"

namespace corrow::coarse {

using Indices = std::vector<uint32_t>;
using Verdicts = std::vector<Verdict>;

// Drops the indices whose verdict is `unwanted`.
inline void drop(Indices& indices, const Verdicts& verdicts, Verdict unwanted = kNo) {
  size_t kept = 0;
  for (const uint32_t index : indices) {
    indices[kept] = index;
    kept += verdicts[index] != unwanted;
  }
  indices.resize(kept);
}

// The coarse pass over one segment, for one page of a search: which of its events may pass each filter, and
// verdicts on them. All of it throws SketchLost.
class Pass {
 public:
  // Keeps references to its arguments.
  Pass(const corrow::Plan& exact, const Timeline::Segment& segment, Sketch& sketch, SegmentCache& cache,
       std::function<void()> pause_point);

  const corrow::Plan& exact() const { return exact_; }
  const Plan& plan() const { return plan_; }
  const Timeline::Segment& segment() const { return segment_; }
  const Bounds& bounds() const { return bounds_; }
  Sketch& sketch() const { return bounds_.sketch(); }
  // No other segment has an event at these times.
  Moment alone() const { return alone_; }
  // May wait for a core, or throw. Not while an entry of the cache is being made.
  void pause_point() const { pause_point_(); }
  // Notes work of so many tests of an event, and has a pause point every few milliseconds of it. Classes
  // within classes multiply the work, so the count belongs to the pass, and not to any one look.
  void spend(size_t tests) {
    unpaused_ += tests;
    if (unpaused_ < kTestsPerPause) return;
    unpaused_ = 0;
    pause_point();
  }

  // The number of a filter may be one that beside() has given.
  Sieve& sieve(size_t filter);
  // The smallest skim that has all the events of a filter, or null.
  const Skim* list_of(size_t filter);
  // In that skim.
  Selection& selection(size_t filter) {
    if (!selections_[filter])
      selections_[filter] = select(filter, filter < sieves_.size() ? list_of(filter) : pair_skim());
    return *selections_[filter];
  }
  std::unique_ptr<Selection> select(size_t filter, const Skim* skim);

  // The smallest that has the members of the search's pairs, but for prompts in bursts. Null if none does.
  const Skim* pair_skim();
  // The filter's events in that skim alone, as a filter, unless they are too common for it or a list is
  // shorter.
  size_t beside(size_t filter);

  // Lowers the verdicts of those of `events` at `among` to the filter's, and drops the noes from `among`.
  void sift(size_t filter, const Entries& events, Indices& among, Verdicts& verdicts) {
    sift(sieve(filter), events, among, verdicts);
  }
  // A condition's verdict, or a value's estimate, for each case. They take a few nanoseconds each, given
  // dozens.
  Verdicts judge(const Formula& formula, const Cases& cases) { return appraiser_.judge(formula, cases); }
  std::vector<expr::Estimate> estimate(const Formula& formula, const Cases& cases) {
    return appraiser_.estimate(formula, cases);
  }
  // The verdicts of those at `among`; the others' are no.
  Verdicts in_class(size_t index, const Entries& events, Indices among);

  // Takes a list's events off the count of those held.
  struct Release {
    size_t events;
    void operator()(size_t* held) const { *held -= events; }
  };
  // Events that may pass a filter, in order.
  struct Found : Entries {
    Verdicts verdicts;
    uint32_t end = 0;  // The entry from which it has not looked.
    Nanos until =
        kAllTime.end;  // Unless it has looked through all the times: no event from `end` on is earlier.
    std::unique_ptr<size_t, Release> held;
  };
  // Those in `times`, and perhaps others, from entry `first` to before `end`. It stops soon after `most`, or
  // earlier if other lists leave no room for so many. Given a `spacing`, it leaves out most events that
  // follow another sooner.
  Found find(size_t filter, std::span<const Interval> times, size_t most, uint32_t first = 0,
             uint32_t end = UINT32_MAX, Nanos spacing = 0);
  // About how many of the entries in `times` pass.
  double expected(size_t filter, Interval times);

  // For the exact engine: the same for a role, with rows of the segment.
  struct Listing {
    std::vector<uint32_t> rows;
    Verdicts verdicts;
    uint32_t end = 0;             // No row before this was left out.
    Nanos time = kAllTime.start;  // No row from `end` on that may pass is earlier.
    KnownValues values;
  };
  // False if that would read the whole sketch for the sake of a few rows.
  bool is_worth_listing(size_t role, std::span<const Interval> times, uint32_t rows);
  Listing list(size_t role, std::span<const Interval> times, uint32_t first, uint32_t end);

 private:
  static constexpr size_t kTestsPerPause = 1 << 15;

  void sift(const Sieve& sieve, const Entries& events, Indices& among, Verdicts& verdicts);
  Verdicts judge_class(size_t index, const Entries& events, Indices among);
  std::optional<TimeSet> narrowed_by_class(size_t filter, std::span<const Interval> times);

  const corrow::Plan& exact_;
  const Plan& plan_;
  const Timeline::Segment& segment_;
  SegmentCache& cache_;
  const std::function<void()> pause_point_;
  const Bounds bounds_;
  Moment alone_{kAllTime.start, kAllTime.end};
  std::vector<std::optional<Sieve>> sieves_;
  std::vector<std::unique_ptr<Selection>> selections_;
  std::optional<const Skim*> pair_skim_;
  ClassMemo class_memo_;  // By the segment's rows.
  Appraiser appraiser_{*this};
  size_t unpaused_ = 0;
  size_t listed_ = 0;  // For the exact engine, from the whole sketch.
  size_t held_ = 0;    // The events in all that are Found, before sifting.
  // A look has lacked room. Classes would then cost much and settle little, so they get a maybe.
  bool cramped_ = false;
};

// The most events that one look holds at a time.
inline constexpr size_t kMostFound = 1 << 17;

}  // namespace corrow::coarse
