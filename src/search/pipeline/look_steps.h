#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <algorithm>

#include "search/pipeline/scan.h"
#include "search/pipeline/window.h"

// The steps that vetoes, classes and nears share.
namespace corrow {

// Calls `visit(events)` for each chunk of the look's events in these windows, while it returns true.
void for_each_chunk(Reader& reader, const Look& look, const Windows& windows,
                    absl::FunctionRef<bool(const Events&)> visit);
// The same for the anchors' windows, with their spans.
void for_each_chunk(const Tuples& anchors, const Look& look,
                    absl::FunctionRef<bool(const Events&, Spans)> visit);

// An anchor's own events never count for it. Only an event at the same time can be one, so rows are seldom
// read.
class OwnEvents {
 public:
  OwnEvents(const Tuples& anchors, const Events& events) : events_(events), times_(events.times()) {
    using enum expr::Subject;
    for (expr::Subject subject : {kEvent, kPrompt, kDelayed})
      if (anchors.has(subject)) members_.push_back({&anchors[subject], anchors[subject].stored_times()});
  }

  bool include(size_t anchor, size_t event) const {
    return std::ranges::any_of(members_, [&](const Member& own) {
      return own.times[anchor] == times_[event] && own.events->row(anchor) == events_.row(event);
    });
  }

  // The anchor's own among the events from `first` to before `end`.
  absl::InlinedVector<uint32_t, 2> among(size_t anchor, size_t first, size_t end) const {
    absl::InlinedVector<uint32_t, 2> found;
    if (first >= end) return found;
    for (const Member& own : members_) {
      auto tied = std::ranges::equal_range(times_.subspan(first, end - first), own.times[anchor]);
      if (tied.empty()) continue;
      uint64_t row = own.events->row(anchor);
      size_t after = events_.first_after(row, &tied.back() + 1 - times_.data());
      if (after > first && events_.row(after - 1) == row) found.push_back(after - 1);
    }
    return found;
  }

 private:
  struct Member {
    const Events* events;
    std::span<const Nanos> times;
  };

  const Events& events_;
  std::span<const Nanos> times_;
  std::vector<Member> members_;
};

// Calls `visit(matches)` for each batch of the matches in `spans`, without the anchors' own events.
template <class Visit>
void for_each_batch(const Tuples& anchors, const Events& events, const Spans& spans, const Look& look,
                    const OwnEvents& own, const std::shared_ptr<const Grid>& grid, Visit visit) {
  constexpr size_t kBatch = 8192;
  for (Matcher matcher(anchors, events, spans, look.condition, grid); !matcher.done();) {
    Matches matches = matcher.next(kBatch);
    size_t kept = 0;
    for (size_t i = 0; i < matches.size(); ++i) {
      const uint32_t anchor = matches.anchors[kept] = matches.anchors[i];
      kept += !own.include(anchor, matches.events[kept] = matches.events[i]);
    }
    matches.anchors.resize(kept);
    matches.events.resize(kept);
    if (kept > 0) visit(matches);
  }
}

template <class Visit>
void for_each_batch(const Tuples& anchors, const Events& events, const Spans& spans, const Look& look,
                    const OwnEvents& own, Visit visit) {
  for_each_batch(anchors, events, spans, look, own, grid_for(anchors, events, spans, look.condition), visit);
}

}  // namespace corrow
