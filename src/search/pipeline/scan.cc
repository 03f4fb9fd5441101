#include "search/pipeline/scan.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <numeric>

#include "expr/marks.h"

namespace corrow {
namespace {

using Block = SegmentIndex::Layer::Block;

// A chunk ends after this many steps, which bounds its time. A block is one, and a segment several, since it
// holds memory for as long as its events last.
constexpr size_t kMostSteps = 512;
constexpr size_t kSegmentSteps = 8;
constexpr size_t kMostBytesOfOnlyPass = 512 << 10;  // They stay in the core's cache.
// In nanoseconds: to find a window, and to gather an entry's values where they would be lent.
constexpr double kSeekCost = 20;
constexpr double kListedCost = 2;
constexpr double kGapCost = 0.8;    // To test the time from one entry to the next.
constexpr double kMemberCost = 20;  // To look for its partners.
constexpr size_t kLeastLent = 64;   // Fewer entries wait for more.
// Listed entries wait for so many blocks at most, while the reader still holds what was read of those.
constexpr size_t kBlocksAtOnce = 16;

uint64_t end_row(const Timeline::Segment& segment) { return segment.first_row + segment.rows; }

// Appends the `count` numbers that lie from each even one of `ends` to before the next. Most ranges are
// short, so it writes several at a time, whether they belong or not.
void list_ranges(const Indices& ends, size_t count, Indices& out) {
  constexpr uint32_t kAtOnce = 8;
  const size_t size = out.size() + count;
  out.resize(size + kAtOnce);
  uint32_t* next = &out[size - count];
  for (size_t at = 0; at < ends.size(); at += 2) {
    const uint32_t first = ends[at], length = ends[at + 1] - first;
    for (uint32_t done = 0; done == 0 || done < length; done += kAtOnce)
      for (uint32_t lane = 0; lane < kAtOnce; ++lane) next[done + lane] = first + done + lane;
    next += length;
  }
  out.resize(size);
}

// Appends the places of `rows`, numbered from `start`, in the order of the rows and with each row once. They
// lie in one segment. It may overwrite them.
void append_order(std::span<uint64_t> rows, uint32_t start, Indices& out) {
  const auto [least, most] = kernels::extremes({reinterpret_cast<const int64_t*>(rows.data()), rows.size()});
  const size_t before = out.size(), words = (most - least) / 64 + 1;
  out.resize(before + rows.size());
  uint32_t* const order = &out[before];
  uint32_t count = 0;
  if (words > 4 * rows.size()) {
    for (size_t at = 0; at < rows.size(); ++at) rows[at] = (rows[at] - least) << 32 | (start + at);
    hwy::VQSort(rows.data(), rows.size(), hwy::SortAscending());
    for (uint64_t last = UINT64_MAX; const uint64_t key : rows) {
      order[count] = static_cast<uint32_t>(key);
      count += std::exchange(last, key >> 32) != key >> 32;
    }
  } else {  // A row's rank is the number of marks before its own.
    std::vector<uint64_t> marks(words);
    for (uint64_t& row : rows) row -= least, marks[row / 64] |= uint64_t{1} << row % 64;
    Indices ranks(words);
    for (size_t word = 0; word < words; ++word) ranks[word] = count, count += std::popcount(marks[word]);
    for (uint32_t place = start; const uint64_t row : rows)
      order[ranks[row / 64] + std::popcount(marks[row / 64] & ((uint64_t{1} << row % 64) - 1))] = place++;
  }
  out.resize(before + count);
}

// Gives the parts of a cut their columns for at most a block of entries. Each thread reuses one.
class Binder {
 public:
  std::span<const expr::Values> bind(const Plan& plan, LayerSource& source, const Filter::Part& part,
                                     Filter::Rows rows) {
    clear();
    for (const size_t column : part.columns) {
      expr::Values& values = values_.emplace_back();
      if (column == kRunColumn)
        values = {.data = &plan.timeline->runs[source.segment().run].number, .repeated = true};
      else
        values.data = read(source, {Aspect::kValue, column}, rows);
      if (plan.is_nullable(column) && !is_float(plan.schema()[column].type))
        values.valid = static_cast<const uint8_t*>(read(source, {Aspect::kGiven, column}, rows));
    }
    return values_;
  }

  void clear() {
    values_.clear();
    lent_.clear();
    used_ = 0;
  }

 private:
  const void* read(LayerSource& source, Aspect aspect, Filter::Rows rows) {
    if (!rows.listed) {
      if (lent_.emplace_back(source.lend(aspect, rows.first, rows.count))) return lent_.back().get();
      std::iota(all_.begin(), all_.begin() + rows.count, rows.first);
      rows.listed = all_.data();
    }
    if (used_ == gathered_.size()) gathered_.emplace_back(kBlockRows * sizeof(double));
    char* const out = gathered_[used_++].as<char>().data();
    source.gather(aspect, {rows.listed, rows.count}, out);
    return out;
  }

  std::vector<expr::Values> values_;
  std::vector<Lent> lent_;
  std::vector<Buffer> gathered_;
  size_t used_ = 0;
  Indices all_ = Indices(kBlockRows);
};

}  // namespace

std::span<const Interval> reaching(std::span<const Interval> times, Nanos first, Nanos last) {
  auto from = std::ranges::upper_bound(times, first, {}, &Interval::end);
  return {from, std::ranges::upper_bound(from, times.end(), last, {}, &Interval::start)};
}

Events within(const Events& events, std::span<const Interval> times) {
  if (events.size() == 0) return events;
  const std::span<const Nanos> own = events.times();
  times = reaching(times, own.front(), own.back());
  if (times.size() == 1 && times[0].start <= own.front() && own.back() < times[0].end) return events;
  return events.take(indices_where(own.size(), [&](uint32_t index) {
    while (!times.empty() && times.front().end <= own[index]) times = times.subspan(1);
    return !times.empty() && times.front().start <= own[index];
  }));
}

Scan::Scan(Reader& reader, size_t role, std::vector<Interval> times, RowRange rows, Layer layer)
    : reader_(reader),
      role_(role),
      layer_(layer),
      cut_(&reader.plan().roles[role].own_cut),
      all_times_(std::move(times)),
      times_(all_times_),
      rows_(rows),
      done_(times_.empty()) {}

Scan::Scan(const Scan& whole, std::shared_ptr<LayerSource> source)
    : reader_(whole.reader_),
      role_(whole.role_),
      layer_(whole.layer_),
      cut_(whole.cut_),
      times_(whole.times_),
      rows_{whole.rows_.first, whole.end_row_},
      time_(whole.time_),
      end_row_(whole.end_row_),
      end_time_(whole.time_) {
  open(std::move(source));
}

Events Scan::next(size_t most_events, size_t room) {
  const std::span<const Interval> times = times_;
  steps_ = 0;
  const size_t most = std::max<size_t>(reader_.plan().at_once(std::min(most_events, room)), 1);
  // If no other role passes over these rows, their bytes need only last for this chunk.
  const bool is_only_pass = reader_.plan().roles.size() == 1 && !reader_.common;
  if (is_only_pass && source_) source_->forget_before(entry_);
  for (Scan& branch : branches_) {
    branch.has_read_ = !branch.found_.entries.empty();
    if (is_only_pass && branch.source_) branch.source_->forget_before(branch.entry_);
  }
  for (size_t in_branches = 0; seek() && found_.entries.size() + in_branches < most && steps_ < kMostSteps;
       ++steps_) {
    Scan& own = source_ ? *this : *branch_behind();
    const size_t before = own.found_.entries.size();
    own.read_to_end_of_block(source_ ? most : before + std::min<size_t>(most, UINT32_MAX));
    in_branches = source_ ? 0 : in_branches + own.found_.entries.size() - before;
    if (is_only_pass && own.source_->bytes_since_forgetting() > kMostBytesOfOnlyPass) steps_ = kMostSteps;
  }
  test_listed();
  if (source_) rows_.first = std::max(rows_.first, source_->row_of(entry_));
  for (Scan& branch : branches_)  // Or the chunk would end at its next row.
    if (!branch.has_read_ && branch.seek()) branch.read_to_end_of_block(0);
  if (!branches_.empty()) merge_branches();
  if (ordered_ > 0)
    order_.append_range(std::views::iota(ordered_, static_cast<uint32_t>(found_.entries.size())));
  Events events(reader_, std::exchange(found_, {}));
  if (std::exchange(ordered_, 0) > 0) events = events.take(std::exchange(order_, {}));
  return reader_.plan().roles[role_].class_cut.passes_all() ? events : of_classes(events, times);
}

// No entry waits to be tested if `found_` could then have `most`.
void Scan::read_to_end_of_block(size_t most) {
  const size_t block = entry_ / kBlockRows;
  const auto end = std::min<uint32_t>(end_, (block + 1) * kBlockRows);
  if (blocks_left_-- == 0) find_route();
  read_block(block, end);
  entry_ = end, has_read_ = true;
  if (listed_.size() >= kBlockRows || found_.entries.size() + listed_.size() >= most) test_listed();
}

// Null if all have ended.
Scan* Scan::branch_behind() {
  Scan* behind = nullptr;
  for (Scan& branch : branches_)
    if (branch.seek() && (!behind || branch.time_ < behind->time_)) behind = &branch;
  return behind;
}

// Takes the events that the branches have found before the first row that one of them has yet to test.
void Scan::merge_branches() {
  uint64_t end = end_row_;
  Nanos end_time = time_;
  for (Scan& branch : branches_) {
    if (!branch.seek()) continue;
    branch.test_listed();
    if (const uint64_t row = branch.source_->row_of(branch.entry_); row < end)
      end = row, end_time = branch.time_;
  }
  rows_.first = end;
  time_ = std::max(time_, end_time);

  std::vector<uint64_t> keys;  // Each event's row.
  const auto start = static_cast<uint32_t>(found_.entries.size());
  size_t lists = 0;
  for (Scan& branch : branches_) {
    Indices& entries = branch.found_.entries;
    if (entries.empty()) continue;
    const std::shared_ptr<LayerSource>& source = branch.found_.stretches.front().source;
    const auto later =
        end == end_row_ ? entries.end() : std::ranges::partition_point(entries, [&](uint32_t entry) {
          return source->row_of(entry) < end;
        });
    const std::span ready(entries.begin(), later);
    const size_t before = keys.size();
    keys.resize(before + ready.size());
    source->gather({Aspect::kRow}, ready, keys.data() + before);
    found_.add(source, ready);
    lists += !ready.empty();
    entries.erase(entries.begin(), later);
  }
  if (lists < 2) return;
  order_.append_range(std::views::iota(ordered_, start));
  append_order(keys, start, order_);
  ordered_ = found_.entries.size();
}

// Moves on to the next entry that may lie in a window. False at the end.
bool Scan::seek() {
  const auto& segments = reader_.plan().timeline->segments;
  while (!done_) {
    reader_.pause_point();
    if (!times_.empty() && times_.front().end <= time_)
      times_ = {std::ranges::upper_bound(times_, time_, {}, &Interval::end), times_.end()};
    if (!branches_.empty()) {
      if (branch_behind()) return true;
      merge_branches();
      branches_.clear();
      leave();
      continue;
    }
    if (!source_) {
      const auto next = std::ranges::partition_point(segments, [&](const Timeline::Segment& segment) {
        return times_.empty() || end_row(segment) <= rows_.first ||
               segment.stored.last_time < times_.front().start;
      });
      done_ = next == segments.end() || std::max(rows_.first, next->first_row) >= rows_.end;
      if (!done_) enter(*next);
      continue;
    }
    const std::span blocks = std::span(source_->layer().blocks).first(parts_for(end_, kBlockRows));
    const auto block = entry_ >= end_ || times_.empty()
                           ? blocks.end()
                           : std::ranges::lower_bound(blocks.subspan(entry_ / kBlockRows),
                                                      times_.front().start, {}, &Block::last_time);
    if (block == blocks.end()) {
      leave();
      continue;
    }
    entry_ = std::max<uint32_t>(entry_, (block - blocks.begin()) * kBlockRows);
    time_ = std::max(time_, block->first_time);
    if (times_.front().end > time_) return true;
  }
  return false;
}

void Scan::enter(const Timeline::Segment& segment) {
  rows_.first = std::max(rows_.first, segment.first_row);
  time_ = std::max(time_, segment.stored.first_time);
  if (times_.front().end <= time_) return;
  RoleLayers layers = reader_.layers(segment, role_);
  if (calm_layer_) layers.choices[0].layers = {*calm_layer_};
  if (!layers.has_events) {
    rows_.first = end_row(segment);
    return;
  }
  // The first of its stretches that has rows to come, and does not end before the next window.
  const std::shared_ptr<const SegmentIndex> index = reader_.footer(segment);
  const std::vector<SkimRules::Edge>& edges = index->skims.edges;
  const auto end = std::ranges::partition_point(edges, [&](const SkimRules::Edge& edge) {
    return segment.first_row + edge.row <= rows_.first || edge.time < times_.front().start;
  });
  end_row_ = std::min(rows_.end, end_row(segment));
  end_time_ = time_;
  if (end != edges.begin())
    rows_.first = std::max(rows_.first, std::min(end_row_, segment.first_row + end[-1].row));
  if (end != edges.end() && segment.first_row + end->row < end_row_)
    end_row_ = segment.first_row + end->row, end_time_ = end->time;
  steps_ += kSegmentSteps;
  picked_.reset();
  if (role_ == Plan::kPromptRole && !reader_.plan().picks.is_everything())
    if (!picked_.emplace(reader_, segment).serve()) picked_.reset();
  const size_t stretch = end - edges.begin();
  const LayerSet own = picked_ ? LayerSet{0} : layers.in(stretch, layer_ == kAtHand);
  has_both_members_ = needs_partner_ && reader_.layers(segment, 1 - role_).in(stretch) == layers.in(stretch);
  if (own.size() == 1) return open(reader_.source(segment, own.front()));
  branches_.reserve(own.size());
  for (const uint16_t layer : own) branches_.push_back(Scan(*this, reader_.source(segment, layer)));
}

void Scan::open(std::shared_ptr<LayerSource> source) {
  source_ = std::move(source);
  blocks_left_ = 0;
  entry_ = source_->entries_before_row(rows_.first);
  end_ = source_->entries_before_row(end_row_);
}

void Scan::leave() {
  test_listed();
  rows_.first = end_row_;
  time_ = std::max(time_, end_time_);
  source_ = nullptr;
}

void Scan::find_route() {
  test_listed();
  route_ = cut_->route(source_->has_all_rows() ? Filter::kStore : Filter::kMemory);
  const bool is_guess =
      !route_.steps.empty() && route_.steps[0].part->yields[route_.steps[0].source].tried == 0;
  tries_gaps_ = needs_partner_;
  blocks_left_ = is_guess ? 0 : kBlocksAtOnce - 1;
}

// From `entry_` to before `end`.
void Scan::read_block(size_t block, uint32_t end) {
  if (picked_) return picked_->append(block, entry_, end, listed_after(0));
  const Block& bounds = source_->layer().blocks[block];
  const std::span windows = reaching(times_, bounds.first_time, bounds.last_time);
  auto entry_at = [&](Nanos time) {
    return time <= bounds.first_time ? entry_
           : time > bounds.last_time ? end
                                     : std::clamp(source_->entries_before(time), entry_, end);
  };
  // If so many entries are left, each of which costs so much more.
  auto pays = [&, all = static_cast<double>(end - entry_)](size_t entries, double each) {
    const double share = static_cast<double>(entries) / all;
    return share * each + route_.cost_of(share) < route_.cost_of(1);
  };
  if (windows.size() > 1 && pays(windows.size(), kSeekCost)) {
    static_assert(sizeof(Interval) == 2 * sizeof(Nanos));
    const std::span ends(reinterpret_cast<const Nanos*>(windows.data()), 2 * windows.size());
    ends_.resize(ends.size());
    source_->locate(ends, entry_, end, ends_);
    size_t inside = 0;
    for (size_t at = 0; at < ends_.size(); at += 2) inside += ends_[at + 1] - ends_[at];
    if (pays(inside, kListedCost)) return list_ranges(ends_, inside, listed_after(0));
  }
  const uint32_t first = entry_at(windows.front().start), last = entry_at(windows.back().end);
  if (last - first < kLeastLent) return listed_after(0).append_range(std::views::iota(first, last));
  if (tries_gaps_ && list_near_partners(bounds, first, last)) return;
  if (route_.steps.empty()) test_listed();
  Indices& listed = listed_after(route_.on_blocks);
  const std::span passed = test({.first = first, .count = last - first}, 0, route_.on_blocks);
  count_tested(last - first);
  route_.on_blocks < route_.steps.size() ? listed.append_range(passed) : found_.add(source_, passed);
}

// If the layer has both members, the entry after a prompt is no later than its partner, and likewise before a
// delayed event. So in a short window the times alone rule out most. False unless that pays.
bool Scan::list_near_partners(const Block& bounds, uint32_t first, uint32_t end) {
  const Plan& plan = reader_.plan();
  auto cost_of = [&](double share) { return route_.cost_of(share) + share * route_.passing * kMemberCost; };
  // Once it has not paid, it is tried again only with the next route.
  auto pays = [&](double share) {
    return tries_gaps_ = tries_gaps_ && kGapCost + share * kListedCost + cost_of(share) < cost_of(1);
  };
  const double mean_gap = static_cast<double>(time_between(bounds.first_time, bounds.last_time)) /
                          source_->layer().entries_in(first / kBlockRows);
  if (!pays(static_cast<double>(plan.span().high) / mean_gap) ||
      (!source_->has_all_rows() && !has_both_members_))
    return false;

  const expr::Program& is_near = plan.within_span.value();
  const Lent lent = source_->lend({.index = kTimeColumn}, first, end - first);
  std::array<expr::Values, 2> inputs;
  for (const auto [values, input] : std::views::zip(inputs, is_near.inputs()))
    values.data = static_cast<const Nanos*>(lent.get()) + (input.subject == expr::Subject::kDelayed);
  const uint32_t gaps = end - first - 1;
  std::array<uint64_t, expr::words_for(kBlockRows)> room;
  const std::span marks = std::span(room).first(expr::words_for(gaps));
  expr::mark_all(marks, gaps);
  const size_t near = is_near.keep_passing(inputs, gaps, marks);
  if (!pays(static_cast<double>(near) / gaps)) return false;

  const bool is_delayed = role_ == Plan::kDelayedRole;
  listed_after(0);
  if (is_delayed) listed_.push_back(first);
  const size_t before = listed_.size();
  listed_.resize(before + near + expr::kRowsPerWord);
  listed_.resize(before + expr::list_marked(marks, nullptr, first + is_delayed, &listed_[before]));
  if (!is_delayed) listed_.push_back(end - 1);
  return true;
}

// The list to which entries may be added that have passed so many steps.
Indices& Scan::listed_after(size_t steps) {
  if (steps != steps_passed_) test_listed();
  steps_passed_ = steps;
  return listed_;
}

void Scan::test_listed() {
  for (const auto some : listed_ | std::views::chunk(kBlockRows)) {
    const Filter::Rows rows{.count = some.size(), .listed = std::to_address(some.begin())};
    found_.add(source_, test(rows, steps_passed_, route_.steps.size()));
    if (steps_passed_ == 0) count_tested(rows.count);
  }
  listed_.clear();
}

// Those that pass, until the thread's next call.
std::span<const uint32_t> Scan::test(Filter::Rows rows, size_t first_step, size_t end_step) {
  thread_local Filter::Room room(kBlockRows);
  thread_local Binder binder;
  auto bind = [&](const Filter::Part& part, Filter::Rows left) {
    return binder.bind(reader_.plan(), *source_, part, left);
  };
  const std::span passed =
      Filter::select(std::span(route_.steps).subspan(first_step, end_step - first_step), rows, bind, room);
  binder.clear();
  return passed;
}

void Scan::count_tested(size_t entries) {
  (source_->has_all_rows() ? reader_.cache().exact_rows : reader_.cache().skim_rows) +=
      static_cast<int64_t>(entries);
  if (source_->has_all_rows() && reader_.plan().request.skims)
    reader_.cache().unskimmed_rows += static_cast<int64_t>(entries);
}

// A class takes a look around each event, which is dear, so it is spared those outside the windows.
Events Scan::of_classes(const Events& events, std::span<const Interval> times) const {
  const Tuples inside(expr::Subject::kEvent, within(events, times));
  return inside[expr::Subject::kEvent].take(inside.select(reader_.plan().roles[role_].class_cut));
}

}  // namespace corrow
