#include "search/exact/scan.h"

#include <algorithm>

#include "search/coarse/pass.h"

namespace corrow {
namespace {

// A chunk ends once it has this many events, or holds this many rows in its batches, or has taken this many
// steps. That bounds its memory and its time, however wide a window is. Scans nest as classes do, so the
// limits shrink with the batches that are already open.
constexpr size_t kMostHeldRows = 128 * kBatchRows;
constexpr size_t kMostSteps = 256;
constexpr size_t kOpenBatchesPerShrinking = 32;
// For less than one in so many of another segment's rows, their values are fewer bytes than its sketch.
constexpr uint64_t kLeastBorrowedShare = 8;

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
    coarse::Pass* pass = picked_ ? nullptr : pass_worth_asking();
    picked_ ? read_picked(*picked_, chunk) : pass ? read_listed(*pass, chunk) : read_block(chunk);
  }
  Events events(reader_, std::move(chunk.places));
  if (chunk.unclassed.empty()) return events;
  std::vector<uint8_t> passes(events.size(), 1);
  for (const uint32_t index : chunk.unclassed) passes[index] = 0;
  const Tuples candidates(expr::Subject::kEvent, events.take(chunk.unclassed));
  for (const uint32_t index : candidates.select(*reader_.plan().roles[role_].class_cut))
    passes[chunk.unclassed[index]] = 1;
  return events.take(indices_where(passes.size(), [&](uint32_t index) { return passes[index]; }));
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

coarse::Pass* Scan::pass_worth_asking() const {
  const SegmentInfo& stored = segment_->stored;
  const auto wanted = reaching(times_, stored.first_time, stored.last_time);
  const uint32_t rows = last_row() - first_row();
  if (segment_ == &reader_.home()) {
    coarse::Pass* const pass = reader_.coarse(*segment_);
    return pass && pass->is_worth_listing(role_, wanted, rows) ? pass : nullptr;
  }
  if (rows < std::max<uint64_t>(kLeastSkimmedRows, stored.rows / kLeastBorrowedShare)) return nullptr;
  uint64_t covered = 0;
  for (const auto& [start, end] : wanted)
    covered += time_between(std::max(start, stored.first_time), std::min(end, stored.last_time));
  const bool pays = covered >= time_between(stored.first_time, stored.last_time) / kLeastBorrowedShare;
  return pays ? reader_.coarse_of_other(*segment_) : nullptr;
}

void Scan::read_listed(coarse::Pass& pass, Chunk& chunk) {
  const SegmentInfo& stored = segment_->stored;
  coarse::Pass::Listing found =
      pass.list(role_, reaching(times_, stored.first_time, stored.last_time), first_row(), last_row());
  rows_.first = segment_->first_row + found.end;
  time_ = std::max(time_, found.time);
  add(std::move(found.rows), found.verdicts, std::move(found.values), chunk);
}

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
  if (first < end) add({std::from_range, std::views::iota(first, end)}, {}, {}, chunk);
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
  add(std::move(rows), {}, {}, chunk);
}

// `passed` has all of the batch. Where few are unsure, the cut's columns are read for those alone, unless the
// search `reads_all` of the batch anyway.
void Scan::drop_failing(const expr::Program& cut, uint32_t batch, const Indices& unsure, bool reads_all,
                        Indices& passed) {
  if (unsure.empty()) return;
  const std::set<size_t>& columns = reader_.plan().roles[role_].cut_columns;
  const bool are_most = unsure.size() * 2 > passed.size();
  if (are_most || reads_all) reader_.load(batch, std::vector(std::from_range, columns));
  if (are_most) return cut.select(reader_.bind(batch, cut), passed.size(), passed);
  const Reader::Scope scope(reader_);
  Indices chosen = unsure, kept;
  for (uint32_t& index : chosen) index += batch * kBatchRows;
  if (reads_all) {
    kept = Tuples(expr::Subject::kEvent, {reader_, std::move(chosen)}).select(cut);
  } else {
    for (uint32_t& place : chosen) place = reader_.row(place) - segment_->first_row;
    cut.select(reader_.bind(reader_.open(*segment_, std::move(chosen), columns), cut), unsure.size(), kept);
  }
  std::vector<uint8_t> passes(passed.size(), 1);
  for (const uint32_t index : unsure) passes[index] = 0;
  for (const uint32_t index : kept) passes[unsure[index]] = 1;
  passed = indices_where(passes.size(), [&](uint32_t index) { return passes[index]; });
}

void Scan::add(Indices rows, std::span<const coarse::Verdict> verdicts, coarse::KnownValues values,
               Chunk& chunk) {
  const size_t count = rows.size();
  if (count == 0) return;
  const Role& role = reader_.plan().roles[role_];
  const uint32_t batch = reader_.open(*segment_, std::move(rows), role.columns);
  for (auto& [column, known] : values) reader_.supply(batch, column, std::move(known));
  auto is_sure = [&](uint32_t index) { return !verdicts.empty() && verdicts[index] == coarse::kYes; };
  Indices passed = all_below(count);
  if (role.own_cut)
    drop_failing(*role.own_cut, batch, indices_where(count, std::not_fn(is_sure)),
                 values.empty() && role.columns.size() > 1, passed);
  if (passed.empty()) return reader_.close_from(batch);
  chunk.held += count;
  reader_.hold(passed.size());
  for (size_t at = 0; role.class_cut && at < passed.size(); ++at)
    if (!is_sure(passed[at])) chunk.unclassed.push_back(chunk.places.size() + at);
  for (uint32_t& index : passed) index += batch * kBatchRows;
  chunk.places.append_range(passed);
}

}  // namespace corrow
