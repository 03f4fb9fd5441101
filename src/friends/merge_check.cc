#include "friends/merge_check.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "index/segment_rows.h"

namespace corrow::dataset {
namespace {

std::string text_of(long double value) {
  const auto real = static_cast<double>(value);
  return std::islessgreater(value, static_cast<long double>(real)) ? std::format("{:.0f}", value)
                                                                   : std::format("{}", real);
}

// Whether each of so many events was found.
std::vector<bool> which_of(std::ranges::range auto&& found, size_t events) {
  std::vector<bool> is_found(events);
  for (const PartReader::Hits& hits : found)
    for (const uint32_t index : hits.indices) is_found[index] = true;
  return is_found;
}

// Visits the numbers of the run's events, but for blocks of which `parts` have none. `reader` is theirs.
void each_block(const Timeline& timeline, const Timeline::Run& run, std::span<const Part> parts,
                PartReader& reader, SegmentCache& cache, const std::function<void()>& step,
                const std::function<void(std::span<const uint64_t>)>& visit) {
  for (uint64_t row = run.first_row; row < run.first_row + run.rows;) {
    const Timeline::Segment& segment = timeline.segments[timeline.segment_of(row)];
    row += segment.rows;
    if (std::ranges::none_of(parts, [&](const Part& part) {
          return part.may_have(segment.stored.min_event, segment.stored.max_event);
        }))
      continue;
    LayerReader stored(cache, cache.index(segment.stored), 0);
    for (uint32_t first = 0; first < segment.rows; first += kBlockRows) {
      const BlockBounds& bounds = stored.index().blocks[first / kBlockRows];
      if (!reader.has_any(bounds.min_event, bounds.max_event)) continue;
      step();
      const uint32_t count = std::min(kBlockRows, segment.rows - first);
      const Lent events = stored.values(kEventColumn, first, count);
      visit({static_cast<const uint64_t*>(events.get()), count});
    }
  }
}

}  // namespace

std::optional<uint64_t> stray_event(const Part& part, const Timeline& timeline, const Timeline::Run& run,
                                    SegmentCache& cache, const std::function<void()>& step) {
  PartReader reader({&part, 1}, cache);
  std::vector<std::vector<bool>> seen;  // By segment and row.
  for (const SegmentInfo& segment : part.segments) seen.emplace_back(segment.rows);
  each_block(timeline, run, {&part, 1}, reader, cache, step, [&](std::span<const uint64_t> events) {
    for (const PartReader::Hits& hits : reader.find(events))
      for (const uint32_t own : hits.rows) seen[hits.segment - part.segments.data()][own] = true;
  });
  for (const auto& [segment, rows] : std::views::zip(part.segments, seen)) {
    const size_t row = std::ranges::find(rows, false) - rows.begin();
    if (row < rows.size())
      return reader.events_of(segment, row / kBlockRows).as<uint64_t>()[row % kBlockRows];
  }
  return std::nullopt;
}

std::optional<uint64_t> left_out(std::span<const Part> earlier, std::span<const Part> later,
                                 const Timeline& timeline, const Timeline::Run& run, SegmentCache& cache,
                                 const std::function<void()>& step) {
  std::optional<uint64_t> left;
  const std::vector<std::string> names = names_in(earlier);
  PartReader old(earlier, cache), given(later, cache);
  each_block(timeline, run, earlier, old, cache, step, [&](std::span<const uint64_t> events) {
    if (left) return;
    step();
    const std::vector found = given.find(events);
    for (const std::string& name : names) {
      const auto has_column = [&](const PartReader::Hits& hits) { return hits.part->find(name) != nullptr; };
      const std::vector<bool> is_given = which_of(found | std::views::filter(has_column), events.size());
      std::vector<uint64_t> rest;
      for (size_t index = 0; index < events.size(); ++index)
        if (!is_given[index]) rest.push_back(events[index]);
      const PartReader::Cells cells = old.read_exactly(old.find(rest), rest.size(), name);
      for (size_t index = 0; index < rest.size(); ++index)
        if (cells.valid[index]) left = std::min(left.value_or(UINT64_MAX), rest[index]);
    }
  });
  return left;
}

uint64_t shared_events(const Part& part, std::span<const Part> others, SegmentCache& cache,
                       const std::function<void()>& step) {
  uint64_t shared = 0;
  PartReader reader(others, cache);
  for (const SegmentInfo& segment : part.segments) {
    if (!reader.has_any(segment.min_event, segment.max_event)) continue;
    for (size_t block = 0; block < parts_for(segment.rows, kBlockRows); ++block) {
      step();
      const Buffer numbers = reader.events_of(segment, block);
      const std::span<const uint64_t> events = numbers.as<uint64_t>();
      shared += std::ranges::count(which_of(reader.find(events), events.size()), true);
    }
  }
  return shared;
}

Overlap overlap_of(uint32_t run, const Part& part, std::span<const Part> earlier, SegmentCache& cache,
                   const std::function<void()>& step) {
  Overlap overlap;
  const std::set before(std::from_range, names_in(earlier));
  std::map<const Part*, uint64_t> covered;
  PartReader own({&part, 1}, cache), others(earlier, cache);
  for (const SegmentInfo& segment : part.segments) {
    if (!others.has_any(segment.min_event, segment.max_event)) {
      overlap.changes_nothing = false;
      continue;
    }
    for (size_t block = 0; block < parts_for(segment.rows, kBlockRows); ++block) {
      step();
      const Buffer numbers = own.events_of(segment, block);
      const std::span<const uint64_t> events = numbers.as<uint64_t>();
      const std::vector found = others.find(events), own_rows = own.find(events);
      for (const PartReader::Hits& hits : found) covered[hits.part] += hits.rows.size();
      overlap.shared_events += std::ranges::count(which_of(found, events.size()), true);
      for (const Field& field : part.columns) {
        if (!before.contains(field.name)) {
          overlap.changes_nothing = false;
          continue;
        }
        const PartReader::Cells old = others.read_exactly(found, events.size(), field.name);
        const PartReader::Cells given = own.read_exactly(own_rows, events.size(), field.name);
        for (size_t index = 0; index < events.size(); ++index) {
          if (!given.valid[index] && !(part.replaces && old.valid[index])) continue;
          const long double was = old.values[index], now = given.values[index];
          if (old.valid[index] && given.valid[index] && (was == now || (std::isnan(was) && std::isnan(now))))
            continue;
          overlap.changes_nothing = false;
          if (!old.valid[index] || part.replaces) continue;
          fail(Fault::kInput,
               "event {} of run {} already has the '{}' {}, which would become {}; to change values, say "
               "'replace' (--replace)",
               events[index], run, field.name, text_of(was), text_of(now));
        }
      }
    }
  }
  for (const Part& each : earlier) {
    const bool is_replaced = part.replaces && covered[&each] == each.rows &&
                             std::ranges::all_of(each.columns, [&](const Field& field) {
                               return std::ranges::contains(part.columns, field.name, &Field::name);
                             });
    if (!is_replaced) overlap.still_count.push_back(each.write);
  }
  return overlap;
}

}  // namespace corrow::dataset
