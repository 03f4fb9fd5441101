#include "search/pipeline/window.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>

namespace corrow {
namespace {

std::vector<Nanos> all_shifted(std::span<const Nanos> times, Nanos offset) {
  std::vector<Nanos> result(times.size());
  kernels::shift_all(times, offset, result.data());
  return result;
}

}  // namespace

Windows Windows::of(const Tuples& anchors, WindowEnd from, WindowEnd to) {
  return {all_shifted(anchors[from.anchor].times(), from.offset),
          all_shifted(anchors[to.anchor].times(), to.offset + 1)};
}

Windows Windows::of(std::span<const Nanos> times, std::span<const Offsets> stretches) {
  if (stretches.size() == 1)
    return {all_shifted(times, stretches[0].low), all_shifted(times, stretches[0].high + 1)};
  Windows all{std::vector<Nanos>(times.size() * stretches.size()), all.start};
  for (size_t at = 0; const Nanos time : times)
    for (const auto& [low, high] : stretches)
      all.start[at] = shifted(time, low), all.end[at++] = shifted(time, high + 1);
  return all;
}

TimeSet Windows::united() const {
  if (!std::ranges::is_sorted(start)) {
    // Which end goes with which start makes no difference to the union, so each is sorted on its own.
    const Indices open = indices_where(start.size(), [&](uint32_t at) { return start[at] < end[at]; });
    Windows sorted{picked(start, open), picked(end, open)};
    for (std::vector<Nanos>* times : {&sorted.start, &sorted.end})
      hwy::VQSort(times->data(), times->size(), hwy::SortAscending());
    return sorted.united();
  }
  // Whether a window joins the last is a coin toss, so the loop does not branch on it.
  TimeSet all(start.size() + 1);
  size_t count = 0;
  Interval open{kAllTime.start, kAllTime.start};
  for (size_t i = 0; i < start.size(); ++i) {
    const bool apart = start[i] > open.end;
    all[count] = open;
    count += apart & (open.start < open.end);
    open = {apart ? start[i] : open.start, std::max(open.end, end[i])};
  }
  all[count] = open;
  all.resize(count + (open.start < open.end));
  return all;
}

uint64_t Spans::total() const {
  uint64_t sum = 0;
  for (size_t anchor = 0; anchor < size(); ++anchor) sum += length(anchor);
  return sum;
}

Spans Spans::between(const kernels::Ends& from, const kernels::Ends& to) {
  const size_t room = from.keys.size() + kernels::kSlack;
  Buffer scratch(3 * room * sizeof(uint32_t));
  uint32_t *anchors = scratch.as<uint32_t>().data(), *first = anchors + room, *end = first + room;
  const size_t count = kernels::find_spans(from, to, anchors, first, end);
  return {{anchors, anchors + count}, {first, first + count}, {end, end + count}};
}

Spans Spans::of(const Tuples& anchors, const Events& events, WindowEnd from, WindowEnd to) {
  return between({events.times(), anchors[from.anchor].times(), from.offset},
                 {events.times(), anchors[to.anchor].times(), to.offset + 1});
}

Spans Spans::take(const Indices& spans) const {
  return {picked(anchors, spans), picked(first, spans), picked(end, spans)};
}

void Spans::drop_counted(std::span<const int64_t> counts, int64_t enough) {
  const Indices open = indices_where(size(), [&](uint32_t at) { return counts[anchors[at]] < enough; });
  if (open.size() < size()) *this = take(open);
}

double length_of(std::span<const Interval> times) {
  uint64_t sum = 0;
  for (const auto [start, end] : times) sum += time_between(start, end);
  return static_cast<double>(sum);
}

Indices locate(std::span<const int64_t> ascending, std::span<const int64_t> keys) {
  Indices found(keys.size());
  kernels::locate(ascending, keys, found.data());
  return found;
}

absl::InlinedVector<const Events*, 2> own_parts(const Tuples& anchors) {
  using enum expr::Subject;
  absl::InlinedVector<const Events*, 2> parts;
  for (const expr::Subject subject : {kEvent, kPrompt, kDelayed})
    if (anchors.has(subject)) parts.push_back(&anchors[subject]);
  return parts;
}

OwnEvents::OwnEvents(const Tuples& anchors, const Events& events) {
  const std::span rows(events.rows(), events.size());
  for (const Events* part : own_parts(anchors)) {
    const std::span own(part->rows(), part->size());
    for (const auto [index, row] : std::views::zip(members_.emplace_back(locate(rows, own)), own))
      if (index == rows.size() || rows[index] != row) index = UINT32_MAX;
  }
}

Matches Matches::take(const Indices& indices) const {
  return {picked(anchors, indices), picked(events, indices)};
}

Tuples joined(const Tuples& anchors, const Events& events, const Matches& matches, expr::Subject visitor) {
  Tuples tuples = anchors.take(matches.anchors);
  tuples.add(visitor, events.take(matches.events));
  return tuples;
}

}  // namespace corrow
