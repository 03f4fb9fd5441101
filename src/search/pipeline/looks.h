#pragma once

#include <absl/functional/function_ref.h>

#include "search/pipeline/matcher.h"
#include "search/pipeline/scan.h"
#include "search/pipeline/scan_cost.h"

// The one look: what a veto, a class or a near asks of the events around some anchors.
namespace corrow {

inline constexpr size_t kMatchBatch = 1 << 13;

// Some looks of one role, whose events are found once for them all.
using Looks = absl::InlinedVector<const Look*, 2>;
// The veto's, but for those that are `settled`.
Looks looks_of(const VetoPlan& veto, const Looks& settled = {});

// About what it costs for each of some anchors in these times, in nanoseconds, beyond what any look does.
double cost_of_look(Reader& reader, const Look& look, Interval times, size_t anchors, bool at_hand = false);

// Calls `visit` for each chunk of the role's events in the anchors' windows, in event order, and for each of
// the looks, while it returns true.
using VisitChunk = absl::FunctionRef<bool(const Look&, const Events&, Spans)>;
void for_each_chunk(const Tuples& anchors, const Looks& looks, VisitChunk visit, bool at_hand = false);

// Calls `visit` for each batch of the matches. Those of one anchor come in event order.
void for_each_match(const Tuples& anchors, const Look& look,
                    absl::FunctionRef<void(const Events&, const Matches&)> visit);

// For each anchor, how many events match it. It may stop counting at `enough`.
std::vector<int64_t> count_matches(const Tuples& anchors, const Looks& looks, int64_t enough,
                                   bool at_hand = false);

// For each anchor, 1 if Look::at_least events match it. With several looks, that is 1 and any will do.
std::vector<uint8_t> matched(const Tuples& anchors, const Looks& looks);

// For each of `events`, 1 if it is in the plan's class `index`, and otherwise 0.
std::vector<uint8_t> class_flags(Events events, size_t index);

}  // namespace corrow
