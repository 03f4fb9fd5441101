#include "search/exact/scan.h"

#include <algorithm>
#include <ranges>

namespace corrow {
namespace {

// Finding a window in a block costs about as much as sifting this many rows.
constexpr size_t kRowsPerLookup = 16;
constexpr size_t kOpenBlocksPerShrinking = 32;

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

void set_bits(RowBits& bits, uint32_t first, uint32_t end) {
  if (first >= end) return;
  const uint64_t head = ~uint64_t{0} << first % 64;
  const uint64_t tail = ~uint64_t{0} >> (63 - (end - 1) % 64);
  const uint32_t last_word = (end - 1) / 64;
  if (first / 64 == last_word) {
    bits[last_word] |= head & tail;
    return;
  }
  bits[first / 64] |= head;
  std::fill(&bits[first / 64 + 1], &bits[last_word], ~uint64_t{0});
  bits[last_word] |= tail;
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
      witnesses_(done_ ? std::nullopt : reader.witnesses_for(role, times_)) {}

Events Scan::next(const ChunkLimits& limits) {
  std::vector<Place> places;
  if (witnesses_) read_list(*witnesses_, rows_.end, places);
  done_ |= witnesses_.has_value();
  read_chunk(limits, places);
  Events events(reader_, std::move(places));
  const Role& role = reader_.plan().roles[role_];
  if (!role.class_cut) return events;
  Tuples candidates(expr::Subject::kEvent, std::move(events));
  return candidates[expr::Subject::kEvent].take(candidates.select(*role.class_cut));
}

void Scan::read_chunk(const ChunkLimits& limits, std::vector<Place>& out) {
  const size_t shrinking = 1 + reader_.open_blocks() / kOpenBlocksPerShrinking;
  size_t kept = 0;
  for (size_t seen = 0; seek(); ++seen) {
    if (out.size() * shrinking >= limits.events ||
        kept * shrinking * shrinking >= limits.blocks_kept * kBlockRows || seen >= limits.blocks_seen)
      break;
    if (source_.events) {
      read_list(*source_.events, source_.end, out);
      rows_.first = source_.end;
      continue;
    }
    size_t open = reader_.open_blocks();
    size_t found = out.size();
    read_stretch(out);
    if (out.size() == found) reader_.close_from(open);
    kept += (reader_.open_blocks() - open) * std::min(segment_->stored.rows, kBlockRows);
  }
}

// All at once, since they are few and in memory.
void Scan::read_list(ListedEvents list, uint64_t end_row, std::vector<Place>& out) {
  auto index_at = [&, &rows = list.events->rows](uint64_t row) -> uint32_t {
    return std::ranges::lower_bound(rows, row, {}, [&](uint32_t each) { return list.of->first_row + each; }) -
           rows.begin();
  };
  const uint32_t skipped = index_at(rows_.first);
  const auto times =
      reader_.column_of(list, kTimeColumn).as<Nanos>().first(index_at(end_row)).subspan(skipped);
  const Indices ends = ends_of(times_, times);
  Indices among;
  uint32_t first = 0;
  auto test = [&] {
    reader_.cache().listed_rows += std::ssize(among);
    const uint32_t block = reader_.open(list, first);
    Indices passed;
    if (const auto& cut = reader_.plan().roles[role_].own_cut)
      cut->select(reader_.bind(block, *cut, among.data()), among.size(), passed);
    else
      passed = all_below(among.size());
    for (uint32_t index : passed) out.push_back(block * kBlockRows + among[index]);
    among.clear();
  };
  for (size_t i = 0; i < ends.size(); i += 2) {
    for (uint32_t at = skipped + ends[i]; at < skipped + ends[i + 1]; ++at) {
      if (!among.empty() && at - first >= kBlockRows) test();
      if (among.empty()) first = at;
      among.push_back(at - first);
    }
  }
  if (!among.empty()) test();
}

// Moves on to the next blocks that may hold a wanted event. False at the end.
bool Scan::seek() {
  while (!done_ && !(segment_ && seek_in_segment())) {
    if (segment_) rows_.first = std::max(rows_.first, source_.end);
    done_ = !enter_segment();
  }
  return !done_;
}

bool Scan::enter_segment() {
  const Timeline& timeline = *reader_.plan().timeline;
  const auto rest =
      timeline.segments | std::views::drop(segment_ ? timeline.segment_of(segment_->first_row) : 0);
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
    source_ = reader_.source_for(role_, *segment_, rows_.first);
    if (!source_.events) choose_tracks();
    return true;
  }
  return false;
}

void Scan::choose_tracks() {
  footer_ = reader_.footer(*segment_);
  tracks_.clear();
  for (const Band& band : footer_->bands)
    if (auto tests = reader_.plan().roles[role_].sieve.tests_for(reader_.plan(), *footer_, band))
      tracks_.push_back({&band, *std::move(tests)});
}

bool Scan::seek_in_segment() {
  reader_.pause_point();
  if (source_.events) return rows_.first < source_.end;
  uint64_t first = rows_.first - segment_->first_row;
  uint64_t end = std::min(rows_.end, source_.end) - segment_->first_row;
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
  const BlockBounds& shortest = std::ranges::min_element(tracks_, {}, [](const Track& track) {
                                  return track.bounds().last_row;
                                })->bounds();
  uint64_t base = segment_->first_row;
  uint32_t end = std::min({base + shortest.last_row + 1, source_.end, rows_.end}) - base;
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
  uint32_t block =
      reader_.open(*segment_, footer_, *track.band, track.block, /*may_recur=*/!plan.is_member(role_));
  Stretch stretch{0, track.band->block_rows(track.block)};
  if (first_row > bounds.first_row)
    stretch.first = first_at_least(reader_.local_rows(block), 0, stretch.end, first_row);
  if (end_row <= bounds.last_row)
    stretch.end = first_at_least(reader_.local_rows(block), stretch.first, stretch.end, end_row);

  if (stretch.first == stretch.end) return;

  RowBits bits = picks.empty() ? rows_in_times(block, bounds, stretch) : picked(block, picks, stretch);
  reader_.cache().band_rows += stretch.end - stretch.first;
  plan.roles[role_].sieve.sift(reader_, block, track.band->block_rows(track.block), track.tests, bits, out);
}

// The rows of `stretch` in the wanted times; and those between, where that is quicker.
RowBits Scan::rows_in_times(uint32_t block, const BlockBounds& bounds, Stretch stretch) {
  RowBits bits{};
  std::span wanted = reaching(times_, bounds.first_time, bounds.last_time);
  if (wanted.empty()) return bits;
  if (wanted.front().start <= bounds.first_time && wanted.front().end > bounds.last_time) {
    set_bits(bits, stretch.first, stretch.end);
    return bits;
  }
  const auto* all = reader_.values<Nanos>(block, kTimeColumn);
  const std::span times(all + stretch.first, all + stretch.end);
  wanted = reaching(wanted, times.front(), times.back());
  if (wanted.empty()) return bits;
  const std::array hull{Interval{wanted.front().start, wanted.back().end}};
  const Indices ends = ends_of(wanted.size() * kRowsPerLookup > times.size() ? hull : wanted, times);
  for (size_t i = 0; i < ends.size(); i += 2)
    set_bits(bits, stretch.first + ends[i], stretch.first + ends[i + 1]);
  return bits;
}

RowBits Scan::picked(uint32_t block, std::span<const EventId> picks, Stretch stretch) {
  const auto* events = reader_.values<uint64_t>(block, kEventColumn);
  RowBits bits{};
  if (std::is_sorted(events + stretch.first, events + stretch.end)) {
    for (const EventId& pick : picks) {
      const uint32_t at = stretch.first = first_at_least(events, stretch.first, stretch.end, pick.event);
      if (at < stretch.end && events[at] == pick.event) set_bits(bits, at, at + 1);
    }
    return bits;
  }
  for (uint32_t at = stretch.first; at < stretch.end; ++at)
    if (std::ranges::binary_search(picks, events[at], {}, &EventId::event)) set_bits(bits, at, at + 1);
  return bits;
}

}  // namespace corrow
