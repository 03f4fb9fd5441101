#include "search/shortlists/shortlist.h"

#include <algorithm>

namespace corrow {

size_t EventList::bytes() const {
  size_t total = std::span(rows).size_bytes() + std::span(columns).size_bytes();
  for (const auto& values : columns) total += values ? values->size() + Buffer::kPadding : 0;
  return total;
}

const Buffer* LateColumns::find(const EventList& events, size_t column) const {
  const std::lock_guard lock(mutex_);
  const auto found = columns_.find({&events, column});
  return found == columns_.end() ? nullptr : &found->second;
}

const Buffer& LateColumns::add(const EventList& events, size_t column, Buffer values) {
  const std::lock_guard lock(mutex_);
  const auto [at, is_new] = columns_.try_emplace({&events, column}, std::move(values));
  if (is_new) bytes_ += at->second.size() + 2 * Buffer::kPadding;
  return at->second;
}

std::optional<Surroundings> Surroundings::of(const Timeline& timeline, const Timeline::Segment& segment,
                                             Offsets reach) {
  const auto& segments = timeline.segments;
  const Nanos from = shifted(segment.stored.first_time, reach.low);
  const Nanos to = shifted(segment.stored.last_time, reach.high);
  size_t index = timeline.segment_of(segment.first_row);
  while (index > 0 && segments[index - 1].stored.last_time >= from) --index;

  Surroundings found{.first_row = segments[index].first_row};
  const auto& schema = timeline.runs[segment.run].schema;
  for (; index < segments.size() && segments[index].stored.first_time <= to; ++index) {
    const Timeline::Segment& other = segments[index];
    const auto& its_schema = timeline.runs[other.run].schema;
    if ((its_schema != schema && *its_schema != *schema) ||
        other.first_row + other.rows - found.first_row > UINT32_MAX)
      return std::nullopt;
    found.segments.emplace_back(other.stored.footer, other.rows);
  }
  return found;
}

std::shared_ptr<const Derived> Shortlist::remnant() const {
  constexpr Duration kRest = 60s;
  if (crowded) return nullptr;
  auto left = std::make_shared<Shortlist>();
  left->recipe = recipe;
  left->surroundings = surroundings;
  left->first = first;
  left->end = end;
  left->crowded = true;
  left->expiry = Clock::now() + kRest;
  return left;
}

size_t Shortlist::bytes() const {
  size_t total = sizeof(Shortlist) + std::span(surroundings).size_bytes() + prompts.bytes() +
                 delayed.bytes() + doubts.size();
  for (const Witnesses& each : witnesses)
    total += sizeof each + std::span(each.times).size_bytes() + each.events.bytes();
  // The lists of many segments share a recipe, but any one may be the last to hold it.
  for (const expr::Expression& cut : recipe->role_cuts) total += cut.root().size * sizeof(expr::Node);
  return total;
}

}  // namespace corrow
