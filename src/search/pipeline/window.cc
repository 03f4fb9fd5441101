#include "search/pipeline/window.h"

#include <absl/hash/hash.h>
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "search/spec/reach.h"

namespace corrow {
namespace {

// About a millisecond of the distance kernel.
constexpr size_t kMostTried = 4 << 20;
constexpr size_t kMostGridLookups = 1 << 14;

// A grid of spheres pays where spans are this long, its events are tried this often, and this few of them are
// close.
constexpr size_t kGridSpan = 768;
constexpr size_t kGridTriesPerEvent = 128;
constexpr size_t kGridTriesPerMatch = 256;
constexpr size_t kGridTrial = 1 << 16;
// One that is kept need not pay for itself in one batch, and a tube is far dearer to try than a sphere.
constexpr size_t kShortGridSpan = 16;
constexpr size_t kLeastGridTries = 1 << 12;

constexpr uint32_t kUnitRows = 64;
constexpr size_t kBoxUnits = 16;  // Of rows, in the sample.

std::vector<Nanos> all_shifted(std::span<const Nanos> times, Nanos offset) {
  std::vector<Nanos> result(times.size());
  kernels::shift_all(times, offset, result.data());
  return result;
}

Matches scan_for_close(const Tuples& anchors, const Events& events, const Condition::Sphere& sphere,
                       kernels::Walk& walk, size_t most, size_t most_tried) {
  size_t room = most + kernels::kSlack;
  Buffer scratch(2 * room * sizeof(uint32_t));
  uint32_t* close_anchors = scratch.as<uint32_t>().data();
  uint32_t* close_events = close_anchors + room;
  size_t found = kernels::find_close(walk, anchors[sphere.centre].positions(), events.positions(),
                                     sphere.squared, most, most_tried, close_anchors, close_events);
  return {{close_anchors, close_anchors + found}, {close_events, close_events + found}};
}

// Holds nearly all events of the page's segment, by a sample of them.
Grid::Box usual_places(Reader& reader, std::span<const size_t, 3> columns) {
  const Timeline::Segment& home = reader.home();
  const uint32_t stride = parts_for(parts_for(home.rows, kUnitRows), kBoxUnits) * kUnitRows;
  Indices rows;
  for (uint32_t first = 0; first < home.rows; first += stride)
    rows.append_range(std::views::iota(first, std::min(first + kUnitRows, home.rows)));
  const Reader::Scope scope(reader);
  const Events sample(reader, home, rows);
  Grid::Box box{};
  for (size_t axis = 0; const double* all : sample.widened(columns)) {
    std::vector<double> values(all, all + sample.size());
    std::erase_if(values, [](double value) { return !std::isfinite(value); });
    std::ranges::sort(values);
    // The outer ones may be failed fits. The margin makes up for them.
    const double low = values.empty() ? 0 : values[values.size() / 16];
    const double high = values.empty() ? 0 : values[values.size() - 1 - values.size() / 16];
    box.low[axis] = low - (high / 4 - low / 4);
    box.high[axis++] = high + (high / 4 - low / 4);
  }
  return box;
}

Grid grid_of(const Events& events, const Condition& condition) {
  if (const auto& sphere = condition.sphere)
    return {events.positions(), events.size(), sphere->radius, sphere->squared};
  const std::span columns(condition.tube->columns);
  return {events.widened(columns.subspan<3, 3>()), events.widened(columns.last<3>()), events.size(),
          condition.tube->radius, usual_places(events.reader(), columns.first<3>())};
}

}  // namespace

std::shared_ptr<const Grid> grid_for(const Tuples& anchors, const Events& events, const Spans& spans,
                                     const Condition& condition) {
  const auto& [visitor, program, sphere, tube, plain] = condition;
  if (!sphere && !tube) return nullptr;
  const uint64_t tries = spans.total(spans.first.size());
  if (tries < std::max(kLeastGridTries, spans.first.size() * kShortGridSpan)) return nullptr;
  if (tries < events.size() * kGridTriesPerEvent) return nullptr;
  if (sphere) {
    constexpr size_t kTooMany = kGridTrial / kGridTriesPerMatch;
    kernels::Walk trial{spans.first, spans.end, 0, spans.first[0]};
    if (tries <= spans.first.size() * kGridSpan ||
        scan_for_close(anchors, events, *sphere, trial, kTooMany, kGridTrial).size() >= kTooMany)
      return nullptr;
  }
  return std::make_shared<const Grid>(grid_of(events, condition));
}

Windows Windows::of(const Tuples& anchors, WindowEnd from, WindowEnd to) {
  return {all_shifted(anchors[from.anchor].times(), from.offset),
          all_shifted(anchors[to.anchor].times(), to.offset + 1)};
}

Interval Windows::hull() const {
  return start.empty() ? Interval{} : Interval{std::ranges::min(start), std::ranges::max(end)};
}

Windows Windows::take(std::span<const uint32_t> anchors) const {
  auto of = [&](const std::vector<Nanos>& all) -> std::vector<Nanos> {
    return {std::from_range, anchors | std::views::transform([&](uint32_t anchor) { return all[anchor]; })};
  };
  return {of(start), of(end)};
}

std::vector<Interval> Windows::united() const {
  if (!std::ranges::is_sorted(start)) {
    // Which end goes with which start makes no difference to the union, so each is sorted on its own.
    Windows sorted;
    for (uint32_t i : indices_where(start.size(), [&](uint32_t i) { return start[i] < end[i]; })) {
      sorted.start.push_back(start[i]);
      sorted.end.push_back(end[i]);
    }
    for (std::vector<Nanos>* times : {&sorted.start, &sorted.end})
      hwy::VQSort(times->data(), times->size(), hwy::SortAscending());
    return sorted.united();
  }
  // Whether a window joins the last is a coin toss, so the loop does not branch on it.
  std::vector<Interval> all(start.size() + 1);
  size_t count = 0;
  Interval open{kAllTime.start, kAllTime.start};
  for (size_t i = 0; i < start.size(); ++i) {
    bool apart = start[i] > open.end;
    all[count] = open;
    count += apart & (open.start < open.end);
    open = {apart ? start[i] : open.start, std::max(open.end, end[i])};
  }
  all[count] = open;
  all.resize(count + (open.start < open.end));
  return all;
}

uint64_t Spans::total(size_t anchors) const {
  uint64_t sum = 0;
  for (size_t anchor = 0; anchor < anchors; ++anchor) sum += length(anchor);
  return sum;
}

Spans Spans::within(const Indices& anchors, const Indices& events) const {
  const std::vector<int64_t> listed(std::from_range, events);
  auto find = [&](const Indices& all) {
    return locate(
        listed, std::vector<int64_t>(std::from_range,
                                     anchors | std::views::transform([&](uint32_t at) { return all[at]; })));
  };
  return {find(first), find(end)};
}

Indices locate(std::span<const int64_t> ascending, std::span<const int64_t> keys) {
  Indices found(keys.size());
  kernels::locate(ascending, keys, found.data());
  return found;
}

Spans locate(const Events& events, const Windows& windows) {
  return {locate(events.times(), windows.start), locate(events.times(), windows.end)};
}

Matches Matches::take(const Indices& indices) const {
  Matches taken{Indices(indices.size()), Indices(indices.size())};
  for (size_t i = 0; i < indices.size(); ++i) {
    taken.anchors[i] = anchors[indices[i]];
    taken.events[i] = events[indices[i]];
  }
  return taken;
}

Matcher::Matcher(const Tuples& anchors, const Events& events, const Spans& spans, const Condition& condition,
                 std::shared_ptr<const Grid> grid)
    : anchors_(anchors),
      events_(events),
      condition_(condition),
      walk_{spans.first, spans.end},
      grid_(std::move(grid)) {
  if (!done()) walk_.event = walk_.first[0];
  skip_finished_anchors();
}

void Matcher::skip_finished_anchors() {
  while (!done() && walk_.event >= walk_.end[walk_.anchor])
    if (++walk_.anchor; !done()) walk_.event = walk_.first[walk_.anchor];
}

Matches Matcher::all_candidates(size_t most) {
  Matches found;
  while (!done() && found.size() < most) {
    auto count =
        static_cast<uint32_t>(std::min<size_t>(walk_.end[walk_.anchor] - walk_.event, most - found.size()));
    for (uint32_t i = 0; i < count; ++i) {
      found.anchors.push_back(walk_.anchor);
      found.events.push_back(walk_.event + i);
    }
    walk_.event += count;
    skip_finished_anchors();
  }
  return found;
}

Matches Matcher::look_up_close(size_t most) {
  const auto [xs, ys, zs] =
      condition_.sphere
          ? anchors_[condition_.sphere->centre].positions()
          : anchors_[condition_.tube->centre].widened(std::span(condition_.tube->columns).first<3>());
  Matches found;
  for (size_t lookups = 0; !done() && found.size() < most && lookups < kMostGridLookups; ++lookups) {
    uint32_t anchor = walk_.anchor;
    grid_->find({xs[anchor], ys[anchor], zs[anchor]}, walk_.event, walk_.end[anchor], found.events);
    walk_.event = found.events.size() > most ? found.events[most] : walk_.end[anchor];
    found.events.resize(std::min(found.events.size(), most));
    found.anchors.resize(found.events.size(), anchor);
    skip_finished_anchors();
  }
  return found;
}

Matches Matcher::next(size_t most) {
  events_.reader().pause_point();
  Matches found = grid_ ? look_up_close(most)
                  : condition_.sphere
                      ? scan_for_close(anchors_, events_, *condition_.sphere, walk_, most, kMostTried)
                      : all_candidates(most);
  skip_finished_anchors();
  const auto& left = condition_.sphere ? condition_.sphere->rest : condition_.program;
  if (!left) return found;
  return found.take(joined(anchors_, events_, found, condition_.visitor).select(*left));
}

double expected_matches(const Tuples& anchors, const Events& events, const Spans& spans,
                        const Condition& condition) {
  constexpr size_t kAnchors = 256, kEventsEach = 64;
  const uint64_t tries = spans.total(spans.first.size());
  if (!condition.program || tries == 0) return static_cast<double>(tries);
  Indices chosen;
  Spans sample;
  for (size_t anchor = 0; anchor < spans.first.size(); anchor += spans.first.size() / kAnchors + 1) {
    chosen.push_back(anchor);
    sample.first.push_back(spans.first[anchor]);
    sample.end.push_back(spans.first[anchor] + std::min(spans.length(anchor), kEventsEach));
  }
  const Tuples some = anchors.take(chosen);
  const size_t found = Matcher(some, events, sample, condition, nullptr).next(kAnchors * kEventsEach).size();
  return static_cast<double>(found) * static_cast<double>(tries) /
         static_cast<double>(sample.total(chosen.size()) + 1);
}

Tuples joined(const Tuples& anchors, const Events& events, const Matches& matches, expr::Subject visitor) {
  Tuples tuples = anchors.take(matches.anchors);
  tuples.add(visitor, events.take(matches.events));
  return tuples;
}

}  // namespace corrow
