#include "search/pipeline/matcher.h"

#include <algorithm>
#include <numeric>

#include "search/pipeline/cells.h"

namespace corrow {
namespace {

constexpr size_t kMatchesAtOnce = 1 << 13;

void place(const Events& events, kernels::Points& points) {
  const Plan& plan = events.reader().plan();
  const std::array columns = *plan.position_columns;
  if (std::ranges::all_of(columns,
                          [&](size_t column) { return plan.schema()[column].type == Type::kFloat32; }))
    std::ranges::transform(columns, points.narrow.begin(),
                           [&](size_t column) { return static_cast<const float*>(events.values(column)); });
  else
    points.at = events.positions();
}

}  // namespace

Matcher::Matcher(const Tuples& anchors, const Events& events, Spans spans, const Condition& condition,
                 Purpose purpose)
    : condition_(condition),
      rest_(purpose == kLook && !condition.rest.passes_all() ? &condition.rest : nullptr),
      spans_(std::move(spans)),
      anchors_(anchors.take(spans_.anchors)),
      events_(events) {
  if (spans_.size() == 0) return;
  if (purpose == kLook || condition.reach || condition.same) leave_out_idle_events();
  walk_.first = spans_.first, walk_.end = spans_.end;
  fetch_columns(purpose);
}

void Matcher::leave_out_idle_events() {
  if (2 * spans_.total() >= events_.size()) return;
  // First how far the spans reach that start at each event, and then how many events are kept before it.
  Indices marks(events_.size() + 1);
  for (const auto [first, end] : std::views::zip(spans_.first, spans_.end))
    marks[first] = std::max(marks[first], end);
  event_of_.resize(marks.size());
  uint32_t kept = 0;
  for (uint32_t event = 0, covered = 0; event < marks.size(); ++event) {
    covered = std::max(covered, std::exchange(marks[event], kept));
    event_of_[kept] = event;
    kept += event < covered;
  }
  event_of_.resize(kept);
  events_ = events_.take(event_of_);
  spans_.first = picked(marks, spans_.first), spans_.end = picked(marks, spans_.end);
}

void Matcher::fetch_columns(Purpose purpose) {
  if (const auto& reach = condition_.reach) {
    walk_.radius = reach->radius, walk_.squared = reach->squared, walk_.nan_is_close = reach->nan_is_close;
    place(anchors_[reach->centre], walk_.anchors);
    if (reach->line.empty()) place(events_, walk_.events);
    const Tuples lines(condition_.visitor, events_);
    for (size_t index = 0; const expr::Program& value : reach->line) {
      const std::span<double> values = columns_.emplace_back(lines.size() * sizeof(double)).as<double>();
      value.evaluate(lines.bind(value), values);
      (index < 3 ? walk_.events.at : walk_.events.along)[index % 3] = values.data();
      ++index;
    }
  }
  if (const auto& same = condition_.same) {
    walk_.anchors.keys = anchors_[same->other].keys(same->column);
    walk_.events.keys = events_.keys(same->column);
  }
  if (purpose == kJoin) return;
  const auto own = own_parts(anchors_);
  walk_.anchors.rows = {own.front()->rows(), own.back()->rows()};
  walk_.events.rows[0] = events_.rows();
}

void Matcher::begin(size_t enough) {
  if (std::exchange(has_begun_, true) || !condition_.reach || done()) return;
  std::optional<Cells> cells =
      cells_for(walk_, events_.size(), rest_ ? SIZE_MAX : enough, [&] { events_.reader().pause_point(); });
  if (!cells) return;
  by_cell_ = std::move(cells->events);
  spans_.first = std::move(cells->first), spans_.end = std::move(cells->end);
  walk_.first = spans_.first, walk_.end = spans_.end;
  auto arrange = [&]<class T>(const T*& column) {
    if (!column) return;
    const std::span<T> out = columns_.emplace_back(by_cell_.size() * sizeof(T)).template as<T>();
    for (size_t at = 0; at < out.size(); ++at) out[at] = column[by_cell_[at]];
    column = out.data();
  };
  auto& [at, along, keys, rows, narrow] = walk_.events;
  std::ranges::for_each(narrow, arrange);
  std::ranges::for_each(at, arrange), std::ranges::for_each(along, arrange), arrange(keys), arrange(rows[0]);
}

void Matcher::stop_at(size_t anchor) {
  const size_t count = std::ranges::lower_bound(spans_.anchors, anchor) - spans_.anchors.begin();
  walk_.first = walk_.first.first(std::min(count, walk_.first.size()));
}

Matches Matcher::next(size_t most, size_t enough) {
  begin(enough);
  events_.reader().pause_point();
  const size_t room = most + kernels::kSlack;
  Buffer scratch(2 * room * sizeof(uint32_t));
  uint32_t *anchors = scratch.as<uint32_t>().data(), *events = anchors + room;
  const size_t count = kernels::find_matches(walk_, enough, most, anchors, events);
  Matches found{{anchors, anchors + count}, {events, events + count}};
  if (!by_cell_.empty()) found.events = picked(by_cell_, found.events);
  if (rest_ && count > 0)
    found = found.take(joined(anchors_, events_, found, condition_.visitor).select(*rest_));
  for (uint32_t& anchor : found.anchors) anchor = spans_.anchors[anchor];
  if (!event_of_.empty()) found.events = picked(event_of_, found.events);
  return found;
}

int64_t Matcher::count_all() {
  if (!condition_.reach && !condition_.same) return walk_.anchor = spans_.size(), spans_.total();
  const std::vector<int64_t> counts = walk_and_count(INT64_MAX);
  return std::reduce(counts.begin(), counts.end());
}

std::vector<int64_t> Matcher::walk_and_count(int64_t enough) {
  begin(enough);
  std::vector<int64_t> counts(spans_.size());
  for (; !done(); events_.reader().pause_point()) kernels::count_matches(walk_, enough, counts.data());
  return counts;
}

void Matcher::count(int64_t enough, std::span<int64_t> counts, std::span<uint32_t> witnesses) {
  if (!rest_ && witnesses.empty()) {
    const std::vector<int64_t> own = walk_and_count(enough);
    for (size_t at = 0; at < own.size(); ++at) counts[spans_.anchors[at]] += own[at];
    return;
  }
  // An anchor's first few events may settle it, so the rest is tried in rounds of growing length.
  for (size_t quota = enough, left = spans_.total(); left > 0; quota = 4 * std::min(quota, left)) {
    for (walk_.anchor = 0; !done();) {
      const Matches matches = next(std::min(left, kMatchesAtOnce), quota);
      for (const uint32_t anchor : matches.anchors) ++counts[anchor];
      for (size_t at = 0; !witnesses.empty() && at < matches.size(); ++at)
        witnesses[matches.anchors[at]] = matches.events[at];
    }
    for (size_t at = 0; at < spans_.size(); ++at) spans_.end[at] *= counts[spans_.anchors[at]] < enough;
    left = spans_.total();
  }
}

}  // namespace corrow
