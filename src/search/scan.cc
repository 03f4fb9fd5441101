#include "search/scan.h"

#include <algorithm>
#include <ranges>

#include "search/band_choice.h"

namespace corrow {
namespace {

// Finding a window in a block costs about as much as testing this many rows, or merging this many with
// those of other bands.
constexpr size_t kRowsPerLookup = 16;
constexpr size_t kMergedRowsPerLookup = 4;
// And gathering one row's position, as much as reading this many in order.
constexpr size_t kRowsPerGather = 12;
constexpr size_t kOpenBlocksPerShrinking = 64;

uint64_t end_row(const Timeline::Segment& segment) { return segment.first_row + segment.rows; }

// The first index from `first` to `end` whose value is at least `key`.
template <class T>
uint32_t first_at_least(const T* values, uint32_t first, uint32_t end, T key) {
  return std::lower_bound(values + first, values + end, key) - values;
}

// For each interval, the indices of the first of `times` from its start on, and from its end on.
Indices ends_of(std::span<const Interval> intervals, std::span<const Nanos> times) {
  std::vector<Nanos> edges(2 * intervals.size());
  std::ranges::copy(std::as_bytes(intervals), std::as_writable_bytes(std::span(edges)).begin());
  Indices found(edges.size());
  kernels::locate(times, edges, found.data());
  return found;
}

}  // namespace

std::span<const Interval> reaching(std::span<const Interval> times, Nanos first, Nanos last) {
  auto from = std::ranges::upper_bound(times, first, {}, &Interval::end);
  return {from, std::ranges::upper_bound(from, times.end(), last, {}, &Interval::start)};
}

std::span<const EventId> picks_within(const std::vector<EventId>& picks, uint32_t run, uint64_t min_event,
                                      uint64_t max_event) {
  auto first = std::ranges::lower_bound(picks, EventId{run, min_event});
  return {first, std::upper_bound(first, picks.end(), EventId{run, max_event})};
}

Scan::Scan(Reader& reader, size_t role, std::vector<Interval> times, RowRange rows)
    : reader_(reader),
      role_(role),
      all_times_(std::move(times)),
      times_(all_times_),
      rows_(rows),
      done_(times_.empty()),
      witnesses_(done_ ? nullptr : reader.witnesses_for(role, times_)) {}

Events Scan::next(const ChunkLimits& limits) {
  Events events(reader_, witnesses_ ? from_witnesses(*witnesses_) : from_bands(limits));
  const Role& role = reader_.plan().roles[role_];
  if (!role.class_cut) return events;
  Tuples candidates(expr::Subject::kEvent, std::move(events));
  return candidates[expr::Subject::kEvent].take(candidates.select(*role.class_cut));
}

std::vector<Place> Scan::from_bands(const ChunkLimits& limits) {
  const size_t shrinking = 1 + reader_.open_blocks() / kOpenBlocksPerShrinking;
  std::vector<Place> places;
  size_t kept = 0;
  for (size_t seen = 0; seek(); ++seen) {
    if (places.size() * shrinking >= limits.events ||
        kept * shrinking * shrinking >= limits.blocks_kept * kBlockRows || seen >= limits.blocks_seen)
      break;
    size_t open = reader_.open_blocks();
    size_t found = places.size();
    read_stretch(places);
    if (places.size() == found) reader_.close_from(open);
    kept += (reader_.open_blocks() - open) * std::min(segment_->stored.rows, kBlockRows);
  }
  return places;
}

// All at once, since they are few and in memory.
std::vector<Place> Scan::from_witnesses(const EventList& events) {
  done_ = true;
  const Indices ends = ends_of(times_, reader_.column_of(events, kTimeColumn).as<Nanos>());
  std::vector<Place> places;
  Indices among;
  uint32_t first = 0;
  auto test = [&] {
    reader_.cache().listed_rows += std::ssize(among);
    append_passing(reader_.open(events, first), reader_.plan().roles[role_].own_cut, among, places);
    among.clear();
  };
  for (size_t i = 0; i < ends.size(); i += 2) {
    for (uint32_t at = ends[i]; at < ends[i + 1]; ++at) {
      if (!among.empty() && at - first >= kBlockRows) test();
      if (among.empty()) first = at;
      among.push_back(at - first);
    }
  }
  if (!among.empty()) test();
  return places;
}

// Moves on to the next blocks that may hold a wanted event. False at the end.
bool Scan::seek() {
  while (!done_ && !(segment_ && seek_in_segment())) {
    if (segment_) rows_.first = std::max(rows_.first, end_row(*segment_));
    done_ = !enter_segment();
  }
  return !done_;
}

bool Scan::enter_segment() {
  const Timeline& timeline = *reader_.plan().timeline;
  const auto rest =
      timeline.segments | std::views::drop(segment_ ? timeline.segment_of(segment_->first_row) + 1 : 0);
  while (!times_.empty() && rows_.first < rows_.end) {
    auto next = std::ranges::partition_point(rest, [&](const Timeline::Segment& segment) {
      return end_row(segment) <= rows_.first || segment.stored.last_time < times_.front().start;
    });
    if (next == rest.end() || next->first_row >= rows_.end) break;
    if (next->stored.first_time >= times_.front().end) {
      times_ = {std::ranges::upper_bound(times_, next->stored.first_time, {}, &Interval::end), times_.end()};
      continue;
    }
    segment_ = &*next;
    rows_.first = std::max(rows_.first, segment_->first_row);
    choose_tracks();
    return true;
  }
  return false;
}

void Scan::choose_tracks() {
  footer_ = reader_.footer(*segment_);
  tracks_.clear();
  for (const Band& band : footer_->bands)
    if (may_pass(reader_.plan().roles[role_], *footer_, band)) tracks_.push_back({&band, 0});
}

bool Scan::seek_in_segment() {
  reader_.pause_point();
  uint64_t first = rows_.first - segment_->first_row;
  uint64_t end = std::min(rows_.end, end_row(*segment_)) - segment_->first_row;
  while (!times_.empty() && first < end) {
    for (Track& track : tracks_) {
      std::span<const BlockBounds> blocks = track.band->blocks;
      auto passed = [&](const BlockBounds& block) {
        return block.last_row < first || block.last_time < times_.front().start;
      };
      track.block = std::ranges::partition_point(blocks.subspan(track.block), passed) - blocks.begin();
    }
    std::erase_if(tracks_, [&](const Track& track) {
      return track.block == track.band->blocks.size() || track.bounds().first_row >= end;
    });
    if (tracks_.empty()) break;
    Nanos earliest = kAllTime.end;
    for (const Track& track : tracks_) earliest = std::min(earliest, track.bounds().first_time);
    time_ = std::max(time_, earliest);
    if (times_.front().end > time_) return true;
    times_ = {std::ranges::upper_bound(times_, time_, {}, &Interval::end), times_.end()};
  }
  return false;
}

// Reads up to the first end of a current block, and interleaves the bands by row.
void Scan::read_stretch(std::vector<Place>& out) {
  const BlockBounds& shortest =
      std::ranges::min(tracks_, {}, [](const Track& track) { return track.bounds().last_row; }).bounds();
  uint64_t base = segment_->first_row;
  uint32_t end = std::min({base + shortest.last_row + 1, end_row(*segment_), rows_.end}) - base;
  const size_t start = out.size();
  size_t bands = 0;
  for (const Track& track : tracks_) {
    const size_t before = out.size();
    if (track.bounds().first_row < end) read_block(track, rows_.first - base, end, out);
    bands += out.size() > before;
  }
  if (ordered_ && bands > 1) interleave(std::span(out).subspan(start), rows_.first - base, end);
  rows_.first = base + end;
  if (end > shortest.last_row) time_ = std::max(time_, shortest.last_time);
}

void Scan::interleave(std::span<Place> places, uint32_t first_row, uint32_t end_row) {
  Indices rows(places.size());
  for (size_t i = 0; i < places.size();) {
    const uint32_t block = places[i] / kBlockRows;
    const uint32_t* numbers = reader_.local_rows(block);
    for (; i < places.size() && places[i] / kBlockRows == block; ++i)
      rows[i] = numbers[places[i] % kBlockRows];
  }
  kernels::order_by_row(places, rows, first_row, end_row);
}

void Scan::read_block(const Track& track, uint32_t first_row, uint32_t end_row, std::vector<Place>& out) {
  const Plan& plan = reader_.plan();
  const BlockBounds& bounds = track.bounds();
  std::span<const EventId> picks;
  if (role_ == Plan::kPromptRole && plan.search().events) {
    picks = picks_within(*plan.search().events, plan.timeline->runs[segment_->run].number, bounds.min_event,
                         bounds.max_event);
    if (picks.empty()) return;
  }
  uint32_t block = reader_.open(*segment_, footer_, *track.band, track.block);
  Stretch stretch{0, track.band->block_rows(track.block)};
  if (first_row > bounds.first_row)
    stretch.first = first_at_least(reader_.local_rows(block), 0, stretch.end, first_row);
  if (end_row <= bounds.last_row)
    stretch.end = first_at_least(reader_.local_rows(block), stretch.first, stretch.end, end_row);

  Indices among = picks.empty() ? rows_in_times(block, bounds, stretch) : picked(block, picks, stretch);
  if (among.empty() && (!picks.empty() || stretch.first == stretch.end)) return;
  reader_.cache().band_rows += among.empty() ? stretch.end - stretch.first : std::ssize(among);
  apply_cut(block, stretch, among.empty() ? nullptr : &among, out);
}

// Narrows `stretch` to the wanted times. Where those leave wide gaps in it, also returns the rows in them.
Indices Scan::rows_in_times(uint32_t block, const BlockBounds& bounds, Stretch& stretch) {
  std::span wanted = reaching(times_, bounds.first_time, bounds.last_time);
  if (wanted.empty()) {
    stretch.end = stretch.first;
    return {};
  }
  auto find = [&](std::span<const Interval> intervals) {
    const auto* times = reader_.values<Nanos>(block, kTimeColumn);
    Indices found = ends_of(intervals, {times + stretch.first, times + stretch.end});
    for (uint32_t& at : found) at += stretch.first;
    return found;
  };
  if (wanted.front().start > bounds.first_time || wanted.back().end <= bounds.last_time) {
    const Indices ends = find(std::array{Interval{wanted.front().start, wanted.back().end}});
    stretch = {ends[0], ends[1]};
  }
  size_t rows = stretch.end - stretch.first;
  if (wanted.size() == 1 || rows == 0) return {};
  const bool merged = tracks_.size() > 1;
  if (merged) {  // Other bands' blocks cut this one into many stretches.
    const auto* times = reader_.values<Nanos>(block, kTimeColumn);
    wanted = reaching(wanted, times[stretch.first], times[stretch.end - 1]);
  }
  if (wanted.size() * (merged ? kMergedRowsPerLookup : kRowsPerLookup) > rows) return {};

  const Indices found = find(wanted);
  size_t count = 0;
  for (size_t i = 0; i < found.size(); i += 2) count += found[i + 1] - found[i];
  if (count * 2 > rows) return {};
  // Most windows hold one event or none, so the first is written without a branch.
  Indices among(count + 1);
  for (size_t i = 0, out = 0; i < found.size(); i += 2) {
    among[out] = found[i];
    for (uint32_t more = 1; more < found[i + 1] - found[i]; ++more) among[out + more] = found[i] + more;
    out += found[i + 1] - found[i];
  }
  among.pop_back();
  if (among.empty()) stretch.end = stretch.first;
  return among;
}

Indices Scan::picked(uint32_t block, std::span<const EventId> picks, Stretch stretch) {
  const auto* events = reader_.values<uint64_t>(block, kEventColumn);
  Indices among;
  if (std::is_sorted(events + stretch.first, events + stretch.end)) {
    for (const EventId& pick : picks) {
      stretch.first = first_at_least(events, stretch.first, stretch.end, pick.event);
      if (stretch.first < stretch.end && events[stretch.first] == pick.event) among.push_back(stretch.first);
    }
    return among;
  }
  for (uint32_t at = stretch.first; at < stretch.end; ++at)
    if (std::ranges::binary_search(picks, events[at], {}, &EventId::event)) among.push_back(at);
  return among;
}

// Appends the rows of `among`, or else of `stretch`, that pass the role's own cut.
void Scan::apply_cut(uint32_t block, Stretch stretch, const Indices* among, std::vector<Place>& out) {
  const Role& role = reader_.plan().roles[role_];
  if (among) return append_passing(block, role.own_cut, *among, out);
  size_t rows = stretch.end - stretch.first;
  if (const auto& filter = role.energy_filter) {
    std::array<uint32_t, kBlockRows + kernels::kSlack> inside;
    std::span energies(reader_.values<float>(block, filter->column) + stretch.first, rows);
    size_t count = kernels::select_in_ranges(energies, filter->ranges, stretch.first, inside.data());
    if (filter->r_squared && count * kRowsPerGather > rows) {
      std::array<const float*, 3> position{};
      for (auto [axis, column] : std::views::zip(position, *reader_.plan().position_columns))
        axis = reader_.values<float>(block, column) + stretch.first;
      count = kernels::select_in_ranges(energies, filter->ranges, position, *filter->r_squared, stretch.first,
                                        inside.data());
      return append_passing(block, filter->rest_inside, std::span(inside).first(count), out);
    }
    return append_passing(block, filter->rest, std::span(inside).first(count), out);
  }
  if (!role.own_cut)
    return out.append_range(
        std::views::iota(block * kBlockRows + stretch.first, block * kBlockRows + stretch.end));
  Indices passed;
  role.own_cut->select(reader_.bind(block, *role.own_cut, stretch.first, nullptr), rows, passed);
  out.append_range(passed |
                   std::views::transform([=](uint32_t i) { return block * kBlockRows + stretch.first + i; }));
}

void Scan::append_passing(uint32_t block, const std::optional<expr::Program>& cut,
                          std::span<const uint32_t> rows, std::vector<Place>& out) {
  auto place = std::views::transform([block](uint32_t row) { return block * kBlockRows + row; });
  if (!cut || rows.empty()) return out.append_range(rows | place);
  Indices passed;
  cut->select(reader_.bind(block, *cut, 0, rows.data()), rows.size(), passed);
  out.append_range(passed | std::views::transform([rows](uint32_t i) { return rows[i]; }) | place);
}

}  // namespace corrow
