#include "search/pipeline/scan.h"

#include <algorithm>


namespace corrow {
namespace {

// A chunk ends once it has this many events, or holds this many rows in its batches, or has taken this many
// steps. That bounds its memory and its time, however wide a window is. Scans nest as classes do, so the
// limits shrink with the batches that are already open.
constexpr size_t kMostHeldRows = 128 * kBatchRows;
constexpr size_t kMostSteps = 256;
constexpr size_t kOpenBatchesPerShrinking = 32;

uint64_t end_row(const Timeline::Segment& segment) { return segment.first_row + segment.rows; }

}  // namespace

std::span<const Interval> reaching(std::span<const Interval> times, Nanos first, Nanos last) {
  auto from = std::ranges::upper_bound(times, first, {}, &Interval::end);
  return {from, std::ranges::upper_bound(from, times.end(), last, {}, &Interval::start)};
}

Scan::Scan(Reader& reader, size_t role, std::vector<Interval> times, RowRange rows)
    : reader_(reader),
      role_(role),
      all_times_(std::move(times)),
      times_(all_times_),
      rows_(rows),
      done_(times_.empty()) {}

Events Scan::next(size_t most_events, size_t room) {
  const size_t shrinking = 1 + reader_.open_batches() / kOpenBatchesPerShrinking;
  Chunk chunk;
  for (size_t steps = 0; seek(); ++steps) {
    if (chunk.places.size() * shrinking >= most_events || chunk.places.size() >= room ||
        chunk.held * shrinking * shrinking >= kMostHeldRows || steps >= kMostSteps)
      break;
    picked_ ? read_picked(*picked_, chunk) : read_block(chunk);
  }
  Events events(reader_, std::move(chunk.places));
  const auto& class_cut = reader_.plan().roles[role_].class_cut;
  if (!class_cut) return events;
  const Tuples candidates(expr::Subject::kEvent, std::move(events));
  return candidates[expr::Subject::kEvent].take(candidates.select(*class_cut));
}

// Moves on to the next segment that may hold a wanted event. False at the end.
bool Scan::seek() {
  const auto& segments = reader_.plan().timeline->segments;
  while (!done_) {
    reader_.pause_point();
    times_ = {std::ranges::upper_bound(times_, time_, {}, &Interval::end), times_.end()};
    if (times_.empty() || rows_.first >= rows_.end) break;
    auto is_passed = [&](const Timeline::Segment& segment) {
      return end_row(segment) <= rows_.first || segment.stored.last_time < times_.front().start;
    };
    if (segment_ && !is_passed(*segment_)) return true;
    const auto next = std::ranges::partition_point(segments, is_passed);
    if (next == segments.end()) break;
    segment_ = &*next;
    picked_ = role_ == Plan::kPromptRole ? reader_.picked(*segment_) : nullptr;
    rows_.first = std::max(rows_.first, segment_->first_row);
    time_ = std::max(time_, segment_->stored.first_time);
  }
  done_ = true;
  return false;
}

uint32_t Scan::first_row() const { return rows_.first - segment_->first_row; }

uint32_t Scan::last_row() const { return std::min(rows_.end, end_row(*segment_)) - segment_->first_row; }

void Scan::read_block(Chunk& chunk) {
  const std::shared_ptr<const Footer> footer = reader_.footer(*segment_);
  const auto block =
      std::ranges::lower_bound(footer->blocks.begin() + first_row() / kBlockRows, footer->blocks.end() - 1,
                               times_.front().start, {}, &BlockBounds::last_time);
  const uint32_t start = (block - footer->blocks.begin()) * kBlockRows;
  uint32_t first = std::max(first_row(), start), end = std::min(last_row(), start + kBlockRows);
  const std::span wanted = reaching(times_, block->first_time, block->last_time);
  rows_.first =
      segment_->first_row +
      (wanted.empty() && block->first_time >= times_.front().end ? std::min(first, last_row()) : end);
  time_ = std::max(time_, block->first_time);
  if (wanted.empty()) return;
  if (end == start + kBlockRows && block + 1 != footer->blocks.end())
    time_ = std::max(time_, block[1].first_time);

  if (wanted.front().start > block->first_time)
    first = std::max(first, reader_.rows_before(*segment_, wanted.front().start));
  if (wanted.back().end <= block->last_time)
    end = std::min(end, reader_.rows_before(*segment_, wanted.back().end));
  if (first < end) add({std::from_range, std::views::iota(first, end)}, chunk);
}

// One batch takes those of many blocks.
void Scan::read_picked(const PickedRows& picked, Chunk& chunk) {
  const std::shared_ptr<const Footer> footer = reader_.footer(*segment_);
  Indices rows;
  uint32_t first = first_row();
  while (first < last_row()) {
    const BlockBounds& block = footer->blocks[first / kBlockRows];
    const uint32_t end = std::min(last_row(), (first / kBlockRows + 1) * kBlockRows);
    const size_t before = rows.size();
    if (!reaching(times_, block.first_time, block.last_time).empty()) picked.append(block, first, end, rows);
    if (rows.size() > kBatchRows) {
      rows.resize(before);
      break;
    }
    first = end;
    time_ = std::max(time_, block.first_time);
    reader_.pause_point();
  }
  rows_.first = segment_->first_row + first;
  add(std::move(rows), chunk);
}

void Scan::add(Indices rows, Chunk& chunk) {
  const size_t count = rows.size();
  if (count == 0) return;
  const Role& role = reader_.plan().roles[role_];
  const uint32_t batch = reader_.open(*segment_, std::move(rows), role.columns);
  Indices passed = all_below(count);
  if (role.own_cut) {
    reader_.load(batch, std::vector(std::from_range, role.cut_columns));
    role.own_cut->select(reader_.bind(batch, *role.own_cut), count, passed);
  }
  if (passed.empty()) return reader_.close_from(batch);
  chunk.held += count;
  reader_.hold(passed.size());
  for (uint32_t& index : passed) index += batch * kBatchRows;
  chunk.places.append_range(passed);
}

}  // namespace corrow
